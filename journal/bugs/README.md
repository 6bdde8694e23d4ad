# Single bugs

Each entry records one bug, its cause and its fix. [The design decisions](../README.md) are listed apart.

- [Very loud talkers in a live event were a group (open)](loud-talkers-in-an-event-were-a-group.md)
- [A stranger could fill a courier's memory](a-stranger-filled-a-couriers-memory.md)
- [After a backlog, a small node refused nearly every query for good](a-backlog-starves-queries-of-memory.md)
- [A backup could not be updated after a second restore](a-backup-could-not-be-updated-after-a-second-restore.md)
- [A backup with many feeds never started](a-backup-with-many-feeds-never-started.md)
- [An erasure or a look-up held all the messages of its names](a-busy-name-was-read-whole.md)
- [A campaign's page led to a case that was not kept](a-campaigns-page-led-to-a-case-that-was-not-kept.md)
- [A capped verdict took newcomers by the alphabet](a-capped-verdict-took-newcomers-by-the-alphabet.md)
- [The ledger's files had a kept case's keywords as plain text](a-cases-keywords-were-plain-in-the-ledger.md)
- [A chain of renames shed a release](a-chain-of-renames-shed-a-release.md)
- [A colleague's draft or claim went silently](a-colleagues-draft-or-claim-went-silently.md)
- [A conversation lacked the names that lines were said under](a-conversation-lacked-the-names-that-lines-were-said-under.md)
- [A CSV file gave a ban tool other ids](a-csv-file-changed-ids.md)
- [A damaged last copy was deleted](a-damaged-last-copy-was-deleted.md)
- [A draft brought an erased name back](a-draft-brought-an-erased-name-back.md)
- [A draft changed by itself](a-draft-changed-by-itself.md)
- [A dropped interim version lived on in a cache](a-dropped-interim-version-lived-on-in-a-cache.md)
- [A disk that could not be erased still gave its old objects](a-failed-disk-served-erased-objects.md)
- [A flipped bit made a window that never was, and the node never caught up](a-flipped-bit-made-a-window-that-never-was.md)
- [A verdict's form counted somebody whom the verdict left out](a-form-counted-somebody-whom-it-left-out.md)
- [A form named one analyst and recorded another](a-form-named-one-analyst-and-recorded-another.md)
- [A crew that changed its names four times shed its verdict](a-fourth-nick-shed-a-verdict.md)
- [A greeting hid a crew's phishing](a-greeting-hid-a-crews-phishing.md)
- [A greeting hid raiders who padded their text](a-greeting-hid-raiders-who-pad.md)
- [A group's page and exports made a partial result look whole](a-groups-page-and-exports-made-a-partial-result-look-whole.md)
- [A large case keeps only a sample](a-large-case-keeps-only-a-sample.md)
- [A late delete silenced a webhook](a-late-delete-silenced-a-webhook.md)
- [A late rename moved a verdict to a stranger](a-late-rename-moved-a-verdict.md)
- [A late rename moved an entry of the allowlist](a-late-rename-moved-an-allowlist-entry.md)
- [A late rename had somebody banned whom a group's maker left out](a-late-rename-undid-a-makers-choice.md)
- [A listener stopped finding rooms, and said nothing](a-listener-stopped-finding-rooms.md)
- [A follower vouched for a log that it had never been able to open](a-log-that-was-never-opened-was-vouched-for.md)
- [A long backlog was charged for every copy, and partly rejected for good](a-long-backlog-was-charged-for-every-copy.md)
- [A slow node's mate failed a search](a-mate-failed-a-search.md)
- [A mate was asked the wrong question, and results stopped in a split](a-mate-was-asked-the-wrong-question.md)
- [A member with a full disk deleted its sound ledger](a-member-with-a-full-disk-deleted-its-ledger.md)
- [A name in an earlier range opened a stranger's account](a-name-in-an-earlier-range-opened-a-strangers-account.md)
- [A name that changes hands stays free, if two relays are between one and two seconds apart](a-name-that-changed-hands-stayed-free.md)
- [A query counted without the aliases of windows that came back under it](a-query-lacked-returned-aliases.md)
- [A query took its rooms exactly](a-query-took-its-rooms-exactly.md)
- [A query's pool took a part's id](a-querys-pool-took-a-parts-id.md)
- [Asking after a silent node was counted as analysis](a-question-after-a-silent-node-counted-as-analysis.md)
- [After full disks, a receipt came several slots before its window](a-receipt-came-slots-before-its-window.md)
- [A rename's later report made the person a stranger one retention later](a-renames-later-report-outlived-its-first.md)
- [A repeated call undid a colleague's change](a-repeated-call-undid-a-colleagues-change.md)
- [A repeated claim or change of a webhook undid a colleague's](a-repeated-claim-or-change-of-a-webhook-undid-a-colleagues.md)
- [A restarted owner made a test's lost window again](a-restarted-owner-made-a-tests-lost-window-again.md)
- [A restore showed somebody whose erasure was under way](a-restore-showed-somebody-whose-erasure-was-under-way.md)
- [A restore undid verdicts with no event](a-restore-undid-verdicts-with-no-event.md)
- [A restore undid an erasure and a revocation that were made over HTTP](a-restore-undid-what-was-asked-over-http.md)
- [A restore without the old ledger sent no events](a-restore-without-the-ledger-sent-no-events.md)
- [A restored cluster's key was on one disk](a-restored-clusters-key-was-on-one-disk.md)
- [A row that a long result had opened closed by itself](a-row-that-a-long-result-opened-closed.md)
- [A row that an interim version had opened closed by itself](a-row-that-an-interim-version-opened-closed.md)
- [A search lost messages whose ids were used again](a-search-lost-messages-whose-ids-were-used-again.md)
- [A search missed a tag that only a copy in the next block had](a-search-missed-a-tag-on-a-copy-in-the-next-block.md)
- [A verdict took in a harmless crowd whose line its bots had also posted](a-side-line-banned-a-harmless-crowd.md)
- [On a split's smaller side, a slow companion was listed as down](a-slow-companion-was-listed-as-down.md)
- [The mark of a relay that had been slow took edits for copies](a-slow-relays-mark-took-edits.md)
- [A restore on the wall clock erased a stranger](a-slow-restore-erased-a-stranger.md)
- [A slow relay that was too small for the sample gave messages its time](a-small-slow-relay-gave-its-time.md)
- [A feed ended when its disk filled in the middle of a write](a-spool-could-not-roll-back.md)
- [A standing ban lost its only case](a-standing-ban-lost-its-only-case.md)
- [One line from a third relay hid the gap between two others](a-third-relay-hid-a-pairs-gap.md)
- [A verdict took in somebody who warned](a-verdict-took-in-somebody-who-warned.md)
- [A verdict took in somebody whom the group's maker had left out](a-verdict-took-in-somebody-whom-the-maker-left-out.md)
- [A watch took a broken link as text](a-watch-took-a-broken-link-as-text.md)
- [A verdict that was withdrawn at once got no case](a-withdrawn-verdict-got-no-case.md)
- [A window that was written off hid renamed people from searches](a-write-off-hid-renamed-people.md)
- [A replacement that was given up replaced a healthy node later](abandoned-replacement-replaced-a-node.md)
- [Real renames were taken for a wrong clock's copies](aliases-named-no-relay.md)
- [The allowlist hid whoever took a listed bot's name](allowlist-hid-a-names-next-holder.md)
- [An account's figures were untrue](an-accounts-figures-were-untrue.md)
- [Granting an appeal hid everybody's evidence](an-appeal-hid-everybodys-evidence.md)
- [An archiver's id outranked the speaker's](an-archivers-id-outranked-the-speakers.md)
- [A verdict of the first two releases covered members who came later](an-early-verdict-covered-later-members.md)
- [An edited Matrix reply had the words that it quoted](an-edited-reply-had-the-words-that-it-quoted.md)
- [An erased name stayed in watches and rules](an-erased-name-stayed-in-watches-and-rules.md)
- [One erasure filled every disk, and the cluster then refused all records](an-erasure-filled-the-disks.md)
- [A command's error wrote a user's escape codes to the terminal](an-error-steered-the-terminal.md)
- [A departure from a rule counted in only one series](an-escape-counted-in-only-one-series.md)
- [An expired `@ann` opened `ann`](an-expired-name-opened-the-bare-one.md)
- [An export differed from its page](an-export-differed-from-its-page.md)
- [An imported verdict gave the ban tool a name that its raider had left](an-imported-verdict-banned-a-name-that-had-been-left.md)
- [An old host emptied a restored cluster](an-old-host-emptied-a-restored-cluster.md)
- [An older verdict overruled a newer exception](an-older-verdict-overruled-a-newer-exception.md)
- [An overloaded node acknowledged nothing](an-overloaded-node-acknowledged-nothing.md)
- [A first result that counted too many was never reissued](an-owed-reissue-never-came.md)
- [The text of a window that could not be sealed outlived `--retain`](an-unsealed-windows-text-outlived-retain.md)
- [An update dropped the verdicts of a backup that 0.5.0 had taken](an-update-dropped-an-older-releases-verdicts.md)
- [An analyst read private rooms through a query](analyst-read-private-rooms-by-a-query.md)
- [`shoal analyze` dropped a busy name's lines](analyze-dropped-a-busy-name.md)
- [Pages that differ after `#` were one link](anchor-that-chooses-a-page-was-dropped.md)
- [Another container's memory kill counted against an analysis](another-containers-kill-counted.md)
- [A relay's token could vouch for any relay](any-token-vouched-for-any-relay.md)
- [Arrays of messages were skipped without a word](arrays-of-messages-skipped.md)
- [The audit log cut calls short, and took different reads for repeats](audit-log-cut-calls-short.md)
- [The authors of replayed lines were members](authors-of-replayed-lines-were-members.md)
- [Messages that a first result awaited were never counted](awaited-messages-never-counted.md)
- [Backlog was shared unfairly](backlog-was-shared-unfairly.md)
- [Backlog with a long first message passed for live](backlog-with-a-long-first-message-passed-for-live.md)
- [A backup that was taken across an erasure was inconsistent](backup-across-an-erasure.md)
- [A backup of a cluster that was too new for it ended in a traceback](backup-crashed-on-a-newer-cluster.md)
- [A backup dropped older renames and exited with 0](backup-dropped-old-renames.md)
- [A backup lacked acknowledged lines of the next window](backup-missed-the-next-window.md)
- [With two of a crew down, a backup saved nothing](backup-saved-nothing-with-a-crew-down.md)
- [An update kept a damaged object, and the restore refused the backup](backup-update-kept-a-damaged-object.md)
- [An update replaced a whole backup with one that lacked objects](backup-update-made-the-folder-worse.md)
- [Backups under random faults, and with a full ledger](backups-under-random-faults.md)
- [Bad lines filled a node](bad-lines-filled-a-node.md)
- [One unreadable sector kept a node from starting](bad-sector-kept-a-node-from-starting.md)
- [A benign verdict on a campaign lapsed at once](benign-campaign-lapsed-unchanged.md)
- [A benign verdict covered a new page on a known site](benign-verdict-covered-a-new-page.md)
- [A benign verdict covered a link that a reissue added](benign-verdict-covered-a-reissued-link.md)
- [A benign verdict covered links of three ordinary forms](benign-verdict-covered-new-links.md)
- [A benign verdict on a query covered a link that the query did not show](benign-verdict-on-a-query-covered-other-rooms.md)
- [The Python calls rejected ids that were bytes](binary-ids-rejected.md)
- [A stall of 1.3 s dropped a live node](brief-stall-dropped-a-live-node.md)
- [A broken listing looked whole over HTTP/1.0](broken-listing-looked-whole.md)
- [A backlog of busy users counted twice](busy-backlog-had-no-twins.md)
- [Busy connections kept peers and operators out of a node](busy-connections-kept-newcomers-out.md)
- [A byte-order mark cost a followed log its first line](byte-order-mark-in-a-followed-log.md)
- [A query that was asked again missed a late alias](cached-query-missed-a-late-name.md)
- [Calling off a longer period left the horizon long](called-off-period-left-the-horizon.md)
- [A short retention that was called off in time still expired every message](called-off-retention-still-expired.md)
- [A campaign's row missed a new link, an escape and its last time](campaign-row-missed-changes.md)
- [Past 65,535 candidates the cluster reported no groups](candidate-numbers-wrapped.md)
- [Canned lines hid a member of a group](canned-lines-hid-a-member.md)
- [A file capability hid a node's files from its children](capability-hid-a-nodes-files.md)
- [A central run missed a wrong clock in a later file](central-run-missed-a-late-clock.md)
- [Mass mentions made one Tucker3 block of any size](chain-of-mentions-stopped-analysis.md)
- [Changing a webhook's URL added a second one](changing-a-webhooks-url-added-a-second-one.md)
- [A pipe that began with over 100 other lines was refused](chatty-pipe-refused.md)
- [The checker refused an outage that began in the middle of a slot](checker-refused-an-outage-in-mid-slot.md)
- [Pooling gave a claim to a colleague](claim-passed-to-a-colleague.md)
- [A feed exited while another account compressed a log](closed-rotated-log-ended-feed.md)
- [A relay was complete after a restore had lost its messages](complete-after-a-restore.md)
- [After Back, one Enter overruled a colleague](console-draft-overruled-a-colleague.md)
- [The console forgot its warning after Back](console-forgot-its-warning.md)
- [A group's page hid its result's gaps](console-group-page-hid-gaps.md)
- [The link back from a kept case gave an error](console-kept-case-link-failed.md)
- [Looking a name up again gave the old answer](console-look-up-was-not-asked-again.md)
- [The console lost or overwrote drafts](console-lost-drafts.md)
- [The console did not take names as it showed them](console-misread-names.md)
- [A second token signed both tabs out](console-second-token-signed-both-out.md)
- [Five small slips in the console](console-small-slips.md)
- [A group's page had two counts of members](console-two-member-counts.md)
- [Undo showed a lapsed benign verdict as standing](console-undo-lost-the-changed-mark.md)
- [A conversation's name for a speaker opened a stranger's account](conversation-named-the-next-holder.md)
- [Two running copies of one disk both counted as the node](copied-disk-counted-twice.md)
- [Copies with their own times filled a lane](copies-filled-the-quota.md)
- [In heavy traffic a copy could not say which relay sent it](copies-named-no-relay.md)
- [Lines that were sent again went into a lost window](copies-went-into-a-lost-window.md)
- [One crashed child ended its node](crashed-child-ended-its-node.md)
- [One zone could hold every copy](crews-ignored-zones.md)
- [Hundreds of crews with one word list failed a range](crews-with-one-word-list.md)
- [A CSV export said nothing of an outage](csv-export-hid-an-outage.md)
- [A cut copy at a range's edge hid the whole text](cut-copy-hid-the-whole-text.md)
- [A followed log without ids was miscounted when it was cut or emptied](cut-log-counted-twice.md)
- [A damaged last copy gave none of its records](damaged-files-could-not-be-salvaged.md)
- [One damaged byte in a pack's table cost the whole pack](damaged-table-cost-a-whole-pack.md)
- [One damaged record of withdrawals made a backup unrestorable](damaged-withdrawal-blocked-a-restore.md)
- [A day of renames ended all three nodes of a crew](day-of-renames-ended-every-node.md)
- [Some dates were guessed against the day order](day-order-ignored.md)
- [One dead connection stopped a feed for good](dead-connection-stopped-feed.md)
- [A disk that died under a running node gave its mates no proof](dead-disk-gave-no-proof.md)
- [On Debian 12's Python, some links and words were misread](debians-python-misread-links.md)
- [Element's decryption errors were read as users' text](decryption-errors-read-as-text.md)
- [Late records waited for files that had been deleted](deleted-copies-stayed-in-doubt.md)
- [Sites that differ in digits joined unrelated crews](digits-joined-unrelated-crews.md)
- [A message that Discord failed to save counted as delivered](discord-dropped-an-alert-unseen.md)
- [Discord's rate limit silenced a webhook for half an hour](discord-pause-was-a-thousand-times-too-long.md)
- [A document that opened on its first line was taken for JSON Lines](document-taken-for-lines.md)
- [A time with a dot lost its minutes](dotted-time-lost-its-minutes.md)
- [A drain that was stopped could not be run again](drain-cut-short-could-not-finish.md)
- [A drained lead published a failed version](drained-lead-published-a-failure.md)
- [Regulars who warned of a raid early were its members](early-warners-were-a-second-crew.md)
- [An edit outvoted a right clock, and other people's edits vanished](edit-outvoted-a-right-clock.md)
- [Edits made a slow relay seem to restyle texts](edits-made-a-slow-relay-seem-to-restyle.md)
- [Windows were sealed from emptied disks](emptied-disks-were-witnesses.md)
- [A draining node left at once if its disk was emptied](emptied-drainer-left-early.md)
- [An empty id hid the room's name](empty-room-id.md)
- [`shoal erase` could reach a node of 0.3.0 in a mixed cluster](erase-command-reached-an-old-node.md)
- [An erased name stayed in an audit event that had been cut short](erased-name-stayed-in-a-long-audit-event.md)
- [An erased name stayed in a result that a dead lead never published](erased-name-stayed-in-an-unpublished-result.md)
- [An erased name stayed in etcd's write-ahead log](erased-name-stayed-in-etcds-log.md)
- [An erased person's nick stayed in reasons, the audit log and the allowlist](erased-nick-stayed-in-reasons.md)
- [Erased text stayed in the file of open batches](erased-text-stayed-in-open-batches.md)
- [An erasure by an old time left the person's newer messages](erasure-by-an-old-time-left-new-messages.md)
- [Erasing by a nick and a time said done, and erased nobody](erasure-by-nick-and-time-found-nobody.md)
- [Erasing by a nick that an erased person had shown erased nobody](erasure-by-nick-found-nobody.md)
- [Erasing by nick missed a kept case whose version had expired](erasure-by-nick-missed-a-kept-case.md)
- [An erasure changed whom a verdict covers, with no event](erasure-changed-a-cover-with-no-event.md)
- [An erasure refused a stranger's lines from before she had the name](erasure-claimed-a-name-before-it-was-taken.md)
- [An erasure destroyed a stranger's messages](erasure-destroyed-a-strangers-messages.md)
- [Erasing a nick ended watches and rules for other things](erasure-ended-others-watches.md)
- [Erasing a bot with 3,000 renames gave no answer](erasure-hung-on-many-renames.md)
- [An erasure went by each copy's own time](erasure-ignored-copies-and-clocks.md)
- [Erasing a name with a space after it found nobody](erasure-kept-the-spaces-around-a-name.md)
- [An erasure left earlier long results with their old coverage](erasure-left-long-coverage-stale.md)
- [An erasure left a person's names in aliases that had lapsed](erasure-left-names-in-lapsed-aliases.md)
- [An erasure listed times that meant the other holder, or cut them off](erasure-listed-times-that-meant-another.md)
- [Erasing Анна masked part of Жанна](erasure-masked-parts-of-names.md)
- [A name whose alias had expired stayed in older versions and cases](erasure-missed-a-name-in-older-results.md)
- [An erasure left a renamed member's messages in a kept case](erasure-missed-a-renamed-members-case.md)
- [An erased person stayed in a version that was made before her rename came](erasure-missed-a-version-made-before-a-rename.md)
- [An erased person's later messages went to the name's earlier holder](erasure-revived-an-earlier-alias.md)
- [An erasure skipped objects that could not be read, and said done](erasure-skipped-unreadable-objects.md)
- [Erasing one person destroyed another member's messages in a kept case](erasure-took-an-earlier-holders-case.md)
- [An erasure took a shared name's other holders out of older results](erasure-took-other-holders-from-older-results.md)
- [Erasing an impostor took a quiet bot off the allowlist](erasure-unlisted-a-quiet-bot.md)
- [An escape from a rule raised no alert](escape-was-not-announced.md)
- [An escaped path was another link](escaped-path-was-another-link.md)
- [An escape in a reissue was forgotten, and a lapse counted as one](escapes-were-inferred.md)
- [An etcd leader with a slow disk or processor kept its role](etcd-leader-on-a-slow-machine.md)
- [Two etcd members that joined together hung](etcd-members-hung-joining-together.md)
- [A restart and one lost disk ended the ledger](etcd-restart-gave-up-a-good-disk.md)
- [Events about one id overtook each other](events-about-one-id-overtook-each-other.md)
- [Every refresh evicted a small node's one query](every-refresh-evicted-the-one-query.md)
- [The evidence for a version of 0.1.0 lacked a renamed member](evidence-of-the-first-release-lacked-a-member.md)
- [A withdrawal passed for taking back an exception](exception-lost-to-the-order-of-verdicts.md)
- [An exception for a hidden member was dropped](exception-of-a-hidden-member-was-dropped.md)
- [Exceptions were lost between a pool and its part](exceptions-were-lost-between-pool-and-part.md)
- [Evidence did not say that part of it had expired](expired-evidence-went-unsaid.md)
- [A row could not be closed once its versions had expired](expired-row-could-not-be-closed.md)
- [Expiry deleted a whole sound pack](expiry-deleted-a-whole-pack.md)
- [Messages expired uncounted while their nodes were away](expiry-gave-up-on-absent-nodes.md)
- [An export could go out unlogged](export-went-out-unlogged.md)
- [Exports lost the targets of masked links](exports-lost-masked-targets.md)
- [A range that failed once was never published if an earlier window was lost](failed-range-never-published-beside-a-gap.md)
- [Failed ranges were given up](failed-ranges-were-given-up.md)
- [A far clock was missed in a large cluster, or after a restart](far-clock-in-unwatched-lanes.md)
- [The lead did not always look for far clocks](far-clock-was-not-looked-for.md)
- [A far clock was not found if its relay altered texts](far-clock-with-altered-texts.md)
- [A far clock's rename applied hours early](far-clocks-rename-applied-early.md)
- [Far copies beyond a cap counted twice for good](far-copies-beyond-a-cap.md)
- [Far clocks past the sixteenth were dropped without a word](far-errors-were-capped-silently.md)
- [A fast relay's copy gave a message its time](fast-copy-prevailed.md)
- [A founder with a fast clock put off every result](fast-founder-put-off-every-result.md)
- [A fast start expired the only machine's messages](fast-start-expired-the-only-machine.md)
- [After an outage, feeds sent their oldest lines first](feed-replayed-oldest-first.md)
- [The central run counted rows twice if their file was named twice](file-named-twice-counted-twice.md)
- [Two rooms that hold only the same flood count as one](files-that-look-like-one-room.md)
- [A drain of a local node could not be run again](finished-local-drain-was-unknown.md)
- [A group's first case, and a new one, could be deleted](first-case-was-deleted.md)
- [The first seconds of news were reported as a flood](first-seconds-of-news-were-a-flood.md)
- [A CSV with `author_id` and `author.id` was refused](flattened-column-refused.md)
- [One flipped bit kept a node down, and it blamed the ledger](flipped-bit-blamed-the-ledger.md)
- [A flood was counted short when an export's ids or rooms were misread](flood-lost-its-ids-or-rooms.md)
- [A followed log without ids was miscounted](followed-log-without-ids-miscounted.md)
- [A follower lost logs that it could have read](follower-lost-sight-of-logs.md)
- [A follower took over another log](follower-took-over-another-log.md)
- [Forgetting a group's cases forgot its exceptions](forgetting-cases-forgot-exceptions.md)
- [Strangers inherited a verdict on `NAME (until T)`](former-holder-taken-for-a-stranger.md)
- [A cluster could be founded with gaps between its ranges](founded-with-gaps-between-ranges.md)
- [A name's change of hands was forgotten long before its earlier holder was](freeings-expired-before-what-named-them.md)
- [One full disk held up every erasure](full-disk-held-up-every-erasure.md)
- [A spool that had filled its disk never drained](full-spool-never-drained.md)
- [A greeting swallowed a whole stream](greeting-swallowed-stream.md)
- [`shoal group --from --to` failed when a kept case stood in](group-command-refused-a-kept-range.md)
- [Groups depended on the processor](groups-depended-on-the-processor.md)
- [After a node was added, renamed people counted twice](growth-split-renamed-people.md)
- [After recycled guest names, the allowlist hid a stranger](guest-names-let-the-allowlist-hide-a-stranger.md)
- [Gzip's mark refused a whole batch](gzips-mark-refused-a-whole-batch.md)
- [One hanging webhook call held up later groups](hanging-webhook-held-up-later-groups.md)
- [A document's header was read as its only message](header-read-as-a-message.md)
- [A document's header was taken for a broken row](header-taken-for-a-row.md)
- [A disk that had healed counted as emptied at its next start](healed-disk-counted-as-emptied.md)
- [A copy in a hidden folder doubled an export](hidden-copies-counted.md)
- [A hidden crowd's row opened when its last version expired](hidden-crowd-opened-at-expiry.md)
- [A verdict on a group that the allowlist hid kept no case](hidden-group-kept-no-case.md)
- [`shoal host` left a node down that was stopped on its own](host-left-a-stopped-node-down.md)
- [A restore undid what had been withdrawn over HTTP on a cluster of hosts](hosts-recorded-no-withdrawals.md)
- [One number crashed a feed at every start](huge-exponent-crashed-feed.md)
- [One node's hung analysis failed a range](hung-analysis-failed-a-range.md)
- [One hung disk stopped every result](hung-disk-stopped-results.md)
- [Idle connections used up a node's files](idle-connections-used-up-files.md)
- [The only machine believed a leap that its feed contradicted](idle-nodes-believed-a-leap.md)
- [Two user ids that differ only in case are one person](ids-that-differ-in-case.md)
- [Indexes outlived the release that made them](indexes-outlived-their-release.md)
- [Innocent crowds that shared an attack's facts were groups](innocent-crowds-were-cohorts.md)
- [`send` lost or changed several kinds of input, with exit 0](inputs-changed-by-send.md)
- [An international site was not found by its own spelling](international-site-was-not-found.md)
- [An interrupted erasure was not recorded](interrupted-erasure-was-not-recorded.md)
- [The listener took two rooms for one](irc-caret-and-tilde.md)
- [The listener dropped an invitation](irc-invitation-dropped.md)
- [Two IRC connections became one person after the listener reconnected](irc-listener-forgot-its-aliases.md)
- [The IRC listener stayed in empty rooms for good](irc-listener-stuck-in-empty-rooms.md)
- [Two IRC listeners counted one message twice](irc-listeners-counted-twice.md)
- [After one overlap, each IRC connection was a new person](irc-reconnect-made-new-people.md)
- [An IRC connection split at a rename that came before its first message](irc-rename-before-speaking.md)
- [A restarted IRC listener overruled the one that had seen everything](irc-restarted-listener-overruled.md)
- [The listener gave up a secret room, and missed a refusal](irc-room-given-up-silently.md)
- [A stalled IRC server merged or split people](irc-stall-merged-or-split-people.md)
- [IRC connections that the server had not announced were one person](irc-unannounced-clones-merged.md)
- [Messages counted twice while a server told no accounts](irc-withdrawn-account-tag.md)
- [`--map a+b` dropped `b` after a colon](joined-columns-dropped.md)
- [Joining a stop-gap id changed a verdict with no event](joined-verdicts-had-no-event.md)
- [A kept case lacked a member's messages from after an erasure](kept-case-lacked-messages-from-after-an-erasure.md)
- [An etcd member that kept its disk served rotten keys](kept-etcd-disk-served-rotten-keys.md)
- [Messages that an object held by key were dropped without a word](keyed-messages-dropped.md)
- [A kill forgot that records had come late](kill-forgot-late-records.md)
- [A listener that was killed while its disk was full lost lines](killed-on-a-full-disk.md)
- [A known group was called new](known-group-was-called-new.md)
- [A masked link's label ended a rule at the upgrade](label-ended-an-old-rule.md)
- [A masked link's label ended a benign verdict at the upgrade](label-ended-an-old-verdict.md)
- [A relay with a varying lag hid another's slow clock](lagging-relay-hid-a-slow-clock.md)
- [A freeing that only a lagging relay saw merged two holders](lagging-relay-merged-holders.md)
- [A lagging relay's copy under a person's later name counted as a stranger's](lagging-relay-used-the-later-name.md)
- [A search with very many matches counted cut copies](large-search-missed-cut-copies.md)
- [A line said just before a rename counted twice](last-line-before-rename-counted-twice.md)
- [Late finds in the readers](late-finds-in-the-readers.md)
- [Late joins were taken for nothing](late-joins-were-taken-for-nothing.md)
- [Nodes of 0.2.0 that started after the upgraded ones stopped much of ingest](late-old-nodes-stopped-ingest.md)
- [Late records beside a lost window were never counted](late-records-beside-a-lost-window-were-never-counted.md)
- [Late records expired uncounted because another window of their range was lost](late-records-expired-behind-a-lost-window.md)
- [An erased person's backlog under a new name was given to somebody else](late-rename-of-an-erased-person.md)
- [Renames that came late left a verdict with strangers](late-renames-left-a-verdict-with-strangers.md)
- [A message counted in two periods when its alias came just after the first](later-alias-joined-copies.md)
- [A later CSV header was missed under a name with a digit](later-header-with-a-digit.md)
- [A second verdict on one version kept no case](later-verdict-kept-no-case.md)
- [Later verdicts covered a bystander](later-verdicts-covered-a-bystander.md)
- [Status missed an erased person's line under a repeated rename](leftover-under-a-repeated-rename-went-unseen.md)
- [A lure's link fell out of its keywords](link-fell-out-of-the-keywords.md)
- [Floods that link to one site were compared in pairs](link-floods-were-compared-in-pairs.md)
- [A link took in the text that followed it](link-took-in-what-followed.md)
- [A link took the host of an address in its path](link-took-the-host-in-its-path.md)
- [A linked folder was skipped](linked-folder-skipped.md)
- [A linked log lost the lines that were rotated while the feed was stopped](linked-log-lost-its-rotations.md)
- [Names in a watch's matches and in a group's changes opened the next holder](listed-names-opened-the-next-holder.md)
- [A listener vouched for rooms that it did not hear](listener-vouched-for-unheard-rooms.md)
- [Two listeners vouched for a room that had reopened without them](listeners-vouched-for-a-reopened-room.md)
- [A listing gave a person's messages after their erasure](listing-outlasted-an-erasure.md)
- [Load was listed as an outage](load-was-listed-as-an-outage.md)
- [A loaded node set itself aside as slow](loaded-node-set-itself-aside.md)
- [A rename that only a wrong clock stamped gave nearby lines to others](lone-mistimed-rename.md)
- [A revoked host that answered alone was sent a token](lone-revoked-host-got-a-token.md)
- [A case from a long result was never completed](long-case-was-never-completed.md)
- [A long query used up a node's files](long-query-used-up-files.md)
- [A long range's group counted messages twice](long-range-counted-acts-twice.md)
- [A long range's keyword rates were false](long-range-rates-were-false.md)
- [A long result named the next holders of its spammers' nicks](long-result-blamed-the-next-holder.md)
- [A long result checked only about 500 quoters](long-result-checked-only-some-quoters.md)
- [A long result counted messages that were said after its end](long-result-counted-later-messages.md)
- [The newest long result left out late records](long-result-left-out-late-records.md)
- [A long result split a renamed person whose line only a slow clock saw](long-result-split-a-renamed-person.md)
- [A long result gave benign bots a crew's id](long-result-swapped-ruled-ids.md)
- [Every long result failed after the lanes grew](long-results-failed-after-growth.md)
- [Long results never expired after some restores](long-results-never-expired-after-a-restore.md)
- [A long result took in a quoter whom the period left out](long-results-took-in-quoters.md)
- [The only machine listed its long stop wrongly](long-stop-was-listed-wrongly.md)
- [A query inside many rooms could not be exported](long-url-refused.md)
- [A watch on a look-alike site matched the real one](look-alike-site-matched-the-real-one.md)
- [A look-up by nick put a person in a stranger's group](look-up-by-nick-found-a-stranger.md)
- [A look-up missed the ranges that a person spent under a guest name](look-up-missed-a-guest-spell.md)
- [A look-up by user missed kept cases](look-up-missed-kept-cases.md)
- [A look-up missed the keywords of release 0.5.0](look-up-missed-old-spellings.md)
- [A look-up of `NAME (until T)` missed that person's earlier versions](look-up-of-a-former-holder-missed-their-past.md)
- [One lost part made the whole audit log unreadable](lost-audit-part-hid-the-log.md)
- [Lost batches of an open window were never copied again](lost-batches-were-never-copied-again.md)
- [The audit log passed for whole after its key was lost](lost-key-left-no-trace-in-the-audit-log.md)
- [The allowlist read as empty once every disk was lost](lost-key-read-as-empty.md)
- [A lost key made webhooks skip later events](lost-key-restarted-the-events-numbers.md)
- [The lost end of a log passed for a torn write](lost-log-end-passed-for-torn.md)
- [A lost etcd member kept the ledger full](lost-member-kept-its-space-alarm.md)
- [Hundreds of lagging relays stalled a range](many-lagging-relays-stalled-a-range.md)
- [A thousand rotated logs ended a feed at every start](many-rotated-logs-ended-feed.md)
- [A masked link lost its target](masked-link-lost-its-target.md)
- [A mate fetched an object that never existed](mate-fetched-a-preview.md)
- [A mention after a site hid the site](mention-after-a-site-hid-it.md)
- [One campaign kept two rows](merged-campaigns-kept-two-rows.md)
- [With a slow relay, messages were in no range, or in two](message-in-no-range.md)
- [A time with mixed marks was given an offset](mixed-marks-gave-an-offset.md)
- [A cut copy counted twice while releases were mixed](mixed-releases-stamps-did-not-meet.md)
- [A moderator's comments on a record were counted as chat](moderators-comments-counted.md)
- [Moderators were members of a crew that copied their warning](moderators-joined-a-crew-that-copied-their-warning.md)
- [Names as people type them found nothing](names-as-people-type-them-found-nothing.md)
- [A file vouched for the end of the lost one before it](next-file-vouched-for-a-lost-ones-end.md)
- [On conda's Python the demo failed](no-memfd-on-conda.md)
- [A cluster on one shared core gave no result for two minutes](no-result-on-a-shared-core.md)
- [A node without the ledger held its senders](node-without-the-ledger-held-its-senders.md)
- [Nodes in one container each counted on all its memory](nodes-each-counted-on-a-whole-container.md)
- [The nodes of one machine each sized their caches for all of it](nodes-of-one-machine-each-cached-for-all-of-it.md)
- [Records just after a range changed it, and nothing reissued it](nothing-reissued-a-ranges-edge.md)
- [A `same_as` of `NULL` joined strangers](null-in-same-as-joined-strangers.md)
- [Numpy arrays and times gave tracebacks](numpy-values-gave-tracebacks.md)
- [Odd rooms were dead ends in the console](odd-rooms-were-dead-ends-in-the-console.md)
- [An offset in minutes was read as hours and minutes](offset-in-minutes-misread.md)
- [With overlapping ranges, an old backlog reached only one of them](old-backlog-reached-one-range.md)
- [An etcd host's old machine and its successor took each other's place](old-etcd-machine-displaced-its-successor.md)
- [An old ledger went unnoticed once others had written past it](old-ledger-went-unnoticed.md)
- [A machine that ran on after its rebuild counted as a copy](old-machine-counted-after-a-rebuild.md)
- [A node of 0.3.0 said healthy while an upgraded one was catching up](old-node-passed-status-during-a-catch-up.md)
- [An older hidden copy counted again](older-hidden-copy-counted.md)
- [One author without an id changed who everybody was](one-author-changed-everybody.md)
- [One bad value spoilt a whole array of records](one-bad-value-spoilt-an-array.md)
- [One case was kept twice](one-case-was-kept-twice.md)
- [One crew was split in two by chance](one-crew-was-split-by-chance.md)
- [One damaged manifest cost a lane's whole day](one-damaged-manifest-cost-a-day.md)
- [One machine's fast clock expired every message](one-fast-clock-expired-everything.md)
- [One listing killed a node](one-listing-killed-a-node.md)
- [One of a relay's logs still vouched for another](one-log-vouched-for-another.md)
- [One of two logs vouched for both](one-log-vouched-for-two.md)
- [One object that could not be read held up every erasure](one-lost-object-held-up-every-erasure.md)
- [Crews that posted at one time became one group](one-moment-joined-unrelated-crews.md)
- [One uncounted range stopped all expiry](one-range-stopped-all-expiry.md)
- [One row with a room got the rest of its file rejected](one-row-decided-ids-and-rooms.md)
- [One search blocked the audit log, and then every read](one-search-blocked-the-audit-log.md)
- [After a power cut, one silent etcd member makes the rest wait](one-silent-member-after-a-power-cut.md)
- [One token could fill a lane, and a new owner forgot its quotas](one-token-filled-a-lane.md)
- [Half an emoji, or one upload, refused a whole export](one-value-refused-document.md)
- [Only eight skipped versions were merged back](only-eight-skipped-versions-were-merged.md)
- [Only some shapes of quotation were known](only-some-quotations-were-known.md)
- [An open row closed by itself](open-row-closed-by-itself.md)
- [A cancelled child could write to another file](orphan-could-write-to-another-file.md)
- [The id of a message or of an export was taken for a room](other-ids-taken-for-rooms.md)
- [An outage that ended just after a close was due was listed nowhere](outage-hidden-by-a-close.md)
- [A link of their own made a raider pass for a quoter](own-link-made-a-raider-a-quoter.md)
- [One node's trouble published a failed version](own-trouble-failed-a-range.md)
- [Parting gave one group's withdrawal to all](parting-gave-one-groups-withdrawal-to-all.md)
- [Parting revived a verdict that had been overruled](parting-revived-an-overruled-verdict.md)
- [A log that was pasted into a text was read as rows](pasted-log-read-as-rows.md)
- [A line was rejected in halves when its writer paused in a rotated log](paused-writer-cut-a-line.md)
- [A node's peak memory was its parent's](peak-memory-was-the-parents.md)
- [People who talked with one person were a group](people-who-talked-with-one-person-were-a-group.md)
- [An endless pipe kept rows on a quarter hour](pipe-kept-rows-on-quarter-hours.md)
- [`send -` held back the messages of a live pipe](pipe-of-documents-held-back.md)
- [Pooled groups showed another group's verdict](pooled-groups-took-a-verdict.md)
- [Pooling made hidden crowds escape](pooling-undid-a-benign-rule.md)
- [Adding a host on port 443 revoked every node](port-443-revoked-every-host.md)
- [A web proxy in the environment stopped etcd](proxy-stopped-etcd.md)
- [One Python record stopped `client.send`](python-record-stopped-send.md)
- [Queries and listings missed a wrong clock until the lead had voted on it](queries-missed-a-new-wrong-clock.md)
- [Queries stayed refused after read errors had passed](queries-refused-after-read-errors.md)
- [A query counted a far clock's copies while the right ones were in open windows](query-counted-a-far-clocks-copies.md)
- [A query dropped raiders who stopped early](query-dropped-raiders-who-stopped.md)
- [A query that ended inside a slot counted a far clock's copies](query-missed-copies-in-part-of-a-slot.md)
- [A query with a numpy array of rooms raised a bare TypeError](query-refused-numpy-rooms.md)
- [A query used watermarks from after it had fixed its windows](query-used-later-watermarks.md)
- [A verdict on one group of a query overruled another group's](query-verdict-overruled-another-group.md)
- [The queue missed a name that left the allowlist](queue-missed-a-name-off-the-allowlist.md)
- [With quick results, no result ever expired](quick-results-never-expired.md)
- [A quiet far relay's lone messages counted twice](quiet-far-relay-counted-twice.md)
- [A quiet hour covered a file that was left out](quiet-hour-covered-a-missing-file.md)
- [Lines were lost from a quiet log that moved to another folder](quiet-log-moved-away.md)
- [Quotations and previews inside a line of Shoal's own were counted](quotations-in-own-lines-counted.md)
- [Those who quoted a padded raid were its members](quoters-of-a-padded-raid-were-members.md)
- [Raiders who padded their text were taken for quoters](raiders-who-padded-were-taken-for-quoters.md)
- [Random kills starved the refresh](random-kills-starve-the-refresh.md)
- [Reactions, edits and forwards were counted as replies](reactions-counted-as-replies.md)
- [A read error at a start condemned sound logs](read-error-at-a-start-condemned-logs.md)
- [Two seconds of read errors deleted every open window](read-errors-deleted-open-windows.md)
- [A failed read made a node forget an object](read-errors-unlisted-objects.md)
- [A read was answered and never audited](read-went-out-unlogged.md)
- [Readers of one window saw different marks](readers-saw-different-marks.md)
- [Reads lacked the newest findings on clocks](reads-lacked-the-newest-findings-on-clocks.md)
- [Reasons were true of other people than the members](reasons-were-of-other-people.md)
- [Recycled guest names stopped a webhook](recycled-guest-names-stopped-a-webhook.md)
- [A refresh waited behind tables that were out of date](refresh-waited-behind-old-tables.md)
- [Refusals in the console gave no way on](refusals-in-the-console-gave-no-way-on.md)
- [A batch that a proxy refused was vouched for](refused-batch-was-vouched-for.md)
- [A drain that was refused still cost the ledger its member](refused-drain-still-revoked-a-member.md)
- [Refused events held up verdicts](refused-events-held-up-verdicts.md)
- [Refused queries kept their tables](refused-queries-kept-their-tables.md)
- [Regulars' accounts that padded a raid were dropped](regulars-accounts-that-padded-were-dropped.md)
- [A long reissue was cut short by every refresh](reissue-cut-short.md)
- [A long reissue dropped what had been found of clocks meanwhile](reissue-dropped-findings.md)
- [A reissue gave a ruled group a new id](reissue-gave-a-ruled-group-a-new-id.md)
- [A reissue hid the kept case](reissue-hid-the-kept-case.md)
- [A reissue that only learnt more of a clock was published](reissue-repeated-its-version.md)
- [A reissue was compared with a group's latest words](reissue-was-compared-with-later-words.md)
- [Reissues stopped when an upgrade was finished](reissues-stopped-after-an-upgrade.md)
- [Rejected lines filled a core](rejected-lines-filled-a-core.md)
- [Relays a few seconds apart split everybody who renamed](relays-apart-split-a-renamer.md)
- [Two releases read one search differently](releases-read-a-search-differently.md)
- [Two releases could share one analysis](releases-shared-an-analysis.md)
- [A host that had been removed kept some access](removed-hosts-kept-access.md)
- [A renamed group shed its id when its aliases expired](renamed-group-shed-its-id-when-aliases-expired.md)
- [Renamed members shed their verdict, and strangers inherited it](renames-shed-a-verdict.md)
- [A renewal that was stopped locked the ledger](renew-cut-short-locked-the-ledger.md)
- [Repair used up a full node's reserve](repair-used-up-a-full-nodes-reserve.md)
- [A repeated drain failed just as its node left](repeated-drain-failed-as-the-node-left.md)
- [A second erasure with the same time erased nothing](repeated-erasure-with-a-time-erased-nothing.md)
- [A repeated verdict overruled a colleague](repeated-verdict-overruled-a-colleague.md)
- [A replaced process made its successor's disk pass for emptied](replaced-process-blanked-its-successor.md)
- [Replies beside a count were dropped](replies-beside-a-count-were-dropped.md)
- [Replies that could not be read were not named](replies-in-another-form-unnamed.md)
- [Replies inside a line of Shoal's own were skipped](replies-in-own-lines-skipped.md)
- [A query's report left out acknowledged records](report-of-a-query-was-stale.md)
- [Those who reported a padded raid were its members](reporters-of-a-padded-raid-were-members.md)
- [People who reported a raid became its members](reporters-of-a-raid-were-members.md)
- [A rescued pack never expired](rescued-pack-never-expired.md)
- [Respelt keywords shed a verdict](respelt-keywords-shed-a-verdict.md)
- [A node that restarted beside a dead mate could not catch up](restart-beside-a-dead-mate.md)
- [A listener's restart merged two people, or split one](restart-confused-irc-clones.md)
- [A restart made a feed forget its gap](restart-forgot-a-gap.md)
- [Each restart replaced a kept case with an empty one](restart-replaced-a-kept-case.md)
- [A restore crashed on hosts with punycode names](restore-crashed-on-punycode-hosts.md)
- [After a restore without messages, one late line emptied published ranges](restore-emptied-published-ranges.md)
- [A restore erased only the name that had been typed](restore-erased-only-the-typed-name.md)
- [A restore forgot a stopped feed](restore-forgot-a-stopped-feed.md)
- [A restore without messages forgot the wrong clocks](restore-forgot-wrong-clocks.md)
- [A restore hid that a lost window may have had renames](restore-hid-lost-renames.md)
- [A restore onto more nodes than lanes left some holding nothing](restore-left-new-nodes-idle.md)
- [Three small untruths of a restore](restore-listed-published-time-as-down.md)
- [A restore said that 0.4.0 could start a backup of 0.5.0](restore-named-the-wrong-release.md)
- [A restore used long results' numbers twice](restore-reused-long-numbers.md)
- [A restore brought back tokens that the cluster had forgotten revoking](restore-revived-forgotten-tokens.md)
- [Windows that a backup left out came back as sealed and empty](restore-sealed-lost-windows-as-empty.md)
- [A restore left out 125 entries of the ledger](restore-skipped-a-batch.md)
- [A restore undid an erasure by nick](restore-undid-an-erasure-by-nick.md)
- [A restore brought back revoked tokens and erased people](restore-undid-revocations-and-erasures.md)
- [A restore used version numbers a second time](restore-used-version-numbers-twice.md)
- [A restored cluster said that it could go back to 0.2.0, which refused it](restored-cluster-could-not-go-back.md)
- [A restored cluster could not update a backup that lacked an object](restored-cluster-could-not-update-its-backup.md)
- [A restored cluster waited for objects that its backup had lacked](restored-cluster-waited-for-lost-objects.md)
- [A result used the aliases of a window that it listed as a gap](result-used-aliases-of-its-gap.md)
- [A returned node waited seconds for a roll call](returned-node-waited-for-a-roll.md)
- [A crew that had been away missed late records for ten seconds](returning-crew-missed-late-records.md)
- [A ruled group returned without its verdict in an outage](returning-group-lacked-its-verdict.md)
- [A node that returned from a cut marked its mates away](returning-node-marked-its-mates-away.md)
- [Nodes that came back together stopped intake for 100 s](returning-nodes-stopped-intake.md)
- [A revoked host kept its etcd connections while a member was down](revoked-host-kept-its-connections.md)
- [Two revoked hosts outvoted the cluster](revoked-hosts-outvoted-the-cluster.md)
- [One lost disk ended the ledger while a revoked member was out](revoked-member-leaves-no-slack.md)
- [Revoking a token's name in another case revoked nothing](revoking-in-another-case-revoked-nothing.md)
- [A followed log without ids counted twice when it was rewritten](rewritten-log-counted-twice.md)
- [A room was known by its name though the export gave its id](room-known-by-name.md)
- [A verdict inside a room passed to a larger group](room-verdict-passed-to-a-larger-group.md)
- [Different rooms were merged under a workspace's name or a medium](rooms-merged-by-outer-names.md)
- [A room that said who made it and when was refused](rooms-taken-for-messages.md)
- [A rotated log was skipped because its name gave the wrong compression](rotated-log-misnamed-packing.md)
- [A rotated log was skipped because it began like an old one](rotated-log-taken-for-old.md)
- [A plain rotation in a flood was taken for a cut, and lost lines](rotation-taken-for-a-cut.md)
- [Rows beside an empty array were left out](row-taken-for-an-empty-page.md)
- [A user could forge rows in a table parted by tabs](rows-forged-between-tabs.md)
- [A rule hid a campaign that added a scam](rule-hid-a-campaign-with-a-scam.md)
- [A rule hid a page that differed only in another script](rule-hid-a-page-in-another-script.md)
- [A rule hid a scam that most members added](rule-hid-what-most-members-added.md)
- [A ruled crew lost its id to strangers](ruled-crew-lost-its-id-to-strangers.md)
- [A ruled group that had changed accounts was new when it returned](ruled-group-forgotten-after-drift.md)
- [Rules gave up after a minute](rules-gave-up-after-a-minute.md)
- [Ruling again lifted earlier bans](ruling-again-lifted-bans.md)
- [Salvage gave nothing if one window's whole crew was down](salvage-failed-for-one-crew.md)
- [Salvaged lines lost their relays, which were then called silent](salvaged-lines-lost-their-relays.md)
- [Lines that were saved were reported as over quota](saved-lines-reported-over-quota.md)
- [A search and a query gave one range two digests](search-and-query-had-two-digests.md)
- [A search gave a line to the name's earlier holder](search-gave-a-line-to-the-earlier-holder.md)
- [A search for a renamed user's line had the whole cluster run a query](search-runs-a-query.md)
- [A search could take two names for one](search-took-two-names-for-one.md)
- [Four searches of long texts used up a node's memory](searches-of-long-texts-used-up-memory.md)
- [Searches used up open files, and nodes exited](searches-used-up-open-files.md)
- [A second change of a benign group was not announced](second-change-was-not-announced.md)
- [A second crew inherited the first one's id and verdict](second-crew-took-a-verdict.md)
- [A second CSV header was skipped, and columns swapped](second-header-swapped-columns.md)
- [Erasing a person by a second name took that name's other holder](second-name-erased-its-other-holder.md)
- [Accounts that added a word or a link to a text were dropped](second-script-was-taken-for-quoters.md)
- [On one machine, a second long stop expired the messages from before the first](second-stop-expired-messages.md)
- [`send` exited with 0 though it had rejected lines](send-passed-with-rejected-lines.md)
- [`send` stopped at a cut file](send-stopped-at-cut-file.md)
- [Senders that never slowed down took a node down](senders-that-never-slow-down.md)
- [A service's line counted once for each listener](services-counted-once-for-each-listener.md)
- [Nodes that shared a disk left no room to seal](shared-disks-left-no-room-to-seal.md)
- [Shares in reasons were shares of something else](shares-in-reasons-were-of-something-else.md)
- [One node that shed work ended every early pass](shedding-node-ended-early-passes.md)
- [Shedding stopped the spares that a large refresh depended on](shedding-stopped-the-spares.md)
- [Shortened quotations made a group in a long result](shortened-quotations-made-a-group.md)
- [A rotated log was skipped because it was shorter than one with the same header](shorter-log-taken-for-a-copy.md)
- [A shown name outranked the user's id](shown-name-outranked-the-users-id.md)
- [A restored cluster ran out of memory at a restart](skipped-numbers-filled-memory.md)
- [A Slack link took in its label](slack-link-took-its-label.md)
- [Slack's events counted a message twice](slacks-events-counted-a-message-twice.md)
- [A slot that was opened ahead was taken to have begun](slot-opened-ahead-was-taken-for-begun.md)
- [Slowly sent backlog shut out live records](slow-backlog-shut-out-live-records.md)
- [Slow backlogs refused each other](slow-backlogs-refused-each-other.md)
- [A slow clock's copies counted before the right ones were sealed](slow-clock-counted-open-messages-early.md)
- [A starting node refused live lines by its own clock](slow-clock-refused-live-lines.md)
- [One slow disk held up every result](slow-disk-held-up-results.md)
- [A slow link to etcd's leader stopped the results](slow-etcd-leader-stopped-results.md)
- [A slow node's heartbeat invented outages](slow-heartbeat-invented-outages.md)
- [A node with a slow processor was never noticed](slow-processor-went-unnoticed.md)
- [Beside many small crews, ordinary talkers were a group](small-crews-made-talkers-a-group.md)
- [A small second zone got no copy](small-second-zone-got-no-copy.md)
- [Somebody who had taken their name back was banned again](somebody-who-took-their-name-back-was-banned-again.md)
- [A row's second place for its room was used too late](spare-room-came-too-late.md)
- [A sparse file beside the log hung a feed](sparse-file-hung-feed.md)
- [Search and watches missed spellings that open a site](spellings-of-a-link-were-missed.md)
- [A query that split a campaign counted only some posts](split-campaign-counted-some-posts.md)
- [Long runs of accents failed a range](stacked-marks-failed-a-range.md)
- [One stale read from etcd would have stopped a node](stale-read-would-stop-a-node.md)
- [A starting node drowned in its peers' handshakes](starting-node-drowned-in-handshakes.md)
- [Status forgot a failing webhook at a restart](status-forgot-a-failing-webhook.md)
- [Status hid what a restored backup lacked](status-hid-what-a-backup-lacked.md)
- [Status passed while a new disk was nearly empty](status-passed-before-repair.md)
- [Status passed over deleted and overwritten batches](status-passed-over-lost-batches.md)
- [Status passed while a running node's objects were damaged](status-passed-over-rewritten-objects.md)
- [Status showed users' text to a metrics token](status-quoted-users-text.md)
- [Status passed for five seconds after an etcd member had gone](status-remembered-a-dead-etcd-member.md)
- [Status was silent when expiry stopped](status-was-silent-when-expiry-stopped.md)
- [Status was slow to tell of an erased person's line](status-was-slow-to-tell-of-an-erased-line.md)
- [A steady reader of a listing was cut off](steady-reader-of-a-listing-was-cut-off.md)
- [A stop-gap id was given back by names, not by people](stop-gap-ids-ignored-renames.md)
- [A stopped feed cannot find a cluster whose nodes have all changed](stopped-feed-lost-the-cluster.md)
- [Sending a few lines closed every gap of their relay](stray-lines-closed-a-gap.md)
- [Two stray quotes swallowed rows that left out their last cell](stray-quotes-among-short-rows.md)
- [Two stray quotes swallowed the rows between them](stray-quotes-swallowed-rows.md)
- [An analysis failed when the fast SVD did not converge](svd-did-not-converge.md)
- [The syslog-ng recipe dropped lines](syslog-ng-dropped-lines.md)
- [The recipe for syslog-ng lost lines at rotations, and stopped on a full disk](syslog-ng-lost-lines-at-rotations-and-on-a-full-disk.md)
- [A call that got a 2xx answer was repeated without end](taken-webhook-call-repeated.md)
- [Those with the least evidence were ranked as the strongest](talkers-ranked-strongest.md)
- [Texts were compared as names are](texts-compared-as-names.md)
- [The busiest spammers were missed](the-busiest-spammers-were-missed.md)
- [The import of verdicts made one person of a raider and a stranger](the-import-made-one-person-of-a-raider-and-a-stranger.md)
- [The queue showed verdicts that had been given up](the-queue-showed-verdicts-that-were-given-up.md)
- [The queue's draft lost its groups](the-queues-draft-lost-its-groups.md)
- [Three texts under one id displaced strangers' messages](three-texts-displaced-strangers.md)
- [Beside three wrong clocks, periods, a long result and a query had three counts](three-wrong-clocks-gave-three-counts.md)
- [A date or the time of day beside it was dropped](time-of-day-dropped.md)
- [Groups with no keywords depended on the processor](timing-groups-depended-on-the-processor.md)
- [Rooms with an id and a title were one room](titled-rooms-were-one-room.md)
- [The lease on tokens stood still in a suspend](token-lease-slept-through-suspend.md)
- [A power cut that tore only unsynced bytes left open windows missing](torn-write-condemned-open-windows.md)
- [The trials allowed too much](trials-allowed-too-much.md)
- [A truncation while the feed was stopped left no gap](truncation-while-stopped-left-no-gap.md)
- [A member with twenty nicks made a node load every alias](twenty-nicks-loaded-every-alias.md)
- [A backlog of 30,000 messages met a cap of two million](twin-cap-met-early.md)
- [A node without the ledger said that its lanes had no twins](twin-search-by-an-old-calendar.md)
- [The search for twins paused its node](twin-search-paused-its-node.md)
- [A search for twins that lacked a window was never repeated](twin-search-with-a-gap-was-final.md)
- [A change of the horizon made far copies count twice](twins-and-a-changed-horizon.md)
- [Copies over 1,024 slots late counted twice](twins-beyond-1024-slots.md)
- [Far copies counted twice for some pairs of relays](twins-of-relays-with-alike-marks.md)
- [Two checks of the trials excused too much](two-checks-excused-too-much.md)
- [Two wrong clocks that the vote misses](two-clocks-that-the-vote-misses.md)
- [Two crews made their link common for each other](two-crews-made-their-link-common-for-each-other.md)
- [Two bad disks before the upgrade is finished](two-disks-before-the-upgrade-is-finished.md)
- [Two drains revoked two of three etcd members](two-drains-broke-the-ledger.md)
- [Two groups of one version shared one verdict](two-groups-shared-one-verdict.md)
- [Two holders of one name got one number](two-holders-of-a-name-got-one-number.md)
- [A two-line text before the time column was cut](two-line-text-before-the-time.md)
- [Two old images of disks sealed short windows](two-old-images-sealed-short-windows.md)
- [With two relays, a cut copy counted twice](two-relays-cut-copies.md)
- [A cut copy counted twice when both relays were wrong](two-wrong-clocks-hid-a-cut-copy.md)
- [Messages of a failed range expired uncounted](uncounted-messages-expired.md)
- [Undoing a verdict forgot its exceptions](undoing-a-verdict-forgot-its-exceptions.md)
- [An unknown rank made a second connection](unknown-rank-made-a-ghost.md)
- [An etcd log that could not be read passed for blank or short](unread-etcd-log-passed-for-blank.md)
- [Senders vouched for files that they had not read](unread-files-were-vouched-for.md)
- [A key file that could not be read was overwritten](unread-key-file-was-overwritten.md)
- [Listings that nobody read filled a node](unread-listings-filled-a-node.md)
- [An unreadable member list looked absent](unreadable-member-list-looked-absent.md)
- [One unreadable version blocked every later webhook call](unreadable-version-blocked-webhooks.md)
- [An unreadable version undid a rule for good](unreadable-version-undid-a-rule.md)
- [A log that came and went unseen was vouched for](unseen-log-was-vouched-for.md)
- [A power cut could empty a new cluster's keys](unsynced-folders.md)
- [An unused array of objects made `send` five times as costly](unused-arrays-slowed-send.md)
- [An update destroyed the only copy of what a restore had lost](update-destroyed-the-only-copy.md)
- [An update of a backup with a damaged description dropped its messages](update-dropped-messages-after-damage.md)
- [The upgrade trial failed now and then](upgrade-trial-failed-now-and-then.md)
- [A filter by user hid groups when its search failed](user-filter-hid-groups-on-error.md)
- [A verdict covered a page that differed only in another script](verdict-covered-a-page-in-another-script.md)
- [A verdict covered 48 people after 12 were shown](verdict-covered-an-unseen-campaign.md)
- [A verdict given during a refresh was on no result](verdict-during-a-refresh-was-orphaned.md)
- [After many reissues a verdict landed on an old range](verdict-landed-on-an-old-range.md)
- [A verdict on a flood ended one node after another](verdict-on-a-flood-ended-nodes.md)
- [A verdict on a pooled part released another crew](verdict-on-a-part-released-another.md)
- [A verdict passed back to a name's earlier holders](verdict-passed-back-to-earlier-holders.md)
- [A verdict took an older basis while versions could not be read](verdict-took-an-older-basis.md)
- [`verify` failed after a restore onto more nodes](verify-asked-a-versions-old-holders.md)
- [`verify` failed a sound version after an erasure](verify-failed-after-an-erasure.md)
- [`shoal verify` refused a version whose messages were retained](verify-refused-retained-messages.md)
- [Vowel marks hid a Hebrew or Arabic word](vowel-marks-hid-a-word.md)
- [A watch missed masked links in the lanes of old nodes](watch-missed-masked-links-in-old-lanes.md)
- [A watch passed over expired windows without counting them](watch-skipped-expired-windows.md)
- [Watches counted copies twice, and missed messages](watches-had-their-own-idea-of-a-message.md)
- [After a restore with 0.3.0, the next upgrade took every disk for emptied](way-back-by-restore-emptied-every-disk.md)
- [A webhook's secret URL reached the log](webhook-url-reached-the-log.md)
- [Whole dates on a quarter hour were rejected, and zones were dropped](whole-dates-rejected.md)
- [A rename stamped 450 and 451 split a person](whole-second-rename-split-a-person.md)
- [A whole time was joined to the column beside it](whole-time-joined.md)
- [Japanese, Chinese and Thai words were not found](words-without-spaces-were-not-found.md)
- [Writers of a backup's records spoilt each other's draft](writers-of-a-backups-records-spoilt-each-others-draft.md)
- [Three native modules freed with the wrong allocator](wrong-allocator.md)
- [One relay's wrong clock dropped other relays' renames](wrong-clock-dropped-real-renames.md)
- [Two relays with one wrong clock outvoted the right ones](wrong-relays-outvoted-right-ones.md)
- [A rotated log of several zstd frames was read short](zstd-frames-read-short.md)
- [Zulip's messages had no room, and some of Telegram's notices counted](zulip-rooms-and-telegram-notices.md)
