# Promises and their tests

This entry names the tests that hold each of 434 promises, which models drew from the project's brief and from the manual of release
0.5.0. A model matched promises to tests by reading, mostly by the tests' names. It searched the tests' text and read some bodies where
a name left doubt, and ran none of them. A script checked that every named test exists.

| Held | Promises | Meaning |
|---|---|---|
| yes | 382 | The named tests are about the promise's main claims. Most promises have several clauses, and a lesser one may be untested. |
| in part | 43 | The last column gives the part for which no passing test was found, or says that the behaviour has changed. |
| no | 9 | No test was found. [A later section](#promises-that-no-test-holds) ranks these. |

"Record" marks the 99 promises that the record checker also covers, some only in part. That tool is outside this repository: it records
every call to a cluster under load and faults, and checks the answers afterwards. [The record of release 0.7.0](#the-record-of-release-070) says what it checks now, and what it found.

A row names a few tests, and others may hold the promise too. `test_the_promises_hold` runs the fault trials, whose checks are listed
in [the manual](../docs/promises.md). The tests run benchmarks only at a tiny size, so a benchmark does not count as holding a figure.

## The brief

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| BRIEF-1 | Durability of an acknowledgement | yes | `tests/promises/test_scenarios.py::test_the_promises_hold`<br>`tests/simulation/test_seeds.py::test_the_promises_hold_and_the_cluster_converges` |  |
| BRIEF-2 | Windows counted once | yes | `tests/promises/test_scenarios.py::test_the_promises_hold`<br>`tests/simulation/test_seeds.py::test_the_promises_hold_and_the_cluster_converges` |  |
| BRIEF-3 | Coverage | yes | `tests/cluster/test_history.py::test_a_result_lists_every_window_once_and_any_node_serves_it`<br>`tests/promises/test_scenarios.py::test_the_promises_hold` |  |
| BRIEF-4 | Order of versions | yes | `tests/promises/test_scenarios.py::test_the_promises_hold`<br>`tests/refresh/test_results.py::test_a_lead_that_has_been_replaced_publishes_nothing` |  |
| BRIEF-5 | Agreement with one machine | yes | `tests/cluster/test_agreement.py::test_netsplit_traffic_gives_the_central_groups_and_the_true_counts`<br>`tests/tucker/test_tucker.py::test_summaries_give_the_central_model` |  |
| BRIEF-6 | Unsealed ranges | yes | `tests/cluster/test_http.py::test_an_open_range_is_refused_with_a_time_to_try_again`<br>`tests/refresh/test_results.py::test_a_query_is_refused_before_its_range_closes_and_after_it_expires` |  |
| BRIEF-7 | Partial views pooled | yes | `tests/cluster/test_agreement.py::test_netsplit_traffic_gives_the_central_groups_and_the_true_counts`<br>`tests/detector/test_detect.py::test_finds_every_kind_of_planted_group_and_no_decoy` |  |
| BRIEF-8 | Pace at full size | in part | `tests/refresh/test_depth.py::test_a_refresh_takes_few_hops`<br>`tests/collectives/test_team.py::test_a_sum_takes_at_most_two_hops_each_way` | Any run at that size. Only the hops are counted. |
| BRIEF-9 | No collector | yes | `tests/cluster/test_no_collector.py::test_every_node_receives_about_its_share`<br>`tests/cluster/test_no_collector.py::test_the_analysis_carries_no_message_text`<br>`tests/windows/test_placement.py::test_a_crew_owns_its_windows_in_turn`<br>`tests/tucker/test_tucker.py::test_merged_summaries_are_exact_and_smaller_than_the_rows` |  |
| BRIEF-10 | People across netsplits | in part | `tests/cluster/test_agreement.py::test_netsplit_traffic_gives_the_central_groups_and_the_true_counts`<br>`tests/traffic/test_network.py::test_each_user_is_seen_by_a_twentieth_of_the_relays_and_some_relays_are_hot` | 400 servers. |
| BRIEF-11 | Generator and cluster size | in part | `tests/traffic/test_network.py::test_heavy_outages_bring_chains_of_names_backlogs_silence_resends_and_disorder`<br>`tests/traffic/test_generate.py::test_a_replay_moves_the_clock_and_the_cluster_counts_what_the_truth_says`<br>`tests/windows/test_calendar.py::test_the_calendar_of_1000_nodes_fits_in_the_ledger_however_they_come_and_go` | A running cluster of 1,000 machines. |
| BRIEF-12 | Mostly Python | no |  | No test measures the native share of the code. |

## Saving, keeping and erasing

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| SAVE-1 | Copies behind a receipt | yes | `tests/simulation/test_search.py::test_no_interleaving_loses_a_record_confirmed_twice_in_one_epoch`<br>`tests/windows/test_store.py::test_what_was_confirmed_survives_a_kill`<br>`tests/cluster/test_three_copies.py::test_the_disks_have_three_copies_of_everything_whenever_status_passes` |  |
| SAVE-2 | One bad node | yes, record | `tests/promises/test_scenarios.py::test_the_promises_hold`<br>`tests/cluster/test_bad_disks.py::test_nothing_acknowledged_is_lost` |  |
| SAVE-3 | Disks lost in turn | yes, record | `tests/cluster/test_replacing_disks.py::test_every_disk_of_a_crew_is_replaced_in_turn_going_only_by_the_check`<br>`tests/cluster/test_replacing_disks.py::test_damage_done_while_a_node_was_stopped_or_running_is_mended_before_status_passes` |  |
| SAVE-4 | Power cuts | yes, record | `tests/promises/test_scenarios.py::test_the_promises_hold`<br>`tests/windows/test_store.py::test_what_was_confirmed_survives_a_kill`<br>`tests/windows/test_batch_logs.py::test_a_batch_that_a_power_cut_tore_is_no_damage` |  |
| SAVE-5 | Safe retries | yes | `tests/promises/test_scenarios.py::test_the_promises_hold`<br>`tests/cli/test_commands.py::test_send_goes_on_when_a_node_fails_in_mid_stream` |  |
| SAVE-6 | Receipts | yes, record | `tests/cluster/test_http.py::test_a_malformed_line_is_rejected_by_number_and_the_others_are_saved`<br>`tests/records/test_parse.py::test_columns_run_in_parallel_and_blank_lines_are_numbered`<br>`tests/promises/test_scenarios.py::test_the_promises_hold` |  |
| SAVE-7 | Limits of a line | yes | `tests/records/test_parse.py::test_the_limits_are_generous_and_inclusive`<br>`tests/records/test_parse.py::test_a_bad_line_is_rejected_alone_with_its_reason` |  |
| SAVE-8 | Forms of a time | yes | `tests/records/test_parse.py::test_every_form_of_a_time_gives_the_same_record`<br>`tests/records/test_parse.py::test_a_bad_line_is_rejected_alone_with_its_reason`<br>`tests/records/test_exports.py::test_a_time_whose_marks_leave_a_doubt_is_rejected` |  |
| SAVE-9 | Untimely lines | yes | `tests/cluster/test_intake.py::test_lines_refused_for_their_time_fail_send_and_status_names_their_relay`<br>`tests/refresh/test_backlogs.py::test_a_backlog_from_before_the_cluster_was_made_is_published_and_older_records_are_refused` |  |
| SAVE-10 | Refusals while unsure of the time | yes | `tests/windows/test_wrong_clocks.py::test_a_node_that_starts_with_a_wrong_clock_refuses_no_live_line`<br>`tests/windows/test_wrong_clocks.py::test_a_calendar_that_is_ahead_of_the_clocks_is_noticed_and_refuses_no_live_line` |  |
| SAVE-11 | Bad networks and clocks | yes | `tests/simulation/test_seeds.py::test_the_promises_hold_and_the_cluster_converges`<br>`tests/windows/test_wrong_clocks.py::test_a_machine_that_boots_first_with_a_fast_clock_closes_nothing`<br>`tests/windows/test_wrong_clocks.py::test_a_founder_with_a_fast_clock_is_outvoted` |  |
| SAVE-12 | Ledger disks | yes | `tests/ledger/test_members.py::test_a_member_that_returns_to_a_quorum_with_a_bad_disk_gets_a_new_identity`<br>`tests/ledger/test_members.py::test_a_bad_disk_does_not_help_a_lagging_member_erase_a_write`<br>`tests/ledger/test_sqlite_faults.py::test_a_killed_server_is_replaced_and_loses_nothing` |  |
| SAVE-13 | Self-repair | yes | `tests/cluster/test_replacing_disks.py::test_damage_done_while_a_node_was_stopped_or_running_is_mended_before_status_passes`<br>`tests/simulation/test_races.py::test_an_object_that_rots_unread_is_found_and_fetched_again` |  |
| SAVE-14 | The last survivor | in part | `tests/simulation/test_survivors.py::test_the_survivor_seals_the_window_whenever_its_mates_are_rebuilt`<br>`tests/simulation/test_survivors.py::test_a_survivor_that_may_lack_a_record_seals_nothing_and_a_careless_one_is_caught`<br>`tests/simulation/test_survivors.py::test_no_seal_lacks_an_acknowledged_record_however_many_disks_are_lost`<br>`tests/simulation/test_survivors.py::test_two_old_images_seal_nothing_if_the_third_member_only_missed_a_batch` (expected to fail) | Two old disk images, when the third member missed a batch. |
| SAVE-15 | Salvage | yes | `tests/cluster/test_lost_crews.py::test_what_one_survivor_cannot_prove_whole_stays_missing_and_can_be_salvaged_and_sent_again`<br>`tests/cluster/test_lost_crews.py::test_salvage_passes_over_a_crew_that_is_all_away_and_gives_late_lines_their_relays` |  |
| SAVE-16 | Salvage sent again | yes | `tests/cluster/test_lost_crews.py::test_what_one_survivor_cannot_prove_whole_stays_missing_and_can_be_salvaged_and_sent_again`<br>`tests/cluster/test_last_copies.py::test_the_records_of_a_damaged_last_copy_can_be_salvaged_and_sent_again` |  |
| SAVE-17 | Lifetimes | yes | `tests/cluster/test_history.py::test_old_data_is_dropped_but_its_result_is_kept`<br>`tests/refresh/test_results.py::test_retention_bounds_the_ledger_and_the_disks`<br>`tests/refresh/test_result_expiry.py::test_quick_results_and_their_long_results_expire_and_leave_no_name` |  |
| SAVE-18 | No expiry before counting | yes | `tests/refresh/test_failures.py::test_messages_of_a_range_that_always_fails_do_not_expire_uncounted`<br>`tests/refresh/test_failures.py::test_messages_of_a_range_that_always_fails_do_not_expire_uncounted_when_a_disk_is_full`<br>`tests/simulation/test_races.py::test_messages_do_not_expire_uncounted_while_the_nodes_that_have_them_are_away` |  |
| SAVE-19 | Giving up a range | yes | `tests/refresh/test_failures.py::test_only_an_admin_frees_full_disks_of_a_range_that_always_fails_and_only_of_the_one_that_they_name` |  |
| SAVE-20 | Ageing on one machine | yes | `tests/windows/test_calendar.py::test_on_one_machine_no_long_stop_counts_towards_a_messages_life`<br>`tests/windows/test_wrong_clocks.py::test_the_only_machine_keeps_its_messages_for_their_life_when_it_starts_fast_and_so_does_its_feed` |  |
| SAVE-21 | Changing nodes | yes, record | `tests/cluster/test_growth.py::test_a_cluster_that_grows_counts_each_message_once`<br>`tests/cluster/test_members.py::test_a_drained_node_can_go_and_one_more_can_fail`<br>`tests/cluster/test_members.py::test_a_dead_node_can_be_drained_and_then_two_more_can_fail`<br>`tests/cluster/test_members.py::test_a_replacement_is_filled_with_its_predecessors_data` |  |
| SAVE-22 | Superseded processes | in part | `tests/simulation/test_emptied_disks.py::test_a_machine_that_runs_on_after_a_rebuild_at_its_address_counts_as_no_copy`<br>`tests/simulation/test_races.py::test_a_process_whose_name_moved_away_and_back_does_not_vouch`<br>`tests/simulation/test_emptied_disks.py::test_a_machine_stops_when_a_clone_with_its_memory_runs_at_its_address` (expected to fail) | A clone that has the old process's memory. |
| SAVE-23 | Settings and slots | yes | `tests/windows/test_retuning.py::test_ranges_keep_their_settings_up_to_the_change_and_leave_out_no_slot`<br>`tests/windows/test_retuning.py::test_a_longer_retention_brings_nothing_back`<br>`tests/cluster/test_settings.py::test_every_acknowledged_message_is_counted_while_the_settings_change_under_load` |  |
| SAVE-24 | Erasure and other promises | yes | `tests/erasure/test_erasing.py::test_under_load_and_with_a_node_down_nothing_of_theirs_is_left_and_nobody_else_loses_anything`<br>`tests/erasure/test_erasing.py::test_another_node_goes_on_when_the_one_at_work_hangs_and_that_one_then_answers_nothing_old` |  |
| SAVE-25 | Lines that overtake a rename | yes | `tests/erasure/test_finding.py::test_a_line_that_may_have_overtaken_a_late_rename_is_kept_and_status_asks_to_erase_it_if_it_did`<br>`tests/erasure/test_finding.py::test_a_line_that_may_be_the_erased_persons_is_refused_until_an_alias_gives_the_name_to_another` |  |
| SAVE-26 | Encrypted ledger values | yes | `tests/erasure/test_ledger_names.py::test_etcd_never_has_a_name_and_an_erasure_leaves_its_files_alone`<br>`tests/erasure/test_ledger_names.py::test_after_an_erasure_no_node_can_decrypt_an_old_value_even_if_it_was_down` |  |
| SAVE-27 | Warning at a restore | yes | `tests/cluster/test_withdrawals.py::test_a_restore_says_so_if_it_cannot_know_what_was_withdrawn_over_http` |  |

## Counting

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| COUNT-1 | Exact totals | yes, record | `tests/identity/test_one_truth.py::test_every_answer_has_the_true_messages_and_people`<br>`tests/identity/test_every_message_once.py::test_versions_queries_listings_and_a_central_run_agree_with_the_truth` |  |
| COUNT-2 | One truth in every answer | yes, record | `tests/identity/test_every_message_once.py::test_versions_queries_listings_and_a_central_run_agree_with_the_truth`<br>`tests/identity/test_one_truth.py::test_every_answer_has_the_true_messages_and_people`<br>`tests/promises/test_scenarios.py::test_the_promises_hold` |  |
| COUNT-3 | What is a copy | yes | `tests/identity/test_people.py::test_copies_count_once_and_other_messages_under_their_id_count_too`<br>`tests/identity/test_people.py::test_any_split_counts_what_the_rules_say` |  |
| COUNT-4 | Cut copies | yes, record | `tests/identity/test_rules.py::test_each_message_counts_once_with_its_whole_text`<br>`tests/identity/test_contract.py::test_an_edit_that_adds_words_is_a_cut_copy_so_the_longer_text_counts_once`<br>`tests/identity/test_contract.py::test_an_edit_that_one_relay_saw_both_sides_of_is_in_no_doubt` |  |
| COUNT-5 | What is another message | yes | `tests/identity/test_people.py::test_copies_count_once_and_other_messages_under_their_id_count_too`<br>`tests/identity/test_people.py::test_texts_under_one_id_are_told_apart_beyond_their_names_rate` |  |
| COUNT-6 | A message's time | yes, record | `tests/identity/test_people.py::test_any_split_counts_what_the_rules_say`<br>`tests/identity/test_rules.py::test_a_copy_that_another_right_relay_stamps_late_never_gives_a_message_its_time`<br>`tests/cluster/test_intake.py::test_two_right_clocks_outvote_a_wrong_one` |  |
| COUNT-7 | Blaming clocks | yes, record | `tests/identity/test_clocks.py::test_a_clock_is_wrong_only_against_a_majority`<br>`tests/identity/test_contract.py::test_a_message_that_only_one_relay_saw_keeps_that_relays_time_and_the_relay_is_listed`<br>`tests/identity/test_two_relays.py::test_cut_copies_count_once` |  |
| COUNT-8 | Far copies | yes, record | `tests/identity/test_far_clocks.py::test_each_message_counts_once_and_the_relay_is_named`<br>`tests/identity/test_twins.py::test_a_backlog_that_is_stamped_when_it_is_sent_counts_once_and_a_real_repeat_twice`<br>`tests/identity/test_twins.py::test_far_copies_beyond_a_cap_count_nowhere` |  |
| COUNT-9 | Reported doubts | yes | `tests/identity/test_contract.py::test_a_line_said_again_under_its_id_is_a_copy_stamped_again_so_it_counts_once`<br>`tests/identity/test_contract.py::test_without_relays_a_slow_clock_is_a_lag_so_the_earliest_time_and_the_two_seconds_decide`<br>`tests/identity/test_contract.py::test_a_record_of_level_4_names_one_relay_of_its_own_and_is_reported` |  |
| COUNT-10 | Late records | yes | `tests/cluster/test_history.py::test_a_late_record_is_counted_once_in_a_higher_version`<br>`tests/refresh/test_backlogs.py::test_a_backlog_from_before_the_cluster_was_made_is_published_and_older_records_are_refused`<br>`tests/refresh/test_results.py::test_a_late_record_reissues_its_range_and_leaves_latest_alone` |  |
| COUNT-11 | Causes of a reissue | yes, record | `tests/cluster/test_copies.py::test_an_earlier_copy_that_comes_late_reissues_both_periods`<br>`tests/identity/test_edges.py::test_a_measured_slow_clock_does_not_bring_the_next_periods_messages_into_any_answer`<br>`tests/refresh/test_results.py::test_a_late_record_reissues_its_range_and_leaves_latest_alone` |  |
| COUNT-12 | A version for every range | yes, record | `tests/promises/test_scenarios.py::test_the_promises_hold`<br>`tests/refresh/test_backlogs.py::test_a_queue_that_overflows_loses_no_range` |  |
| COUNT-13 | No gap under one fault | yes, record | `tests/promises/test_scenarios.py::test_the_promises_hold` |  |
| COUNT-14 | Gaps under two faults | yes | `tests/refresh/test_results.py::test_with_two_of_a_crew_down_the_result_lists_the_gap_and_a_later_version_fills_it`<br>`tests/refresh/test_results.py::test_an_earlier_window_that_cannot_be_read_is_listed_and_holds_up_no_refresh`<br>`tests/simulation/test_emptied_disks.py::test_a_window_is_missing_if_two_of_its_disks_were_emptied` |  |
| COUNT-15 | Windows that return | yes, record | `tests/refresh/test_results.py::test_with_two_of_a_crew_down_the_result_lists_the_gap_and_a_later_version_fills_it`<br>`tests/refresh/test_failures.py::test_a_window_that_comes_back_is_counted_although_its_lanes_others_are_lost` |  |
| COUNT-16 | Name folding | yes | `tests/records/test_folding.py::test_every_character_folds_as_it_did_in_unicode_14`<br>`tests/records/test_parse.py::test_names_are_folded`<br>`tests/records/test_parse.py::test_a_whole_float_is_read_as_its_digits_while_they_are_exact`<br>`tests/records/test_exports.py::test_a_padded_name_is_the_same_in_a_file_as_in_a_request` |  |
| COUNT-17 | Alias resolution | yes, record | `tests/identity/test_people.py::test_the_alias_rules`<br>`tests/identity/test_people.py::test_freeing_a_name_starts_a_new_person`<br>`tests/identity/test_contract.py::test_an_alias_lapses_after_the_retention_unless_it_is_sent_again` |  |
| COUNT-18 | Labels of former holders | yes | `tests/identity/test_people.py::test_freeing_a_name_starts_a_new_person`<br>`tests/cluster/test_intake.py::test_a_bot_cannot_hide_behind_an_allowlisted_name_that_it_has_freed` |  |
| COUNT-19 | Repeated rename reports | yes | `tests/identity/test_one_rename.py::test_a_rename_keeps_one_person_whatever_its_relays_clocks`<br>`tests/identity/test_one_rename.py::test_a_relays_second_report_or_a_much_later_one_is_a_second_rename`<br>`tests/identity/test_drawn_networks.py::test_renames_that_recur_are_told_from_their_mistimed_copies` |  |
| COUNT-20 | Simultaneous renames | in part | `tests/identity/test_people.py::test_a_name_that_changes_hands_at_once_parts_two_people`<br>`tests/identity/test_contract.py::test_two_renames_at_one_instant_part_two_people_once_no_message_can_show_otherwise`<br>`tests/identity/test_open_bugs.py::test_two_renames_at_one_instant_are_the_same_persons_in_every_range` (expected to fail) | The same reading in every range. |
| COUNT-21 | Loud senders | yes | `tests/detector/test_loud.py::test_each_cap_is_counted_and_named`<br>`tests/detector/test_loud.py::test_the_list_is_bounded_and_the_same_on_any_seats`<br>`tests/detector/test_loud.py::test_a_cluster_counts_every_message_and_says_who_was_capped` |  |

## Results, coverage and versions

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| RESULT-1 | Each window listed once | yes, record | `tests/cluster/test_history.py::test_a_result_lists_every_window_once_and_any_node_serves_it`<br>`tests/promises/test_scenarios.py::test_the_promises_hold` |  |
| RESULT-2 | Stable seals | yes, record | `tests/promises/test_scenarios.py::test_the_promises_hold`<br>`tests/windows/test_sealed.py::test_a_set_of_records_has_one_digest_in_each_window` |  |
| RESULT-3 | Heard and silent relays | yes, record | `tests/promises/test_scenarios.py::test_the_promises_hold` |  |
| RESULT-4 | Cap on relays | yes | `tests/cluster/test_intake.py::test_a_new_relay_name_on_every_line_swells_no_result_for_long` |  |
| RESULT-5 | Delivery states | yes, record | `tests/refresh/test_delivery.py::test_a_relay_is_complete_only_if_all_of_the_range_is_vouched_for_and_was_read`<br>`tests/cluster/test_watermarks.py::test_no_relay_is_complete_while_a_window_that_may_hold_its_records_is_missing`<br>`tests/refresh/test_watermarks.py::test_a_query_uses_no_watermark_from_after_it_was_asked` |  |
| RESULT-6 | Outages | yes, record | `tests/refresh/test_backlogs.py::test_an_outage_that_ends_before_its_slot_is_due_is_listed`<br>`tests/refresh/test_backlogs.py::test_an_outage_shows_and_its_backlog_is_counted`<br>`tests/promises/test_scenarios.py::test_the_promises_hold` |  |
| RESULT-7 | Same version everywhere | yes, record | `tests/promises/test_scenarios.py::test_the_promises_hold`<br>`tests/cluster/test_history.py::test_a_result_lists_every_window_once_and_any_node_serves_it` |  |
| RESULT-8 | No going back | yes, record | `tests/promises/test_scenarios.py::test_the_promises_hold`<br>`tests/refresh/test_results.py::test_a_lead_that_has_been_replaced_publishes_nothing` |  |
| RESULT-9 | Meaning of `latest` | yes | `tests/refresh/test_results.py::test_a_late_record_reissues_its_range_and_leaves_latest_alone`<br>`tests/access/test_tokens.py::test_a_node_that_is_cut_off_from_the_ledger_stops_taking_tokens` |  |
| RESULT-10 | Needless reissues | yes, record | `tests/refresh/test_results.py::test_a_late_copy_of_a_counted_record_reissues_nothing`<br>`tests/promises/test_scenarios.py::test_the_promises_hold` |  |
| RESULT-11 | Copies of results | yes, record | `tests/cluster/test_three_copies.py::test_the_disks_have_three_copies_of_everything_whenever_status_passes`<br>`tests/promises/test_scenarios.py::test_the_promises_hold` |  |
| RESULT-12 | Faults fail no range | yes, record | `tests/cluster/test_periods.py::test_seats_that_are_killed_from_outside_fail_no_range_and_no_query`<br>`tests/refresh/test_failures.py::test_leads_that_die_one_after_another_fail_no_range`<br>`tests/promises/test_scenarios.py::test_the_promises_hold` |  |
| RESULT-13 | Failed ranges | yes | `tests/refresh/test_failures.py::test_a_range_that_raises_is_published_as_failed_once_and_made_again_later`<br>`tests/refresh/test_failures.py::test_a_reissue_that_fails_leaves_the_sound_version_as_the_newest`<br>`tests/cluster/test_periods.py::test_a_period_that_cannot_be_analysed_fails_with_no_node_lost_and_the_next_goes_on` |  |
| RESULT-14 | Interim marks | yes, record | `tests/promises/test_scenarios.py::test_the_promises_hold`<br>`tests/refresh/test_quick_results.py::test_tiles_leave_no_time_out_even_across_a_change_of_settings` |  |
| RESULT-15 | Long results under faults | yes, record | `tests/promises/test_scenarios.py::test_the_promises_hold`<br>`tests/long/test_long_results.py::test_late_records_a_dead_lead_lost_files_and_new_lanes_change_only_what_they_should` |  |
| RESULT-16 | Lasting ids | yes, record | `tests/casework/test_casework.py::test_groups_keep_their_ids_in_results_and_queries`<br>`tests/refresh/test_identity.py::test_refreshes_go_on_without_the_holders_and_ids_return_with_them` |  |
| RESULT-17 | Alerts for new groups | yes, record | `tests/casework/test_webhooks.py::test_each_new_group_is_sent_once_through_reissues_an_outage_and_the_senders_death` |  |

## Equality with the central run

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| CENTRAL-1 | Tolerance | yes | `tests/cli/test_verify.py::test_a_true_result_passes_and_the_tolerance_is_stated`<br>`tests/cli/test_verify.py::test_a_false_result_fails`<br>`tests/detector/test_agreement.py::test_a_difference_past_the_tolerance_fails_either_way_round` |  |
| CENTRAL-2 | Agreement under faults | yes, record | `tests/promises/test_scenarios.py::test_the_promises_hold` |  |
| CENTRAL-3 | Independent check | yes | `tests/cli/test_seats.py::test_tucker3_is_run_on_the_pooled_rows`<br>`tests/tucker/test_tucker.py::test_the_central_run_makes_no_summary` |  |
| CENTRAL-4 | Any split | yes | `tests/detector/test_detect.py::test_any_split_and_row_order_gives_the_central_groups`<br>`tests/cluster/test_agreement.py::test_seats_on_several_cores_give_the_central_answer` |  |
| CENTRAL-5 | Early work and retries | yes | `tests/detector/test_ahead.py::test_any_history_gives_what_a_central_run_gives_from_nothing`<br>`tests/refresh/test_early.py::test_the_early_work_is_mended_for_late_records_aliases_and_copies_and_serves_a_reissue`<br>`tests/refresh/test_early.py::test_a_mate_is_ready_for_a_seat_that_is_lost_in_mid_analysis_and_the_others_keep_their_work` |  |
| CENTRAL-6 | Older releases' versions | yes | `tests/cli/test_verify.py::test_a_result_that_looked_for_no_earlier_copies_is_held_to_its_own_rule`<br>`tests/cluster/test_upgrade.py::test_a_released_cluster_opens_whole` |  |

## Queries and access

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| QUERY-1 | Open ranges | yes, record | `tests/cluster/test_http.py::test_an_open_range_is_refused_with_a_time_to_try_again`<br>`tests/promises/test_scenarios.py::test_the_promises_hold` |  |
| QUERY-2 | Missing windows | yes, record | `tests/refresh/test_long_queries.py::test_a_lost_crews_windows_are_each_listed_once_and_refuse_it_unless_they_are_allowed`<br>`tests/refresh/test_backlogs.py::test_a_query_is_refused_while_an_open_window_cannot_be_read`<br>`tests/promises/test_scenarios.py::test_the_promises_hold` |  |
| QUERY-3 | Reading what was acknowledged | yes, record | `tests/cluster/test_periods.py::test_a_backlog_is_in_queries_at_once_and_in_a_result_after_the_next_refresh`<br>`tests/refresh/test_backlogs.py::test_a_query_counts_a_late_record_whose_window_seals_under_it`<br>`tests/promises/test_scenarios.py::test_the_promises_hold` |  |
| QUERY-4 | Cut-off nodes | yes | `tests/refresh/test_results.py::test_a_node_that_is_cut_off_does_not_answer_without_the_late_records_that_it_cannot_reach`<br>`tests/cluster/test_view.py::test_the_smaller_side_of_a_split_says_so_and_sends_its_clients_to_the_larger` |  |
| QUERY-5 | Listings and alias gaps | yes | `tests/identity/test_on_cluster.py::test_a_listing_is_refused_until_an_earlier_window_with_its_aliases_is_back` |  |
| QUERY-6 | Statuses | yes, record | `tests/promises/test_scenarios.py::test_the_promises_hold`<br>`tests/node/test_openapi.py::test_every_call_answers_as_described_and_only_to_its_roles` |  |
| QUERY-7 | Long queries | yes | `tests/refresh/test_long_queries.py::test_it_equals_the_central_run_on_any_nodes_and_with_one_dead`<br>`tests/refresh/test_long_queries.py::test_an_answer_serves_until_a_record_bears_on_it_and_its_range_does_not_expire_under_it` |  |
| QUERY-8 | Kept answers | yes | `tests/refresh/test_long_queries.py::test_an_answer_serves_until_a_record_bears_on_it_and_its_range_does_not_expire_under_it` |  |
| QUERY-9 | Progress lines | in part | `tests/refresh/test_long_queries.py::test_it_shows_its_progress_and_its_groups_have_evidence_verdicts_and_exports` | Their pace, and the stop when the client hangs up. |
| QUERY-10 | Short coverage | yes, record | `tests/refresh/test_long_queries.py::test_the_short_form_of_coverage_says_what_the_full_one_does`<br>`tests/refresh/test_long_queries.py::test_a_lost_crews_windows_are_each_listed_once_and_refuse_it_unless_they_are_allowed` |  |
| QUERY-11 | Evidence of floods | yes | `tests/casework/test_floods.py::test_a_flood_has_the_same_evidence_on_a_small_node_and_a_case_that_fits`<br>`tests/refresh/test_long_queries.py::test_it_shows_its_progress_and_its_groups_have_evidence_verdicts_and_exports` |  |
| QUERY-12 | Wrong and revoked tokens | yes, record | `tests/access/test_tokens.py::test_a_revoked_token_opens_nothing_on_any_node_old_new_or_restarted`<br>`tests/promises/test_scenarios.py::test_the_promises_hold` |  |
| QUERY-13 | Who can pool messages | yes | `tests/access/test_private_text.py::test_no_call_gives_a_lesser_role_the_messages_of_a_conversation`<br>`tests/casework/test_casework.py::test_evidence_gives_no_messages_of_people_outside_the_group`<br>`tests/node/test_openapi.py::test_every_call_answers_as_described_and_only_to_its_roles` |  |

## Keeping going

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| LIVE-1 | A third of the nodes lost | yes, record | `tests/simulation/test_seeds.py::test_most_nodes_go_on_through_an_upheaval`<br>`tests/promises/test_scenarios.py::test_the_promises_hold` |  |
| LIVE-2 | Marking nodes away | yes, record | `tests/simulation/test_view.py::test_a_lost_rack_is_marked_in_one_write_and_its_crews_are_not_tried_again`<br>`tests/simulation/test_marks.py::test_nodes_that_return_from_a_cut_mark_nobody_whose_link_has_yet_to_come_back`<br>`tests/promises/test_scenarios.py::test_the_promises_hold` |  |
| LIVE-3 | Splits | yes | `tests/cluster/test_view.py::test_the_smaller_side_of_a_split_says_so_and_sends_its_clients_to_the_larger`<br>`tests/windows/test_sides.py::test_the_larger_side_goes_on_whichever_way_calls_fail`<br>`tests/simulation/test_view.py::test_the_smaller_side_takes_over_once_the_larger_has_died` |  |
| LIVE-4 | One bad link | yes | `tests/windows/test_sides.py::test_one_bad_link_costs_a_node_only_once_a_crew_may_depend_on_it`<br>`tests/refresh/test_leading.py::test_a_lead_is_not_replaced_by_a_rival_that_cannot_reach_it` |  |
| LIVE-5 | Two of a crew away | yes | `tests/cluster/test_view.py::test_records_find_a_crew_without_two_neighbours_whose_disks_fail`<br>`tests/simulation/test_overload.py::test_a_save_that_takes_longer_than_a_window_is_acknowledged` |  |
| LIVE-6 | Full disks | yes | `tests/simulation/test_view.py::test_two_full_disks_of_a_crew_make_no_window_missing`<br>`tests/windows/test_store.py::test_a_nearly_full_disk_refuses_batches_but_still_takes_seals` |  |
| LIVE-7 | Hung disks | yes | `tests/node/test_bounds.py::test_a_node_whose_disk_hangs_is_passed_over_until_the_disk_comes_back` |  |
| LIVE-8 | Failures in an analysis | yes | `tests/refresh/test_early.py::test_a_mate_is_ready_for_a_seat_that_is_lost_in_mid_analysis_and_the_others_keep_their_work`<br>`tests/refresh/test_leading.py::test_a_lead_that_falls_silent_is_replaced_before_it_is_marked_away`<br>`tests/refresh/test_churn.py::test_a_node_that_is_told_to_stop_finishes_the_refresh_first` |  |
| LIVE-9 | Crashed or hung analyses | yes | `tests/refresh/test_hangs.py::test_an_analysis_that_hangs_ends_as_a_failed_period_and_the_next_goes_ahead`<br>`tests/node/test_hung_analysis.py::test_hung_processes_fail_no_range`<br>`tests/node/test_failing_duties.py::test_children_crash_at_random_under_load_and_no_node_exits` |  |
| LIVE-10 | Slow nodes | yes | `tests/node/test_self_check.py::test_a_slow_node_and_no_other_is_set_aside_until_it_recovers`<br>`tests/node/test_self_check.py::test_a_node_that_keeps_relapsing_stays_aside`<br>`tests/node/test_self_check.py::test_only_a_tenth_of_the_nodes_are_set_aside` |  |
| LIVE-11 | Catching up | yes, record | `tests/simulation/test_overload.py::test_results_keep_coming_newest_first_when_each_takes_many_periods`<br>`tests/refresh/test_schedule.py::test_a_cluster_far_behind_the_wall_clock_skips_ranges_but_no_slot`<br>`tests/promises/test_scenarios.py::test_the_promises_hold` |  |
| LIVE-12 | Short of CPU | yes | `tests/simulation/test_overload.py::test_a_starved_cluster_whose_refreshes_take_longer_than_a_period_gives_the_newest_first`<br>`tests/simulation/test_overload.py::test_a_starved_node_refuses_queries_only_while_the_refresh_is_late_and_batches_until_the_shortage_ends`<br>`tests/promises/test_scenarios.py::test_the_promises_hold` |  |
| LIVE-13 | Lag at full size | in part | `tests/cluster/test_live.py::test_a_live_cluster_publishes_version_after_version` | The lag figures. |
| LIVE-14 | Cost of retention | in part | `tests/refresh/test_results.py::test_retention_bounds_the_ledger_and_the_disks`<br>`tests/simulation/test_folding.py::test_a_node_neither_remembers_nor_rereads_what_has_been_folded`<br>`tests/simulation/test_sealed_slots.py::test_a_quiet_cluster_keeps_few_spans_and_a_restarted_node_knows_every_retained_slot` | The time of a refresh after 30 days. |
| LIVE-15 | Installing | in part | `tests/cli/test_commands.py::test_the_demo_matches_the_central_run_and_can_stay_up` | `make demo` and wheels. CI runs `pip install` and the demo through `scripts/demo-at-lowest`. |

## Bounds and back-pressure

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| LOAD-1 | Live work first | yes | `tests/windows/test_backlog_queue.py::test_backlog_goes_in_turn_and_gives_way_without_stopping`<br>`tests/node/test_bounds.py::test_backlog_that_comes_slowly_leaves_room_for_live_records`<br>`tests/refresh/test_precedence.py::test_a_query_stands_still_until_the_last_seat_of_a_refresh_leaves` |  |
| LOAD-2 | Fair backlog | yes | `tests/windows/test_backlog_queue.py::test_senders_get_equal_bytes_however_many_requests_each_has_waiting`<br>`tests/windows/test_backlog_queue.py::test_relays_that_catch_up_together_keep_in_step_though_some_have_four_times_the_traffic`<br>`tests/windows/test_backlog_queue.py::test_a_sender_that_stays_behind_the_others_cannot_starve_them` |  |
| LOAD-3 | A name's quota | yes | `tests/cluster/test_intake.py::test_a_name_over_its_quota_is_refused_on_every_node_and_nobody_else_is`<br>`tests/windows/test_tallies.py::test_a_names_limit_follows_the_horizon_of_its_slot` |  |
| LOAD-4 | A lane's quota | yes | `tests/windows/test_tallies.py::test_many_loud_names_leave_half_of_the_lane_to_ordinary_users`<br>`tests/windows/test_tallies.py::test_a_quiet_name_that_many_relays_report_keeps_its_fair_share_of_a_crowded_lane` |  |
| LOAD-5 | The reserve | yes | `tests/simulation/test_reserve.py::test_one_token_with_very_many_names_leaves_room_for_another`<br>`tests/simulation/test_reserve.py::test_a_relay_with_very_many_names_leaves_room_for_another_that_shares_its_token`<br>`tests/simulation/test_reserve.py::test_a_token_that_invents_relays_too_leaves_room_for_another_token` |  |
| LOAD-6 | Charging once | yes | `tests/windows/test_tallies.py::test_a_name_pays_once_for_a_message_however_far_apart_its_copies_are`<br>`tests/cluster/test_late_records.py::test_a_late_record_counts_against_the_quota_of_its_own_time`<br>`tests/identity/test_from_files.py::test_a_busy_name_in_a_long_export_meets_no_quota` |  |
| LOAD-7 | Alias quota | in part | `tests/windows/test_tallies.py::test_a_window_takes_half_of_the_room_that_is_left_for_aliases`<br>`tests/test_known_stoppages.py::test_one_batch_of_aliases_cannot_pass_the_quota` (expected to fail) | One batch can pass the quota. |
| LOAD-8 | Memory under overload | yes | `tests/promises/test_scenarios.py::test_the_promises_hold`<br>`tests/runtime/test_pool.py::test_a_kill_is_a_failure_only_if_the_kernel_did_it_for_memory` |  |
| LOAD-9 | Short of memory | yes | `tests/refresh/test_early.py::test_a_node_with_no_memory_to_spare_keeps_nothing_and_still_refreshes_reissues_and_answers`<br>`tests/refresh/test_budget.py::test_a_reissue_that_does_not_fit_waits_for_one_refresh_and_outlasts_the_next`<br>`tests/refresh/test_budget.py::test_one_query_always_starts_with_all_its_seats_and_others_only_if_they_fit` |  |
| LOAD-10 | Connections | yes | `tests/node/test_bounds.py::test_idle_connections_leave_a_node_the_files_that_it_needs`<br>`tests/node/test_bounds.py::test_connections_are_no_more_than_the_memory_has_buffers_for`<br>`tests/node/test_bounds.py::test_a_connection_that_never_asks_anything_is_closed` |  |
| LOAD-11 | Bodies in flight | yes | `tests/node/test_bodies.py::test_chunked_bodies_fill_a_node_until_their_clients_vanish`<br>`tests/node/test_bounds.py::test_backlog_that_comes_slowly_leaves_room_for_live_records`<br>`tests/node/test_bounds.py::test_rejections_are_bounded_over_all_requests_until_they_have_been_read` |  |
| LOAD-12 | Queues of batches | in part | `tests/node/test_fronts.py::test_a_front_without_tls_keeps_its_connection_through_answers_and_a_full_queue` | The sizes of the bounds. |
| LOAD-13 | Queries and listings at once | yes | `tests/refresh/test_precedence.py::test_a_full_node_still_takes_a_second_seat_of_a_running_query`<br>`tests/node/test_bounds.py::test_listings_that_are_not_read_are_few_and_are_cut_off`<br>`tests/node/test_bounds.py::test_a_listing_that_would_not_fit_is_refused_before_its_first_line`<br>`tests/refresh/test_tables.py::test_a_query_is_refused_before_it_outgrows_the_memory` |  |
| LOAD-14 | Stalled readers | yes | `tests/node/test_bounds.py::test_listings_that_are_not_read_are_few_and_are_cut_off`<br>`tests/node/test_bounds.py::test_a_listing_that_is_broken_off_is_an_error_over_http_1_0_too` |  |
| LOAD-15 | Shedding | yes | `tests/simulation/test_overload.py::test_a_late_refresh_or_a_shortage_of_cpu_alone_sheds_nothing`<br>`tests/simulation/test_overload.py::test_a_starved_node_refuses_queries_only_while_the_refresh_is_late_and_batches_until_the_shortage_ends` |  |
| LOAD-16 | Paused queries | yes | `tests/refresh/test_precedence.py::test_a_query_stands_still_until_the_last_seat_of_a_refresh_leaves`<br>`tests/refresh/test_precedence.py::test_a_query_goes_on_beside_a_refresh_that_never_ends` |  |
| LOAD-17 | Dialling | yes | `tests/node/test_link_budget.py::test_a_node_that_calls_everybody_again_and_again_dials_under_twice_its_peers`<br>`tests/node/test_redials.py::test_many_failed_links_back_off_until_they_share_the_budget` |  |

## Who is and is not reported

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| DETECT-1 | Thresholds and reasons | yes, record | `tests/detector/test_detect.py::test_too_little_links_nobody`<br>`tests/detector/test_features.py::test_reasons_are_sentences_about_what_counted_most`<br>`tests/detector/test_true_reasons.py::test_the_figures_from_which_reasons_are_chosen_are_true` |  |
| DETECT-2 | Independent talk | yes, record | `tests/detector/test_bystanders.py::test_no_bystander_is_in_a_group`<br>`tests/detector/long/test_groups.py::test_independent_talk_gives_no_group`<br>`tests/detector/test_detect.py::test_decoys_alone_give_no_group` |  |
| DETECT-3 | Own evidence | in part | `tests/detector/test_bystanders.py::test_no_bystander_is_in_a_group`<br>`tests/detector/test_own_evidence.py::test_somebody_who_talks_with_the_target_of_a_crew_is_no_member`<br>`tests/detector/test_own_evidence.py::test_the_author_of_a_copied_line_who_says_nothing_else_is_no_member` (expected to fail) | The author of a copied line who says nothing else. |
| DETECT-4 | Quoters | yes | `tests/detector/test_own_evidence.py::test_somebody_who_quotes_a_crew_to_answer_it_is_no_member`<br>`tests/detector/test_own_evidence.py::test_a_talker_who_posts_a_crews_text_as_often_as_it_does_is_a_member`<br>`tests/detector/test_quoters.py::test_from_one_to_fifty_reporters_are_left_out_and_the_raid_is_whole` |  |
| DETECT-5 | Accuracy figures | no |  | No test measures the bystander rate or the F1 on unseen kinds. |
| DETECT-6 | Smallest groups | in part | `tests/detector/test_floor.py::test_a_small_network_gets_the_sizes_that_fit`<br>`tests/detector/test_screen.py::test_one_post_each_at_any_time_is_kept` | The floor among 10,000 users. The test has 150. |
| DETECT-7 | Presets | in part | `tests/detector/test_detect.py::test_finds_every_kind_of_planted_group_and_no_decoy`<br>`tests/detector/test_detect.py::test_decoys_alone_give_no_group`<br>`tests/detector/test_detect.py::test_drill_down_recovers_a_rooms_subgroups` | A run over every preset. |
| DETECT-8 | Floods | yes | `tests/detector/test_own_evidence.py::test_a_flood_changes_nothing_about_the_groups_beside_it`<br>`tests/detector/test_bystanders.py::test_the_search_beside_a_flood_is_the_same_on_any_number_of_seats` |  |
| DETECT-9 | Shared links and names | yes, record | `tests/detector/test_own_evidence.py::test_two_scripts_are_joined_by_a_link_but_not_by_what_may_be_a_name_or_a_foreign_word`<br>`tests/detector/test_one_campaign.py::test_each_campaign_is_exactly_one_group`<br>`tests/detector/test_languages.py::test_adverts_with_loan_words_and_brands_stay_apart` |  |
| DETECT-10 | Disguises | yes | `tests/records/test_keywords.py::test_a_disguise_changes_no_keyword`<br>`tests/records/test_keywords.py::test_invisible_characters_hide_nothing`<br>`tests/records/test_keywords.py::test_the_longest_repetitive_text_is_read` |  |
| DETECT-11 | Links and scripts | yes | `tests/records/test_keywords.py::test_a_link_is_one_keyword_whatever_its_tail`<br>`tests/records/test_keywords.py::test_links_to_different_pages_differ`<br>`tests/records/test_exports.py::test_chat_with_no_words_is_counted_and_has_no_group` |  |
| DETECT-12 | Long ranges | yes | `tests/detector/test_long_range.py::test_hours_show_each_quick_group_once_on_any_seats`<br>`tests/detector/test_long_range.py::test_hours_still_show_a_slow_campaign`<br>`tests/detector/test_long_range.py::test_a_long_ranges_counts_and_rates_are_those_of_the_messages` |  |
| DETECT-13 | Rejected candidates | yes, record | `tests/detector/test_one_campaign.py::test_a_crowd_is_rejected_with_reasons_and_no_names_on_any_number_of_seats`<br>`tests/detector/test_detect.py::test_only_the_drill_down_reports_ordinary_conversations` |  |

## HTTP calls, roles and errors

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| API-1 | Any node, repeated calls | yes, record | `tests/node/test_openapi.py::test_every_call_answers_as_described_and_only_to_its_roles`<br>`tests/access/test_tokens.py::test_changes_are_safe_to_repeat_but_bring_no_revoked_token_back`<br>`tests/casework/test_ruling_again.py::test_a_call_whose_answer_was_lost_does_not_overrule_a_colleague` |  |
| API-2 | Calls without a token | yes, record | `tests/node/test_openapi.py::test_no_data_without_a_token_and_no_reading_for_relays`<br>`tests/cluster/test_http.py::test_only_readiness_needs_no_token` |  |
| API-3 | Relay and metrics roles | yes | `tests/node/test_openapi.py::test_every_call_answers_as_described_and_only_to_its_roles`<br>`tests/access/test_tokens.py::test_a_metrics_token_shows_no_user` |  |
| API-4 | Higher roles | yes | `tests/node/test_openapi.py::test_every_call_answers_as_described_and_only_to_its_roles`<br>`tests/cluster/test_http.py::test_each_role_may_do_only_its_own_work` |  |
| API-5 | Whole listings | yes | `tests/node/test_bounds.py::test_a_listing_that_would_not_fit_is_refused_before_its_first_line`<br>`tests/node/test_bounds.py::test_a_listing_that_is_broken_off_is_an_error_over_http_1_0_too` |  |
| API-6 | Bodies of records | yes | `tests/cluster/test_http.py::test_a_body_at_the_limit_is_taken_and_one_past_it_is_refused`<br>`tests/cluster/test_intake.py::test_an_array_is_taken_and_numbered_by_its_elements`<br>`tests/node/test_bodies.py::test_a_body_that_cannot_be_read_whole_is_never_acknowledged` |  |
| API-7 | Acknowledgement | yes, record | `tests/cluster/test_http.py::test_a_malformed_line_is_rejected_by_number_and_the_others_are_saved`<br>`tests/cluster/test_intake.py::test_a_body_of_which_nothing_can_be_saved_is_refused` |  |
| API-8 | Bad requests | in part | `tests/cluster/test_http.py::test_a_bad_request_gets_a_clear_refusal`<br>`tests/node/test_bodies.py::test_a_body_that_stalls_is_given_up` | The least rate of a slow body. |
| API-9 | Backlog waits | yes | `tests/windows/test_backlog_queue.py::test_backlog_goes_in_turn_and_gives_way_without_stopping`<br>`tests/windows/test_tallies.py::test_a_backlog_larger_than_the_filter_keeps_most_of_it_and_is_never_refused` |  |
| API-10 | 409, 410 and 404 | yes, record | `tests/cluster/test_http.py::test_an_open_range_is_refused_with_a_time_to_try_again`<br>`tests/refresh/test_results.py::test_a_query_is_refused_before_its_range_closes_and_after_it_expires`<br>`tests/casework/test_casework.py::test_bad_calls_are_refused_with_a_reason` |  |
| API-11 | Standing aside | yes | `tests/cluster/test_view.py::test_the_smaller_side_of_a_split_says_so_and_sends_its_clients_to_the_larger` |  |
| API-12 | Watermarks | yes, record | `tests/refresh/test_delivery.py::test_knowledge_joins_in_any_order`<br>`tests/refresh/test_delivery.py::test_what_is_forgotten_for_want_of_room_never_makes_a_relay_complete`<br>`tests/cluster/test_watermarks.py::test_any_client_can_vouch_and_what_it_said_outlives_the_node_that_it_told` |  |
| API-13 | Complete relays | yes, record | `tests/refresh/test_delivery.py::test_a_relay_is_complete_only_if_all_of_the_range_is_vouched_for_and_was_read`<br>`tests/cluster/test_watermarks.py::test_a_first_result_says_that_a_relay_still_holds_records_and_its_reissue_that_it_does_not` |  |

## Results, reports and exports

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| API-14 | Life of a version | yes | `tests/cluster/test_history.py::test_old_data_is_dropped_but_its_result_is_kept`<br>`tests/casework/test_interim_versions.py::test_they_are_dropped_unless_a_verdict_or_an_alert_rests_on_them` |  |
| API-15 | Totals and room queries | yes, record | `tests/identity/test_one_truth.py::test_every_answer_has_the_true_messages_and_people`<br>`tests/cluster/test_http.py::test_a_query_takes_an_integer_room_and_refuses_a_misspelt_field`<br>`tests/refresh/test_long_queries.py::test_some_rooms_of_a_range_with_odd_ends_have_the_listings_messages_and_people` |  |
| API-16 | Failure and erasure marks | yes | `tests/refresh/test_failures.py::test_a_range_that_raises_is_published_as_failed_once_and_made_again_later`<br>`tests/refresh/test_failures.py::test_a_reissue_that_fails_leaves_the_sound_version_as_the_newest`<br>`tests/erasure/test_verifying.py::test_a_version_says_how_many_of_its_messages_and_users_were_erased` |  |
| API-17 | Paging and look-ups | yes, record | `tests/casework/test_casework.py::test_look_ups_and_versions_come_in_pages`<br>`tests/casework/test_casework.py::test_a_look_up_finds_a_nick_or_an_alias_that_is_newer_than_the_group_also_in_an_open_window`<br>`tests/casework/test_casework.py::test_a_look_up_is_whole_with_a_node_down_and_says_what_it_could_not_search_with_three` |  |
| API-18 | Report filters | in part | `tests/casework/test_casework.py::test_a_filter_by_room_is_exact_and_searches_beyond_the_busiest_rooms`<br>`tests/casework/test_kept_cases.py::test_every_form_of_a_report_says_when_only_the_busiest_rooms_could_be_searched`<br>`tests/node/test_console_mishaps.py::test_filters_are_exact_and_going_back_keeps_them_and_the_place` | `min_growth` outside the console. |
| API-19 | CSV and GraphML | yes | `tests/casework/test_casework.py::test_exports_open_in_other_parsers_and_hostile_text_stays_text`<br>`tests/casework/test_casework.py::test_an_export_with_no_groups_still_has_its_coverage`<br>`tests/casework/test_exports.py::test_a_csv_file_says_when_the_cluster_was_down` |  |
| API-20 | Ruled members in exports | yes | `tests/casework/test_covers.py::test_members_who_come_later_or_were_left_out_are_unruled_in_every_report_export_and_event`<br>`tests/casework/test_decisions_model.py::test_every_view_and_a_ban_tool_agree_with_a_model` |  |
| API-21 | Fingerprints | in part | `tests/node/test_console_acts.py::test_an_export_has_what_the_page_shows_or_is_refused`<br>`tests/node/test_console_work.py::test_a_querys_export_is_refused_once_its_counts_have_changed` | The header and the 412 outside the console. |
| API-22 | Hostile text | yes | `tests/casework/test_casework.py::test_exports_open_in_other_parsers_and_hostile_text_stays_text` |  |
| API-23 | Case files | yes, record | `tests/casework/test_casework.py::test_a_case_file_has_every_message_and_what_led_to_it`<br>`tests/casework/test_kept_cases.py::test_a_querys_group_takes_a_verdict_and_a_case_names_nobody_else` |  |
| API-24 | Evidence | yes, record | `tests/casework/test_evidence.py::test_evidence_follows_aliases_copies_and_late_records_and_outlives_a_node`<br>`tests/casework/test_evidence.py::test_a_version_that_missed_windows_still_leaves_them_out_after_they_return`<br>`tests/casework/test_evidence.py::test_the_samples_have_the_members_with_the_least_evidence_however_many_have_more` |  |

## Commands and Python

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| API-25 | Moving to another node | yes | `tests/cli/test_client.py::test_a_dead_node_is_passed_over`<br>`tests/cli/test_client.py::test_a_paused_node_is_passed_over_and_then_avoided`<br>`tests/cli/test_render.py::test_users_text_cannot_control_the_terminal` |  |
| API-26 | `analyze` and `demo` | yes | `tests/cluster/test_agreement.py::test_small_inputs_give_the_central_answer`<br>`tests/cluster/test_agreement.py::test_every_record_is_taken_whatever_its_time`<br>`tests/cli/test_analyze.py::test_a_stray_time_is_counted_and_named`<br>`tests/cli/test_commands.py::test_the_demo_matches_the_central_run_and_can_stay_up` |  |
| API-27 | Failures of `analyze` | yes | `tests/cli/test_analyze.py::test_no_text_stays_on_disk_after_a_kill`<br>`tests/cli/test_commands.py::test_analyze_reports_rejected_lines_once_and_counts_the_rest`<br>`tests/records/test_folders.py::test_a_cut_file_keeps_no_other_from_being_read` |  |
| API-28 | `up` | yes | `tests/cli/test_up.py::test_a_cluster_resumes_with_its_addresses_tokens_and_data`<br>`tests/cli/test_up.py::test_a_dead_node_stays_dead_until_its_argv_starts_it_from_any_folder` |  |
| API-29 | Resuming | yes | `tests/cli/test_up.py::test_a_cluster_resumes_with_its_addresses_tokens_and_data`<br>`tests/cli/test_up.py::test_a_cluster_resumes_without_the_node_that_was_drained`<br>`tests/cluster/test_settings.py::test_a_folder_resumes_with_the_settings_in_its_ledger` |  |
| API-30 | Retries of `send` | yes | `tests/cli/test_commands.py::test_send_goes_on_when_a_node_fails_in_mid_stream`<br>`tests/records/test_files.py::test_a_pipe_yields_what_has_arrived`<br>`tests/cli/test_client.py::test_what_was_read_before_a_file_failed_is_saved` |  |
| API-31 | Failures of `send` | yes | `tests/cli/test_commands.py::test_send_reports_rejected_lines_by_their_number_in_the_file`<br>`tests/cli/test_client.py::test_a_timeout_ends_a_send_on_a_dead_connection`<br>`tests/cli/test_client.py::test_patience_ends_with_the_last_trouble` |  |
| API-32 | Vouching by `send` | yes | `tests/cluster/test_watermarks.py::test_files_and_logs_vouch_up_to_their_latest_records_and_a_restart_forgets_nothing` |  |
| API-33 | `query` and `groups` | in part | `tests/cli/test_commands.py::test_query_explains_an_open_range`<br>`tests/cli/test_commands.py::test_groups_shows_a_table_or_json`<br>`tests/cli/test_render.py::test_gaps_in_coverage_are_shown` | The flag `--allow-missing`. |
| API-34 | `verify` | in part | `tests/cli/test_verify.py::test_a_true_result_passes_and_the_tolerance_is_stated`<br>`tests/cli/test_verify.py::test_a_false_result_fails` | Its memory and disk figures. |
| API-35 | `shoal.analyze` | yes | `tests/test_api.py::test_files_and_records_give_the_same_groups`<br>`tests/test_api.py::test_an_odd_value_costs_at_most_its_own_record`<br>`tests/test_api.py::test_a_text_given_as_bytes_is_read_as_it_is`<br>`tests/cli/test_long.py::test_generated_days_are_analysed_by_the_command_and_from_python` |  |
| API-36 | Python errors | yes | `tests/records/test_folders.py::test_a_cut_file_is_raised_after_the_others`<br>`tests/cli/test_client.py::test_a_refusal_is_final_and_harmless_to_print`<br>`tests/cli/test_client.py::test_patience_ends_with_the_last_trouble` |  |
| API-37 | Python results and verdicts | yes | `tests/test_api.py::test_a_client_sends_reads_and_gives_the_factors_inside_a_running_loop`<br>`tests/casework/test_covers.py::test_a_verdict_is_on_whom_the_caller_saw_and_a_slip_in_a_name_changes_nothing`<br>`tests/refresh/test_long_queries.py::test_it_shows_its_progress_and_its_groups_have_evidence_verdicts_and_exports` |  |
| API-38 | Factors | yes | `tests/test_api.py::test_a_client_sends_reads_and_gives_the_factors_inside_a_running_loop` |  |

## Reading files

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| FILE-1 | Formats | yes | `tests/records/test_files.py::test_every_line_keeps_its_number_at_any_chunk_size`<br>`tests/records/test_files.py::test_a_gzipped_pipe_yields_what_has_arrived_in_each_member`<br>`tests/records/test_tables.py::test_every_line_that_has_content_and_is_no_row_is_named` |  |
| FILE-2 | Unreadable files | yes | `tests/records/test_exports.py::test_a_file_in_the_wrong_format_gets_one_message`<br>`tests/records/test_folders.py::test_a_cut_file_keeps_no_other_from_being_read` |  |
| FILE-3 | CSV | yes | `tests/records/test_files.py::test_csv_as_spreadsheets_save_it`<br>`tests/records/test_tables.py::test_any_text_in_any_one_row_leaves_every_other_row_as_it_was`<br>`tests/records/test_files.py::test_a_bad_row_is_rejected_alone` |  |
| FILE-4 | Tabs | yes | `tests/records/test_tables.py::test_between_tabs_two_stray_quotes_cost_no_row`<br>`tests/records/test_tables.py::test_between_tabs_a_quote_hides_no_short_row_and_no_bad_one` |  |
| FILE-5 | Headers and joined tables | yes | `tests/records/test_exports.py::test_each_of_two_joined_files_is_read_by_its_own_header`<br>`tests/records/test_tables.py::test_joined_tables_are_read_as_each_is_alone_or_the_option_is_named`<br>`tests/records/test_tables.py::test_a_later_table_may_be_written_in_another_way` |  |
| FILE-6 | JSON documents | yes | `tests/records/test_exports.py::test_a_large_array_is_not_held_in_memory`<br>`tests/records/test_exports.py::test_pages_of_messages_are_read_wherever_they_are` |  |
| FILE-7 | Folders | yes | `tests/records/test_folders.py::test_uploads_that_are_no_chat_are_passed_over_and_broken_chat_is_not`<br>`tests/records/test_folders.py::test_linked_folders_are_read_once_and_a_broken_link_is_named`<br>`tests/records/test_folders.py::test_a_copy_in_a_hidden_folder_is_named_and_not_counted` |  |
| FILE-8 | Known exporters | yes | `tests/records/test_exports.py::test_a_json_export_opens_as_it_came`<br>`tests/records/test_exports.py::test_a_csv_export_opens_as_it_came_and_says_how`<br>`tests/records/test_folders.py::test_matrix_and_zulip_exports_need_no_map`<br>`tests/records/test_exports.py::test_notices_that_are_left_out_are_counted` |  |
| FILE-9 | Field names | yes | `tests/records/test_shapes.py::test_a_whole_record_is_never_an_exporters_notice`<br>`tests/records/test_plain_rows.py::test_common_names_beside_a_row_do_not_change_how_it_is_read`<br>`tests/records/test_shapes.py::test_words_in_a_place_that_is_not_declared_are_named_with_the_map_that_reads_them` |  |
| FILE-10 | `--map` | yes | `tests/records/test_exports.py::test_columns_and_deep_fields_are_mapped`<br>`tests/records/test_shapes.py::test_map_reaches_into_a_string_that_holds_json`<br>`tests/records/test_shapes.py::test_a_joined_field_may_be_missing_from_some_rows` |  |
| FILE-11 | Replies | yes | `tests/records/test_exports.py::test_replies_inside_their_thread_count_once_and_quotations_are_named`<br>`tests/records/test_exports.py::test_replies_are_read_under_any_usual_name` |  |
| FILE-12 | Rooms | yes | `tests/records/test_exports.py::test_a_rows_own_room_is_settled_before_any_other_is_given`<br>`tests/records/test_exports.py::test_the_room_in_a_path_comes_before_an_outer_one`<br>`tests/records/test_exports.py::test_a_room_is_known_by_its_id_where_the_export_gives_one` |  |
| FILE-13 | Made ids | yes | `tests/records/test_exports.py::test_made_ids_keep_repeats_apart_and_match_between_exports_and_relays`<br>`tests/records/test_exports.py::test_a_tables_word_for_no_id_is_no_id` |  |
| FILE-14 | Files without rooms | yes | `tests/records/test_folders.py::test_equal_rows_count_once_in_exports_of_one_room_and_apart_in_other_rooms`<br>`tests/records/test_folders.py::test_two_files_of_one_flood_may_be_one_room_or_two_and_count_once_unless_the_user_says` |  |
| FILE-15 | Spaces, floats and case | yes | `tests/records/test_folders.py::test_spaces_around_a_name_count_in_no_format`<br>`tests/records/test_exports.py::test_ids_written_as_floats`<br>`tests/records/test_two_readings.py::test_ids_that_differ_in_case_may_be_two_accounts_or_two_spellings_and_are_one_person_with_a_warning` |  |
| FILE-16 | Time spellings | yes | `tests/records/test_exports.py::test_date_spellings`<br>`tests/records/test_shapes.py::test_times_that_would_hide_a_flood_are_warned_of` |  |
| FILE-17 | Day order | yes | `tests/records/test_exports.py::test_other_rows_settle_the_day_order`<br>`tests/records/test_exports.py::test_dates_with_dots_or_a_short_year_follow_the_day_order_or_are_rejected`<br>`tests/records/test_two_readings.py::test_a_short_year_may_be_first_or_last` |  |
| FILE-18 | Doubtful times | yes | `tests/records/test_exports.py::test_a_zone_by_name_is_not_dropped`<br>`tests/records/test_exports.py::test_an_offset_that_may_be_in_minutes_is_rejected`<br>`tests/records/test_exports.py::test_a_time_whose_marks_leave_a_doubt_is_rejected` |  |
| FILE-19 | Records inside texts | yes | `tests/records/test_shapes.py::test_an_envelopes_user_is_not_given_a_record_after_a_space_or_a_cee_cookie_or_in_an_object`<br>`tests/records/test_shapes.py::test_a_record_that_somebody_pastes_is_their_text`<br>`tests/records/test_two_readings.py::test_a_bare_channel_or_the_chat_id_beside_it_may_be_the_room` |  |

## Feeds and logs

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| FEED-1 | The spool | yes | `tests/feeds/test_follow.py::test_the_command_loses_nothing_through_kills_rotations_and_an_outage`<br>`tests/feeds/test_follow.py::test_two_processes_cannot_share_a_spool` |  |
| FEED-2 | Order after an outage | yes | `tests/feeds/test_delivery.py::test_live_records_and_aliases_pass_a_backlog_that_waits`<br>`tests/feeds/test_delivery.py::test_each_round_of_a_backlog_has_the_newest_and_the_oldest` |  |
| FEED-3 | Dead connections and signals | yes | `tests/cli/test_client.py::test_a_batch_on_a_dead_connection_is_sent_again`<br>`tests/feeds/test_follow.py::test_the_command_loses_nothing_through_kills_rotations_and_an_outage` |  |
| FEED-4 | Full spool disk | yes | `tests/feeds/test_spool.py::test_a_listener_that_is_killed_while_its_disk_is_full_loses_nothing`<br>`tests/feeds/test_spool.py::test_a_listener_that_is_killed_with_more_than_its_disk_holds_knows_when_its_gap_began`<br>`tests/feeds/test_spool.py::test_a_listener_says_when_its_last_run_began_to_lose_lines` |  |
| FEED-5 | Outages and tokens | in part | `tests/feeds/test_follow.py::test_the_command_loses_nothing_through_kills_rotations_and_an_outage` | A new token taken up by a running feed. |
| FEED-6 | Rejected lines | in part | `tests/feeds/test_follow.py::test_the_command_loses_nothing_through_kills_rotations_and_an_outage` | `--strict` with `--follow`. |
| FEED-7 | Vouching | yes | `tests/feeds/test_vouched_lines.py::test_a_follower_vouches_only_for_delivered_lines_and_for_all_if_none_is_lost`<br>`tests/cluster/test_watermarks.py::test_a_listener_vouches_for_a_quiet_server_but_not_for_the_time_that_it_was_cut_off`<br>`tests/feeds/test_vouched_lines.py::test_a_truncation_while_the_feed_is_stopped_leaves_a_gap` |  |
| FEED-8 | Following the roster | yes | `tests/feeds/test_roster.py::test_a_feed_goes_on_and_restarts_after_its_only_node_is_drained`<br>`tests/feeds/test_roster.py::test_listed_nodes_come_first_while_any_is_left` |  |
| FEED-9 | Where a follower starts | yes | `tests/feeds/test_follow.py::test_files_rotated_before_the_first_start_are_not_sent`<br>`tests/feeds/test_follow.py::test_each_line_is_read_once_through_any_rotations_and_restarts`<br>`tests/feeds/test_keeping_files.py::test_logs_that_are_moved_away_while_the_spool_is_full_are_read_later` |  |
| FEED-10 | Rotation | yes | `tests/feeds/test_follow.py::test_each_line_is_read_once_through_any_rotations_and_restarts`<br>`tests/feeds/test_follow.py::test_a_rotated_file_is_unpacked_by_its_bytes_and_not_its_name`<br>`tests/feeds/test_follow.py::test_a_rotated_file_of_any_name_is_found_and_other_logs_are_left`<br>`tests/feeds/test_follow.py::test_a_linked_log_may_be_rotated_while_the_feed_is_stopped` |  |
| FEED-11 | Rotations while stopped | in part | `tests/feeds/test_follow.py::test_each_line_is_read_once_through_any_rotations_and_restarts`<br>`tests/feeds/test_follow.py::test_the_command_loses_nothing_through_kills_rotations_and_an_outage` | Each listed form of name. |
| FEED-12 | Moved and deleted logs | yes | `tests/feeds/test_follow.py::test_a_quiet_log_is_still_read_long_after_it_has_left_the_folder`<br>`tests/feeds/test_keeping_files.py::test_a_deleted_log_is_kept_until_its_writer_has_left`<br>`tests/feeds/test_follow.py::test_a_file_that_is_let_go_is_named`<br>`tests/feeds/test_follow.py::test_a_rotated_file_that_is_closed_for_a_while_is_read_later` |  |
| FEED-13 | `copytruncate` | yes | `tests/feeds/test_follow.py::test_truncation_with_no_copy_is_seen_even_if_the_log_is_longer_again`<br>`tests/feeds/test_follow.py::test_truncating_is_warned_of_once` |  |
| FEED-14 | Equal lines | yes | `tests/feeds/test_follow.py::test_equal_lines_without_ids_count_apart_across_a_rotation`<br>`tests/feeds/test_follow.py::test_a_log_without_ids_counts_once_when_it_is_rewritten`<br>`tests/feeds/test_follow.py::test_lines_of_few_times_that_recur_may_be_a_cut_or_late_repeats_and_count_apart_with_a_warning` |  |

## The IRC listener

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| FEED-15 | Several listeners | yes | `tests/feeds/test_irc.py::test_a_renaming_botnet_through_a_netsplit_a_killed_listener_and_an_outage`<br>`tests/feeds/test_irc.py::test_a_server_without_msgid_is_refused` |  |
| FEED-16 | TLS | yes | `tests/feeds/test_tls.py::test_the_password_goes_only_by_tls_and_the_demand_is_kept`<br>`tests/feeds/test_session.py::test_no_password_goes_in_the_clear_to_a_server_that_asks_for_tls` |  |
| FEED-17 | Joining rooms | yes | `tests/feeds/test_session.py::test_a_kick_is_reported_and_the_room_joined_again`<br>`tests/feeds/test_session.py::test_an_invitation_just_after_a_refusal_is_taken_up`<br>`tests/feeds/test_irc.py::test_the_listener_comes_back_after_the_server_restarts` |  |
| FEED-18 | What is sent | yes | `tests/feeds/test_session.py::test_a_message_becomes_a_sighting`<br>`tests/feeds/test_session.py::test_private_messages_server_notices_and_replayed_history_are_left`<br>`tests/feeds/test_session.py::test_a_message_is_kept_whatever_its_time_says`<br>`tests/feeds/test_irc_mishaps.py::test_bytes_that_are_not_utf8_lose_nothing` |  |
| FEED-19 | Deaf listeners | yes | `tests/feeds/test_irc_mishaps.py::test_while_list_is_refused_status_says_so_and_known_rooms_are_heard`<br>`tests/feeds/test_session.py::test_a_withdrawn_capability_is_a_trouble_until_it_is_back`<br>`tests/feeds/test_session.py::test_any_error_about_a_named_room_is_a_trouble` |  |
| FEED-20 | Who is speaking | yes | `tests/feeds/test_speakers.py::test_clones_stay_apart_when_one_is_alone_for_a_while`<br>`tests/feeds/test_speakers.py::test_whoever_follows_a_clone_that_has_quit_may_be_it_or_a_stranger_and_is_a_new_person`<br>`tests/feeds/test_speakers.py::test_people_whom_a_bridge_speaks_for_are_each_their_own`<br>`tests/feeds/test_speakers.py::test_a_speaker_keeps_their_account_while_the_server_tells_none` |  |

## The queue

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| QUEUE-1 | One row a group | yes, record | `tests/casework/test_queue.py::test_the_queue_has_every_group_and_says_what_has_changed`<br>`tests/casework/test_decisions_model.py::test_every_view_and_a_ban_tool_agree_with_a_model` |  |
| QUEUE-2 | Open rows | yes, record | `tests/casework/test_queue.py::test_the_queue_has_every_group_and_says_what_has_changed`<br>`tests/casework/test_pools.py::test_a_verdict_on_a_campaign_holds_in_periods_until_they_change_and_its_row_then_stays_open`<br>`tests/casework/test_watches.py::test_a_watched_group_is_announced_when_it_grows_and_when_it_returns` |  |
| QUEUE-3 | Filters | yes, record | `tests/casework/test_queue.py::test_the_queue_has_every_group_and_says_what_has_changed` |  |
| QUEUE-4 | Related groups | yes | `tests/casework/test_related.py::test_what_relates_two_groups`<br>`tests/casework/test_related.py::test_a_link_that_everybody_posts_and_a_site_of_harmless_crowds_relate_nobody` |  |
| QUEUE-5 | Claims | in part, record | `tests/casework/test_queue.py::test_claims_and_verdicts_on_many_groups`<br>`tests/node/test_console_queue.py::test_two_analysts_share_the_queue` | The lapse after 12 hours. |
| QUEUE-6 | Bulk verdicts | yes | `tests/casework/test_queue.py::test_claims_and_verdicts_on_many_groups` |  |
| QUEUE-7 | Groups passed over | yes | `tests/casework/test_queue.py::test_claims_and_verdicts_on_many_groups` |  |
| QUEUE-8 | Unreadable records | yes | `tests/casework/test_queue.py::test_expiry_erasure_a_restore_and_the_loss_of_every_copy_reach_the_records`<br>`tests/casework/test_lasting_verdicts.py::test_a_version_that_cannot_be_read_is_reported_and_holds_up_no_later_call` |  |

## Verdicts, the allowlist, cases and group ids

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| VERDICT-1 | Rulings | yes, record | `tests/casework/test_casework.py::test_a_verdict_stays_with_the_id_and_can_be_undone`<br>`tests/casework/test_casework.py::test_a_case_file_has_every_message_and_what_led_to_it`<br>`tests/casework/test_decisions.py::test_rulings_given_at_once_under_both_ids_are_all_kept_up_to_the_limit` |  |
| VERDICT-2 | Who is covered | in part, record | `tests/casework/test_covers.py::test_members_who_come_later_or_were_left_out_are_unruled_in_every_report_export_and_event`<br>`tests/casework/test_covers.py::test_a_verdict_is_on_whom_the_caller_saw_and_a_slip_in_a_name_changes_nothing`<br>`tests/casework/test_ruling_again.py::test_earlier_members_stay_covered_and_an_absent_bystander_stays_out` | Changed: the same verdict given again now keeps its earlier members. |
| VERDICT-3 | Exceptions | yes | `tests/casework/test_covers.py::test_a_verdict_is_on_whom_the_caller_saw_and_a_slip_in_a_name_changes_nothing`<br>`tests/casework/test_covers.py::test_nobody_is_exported_while_the_log_cannot_be_read_and_one_dead_node_changes_nothing` |  |
| VERDICT-4 | Renames and lost lists | yes | `tests/casework/test_covers.py::test_a_verdict_follows_renames_after_their_aliases_expire_and_never_a_freed_name`<br>`tests/casework/test_covers.py::test_an_erased_person_leaves_the_list_which_a_backup_keeps_and_their_namesake_is_unruled`<br>`tests/casework/test_covers.py::test_nobody_is_exported_while_the_log_cannot_be_read_and_one_dead_node_changes_nothing` |  |
| VERDICT-5 | Conflicts and reverts | yes, record | `tests/casework/test_decisions.py::test_a_ruling_on_what_somebody_has_since_changed_is_refused_but_a_repeat_is_not`<br>`tests/casework/test_decisions.py::test_reverting_goes_back_one_verdict_at_a_time_and_a_repeat_goes_no_further` |  |
| VERDICT-6 | A verdict's basis | yes | `tests/casework/test_verdict_basis.py::test_a_verdict_takes_no_older_basis_while_the_groups_versions_cannot_be_read`<br>`tests/casework/test_lasting_verdicts.py::test_a_verdict_inside_a_room_does_not_pass_to_a_larger_group` |  |
| VERDICT-7 | Lapsing | yes, record | `tests/casework/test_kept_cases.py::test_when_a_group_says_something_else`<br>`tests/casework/test_kept_cases.py::test_a_benign_group_that_says_something_else_needs_a_new_verdict_and_is_announced_once`<br>`tests/casework/test_allowlist.py::test_a_benign_group_has_doubled_whoever_of_it_is_listed` |  |
| VERDICT-8 | Hiding names | yes | `tests/casework/test_casework.py::test_the_allowlist_hides_on_reading_and_says_what_it_hid` |  |
| VERDICT-9 | Whom a listed name means | yes | `tests/casework/test_allowlist.py::test_whoever_takes_a_listed_bots_name_is_shown_until_it_is_listed_again`<br>`tests/casework/test_allowlist.py::test_a_names_earlier_holders_are_shown_unless_they_are_listed_themselves` |  |
| VERDICT-10 | Allowlist size and notes | yes, record | `tests/casework/test_decisions.py::test_a_full_allowlist_of_the_first_release_opens_whole_and_can_be_emptied`<br>`tests/casework/test_casework.py::test_a_name_that_hides_nobody_is_told_so` |  |
| VERDICT-11 | Keeping a case | yes, record | `tests/casework/test_kept_cases.py::test_a_case_outlasts_its_messages_its_version_and_its_holders_and_the_ring_is_known_a_month_later`<br>`tests/casework/test_kept_cases.py::test_a_case_that_has_made_way_is_not_made_again_but_one_that_failed_is` |  |
| VERDICT-12 | Lasting cases | yes | `tests/casework/test_kept_cases.py::test_a_case_outlasts_its_messages_its_version_and_its_holders_and_the_ring_is_known_a_month_later`<br>`tests/casework/test_lasting_verdicts.py::test_each_verdict_keeps_what_was_seen_and_a_look_up_finds_every_case_of_a_person` |  |
| VERDICT-13 | Number of cases | yes | `tests/casework/test_lasting_verdicts.py::test_a_group_keeps_its_first_case_and_its_newest_whatever_their_ranges` |  |
| VERDICT-14 | Returning groups | yes | `tests/casework/test_kept_cases.py::test_a_case_outlasts_its_messages_its_version_and_its_holders_and_the_ring_is_known_a_month_later`<br>`tests/casework/test_lasting_verdicts.py::test_a_ruled_group_keeps_its_id_in_old_ranges_and_is_known_by_its_last_members` |  |
| VERDICT-15 | Matching ids | yes | `tests/refresh/test_tracking.py::test_what_counts_as_the_same_group`<br>`tests/casework/test_lasting_verdicts.py::test_a_verdict_inside_a_room_does_not_pass_to_a_larger_group` |  |
| VERDICT-16 | Splits and merges | yes | `tests/refresh/test_tracking.py::test_the_larger_part_of_a_split_keeps_the_id_and_merged_groups_get_theirs_back`<br>`tests/refresh/test_tracking.py::test_a_crew_that_was_once_reported_with_another_does_not_take_its_id`<br>`tests/refresh/test_tracking.py::test_a_crew_that_was_ruled_on_with_another_keeps_the_id` |  |
| VERDICT-17 | Stop-gap ids | yes | `tests/casework/test_restored_ids.py::test_a_verdict_on_a_stop_gap_id_follows_the_group`<br>`tests/casework/test_decisions.py::test_the_newest_standing_verdict_of_either_id_stands_until_it_is_undone_under_either`<br>`tests/refresh/test_identity.py::test_refreshes_go_on_without_the_holders_and_ids_return_with_them` |  |

## The console

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| CONSOLE-1 | Serving the pages | in part | `tests/node/test_console.py::test_a_shift` | That each action has a command. |
| CONSOLE-2 | Tabs and tokens | yes | `tests/node/test_console_truth.py::test_two_tabs_keep_their_own_tokens_until_one_signs_out`<br>`tests/node/test_console_acts.py::test_a_new_tab_is_the_persons_who_opened_it_and_asks_if_it_cannot_tell`<br>`tests/node/test_console_mishaps.py::test_signing_out_leaves_no_signature_and_no_token_on_any_node` |  |
| CONSOLE-3 | A silent node | yes | `tests/node/test_console_mishaps.py::test_a_hung_node_gives_a_warning_and_another_node`<br>`tests/node/test_console_acts.py::test_a_draft_outlasts_a_reload_a_reissue_and_a_move_to_another_node_but_not_its_saving` |  |
| CONSOLE-4 | Incomplete data | yes | `tests/node/test_console_mishaps.py::test_whatever_makes_a_result_less_than_whole_is_shown`<br>`tests/node/test_console_mishaps.py::test_a_look_up_that_cannot_search_everything_says_unknown` |  |
| CONSOLE-5 | Addresses and drafts | yes | `tests/node/test_console_mishaps.py::test_back_finds_the_same_place_and_typed_text`<br>`tests/node/test_console_mishaps.py::test_news_reaches_every_page_and_a_newer_name_finds_its_history`<br>`tests/node/test_console_acts.py::test_a_draft_outlasts_a_reload_a_reissue_and_a_move_to_another_node_but_not_its_saving` |  |
| CONSOLE-6 | Exports | yes | `tests/node/test_console_acts.py::test_an_export_has_what_the_page_shows_or_is_refused` |  |
| CONSOLE-7 | Colleagues' verdicts | yes | `tests/node/test_console_mishaps.py::test_a_ruling_never_lands_on_one_that_the_analyst_has_not_seen`<br>`tests/node/test_console_mishaps.py::test_a_second_enter_does_not_overrule_a_colleague` |  |
| CONSOLE-8 | Members on screen | yes | `tests/node/test_console_acts.py::test_the_open_page_rules_on_a_room_querys_group_that_late_records_have_changed`<br>`tests/casework/test_ruling_again.py::test_the_console_keeps_out_those_whom_a_colleague_has_just_left_out` |  |
| CONSOLE-9 | The analyst's guide | yes | `tests/test_manual.py::test_the_commands_of_both_guides_work_in_their_order`<br>`tests/casework/test_covers.py::test_members_who_come_later_or_were_left_out_are_unruled_in_every_report_export_and_event` |  |

## Search

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| SEARCH-1 | Roles and audit | yes | `tests/search/test_search.py::test_every_call_is_audited_and_an_erasure_reaches_both_the_answers_and_the_log`<br>`tests/node/test_openapi.py::test_every_call_answers_as_described_and_only_to_its_roles` |  |
| SEARCH-2 | Words and phrases | in part, record | `tests/search/test_terms.py::test_a_term_is_found_wherever_it_stands_letter_for_letter`<br>`tests/search/test_terms.py::test_the_spellings_of_a_page_or_a_word_find_each_other`<br>`tests/search/test_equals_scan.py::test_with_renames_late_records_an_erasure_a_dead_node_and_expiry`<br>`tests/search/test_terms.py::test_a_spelling_that_is_still_misread` (expected to fail) | A few spellings that are still misread. |
| SEARCH-3 | Sites and links | yes | `tests/search/test_terms.py::test_a_site_or_a_link_finds_just_the_links_that_open_it` |  |
| SEARCH-4 | People | yes, record | `tests/search/test_search.py::test_a_person_is_named_by_just_the_aliases_that_bear_on_the_range`<br>`tests/search/test_holders.py::test_a_conversations_names_open_its_speakers_accounts_after_others_have_taken_them` |  |
| SEARCH-5 | Totals | yes, record | `tests/search/test_equals_scan.py::test_before_any_refresh_has_measured_the_clocks`<br>`tests/search/test_equals_scan.py::test_with_renames_late_records_an_erasure_a_dead_node_and_expiry`<br>`tests/search/test_search.py::test_copies_on_both_sides_of_a_growth_count_once` |  |
| SEARCH-6 | Pages and busiest lists | in part, record | `tests/search/test_search.py::test_the_commands_turn_pages_and_keep_users_text_from_the_terminal`<br>`tests/search/test_search.py::test_large_windows_are_counted_in_stretches_and_their_keys_compared_in_shares` | `busiest_capped`. |
| SEARCH-7 | Ranges | yes, record | `tests/search/test_search.py::test_what_cannot_be_answered_in_full_is_refused`<br>`tests/search/test_search.py::test_windows_that_no_node_has_are_refused_or_else_listed` |  |
| SEARCH-8 | Conversations and accounts | yes, record | `tests/search/test_search.py::test_a_conversation_reaches_as_far_as_it_must_and_keeps_the_order_of_ids`<br>`tests/search/test_search.py::test_an_account_has_all_of_a_persons_names_and_their_groups` |  |
| SEARCH-9 | Bounds on searches | no |  | No test reaches the bounds on searches at once or on matches, or times a refresh beside them. |
| SEARCH-10 | Search speed | no |  | No test times a search at that size. |

## Webhooks and watches

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| EVENT-1 | Adding webhooks | in part | `tests/node/test_openapi.py::test_every_call_answers_as_described_and_only_to_its_roles`<br>`tests/casework/events/test_answers.py::test_a_pause_ends_when_the_url_is_added_again_or_if_an_earlier_release_may_have_misread_it`<br>`tests/node/test_console_work.py::test_a_webhook_with_a_new_url_is_one_and_keeps_what_it_is_owed` | The limit of 20. |
| EVENT-2 | Delivery and signatures | yes, record | `tests/casework/events/test_verdict_events.py::test_no_event_is_lost_when_the_node_that_took_the_verdict_and_the_one_that_calls_are_killed`<br>`tests/casework/events/test_calls.py::test_only_the_same_body_and_secret_verify`<br>`tests/casework/events/test_verdict_events.py::test_each_change_of_a_verdict_is_told_in_order_with_exactly_the_people_whom_it_covers` |  |
| EVENT-3 | `group.new` | yes | `tests/casework/test_webhooks.py::test_each_new_group_is_sent_once_through_reissues_an_outage_and_the_senders_death` |  |
| EVENT-4 | Changes and returns | yes, record | `tests/casework/test_lasting_verdicts.py::test_a_benign_group_is_announced_once_for_each_change_of_its_words`<br>`tests/casework/test_pools.py::test_a_ruled_group_of_both_series_is_announced_when_it_returns`<br>`tests/casework/test_kept_cases.py::test_a_case_outlasts_its_messages_its_version_and_its_holders_and_the_ring_is_known_a_month_later` |  |
| EVENT-5 | Members in events | yes, record | `tests/casework/events/test_verdict_events.py::test_each_change_of_a_verdict_is_told_in_order_with_exactly_the_people_whom_it_covers`<br>`tests/casework/events/test_verdict_events.py::test_an_unsent_event_loses_an_erased_person_and_only_a_ban_is_dropped_by_a_restore` |  |
| EVENT-6 | Order of verdict events | yes, record | `tests/casework/events/test_verdict_events.py::test_each_change_of_a_verdict_is_told_in_order_with_exactly_the_people_whom_it_covers` |  |
| EVENT-7 | Retries | yes | `tests/casework/events/test_answers.py::test_no_other_answer_takes_it`<br>`tests/casework/events/test_calls.py::test_retry_after_is_seconds_or_a_date`<br>`tests/casework/events/test_calls.py::test_pauses_stop_growing_and_differ_by_chance`<br>`tests/casework/events/test_verdict_events.py::test_a_pause_that_was_asked_for_outlasts_the_sender_and_neither_it_nor_a_refusal_holds_up_others` |  |
| EVENT-8 | Waiting events | yes, record | `tests/casework/events/test_log.py::test_more_events_than_can_wait_are_all_kept_for_a_dead_receiver_and_then_deleted`<br>`tests/casework/events/test_log.py::test_an_event_that_expires_during_a_round_is_counted`<br>`tests/casework/test_webhooks.py::test_groups_that_are_refused_hold_up_no_other_and_show_in_status` |  |
| EVENT-9 | Chat messages | yes | `tests/casework/events/test_calls.py::test_users_text_mentions_nobody_links_nowhere_and_fits` |  |
| EVENT-10 | Watched groups | yes, record | `tests/casework/test_watches.py::test_a_watched_group_is_announced_when_it_grows_and_when_it_returns` |  |
| EVENT-11 | What a watch matches | yes, record | `tests/casework/test_watches.py::test_a_watch_sees_through_disguises_and_a_site_has_its_links`<br>`tests/node/test_openapi.py::test_every_call_answers_as_described_and_only_to_its_roles` |  |
| EVENT-12 | Matches | yes, record | `tests/casework/test_watches.py::test_each_message_with_a_watched_site_is_told_once_however_late_and_whoever_dies`<br>`tests/casework/test_watch_counts.py::test_copies_count_once_whatever_their_name_time_or_lane_and_other_texts_count_by_themselves` |  |
| EVENT-13 | Life of a watch | in part, record | `tests/casework/test_watch_counts.py::test_windows_that_expired_before_their_turn_are_given_up`<br>`tests/casework/test_watches.py::test_each_message_with_a_watched_site_is_told_once_however_late_and_whoever_dies`<br>`tests/search/test_terms.py::test_a_watch_renews_one_on_the_same_site_and_not_one_on_a_look_alike` | The limit of 200. |

## Benign rules

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| RULE-1 | Hiding | yes, record | `tests/casework/test_rules.py::test_one_rule_keeps_crowds_like_those_ruled_benign_from_raising_alerts_and_shows_them`<br>`tests/casework/test_rules.py::test_a_rule_fits_only_a_group_that_does_nothing_else` |  |
| RULE-2 | Escape by keywords | yes | `tests/casework/test_rules.py::test_a_rule_fits_only_a_group_that_does_nothing_else`<br>`tests/casework/test_escapes.py::test_a_version_that_cannot_be_read_is_decided_once_it_can` |  |
| RULE-3 | Escape by members | yes | `tests/casework/test_rules.py::test_three_members_who_do_the_same_other_thing_escape_though_the_keywords_do_not_show_it`<br>`tests/casework/test_rules.py::test_a_scam_that_some_members_add_escapes_however_many_they_are_and_whatever_each_adds_to_it` |  |
| RULE-4 | Hidden groups | yes, record | `tests/casework/test_rules.py::test_one_rule_keeps_crowds_like_those_ruled_benign_from_raising_alerts_and_shows_them`<br>`tests/casework/test_escapes.py::test_every_webhook_hears_of_it_once_and_the_row_stays_open` |  |
| RULE-5 | Life of a rule | in part | `tests/casework/test_rules.py::test_rules_end_by_themselves_survive_a_restore_and_name_no_erased_person`<br>`tests/casework/test_escapes.py::test_a_rule_that_ran_out_hides_again_once_it_is_renewed` | The limit of 1,000. |
| RULE-6 | Erased names | yes | `tests/casework/test_rules.py::test_rules_end_by_themselves_survive_a_restore_and_name_no_erased_person`<br>`tests/erasure/test_orders.py::test_a_name_that_looks_like_a_link_ends_its_watch_and_no_rule_keeps_a_name` |  |

## Long results and slow campaigns

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| LONG-1 | Schedule | yes, record | `tests/long/test_long_results.py::test_the_settings_turn_long_results_off_and_on`<br>`tests/long/test_series.py::test_a_range_is_what_lasts_until_the_next` |  |
| LONG-2 | Numbering | yes, record | `tests/long/test_series.py::test_a_restore_skips_long_numbers_even_if_none_was_published`<br>`tests/promises/test_scenarios.py::test_the_promises_hold` |  |
| LONG-3 | Exactness | yes, record | `tests/long/test_long_results.py::test_a_cluster_finds_what_one_machine_finds_in_the_raw_records`<br>`tests/detector/long/test_seats.py::test_any_team_finds_the_groups_of_a_central_run` |  |
| LONG-4 | Memory | yes | `tests/long/test_long_results.py::test_a_node_with_little_memory_searches_the_newest_hours_and_says_when_none_fits`<br>`tests/long/test_long_results.py::test_a_seat_that_needs_more_memory_than_it_expected_tries_again_with_fewer_hours` |  |
| LONG-5 | Shared ids | yes | `tests/long/test_series.py::test_a_campaign_shares_the_id_of_a_group_with_two_thirds_of_its_people_and_is_not_new`<br>`tests/long/test_series.py::test_a_pool_has_an_id_of_its_own_and_changes_nothing_about_its_parts` |  |
| LONG-6 | Casework | yes, record | `tests/long/test_campaigns.py::test_a_campaign_reaches_the_queue_and_the_webhooks_and_its_verdict_outlasts_a_restore`<br>`tests/long/test_campaigns.py::test_a_benign_rule_hides_a_long_group_and_the_console_shows_the_other` |  |
| LONG-7 | Making it again | yes, record | `tests/long/test_long_results.py::test_late_records_a_dead_lead_lost_files_and_new_lanes_change_only_what_they_should`<br>`tests/long/test_long_results.py::test_a_window_that_is_lost_is_listed_and_counts_again_once_it_is_back`<br>`tests/long/test_long_results.py::test_an_erased_member_leaves_every_long_result_and_every_file` |  |
| LONG-8 | Faults and cost | in part | `tests/long/test_long_results.py::test_late_records_a_dead_lead_lost_files_and_new_lanes_change_only_what_they_should` | The CPU and memory figures. |
| LONG-9 | Evidence for a campaign | yes | `tests/detector/long/test_groups.py::test_those_who_only_mention_a_campaigns_subject_are_no_members`<br>`tests/detector/long/test_groups.py::test_an_everyday_word_is_no_evidence_even_from_a_stranger`<br>`tests/detector/long/test_groups.py::test_common_words_join_no_crews_in_any_language` |  |
| LONG-10 | Recall and delay figures | no |  | No test repeats those runs. |
| LONG-11 | Accuracy figures | no |  | No test measures the F1 or the rate of false reports. |

## The generator

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| GEN-1 | Determinism | yes | `tests/traffic/test_network.py::test_a_relay_made_alone_in_small_steps_sends_what_it_does_in_the_whole_network`<br>`tests/traffic/test_network.py::test_files_are_the_same_with_any_number_of_workers_and_differ_by_seed` |  |
| GEN-2 | The large preset | yes | `tests/traffic/test_network.py::test_each_user_is_seen_by_a_twentieth_of_the_relays_and_some_relays_are_hot`<br>`tests/traffic/test_network.py::test_heavy_outages_bring_chains_of_names_backlogs_silence_resends_and_disorder` |  |
| GEN-3 | The truth file | yes | `tests/traffic/test_network.py::test_the_truth_counts_exactly_what_was_sighted`<br>`tests/traffic/test_network.py::test_with_own_times_the_same_records_are_sent_and_a_right_clock_has_each_true_time` |  |
| GEN-4 | Decoys | yes | `tests/detector/test_detect.py::test_decoys_alone_give_no_group`<br>`tests/detector/test_detect.py::test_hours_show_a_slow_campaign_that_one_period_does_not` |  |
| GEN-5 | Feeding a cluster | yes | `tests/traffic/test_feed.py::test_a_stalled_cluster_shows_as_backlog_bounds_the_queue_and_loses_nothing`<br>`tests/traffic/test_generate.py::test_a_live_feed_outlasts_a_dead_node_and_a_signal_ends_it_with_everything_saved`<br>`tests/cluster/test_watermarks.py::test_the_generator_vouches_for_all_that_its_relays_did_not_lose` |  |

## Status and monitoring

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| STATUS-1 | The summary | yes | `tests/node/test_status.py::test_the_summary_is_one_sentence`<br>`tests/cli/test_commands.py::test_status_lists_every_node`<br>`tests/cluster/test_periods.py::test_a_period_that_cannot_be_analysed_fails_with_no_node_lost_and_the_next_goes_on` |  |
| STATUS-2 | Nodes and members down | yes, record | `tests/cluster/test_view.py::test_the_smaller_side_of_a_split_says_so_and_sends_its_clients_to_the_larger`<br>`tests/node/test_status.py::test_a_dead_etcd_member_shows_in_status_and_metrics_that_the_example_alerts_can_use` |  |
| STATUS-3 | Full disks and stuck lanes | yes | `tests/node/test_status.py::test_the_summary_is_one_sentence`<br>`tests/cluster/test_view.py::test_status_says_that_lanes_are_stuck_for_as_long_as_records_are_refused`<br>`tests/simulation/test_view.py::test_two_full_disks_of_a_crew_make_no_window_missing` |  |
| STATUS-4 | Full ledger and slow saving | yes | `tests/ledger/test_etcd_space.py::test_status_names_a_full_ledger_until_it_has_room`<br>`tests/ledger/test_etcd_space.py::test_a_full_etcd_takes_writes_again_and_loses_nothing`<br>`tests/node/test_status.py::test_the_summary_is_one_sentence` |  |
| STATUS-5 | Calendar and clocks | in part | `tests/node/test_status.py::test_a_calendar_that_stands_still_is_unhealthy`<br>`tests/windows/test_wrong_clocks.py::test_a_calendar_that_is_ahead_of_the_clocks_is_noticed_and_refuses_no_live_line` | That status shows `clocks_wrong`. |
| STATUS-6 | Silent relays | yes | `tests/node/test_relays.py::test_only_a_live_relay_that_no_node_hears_is_silent`<br>`tests/node/test_relays.py::test_a_relay_that_is_often_quiet_is_given_longer_and_one_that_failed_once_is_not` |  |
| STATUS-7 | Untimely relays | yes | `tests/cluster/test_intake.py::test_lines_refused_for_their_time_fail_send_and_status_names_their_relay`<br>`tests/identity/test_far_clocks.py::test_each_message_counts_once_and_the_relay_is_named` |  |
| STATUS-8 | Rejected lines | yes | `tests/node/test_monitoring.py::test_status_names_a_sender_whose_lines_are_rejected_until_it_has_recovered` |  |
| STATUS-9 | Late and failing refreshes | in part | `tests/node/test_unpublished.py::test_status_names_an_earlier_range_until_it_has_a_result`<br>`tests/refresh/test_leading.py::test_a_result_is_overdue_on_a_replay_clock_until_it_comes`<br>`tests/cluster/test_periods.py::test_a_period_that_cannot_be_analysed_fails_with_no_node_lost_and_the_next_goes_on` | The cause `refresh_failing`, by name. |
| STATUS-10 | Missing windows | yes | `tests/node/test_status.py::test_the_summary_is_one_sentence`<br>`tests/refresh/test_results.py::test_with_two_of_a_crew_down_the_result_lists_the_gap_and_a_later_version_fills_it` |  |
| STATUS-11 | Short copies | yes | `tests/cluster/test_replacing_disks.py::test_damage_done_while_a_node_was_stopped_or_running_is_mended_before_status_passes`<br>`tests/cluster/test_three_copies.py::test_the_disks_have_three_copies_of_everything_whenever_status_passes`<br>`tests/node/test_status.py::test_the_summary_is_one_sentence` |  |
| STATUS-12 | Other causes | yes | `tests/long/test_long_results.py::test_a_node_with_little_memory_searches_the_newest_hours_and_says_when_none_fits`<br>`tests/casework/test_webhooks.py::test_groups_that_are_refused_hold_up_no_other_and_show_in_status`<br>`tests/feeds/test_irc_mishaps.py::test_while_list_is_refused_status_says_so_and_known_rooms_are_heard` |  |
| STATUS-13 | Rereading objects | yes | `tests/simulation/test_emptied_disks.py::test_rot_that_no_read_has_met_yet_is_newer_than_the_oldest_read`<br>`tests/simulation/test_emptied_disks.py::test_a_status_notices_an_object_that_has_just_rotted` |  |
| STATUS-14 | A stalled temporary cluster | no |  | No test stalls the cluster under `demo` or `analyze`. |
| STATUS-15 | Metrics and alerts | yes | `tests/node/test_monitoring.py::test_prometheus_fills_the_dashboard_and_raises_the_alerts_with_one_series_for_each_relay`<br>`tests/cluster/test_http.py::test_metrics_are_in_the_prometheus_format` |  |
| STATUS-16 | `/healthz` | yes | `tests/cluster/test_http.py::test_only_readiness_needs_no_token`<br>`tests/cluster/test_view.py::test_the_smaller_side_of_a_split_says_so_and_sends_its_clients_to_the_larger` |  |

## Settings and quick results

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| SETTING-1 | Live changes | yes, record | `tests/cluster/test_settings.py::test_every_acknowledged_message_is_counted_while_the_settings_change_under_load`<br>`tests/windows/test_retuning.py::test_a_change_waits_for_the_slots_that_are_open_but_not_for_all_of_a_replay` |  |
| SETTING-2 | Earlier ranges | yes | `tests/cluster/test_settings.py::test_earlier_ranges_keep_their_settings_also_after_a_restore`<br>`tests/windows/test_retuning.py::test_ranges_keep_their_settings_up_to_the_change_and_leave_out_no_slot` |  |
| SETTING-3 | Calling off | yes | `tests/windows/test_retuning.py::test_a_change_that_is_still_to_come_is_replaced_or_called_off`<br>`tests/windows/test_retuning.py::test_a_call_off_that_comes_too_late_says_so` |  |
| SETTING-4 | Valid values | yes | `tests/windows/test_retuning.py::test_bad_values_are_refused_with_the_reason`<br>`tests/windows/test_retuning.py::test_the_setting_that_is_left_out_follows_so_that_every_slot_is_in_a_range`<br>`tests/windows/test_retuning.py::test_a_setting_that_followed_the_other_is_called_off_with_it` |  |
| SETTING-5 | New periods and horizons | yes | `tests/windows/test_retuning.py::test_ranges_keep_their_settings_up_to_the_change_and_leave_out_no_slot`<br>`tests/windows/test_retuning.py::test_a_longer_horizon_waits_until_its_look_back_has_been_kept` |  |
| SETTING-6 | Rights and bounds | yes | `tests/node/test_openapi.py::test_every_call_answers_as_described_and_only_to_its_roles`<br>`tests/windows/test_retuning.py::test_earlier_settings_are_forgotten_with_their_data_and_bounded_until_then` |  |
| SETTING-7 | Alerts within a minute | in part | `tests/refresh/test_schedule.py::test_a_replay_publishes_every_sliding_range`<br>`tests/promises/test_scenarios.py::test_the_promises_hold` | The delay from a raid to its report. |
| SETTING-8 | Tiles | yes, record | `tests/refresh/test_quick_results.py::test_tiles_leave_no_time_out_even_across_a_change_of_settings`<br>`tests/refresh/test_quick_results.py::test_a_late_message_causes_at_most_two_reissues`<br>`tests/simulation/test_seeds.py::test_the_promises_hold_with_quick_results` |  |
| SETTING-9 | Interim versions | yes, record | `tests/promises/test_scenarios.py::test_the_promises_hold`<br>`tests/refresh/test_quick_results.py::test_a_backlog_gets_one_version_for_each_tile_that_holds_some_of_it`<br>`tests/casework/test_interim_versions.py::test_they_are_dropped_unless_a_verdict_or_an_alert_rests_on_them` |  |
| SETTING-10 | Default long results | yes | `tests/long/test_long_results.py::test_the_settings_turn_long_results_off_and_on`<br>`tests/long/test_series.py::test_a_new_cluster_retains_its_long_horizon` |  |

## Retention and expiry

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| EXPIRE-1 | Default lifetimes | yes | `tests/cluster/test_history.py::test_old_data_is_dropped_but_its_result_is_kept`<br>`tests/refresh/test_backlogs.py::test_a_backlog_from_before_the_cluster_was_made_is_published_and_older_records_are_refused` |  |
| EXPIRE-2 | Shorter retention | yes | `tests/windows/test_retuning.py::test_a_life_is_cut_short_or_extended_at_a_change_but_never_renewed`<br>`tests/cluster/test_settings.py::test_every_acknowledged_message_is_counted_while_the_settings_change_under_load` |  |
| EXPIRE-3 | Longer retention | yes | `tests/windows/test_retuning.py::test_a_longer_retention_brings_nothing_back`<br>`tests/windows/test_retuning.py::test_a_life_is_cut_short_or_extended_at_a_change_but_never_renewed` |  |
| EXPIRE-4 | Failed periods | in part | `tests/refresh/test_failures.py::test_messages_of_a_range_that_always_fails_do_not_expire_uncounted`<br>`tests/refresh/test_failures.py::test_messages_after_a_range_that_always_fails_expire`<br>`tests/cluster/test_periods.py::test_a_period_that_cannot_be_analysed_fails_with_no_node_lost_and_the_next_goes_on` | Changed: messages after the failed range now expire. |
| EXPIRE-5 | Full disks | yes | `tests/refresh/test_failures.py::test_messages_of_a_range_that_always_fails_do_not_expire_uncounted_when_a_disk_is_full`<br>`tests/refresh/test_failures.py::test_only_an_admin_frees_full_disks_of_a_range_that_always_fails_and_only_of_the_one_that_they_name` |  |
| EXPIRE-6 | Interim versions | yes | `tests/casework/test_interim_versions.py::test_a_group_that_no_other_result_has_is_forgotten_with_them`<br>`tests/casework/test_interim_versions.py::test_they_are_dropped_unless_a_verdict_or_an_alert_rests_on_them` |  |
| EXPIRE-7 | Cases and groups | yes | `tests/casework/test_kept_cases.py::test_a_case_outlasts_its_messages_its_version_and_its_holders_and_the_ring_is_known_a_month_later`<br>`tests/refresh/test_group_records.py::test_no_group_is_forgotten_for_its_size_or_for_the_number_of_others_and_a_lead_reads_only_its_own` |  |
| EXPIRE-8 | Weeks of retention | yes | `tests/simulation/test_sealed_slots.py::test_a_quiet_cluster_keeps_few_spans_and_a_restarted_node_knows_every_retained_slot`<br>`tests/simulation/test_folding.py::test_a_node_neither_remembers_nor_rereads_what_has_been_folded`<br>`tests/cluster/test_quiet_weeks.py::test_a_backup_of_a_quiet_cluster_restores_every_scattered_message` |  |

## Backup and restore

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| BACKUP-1 | Contents | yes, record | `tests/cluster/test_backup.py::test_a_backup_under_load_has_all_from_before_it_began`<br>`tests/casework/events/test_verdict_events.py::test_an_unsent_event_loses_an_erased_person_and_only_a_ban_is_dropped_by_a_restore`<br>`tests/casework/test_rules.py::test_rules_end_by_themselves_survive_a_restore_and_name_no_erased_person` |  |
| BACKUP-2 | Aliases and keys | yes | `tests/cluster/test_backup_faults.py::test_without_messages_people_keep_their_names_also_through_an_erasure_and_a_further_backup`<br>`tests/cluster/test_folded.py::test_a_backup_without_messages_keeps_the_folded_aliases_and_no_text`<br>`tests/cluster/test_backup.py::test_hosts_are_restored_for_the_same_clients_and_the_old_ones_are_shut_out` |  |
| BACKUP-3 | With messages | yes, record | `tests/cluster/test_backup.py::test_on_the_wall_clock_it_has_every_message_that_was_acknowledged_before_it_began`<br>`tests/cluster/test_backup_faults.py::test_open_windows_of_a_replay_come_back_as_down_and_more_nodes_get_lanes` |  |
| BACKUP-4 | Updates | yes | `tests/cluster/test_backup_faults.py::test_an_update_mends_a_damaged_object_keeps_the_messages_and_never_makes_the_folder_worse` |  |
| BACKUP-5 | Resuming | yes | `tests/cluster/test_backup_faults.py::test_after_the_lanes_have_grown_an_erasure_and_a_backup_that_was_cut_short_are_whole`<br>`tests/cluster/test_backup_faults.py::test_an_update_mends_a_damaged_object_keeps_the_messages_and_never_makes_the_folder_worse` |  |
| BACKUP-6 | Incomplete backups | yes | `tests/cluster/test_backup_faults.py::test_with_most_of_a_crew_down_it_saves_the_rest_and_the_restore_shows_what_is_missing`<br>`tests/cluster/test_backup_faults.py::test_an_update_mends_a_damaged_object_keeps_the_messages_and_never_makes_the_folder_worse` |  |
| BACKUP-7 | Refused updates | yes | `tests/cluster/test_backup_faults.py::test_a_restored_cluster_updates_no_backup_that_has_more_than_it_began_with`<br>`tests/cluster/test_backup_faults.py::test_an_update_refuses_the_backup_of_a_cluster_that_was_founded_at_the_same_time` |  |
| BACKUP-8 | Targets of a restore | yes, record | `tests/cluster/test_backup.py::test_messages_come_back_on_more_nodes_and_what_was_open_shows_as_an_outage`<br>`tests/cluster/test_backup.py::test_hosts_are_restored_for_the_same_clients_and_the_old_ones_are_shut_out` |  |
| BACKUP-9 | Health after a restore | yes, record | `tests/cluster/test_backup.py::test_a_backup_under_load_has_all_from_before_it_began`<br>`tests/cluster/test_backup.py::test_messages_come_back_on_more_nodes_and_what_was_open_shows_as_an_outage`<br>`tests/cluster/test_backup_faults.py::test_verify_asks_those_who_hold_a_window_now` |  |
| BACKUP-10 | Old tokens | yes | `tests/cluster/test_backup.py::test_hosts_are_restored_for_the_same_clients_and_the_old_ones_are_shut_out`<br>`tests/cluster/test_withdrawals.py::test_a_token_that_was_revoked_and_a_person_who_was_erased_after_the_backup_stay_so` |  |
| BACKUP-11 | Old certificates | yes | `tests/cluster/test_backup.py::test_hosts_are_restored_for_the_same_clients_and_the_old_ones_are_shut_out`<br>`tests/cluster/test_withdrawals.py::test_certificates_that_were_issued_after_the_backup_are_revoked` |  |
| BACKUP-12 | Outage and numbers | yes, record | `tests/cluster/test_backup.py::test_messages_come_back_on_more_nodes_and_what_was_open_shows_as_an_outage`<br>`tests/cluster/test_backup_faults.py::test_no_version_number_is_used_twice_and_the_gap_stops_nothing` |  |
| BACKUP-13 | Without messages | yes | `tests/cluster/test_backup_faults.py::test_without_messages_no_record_of_a_published_period_is_taken`<br>`tests/cluster/test_backup_faults.py::test_without_messages_people_keep_their_names_also_through_an_erasure_and_a_further_backup` |  |
| BACKUP-14 | Webhooks and leftovers | in part | `tests/casework/events/test_verdict_events.py::test_an_unsent_event_loses_an_erased_person_and_only_a_ban_is_dropped_by_a_restore`<br>`tests/cluster/test_withdrawals.py::test_no_webhook_and_no_earlier_release_gets_ahead_of_the_erasures` | Deleting a host's `restore/objects`. |
| BACKUP-15 | Recording withdrawals | yes | `tests/cluster/test_withdrawals.py::test_a_token_that_was_revoked_and_a_person_who_was_erased_after_the_backup_stay_so`<br>`tests/erasure/test_over_http.py::test_shoal_up_records_both_in_a_backup_before_its_machine_is_lost` |  |
| BACKUP-16 | Withdrawals last | yes | `tests/cluster/test_withdrawals.py::test_a_token_that_was_revoked_and_a_person_who_was_erased_after_the_backup_stay_so`<br>`tests/cluster/test_withdrawals.py::test_the_old_ledger_and_a_later_backup_are_records_too_and_another_clusters_are_none` |  |
| BACKUP-17 | What a restore says | yes | `tests/cluster/test_withdrawals.py::test_a_token_that_was_revoked_and_a_person_who_was_erased_after_the_backup_stay_so`<br>`tests/cluster/test_withdrawals.py::test_a_restore_says_so_if_it_cannot_know_what_was_withdrawn_over_http` |  |
| BACKUP-18 | Erasing again | yes | `tests/cluster/test_withdrawals.py::test_no_webhook_and_no_earlier_release_gets_ahead_of_the_erasures` |  |

## Setting up, feeding, failures and changing nodes

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| DEPLOY-1 | The operator's guide | yes | `tests/test_manual.py::test_the_commands_of_both_guides_work_in_their_order`<br>`tests/ledger/test_restart.py::test_blank_disks_found_a_ledger_together` |  |
| DEPLOY-2 | `init` | yes | `tests/cli/test_init.py::test_hosts_are_read_as_operators_write_them`<br>`tests/cli/test_init.py::test_each_folder_holds_only_the_secrets_that_it_needs`<br>`tests/cli/test_init.py::test_etcd_may_have_hosts_of_its_own_and_takes_no_nodes_port` |  |
| DEPLOY-3 | Versions of etcd | yes | `tests/ledger/test_etcd_versions.py::test_an_unsafe_etcd_is_refused_by_its_version`<br>`tests/ledger/test_etcd_versions.py::test_a_safe_etcd_is_used` |  |
| DEPLOY-4 | Sending twice | yes | `tests/feeds/test_follow.py::test_the_command_loses_nothing_through_kills_rotations_and_an_outage`<br>`tests/feeds/test_follow.py::test_a_long_line_counts_though_its_writer_pauses_far_into_it_after_a_rotation` |  |
| DEPLOY-5 | syslog-ng | yes | `tests/feeds/test_syslog_ng.py::test_every_record_arrives_through_bad_lines_a_dead_host_an_outage_and_a_restart` |  |
| DEPLOY-6 | One host lost | yes | `tests/cli/test_hosts.py::test_messages_outlive_a_restart_and_the_hosts_that_first_held_them`<br>`tests/cluster/test_three_copies.py::test_the_disks_have_three_copies_of_everything_whenever_status_passes`<br>`tests/promises/test_scenarios.py::test_the_promises_hold` |  |
| DEPLOY-7 | Lost disks | yes | `tests/cluster/test_replacing_disks.py::test_every_disk_of_a_crew_is_replaced_in_turn_going_only_by_the_check`<br>`tests/cluster/test_replacing_disks.py::test_a_machine_that_boots_after_its_rebuild_waits_and_leaves_its_successor_alone`<br>`tests/ledger/test_members.py::test_an_old_machine_leaves_the_running_member_of_its_name_alone` |  |
| DEPLOY-8 | Zones | yes | `tests/windows/test_placement.py::test_each_crew_spans_three_equal_zones`<br>`tests/windows/test_placement.py::test_too_few_zones_are_pointed_out`<br>`tests/promises/test_scenarios.py::test_the_promises_hold` |  |
| DEPLOY-9 | Sizing figures | no |  | No test measures what a node of that size carries. |
| DEPLOY-10 | Room for sealing | yes | `tests/windows/test_store.py::test_a_nearly_full_disk_refuses_batches_but_still_takes_seals`<br>`tests/windows/test_store.py::test_nodes_that_share_a_disk_leave_room_to_seal_all_that_they_took` |  |
| DEPLOY-11 | Signals | yes | `tests/refresh/test_churn.py::test_a_node_that_is_told_to_stop_finishes_the_refresh_first`<br>`tests/refresh/test_churn.py::test_a_second_signal_stops_it_at_once` |  |
| DEPLOY-12 | Supervision | yes | `tests/cli/test_hung_node.py::test_a_node_is_restarted_when_it_hangs_or_is_stopped_alone_but_not_when_its_machine_pauses`<br>`tests/ledger/test_members.py::test_a_crashed_etcd_is_started_again` |  |
| DEPLOY-13 | Adding nodes | yes | `tests/cluster/test_members.py::test_an_added_node_comes_to_own_windows`<br>`tests/simulation/test_newcomers.py::test_results_wait_a_little_for_new_nodes_to_start` |  |
| DEPLOY-14 | Replacing | yes | `tests/cluster/test_members.py::test_a_replacement_is_filled_with_its_predecessors_data` |  |
| DEPLOY-15 | Draining | yes | `tests/cluster/test_members.py::test_a_drained_node_can_go_and_one_more_can_fail`<br>`tests/cluster/test_members.py::test_a_dead_node_can_be_drained_and_then_two_more_can_fail`<br>`tests/access/test_leavers.py::test_a_drained_hosts_folder_opens_nothing_even_when_its_address_returns` |  |
| DEPLOY-16 | Repeating a change | yes | `tests/cli/test_host_folders.py::test_a_drain_that_is_stopped_can_be_run_again`<br>`tests/cluster/test_members.py::test_a_drain_that_is_run_again_succeeds_if_the_node_leaves_meanwhile`<br>`tests/cli/test_up.py::test_a_cluster_resumes_without_the_node_that_was_drained` |  |
| DEPLOY-17 | Moving an etcd member | yes | `tests/access/test_leavers.py::test_a_drained_host_loses_its_etcd_member_and_the_ledger_goes_on`<br>`tests/ledger/test_members.py::test_the_ledger_outlasts_a_lost_disk_while_a_revoked_member_is_out` |  |
| DEPLOY-18 | Guarding the quorum | yes | `tests/access/test_leavers.py::test_two_drains_never_take_the_ledgers_quorum`<br>`tests/cli/test_host_folders.py::test_a_clients_folder_cannot_drain_a_host_with_an_etcd_member`<br>`tests/cli/test_host_folders.py::test_the_ledger_itself_refuses_to_revoke_its_quorum` |  |
| DEPLOY-19 | No quorum | yes | `tests/ledger/test_etcd_faults.py::test_calls_and_watches_leave_a_lost_member`<br>`tests/ledger/test_etcd_faults.py::test_without_a_quorum_calls_give_up_and_watches_carry_on` |  |
| DEPLOY-20 | Slow leaders | yes | `tests/ledger/test_leadership.py::test_a_leader_with_a_slow_link_is_replaced_once`<br>`tests/ledger/test_leadership.py::test_a_real_leader_hands_over_when_it_is_asked` |  |
| DEPLOY-21 | Old and blank members | yes | `tests/ledger/test_members.py::test_a_bad_disk_does_not_help_a_lagging_member_erase_a_write`<br>`tests/ledger/test_restart.py::test_just_a_quorum_resumes_and_it_holds_the_longest_log`<br>`tests/ledger/test_restart.py::test_no_member_goes_on_without_one_that_may_serve_or_that_has_a_longer_log` |  |
| DEPLOY-22 | Rotted or stuck members | yes | `tests/ledger/test_members.py::test_a_member_whose_database_has_rotted_joins_afresh`<br>`tests/ledger/test_members.py::test_a_member_whose_start_hangs_beside_a_quorum_is_started_again` |  |
| DEPLOY-23 | `--trust-disk` | yes | `tests/ledger/test_members.py::test_an_operator_can_vouch_for_disks_when_a_host_never_returns` |  |
| DEPLOY-24 | A ledger that went back | yes | `tests/cluster/test_old_ledger.py::test_a_node_stops_though_others_have_written_the_old_ledger_past_what_it_saw`<br>`tests/simulation/test_emptied_disks.py::test_two_disks_from_before_an_unfinished_upgrade_seal_no_window_without_what_they_confirmed` |  |
| DEPLOY-25 | Upheavals | yes | `tests/promises/test_siege.py::test_every_period_of_a_siege_is_published_and_the_botnet_keeps_its_id`<br>`tests/simulation/test_seeds.py::test_most_nodes_go_on_through_an_upheaval` |  |
| DEPLOY-26 | Survivors and salvage | yes | `tests/simulation/test_survivors.py::test_the_survivor_seals_the_window_whenever_its_mates_are_rebuilt`<br>`tests/simulation/test_emptied_disks.py::test_two_emptied_disks_acknowledge_nothing_into_their_window_while_they_catch_up`<br>`tests/cluster/test_lost_crews.py::test_what_one_survivor_cannot_prove_whole_stays_missing_and_can_be_salvaged_and_sent_again` |  |
| DEPLOY-27 | Short outages | yes, record | `tests/windows/test_wrong_clocks.py::test_an_outage_that_ends_just_after_a_slot_was_due_to_close_is_listed`<br>`tests/windows/test_calendar.py::test_any_number_of_outages_are_listed_exactly_and_the_page_stays_small`<br>`tests/refresh/test_delivery.py::test_a_relay_is_complete_only_if_all_of_the_range_is_vouched_for_and_was_read` |  |
| DEPLOY-28 | One memory budget | yes | `tests/refresh/test_budget.py::test_one_query_always_starts_with_all_its_seats_and_others_only_if_they_fit`<br>`tests/refresh/test_early.py::test_a_mate_is_ready_for_a_seat_that_is_lost_in_mid_analysis_and_the_others_keep_their_work` |  |

## Upgrading

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| UPGRADE-1 | Rolling forward | yes | `tests/cluster/test_rolling.py::test_nodes_go_forward_and_back_one_at_a_time_until_the_upgrade_is_finished`<br>`tests/cluster/test_rolling.py::test_nodes_of_a_recent_release_are_upgraded_one_at_a_time_and_can_go_back` |  |
| UPGRADE-2 | Going back | yes | `tests/cluster/test_rolling.py::test_nodes_go_forward_and_back_one_at_a_time_until_the_upgrade_is_finished` |  |
| UPGRADE-3 | Finishing | yes | `tests/cluster/test_rolling.py::test_nodes_go_forward_and_back_one_at_a_time_until_the_upgrade_is_finished`<br>`tests/node/test_migration.py::test_the_level_rises_only_once_no_old_node_is_at_work` |  |
| UPGRADE-4 | Mixed releases | yes | `tests/refresh/test_releases.py::test_the_release_that_most_nodes_run_makes_each_result_whoever_leads`<br>`tests/refresh/test_releases.py::test_nodes_of_release_0_4_and_of_this_one_take_turns_to_lead_and_never_share_an_analysis` |  |
| UPGRADE-5 | Old nodes afterwards | yes | `tests/cluster/test_rolling.py::test_nodes_go_forward_and_back_one_at_a_time_until_the_upgrade_is_finished` |  |
| UPGRADE-6 | Older releases | yes | `tests/cluster/test_rolling.py::test_an_old_cluster_is_migrated_once_it_has_stopped_and_can_go_back_to_0_4_until_the_upgrade_is_finished`<br>`tests/node/test_migration.py::test_the_level_rises_only_once_no_old_node_is_at_work` |  |
| UPGRADE-7 | Old backups | yes | `tests/cluster/test_upgrade.py::test_a_backup_from_before_the_upgrade_is_finished_restores_a_cluster_that_can_go_back`<br>`tests/cluster/test_withdrawals.py::test_no_webhook_and_no_earlier_release_gets_ahead_of_the_erasures` |  |
| UPGRADE-8 | Earlier results | yes | `tests/cluster/test_stored_by_releases.py::test_its_cluster_and_its_backup_keep_their_ids_verdicts_and_cases_and_post_nothing_again`<br>`tests/cluster/test_upgrade.py::test_a_released_cluster_opens_whole`<br>`tests/long/test_series.py::test_nothing_of_long_results_is_written_until_the_upgrade_is_finished` |  |
| UPGRADE-9 | Earlier verdicts | yes, record | `tests/casework/test_covers.py::test_a_verdict_of_an_earlier_release_covers_its_case_before_and_after_the_upgrade_is_finished`<br>`tests/casework/test_covers.py::test_members_who_come_later_or_were_left_out_are_unruled_in_every_report_export_and_event` |  |
| UPGRADE-10 | Earlier webhooks | yes | `tests/casework/events/test_events_after_upgrade.py::test_a_plain_webhook_can_go_back_and_an_old_verdicts_withdrawal_has_its_members`<br>`tests/casework/events/test_calls.py::test_only_the_same_body_and_secret_verify`<br>`tests/casework/test_watches.py::test_a_watched_group_is_announced_when_it_grows_and_when_it_returns` |  |
| UPGRADE-11 | Stricter reading | yes | `tests/records/test_exports.py::test_a_padded_name_is_the_same_in_a_file_as_in_a_request`<br>`tests/records/test_two_readings.py::test_a_short_year_may_be_first_or_last`<br>`tests/records/test_tables.py::test_any_text_in_any_one_row_leaves_every_other_row_as_it_was` |  |
| UPGRADE-12 | Counting changes | yes | `tests/identity/test_rules.py::test_each_message_counts_once_with_its_whole_text`<br>`tests/identity/test_far_clocks.py::test_each_message_counts_once_and_the_relay_is_named`<br>`tests/identity/test_rules.py::test_a_name_that_is_freed_between_two_copies_splits_no_message` |  |
| UPGRADE-13 | Detection changes | yes | `tests/detector/test_bystanders.py::test_no_bystander_is_in_a_group`<br>`tests/detector/test_own_evidence.py::test_somebody_who_warns_of_a_bare_link_in_a_sentence_is_no_member`<br>`tests/detector/test_own_evidence.py::test_two_scripts_are_joined_by_a_link_but_not_by_what_may_be_a_name_or_a_foreign_word` |  |

## Tokens, certificates and the audit log

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| ACCESS-1 | Relay and metrics tokens | yes | `tests/node/test_openapi.py::test_every_call_answers_as_described_and_only_to_its_roles`<br>`tests/node/test_openapi.py::test_no_data_without_a_token_and_no_reading_for_relays`<br>`tests/access/test_tokens.py::test_a_metrics_token_shows_no_user` |  |
| ACCESS-2 | Analysts and investigators | yes | `tests/node/test_openapi.py::test_every_call_answers_as_described_and_only_to_its_roles`<br>`tests/search/test_search.py::test_every_call_is_audited_and_an_erasure_reaches_both_the_answers_and_the_log`<br>`tests/access/test_private_text.py::test_no_call_gives_a_lesser_role_the_messages_of_a_conversation` |  |
| ACCESS-3 | Managing tokens | in part | `tests/access/test_tokens.py::test_a_bad_change_is_refused`<br>`tests/node/test_openapi.py::test_every_call_answers_as_described_and_only_to_its_roles` | The limit of 3,000. |
| ACCESS-4 | First and added tokens | yes | `tests/cli/test_init.py::test_each_folder_holds_only_the_secrets_that_it_needs`<br>`tests/access/test_tokens.py::test_a_token_works_everywhere_at_once_and_only_its_hash_is_stored` |  |
| ACCESS-5 | Only hashes stored | yes | `tests/access/test_tokens.py::test_a_token_works_everywhere_at_once_and_only_its_hash_is_stored`<br>`tests/cli/test_init.py::test_each_folder_holds_only_the_secrets_that_it_needs` |  |
| ACCESS-6 | Speed of changes | yes, record | `tests/access/test_tokens.py::test_a_token_works_everywhere_at_once_and_only_its_hash_is_stored`<br>`tests/access/test_tokens.py::test_a_revoked_token_opens_nothing_on_any_node_old_new_or_restarted`<br>`tests/access/test_tokens.py::test_revoking_a_token_ends_its_running_call` |  |
| ACCESS-7 | Leases | yes | `tests/access/test_tokens.py::test_a_node_that_is_cut_off_from_the_ledger_stops_taking_tokens`<br>`tests/access/test_gate.py::test_a_lease_runs_out_while_the_machine_is_suspended` |  |
| ACCESS-8 | Unknown tokens | yes | `tests/access/test_gate.py::test_a_stream_of_unknown_tokens_shares_its_reads_and_holds_up_no_other_token` |  |
| ACCESS-9 | Flooding relays | yes | `tests/simulation/test_reserve.py::test_one_token_with_very_many_names_leaves_room_for_another`<br>`tests/simulation/test_reserve.py::test_a_relay_with_very_many_names_leaves_room_for_another_that_shares_its_token` |  |
| ACCESS-10 | TLS | yes | `tests/ledger/test_members.py::test_members_refuse_clients_without_the_clusters_certificate`<br>`tests/node/test_fronts.py::test_a_peer_that_reaches_a_front_is_known_by_its_certificate`<br>`tests/access/test_leavers.py::test_a_drained_hosts_folder_opens_nothing_even_when_its_address_returns` |  |
| ACCESS-11 | Files and certificates | in part | `tests/cli/test_init.py::test_each_folder_holds_only_the_secrets_that_it_needs`<br>`tests/cli/test_up.py::test_a_cluster_resumes_with_its_addresses_tokens_and_data` | The curve and the lifetime of certificates. |
| ACCESS-12 | Revoking leavers | yes | `tests/access/test_leavers.py::test_a_drained_hosts_folder_opens_nothing_even_when_its_address_returns`<br>`tests/access/test_leavers.py::test_replacing_a_node_and_renewing_a_member_revoke_the_old_certificates` |  |
| ACCESS-13 | Leavers' etcd members | yes | `tests/access/test_leavers.py::test_a_drained_host_loses_its_etcd_member_and_the_ledger_goes_on`<br>`tests/access/test_removed_over_http.py::test_its_host_loses_the_etcd_member_as_soon_as_the_ledger_can_spare_that` |  |
| ACCESS-14 | Clients and revoked hosts | in part | `tests/access/test_leavers.py::test_clients_send_nothing_to_a_host_whose_certificate_is_revoked`<br>`tests/access/test_leavers.py::test_a_client_with_an_old_file_sends_no_token_to_a_revoked_host_that_is_all_it_can_reach`<br>`tests/access/test_lone_hosts.py::test_revoked_hosts_never_outvote_one_that_lists_them`<br>`tests/access/test_lone_hosts.py::test_two_revoked_hosts_that_are_all_that_a_client_reaches_get_no_token` (expected to fail) | A client that reaches only two revoked hosts. |
| ACCESS-15 | Two answers first | yes | `tests/access/test_lone_hosts.py::test_it_takes_two_answers_of_three_nodes_or_more`<br>`tests/access/test_lone_hosts.py::test_the_operators_folder_needs_no_second_node` |  |
| ACCESS-16 | Renewal | yes | `tests/cli/test_host_folders.py::test_a_renewal_that_is_stopped_leaves_a_folder_that_works`<br>`tests/cli/test_host_folders.py::test_a_member_that_the_ledger_needs_is_not_renewed` |  |
| ACCESS-17 | What is audited | yes, record | `tests/access/test_audit.py::test_reads_exports_rulings_and_changes_outlive_the_node_that_served_them`<br>`tests/access/test_audit.py::test_the_log_tells_long_calls_apart_and_says_whose_messages_were_read` |  |
| ACCESS-18 | A slow audit log | in part | `tests/access/test_audit.py::test_a_read_or_an_export_goes_out_only_once_it_is_logged` | Changed: reads that could show a user are now refused too. |
| ACCESS-19 | Repeats and size | yes | `tests/access/test_audit.py::test_the_log_is_bounded_and_packing_loses_and_doubles_nothing`<br>`tests/access/test_audit.py::test_packed_events_leave_the_ledger_and_follow_their_crew` |  |

## Erasing a person

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| ERASE-1 | Erasing under load | yes | `tests/erasure/test_erasing.py::test_under_load_and_with_a_node_down_nothing_of_theirs_is_left_and_nobody_else_loses_anything`<br>`tests/node/test_openapi.py::test_every_call_answers_as_described_and_only_to_its_roles` |  |
| ERASE-2 | Finding the person | yes | `tests/erasure/test_finding.py::test_a_nick_that_only_a_case_remembers_finds_them_and_leaves_reasons_the_log_and_the_allowlist`<br>`tests/erasure/test_finding.py::test_a_nick_finds_its_next_holder_and_a_long_chain_of_renames_is_followed`<br>`tests/erasure/test_clocks.py::test_a_copy_goes_with_its_message_and_a_wrong_clocks_rename_takes_nobodys` |  |
| ERASE-3 | Ambiguous names | yes | `tests/erasure/test_erasing.py::test_a_name_that_several_have_had_is_erased_only_for_the_one_who_is_meant`<br>`tests/erasure/test_finding.py::test_a_name_that_an_older_result_gives_to_another_person_is_in_doubt` |  |
| ERASE-4 | One holder | yes | `tests/erasure/test_erasing.py::test_a_name_that_several_have_had_is_erased_only_for_the_one_who_is_meant`<br>`tests/erasure/test_finding.py::test_an_earlier_holder_stays_in_older_results_although_the_freeing_has_expired`<br>`tests/erasure/test_finding.py::test_a_freeing_that_finds_no_room_moves_to_a_shard_or_else_is_a_doubt` |  |
| ERASE-5 | Unreadable data | yes | `tests/erasure/test_finding.py::test_nothing_is_erased_or_said_to_be_while_a_version_cannot_be_read`<br>`tests/erasure/test_unreadable.py::test_an_erasure_whose_window_is_away_does_not_begin_and_so_lets_others_pass` |  |
| ERASE-6 | Windows and digests | yes | `tests/erasure/test_erasing.py::test_under_load_and_with_a_node_down_nothing_of_theirs_is_left_and_nobody_else_loses_anything`<br>`tests/erasure/test_erasing.py::test_their_text_leaves_the_large_batches_of_open_windows`<br>`tests/erasure/test_holders.py::test_only_their_sightings_leave_the_files` |  |
| ERASE-7 | Results and cases | yes | `tests/erasure/test_erasing.py::test_under_load_and_with_a_node_down_nothing_of_theirs_is_left_and_nobody_else_loses_anything`<br>`tests/casework/test_covers.py::test_an_erased_person_leaves_the_list_which_a_backup_keeps_and_their_namesake_is_unruled`<br>`tests/erasure/test_finding.py::test_they_leave_a_version_and_a_case_that_were_made_before_their_rename_came` |  |
| ERASE-8 | Allowlist, rules and watches | yes | `tests/erasure/test_finding.py::test_a_quiet_bot_stays_allowed_when_somebody_who_showed_its_name_as_a_nick_is_erased`<br>`tests/erasure/test_finding.py::test_a_nick_that_was_theirs_when_it_was_listed_leaves_the_allowlist_however_long_ago_that_was`<br>`tests/erasure/test_orders.py::test_a_name_that_looks_like_a_link_ends_its_watch_and_no_rule_keeps_a_name` |  |
| ERASE-9 | Masking | yes | `tests/erasure/test_holders.py::test_a_name_is_masked_only_as_a_whole_word`<br>`tests/erasure/test_holders.py::test_words_have_edges_in_every_script`<br>`tests/erasure/test_holders.py::test_an_audit_event_loses_the_name_however_it_was_escaped_and_keeps_its_shape` |  |
| ERASE-10 | Other groups unchanged | yes | `tests/erasure/test_verifying.py::test_a_version_says_how_many_of_its_messages_and_users_were_erased`<br>`tests/erasure/test_erasing.py::test_under_load_and_with_a_node_down_nothing_of_theirs_is_left_and_nobody_else_loses_anything` |  |
| ERASE-11 | Verifying afterwards | yes | `tests/erasure/test_verifying.py::test_the_counts_must_differ_by_just_what_was_erased`<br>`tests/erasure/test_verifying.py::test_it_says_what_an_erasure_has_left_it_unable_to_check` |  |
| ERASE-12 | Their earlier records | yes | `tests/erasure/test_finding.py::test_a_late_rename_gives_their_backlog_to_nobody_else`<br>`tests/erasure/test_holders.py::test_a_name_is_not_theirs_before_they_took_it_even_if_no_other_holder_is_known` |  |
| ERASE-13 | Late renames | yes | `tests/erasure/test_finding.py::test_a_late_rename_gives_their_backlog_to_nobody_else`<br>`tests/erasure/test_finding.py::test_a_line_that_may_have_overtaken_a_late_rename_is_kept_and_status_asks_to_erase_it_if_it_did` |  |
| ERASE-14 | Later records | yes | `tests/erasure/test_afterwards.py::test_the_same_request_takes_what_they_have_said_since_and_is_otherwise_a_repeat`<br>`tests/erasure/test_finding.py::test_a_line_that_may_be_the_erased_persons_is_refused_until_an_alias_gives_the_name_to_another` |  |
| ERASE-15 | Finishing by itself | yes | `tests/erasure/test_erasing.py::test_it_is_finished_by_itself_after_every_node_is_killed_halfway`<br>`tests/erasure/test_erasing.py::test_another_node_goes_on_when_the_one_at_work_hangs_and_that_one_then_answers_nothing_old` |  |
| ERASE-16 | Absent nodes | yes | `tests/erasure/test_erasing.py::test_under_load_and_with_a_node_down_nothing_of_theirs_is_left_and_nobody_else_loses_anything`<br>`tests/erasure/test_ledger_names.py::test_after_an_erasure_no_node_can_decrypt_an_old_value_even_if_it_was_down` |  |
| ERASE-17 | What stays | yes | `tests/erasure/test_erasing.py::test_under_load_and_with_a_node_down_nothing_of_theirs_is_left_and_nobody_else_loses_anything`<br>`tests/erasure/test_erasing.py::test_on_the_wall_clock_refreshes_go_on_and_the_hashes_expire`<br>`tests/cluster/test_folded.py::test_an_erasure_leaves_the_packs_of_a_node_that_was_away_and_of_an_updated_backup` |  |
| ERASE-18 | The ledger's files | yes | `tests/erasure/test_ledger_names.py::test_etcd_never_has_a_name_and_an_erasure_leaves_its_files_alone`<br>`tests/erasure/test_ledger_names.py::test_an_upgrade_takes_the_names_out_and_a_restore_writes_none` |  |

## Stored formats, bounds and damage

| Id | Subject | Held | Tests | Not held |
|---|---|---|---|---|
| FORMAT-1 | Ledger entries | in part | `tests/refresh/test_backlogs.py::test_the_fullest_head_fits_in_the_ledger`<br>`tests/casework/test_decisions.py::test_the_longest_pasts_under_many_ids_still_fit_in_the_ledger`<br>`tests/casework/test_decisions.py::test_a_full_allowlist_of_the_first_release_opens_whole_and_can_be_emptied`<br>`tests/windows/test_calendar.py::test_the_calendar_of_1000_nodes_fits_in_the_ledger_however_they_come_and_go` | The bounds on rules, watches and claims. |
| FORMAT-2 | Waiting events | yes | `tests/casework/events/test_log.py::test_more_events_than_can_wait_are_all_kept_for_a_dead_receiver_and_then_deleted` |  |
| FORMAT-3 | Caps on hiding and unsearched windows | no |  | No test reaches either cap. |
| FORMAT-4 | Digests and packs | yes | `tests/windows/test_packs.py::test_packed_objects_are_one_file_that_zstd_can_read`<br>`tests/windows/test_sealed.py::test_a_set_of_records_has_one_digest_in_each_window` |  |
| FORMAT-5 | Damaged batches | yes | `tests/windows/test_batch_logs.py::test_a_batch_that_a_power_cut_tore_is_no_damage`<br>`tests/windows/test_batch_logs.py::test_after_a_kill_not_even_the_last_confirmed_batch_can_be_lost_unnoticed`<br>`tests/windows/test_store.py::test_a_file_damaged_past_reading_is_set_aside` |  |
| FORMAT-6 | Files that may be lost | in part | `tests/cluster/test_derived_files.py::test_deleting_or_damaging_every_derived_file_changes_no_answer` | The loss of each small state file. |
| FORMAT-7 | Stored sightings | yes | `tests/simulation/test_sightings.py::test_a_message_is_sealed_once_with_every_acknowledged_sighting`<br>`tests/windows/test_columns.py::test_a_reader_gets_just_the_messages_that_it_asks_for` |  |

## Promises that no test holds

The most serious come first.

| Id | Subject | What could go wrong |
|---|---|---|
| SEARCH-9 | Bounds on searches | A large search could exhaust a node's memory or hold up a refresh. |
| FORMAT-3 | Caps on hiding and unsearched windows | An entry could outgrow the ledger's limit and stop rules or watches. |
| STATUS-14 | A stalled temporary cluster | `shoal analyze` or `shoal demo` could hang on a full disk. |
| DETECT-5 | Accuracy figures | A change to the judge could accuse more innocent people and still pass. |
| LONG-11 | Accuracy figures | The same holds for the judge of slow campaigns. |
| LONG-10 | Recall and delay figures | Slow campaigns could be found later, or less often. |
| DEPLOY-9 | Sizing figures | Operators could size their machines by a stale figure. |
| SEARCH-10 | Search speed | Searches could become slower unnoticed. |
| BRIEF-12 | Mostly Python | The native modules could grow unnoticed. |

Of the promises held in part, the largest gap is size: no test runs 400 relays or two million users (BRIEF-8, LIVE-13). Next come those
with a test that is expected to fail, above all SAVE-14, SAVE-22, ACCESS-14 and LOAD-7.

## The record of release 0.7.0

The tests were written with the code, so they share its authors' readings. A model that had written none of the code therefore listed the promises again, from the brief and the manual,
and checked them against a record of what clients sent and got back.

### Method

Four nodes run as processes on four cores, with windows of 4 s and a result every 8 s. Seven relays send uneven chat with copies, late lines, renames, edits, facts and planted crews.
Readers ask random nodes for results, queries, searches and the ban list. Two analysts race each other on the same groups, and some of their calls are cut off after 50 ms and repeated.
One fault follows another for two to four minutes. The checker reads only the record, and takes the truth from what was sent.

| Promise | Where it is made | What the record must show |
|---|---|---|
| An acknowledged message survives, and counts once | The brief, and promises 1 and 2 | Every count lies between what must and what may have been saved. The last listings have each acknowledged message once, with its earliest time and its person. |
| A result lists what it covers, and versions only move forward | The brief, and promise 3 | Each window is listed once with one seal, every node gives the same version, no number is skipped, and `latest` never goes back. |
| Groups match a central run | The brief, and promise 4 | Each range's newest version, unless 0.6.0 made it, has the groups and the fit that the detector gives on the record's own lines. `shoal verify` agrees on three versions. |
| No answer comes from partial data | The brief, and promise 5 | An answer has all that was acknowledged before it was asked, or is refused, or lists the gap. |
| Every decision is in one log | [Verdicts](../docs/verdicts.md), [reports](../docs/reports.md) | An acknowledged decision is there once, and a refused one is not. The order fits real time, and every read of the log is a start of the last. |
| A verdict covers whom it was shown, less the spared | [Verdicts](../docs/verdicts.md) | A model plays the requests. Each ban list, report, queue row and person's standing equals one of its states during that call. |
| Newcomers stay within their terms | [Verdicts](../docs/verdicts.md#newcomers) | They are of the ruled crew, are not spared, and keep to the cap. |
| Events tell of exactly those changes | [Webhooks](../docs/events.md) | Each decision has the model's events, members and ids. A ban tool that loads the list at any of five or six moments, and applies events as they arrive, ends right. |
| A made group has the people who were chosen | [Made groups](../docs/made-groups.md) | Previews fit the saved messages. Reports, the queue and the event have the saved members. |
| Facts are kept, and tags are hidden | [Facts](../docs/facts.md) | A message has its copies' facts, a join is listed once, and no tag is in a result, case, event or log. |
| A search equals a scan | [Search](../docs/search.md), [watches](../docs/watches.md) | Totals and pages fit the saved messages, and each match of a watch is told once. |
| An erased person is gone | [Erasing](../docs/erasing.md) | No later answer or event names them, and everybody else's counts and bans hold. |
| An upgrade loses nothing | [Upgrading](../docs/upgrading.md) | All but the erasure's row hold while 0.6.0 is replaced host by host, with a kill just after the level is raised. Its verdicts are in the log. |
| A recovery hides no loss | [Recovering](../docs/recovering.md) | Only the windows that the command named stay missing, versions jump once, and `bans.in_doubt` is sent once. Lines that are sent again count once. |

The model of decisions takes two things from the cluster: the order of calls that overlapped, and whom it took in as newcomers. It checks both against the rules.
It replaces the earlier checks of VERDICT-2 and EVENT-5, which knew one verdict at a time.

### Outcome

These runs were on the release's last source, each with a new seed. None showed a loss or a broken promise, once the checks had been eased as listed below.

| Run | Faults | Messages | Versions | Decisions | Ban lists |
|---|---|---|---|---|---|
| etcd, with four erasures | 11 kills, pauses and cuts | 9,283 | 66 | 71 | 281 |
| etcd | 12, with a power cut, empty and old disks, and two nodes at once | 8,025 | 86 | 133 | 364 |
| SQLite, with five erasures | 10, with corrupt disks and killed children | 8,008 | 79 | 126 | 359 |
| The upgrade from 0.6.0, on hosts with TLS | Four restarts, and 8 kills, pauses and cuts | 9,539 | 92 | 33 | 174 |
| A recovery, on hosts with TLS | Two etcd hosts lost, and 6 kills, pauses and cuts | 5,662 | 67 | 87 | 304 |

Eight earlier runs, two of them cut short, found one wrong answer: [a window that was written off hid renamed people](bugs/a-write-off-hid-renamed-people.md). It is fixed.

The first run's record was spoilt in 68 ways, and 67 were caught. The other was a changed seal, since seals are compared only among the calls between two erasures. It was caught in the second run's record.

The detector erred in three ways on this chat, whose ranges last only 16 s. It reported ordinary talkers as a group, it split a crew in two, and in a query of two rooms it joined three accounts each of two crews.
A central run gave the same in each range's newest version, and for that query.

The record does not cover backups, wrong clocks, benign rules, quotas, stop-gap ids, surges, renames of banned people, or a recovery from a member that is behind. It also does not show that everybody who qualifies as a newcomer is taken in.

### Checks that were eased

| The check now allows | Because the manual says |
|---|---|
| Talkers in a group, and two crews in one if the central run agrees | "The promise is that spreading it changes nothing, not that the detector finds every group." |
| A second id for a part of a crew | "When a group splits, the part most like it keeps the id" |
| Evidence and queue rows without somebody who is being erased | "They leave every result, case, made group and verdict" |
| A 409 for missing windows from a node that is cut off | "A node that is cut off from its mates answers a query only with `allow_missing`, or if it has every window itself." |
| One jump in version numbers, after a recovery | "They jump to a much higher one." |
| Gaps that stay after a recovery, and queries that are refused for them | "Results still list the window as missing, and a query of its time still needs `allow_missing`." |
| Searches and previews beside a window that is written off | "It is answered, and lists the window as missing." |
| A break between two runs of coverage, if all its windows are listed as missing | "Each run is the windows of lanes 0 to `lanes` - 1 in every slot `from` one time `to` another, less the missing ones." |
| A ban's event that a recovery never sends, if it is above `in_doubt_after` | "So it never sends a ban again." That was said of a restore, and the page on recovering now says it too. |
| A renamed person who is not found with `allow_missing`, while a window is missing | "it does not turn to those others while a window is missing". This sentence came with the fix. |
| A release that makes no entry or gets 409, and a verdict that gets 400, where the model has nothing to change | The manual did not say so. [It does now](../docs/verdicts.md#whom-a-verdict-covers). |

### A second reading of changed tests

The same model compared the tests that had changed for this release with their earlier form.

| Test | Finding |
|---|---|
| The retry in `test_backup_histories.py` | It is looser by one documented case. A listing may break off once for each time that the node logs the end of an erasure. What the listing must hold is unchanged. |
| Virtual time in `tests/refresh/test_watermarks.py` | It is as strict, and also fails on an error in the loop. Four bugs were planted in the source, and these tests caught each. |
| Newcomers in the whole-node simulation | It was too loose. It took any number of newcomers, from either crew, and even after a different verdict. It now refuses all three, and 28 seeds passed. |
| The fault trials | No limit, rate or seed has changed. They get more CPU, since each waits for 1.2 cores a node. The rolling upgrades from 0.4.0 and 0.5.0 gave way to one from 0.6.0, as the product's did. |
| The trials' checker | It is looser in three narrow ways. A late record may land 6 s further on while its node lists full disks. A slow relay's copy that nothing settles may have its corrected time. A trial that was cut short may have a window down after its last status, if acknowledgements had paused. |
| `test_decisions_model.py` | It checks as much or more, but allows more time. Expiry may take up to 80 periods, and it waits for a rule to be applied. |
| The live feed in `test_generate.py` | It asks for a feed that is under 3 s behind, in place of a moment with nothing under way. In the end everything must still be saved. |

## The earlier releases' cases on release 0.7.0

A tester who had written none of the release ran the 302 scripts that show the bugs which earlier releases fixed, and the 27 for this release's bugs in bans, members, input and rules. Most ran once, on 30c2f49b and a very busy machine.
294 and 26 passed unchanged. Two of those passed only at a second try, and no run of 0.6.0 showed that the machine was the cause. Three were stopped for lack of time. The controls were not run.

| What did not pass | Why |
|---|---|
| Twelve kills in 28 s | No result came until 11.7 s after the last. Release 0.6.0 fails too, and it is an open bug. |
| Two restores that lack objects | Such a restore now exits with 1, on purpose. Both pass with `--allow-missing`. |
| An exception that must outlive an alias | The alias is now renewed, so the scene was not set. Two copies pass, and one of them lets the alias expire. |
| An export while a member list cannot be read | Member lists are now in the log of decisions. A test takes a part of that away, and demands the same 503. |
| A full lane with a long horizon | The quota now bounds a whole horizon. It passes with a horizon of 900 s. The changelog had not said so, and now does. |

The rolling upgrade from 0.6.0 lost none of 36,680 messages. The demo ran from a wheel and from a git URL. A live raid that was ruled on once ended with its 100 accounts and nobody else, and a rule's dry run showed no erased name.
