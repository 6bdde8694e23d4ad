# A quiet far relay's lone messages counted twice

**Found by** the tester of the record, a model. Status named a relay as an hour slow, and each message that was its only one in a period still counted twice.

**Cause.** A finding lapses a horizon after its last message, and a new one took two messages within one range's reach.

**Fix.** One message bears out an error that its relay is already known to have, or that the lead has seen in two messages however far apart. A mere lag still takes two,
since hundreds of relays lag now and then, and each finding that grows has ranges counted again.

**Tests.** `test_one_message_is_enough_to_show_an_error_that_is_known_of_its_relay`, and `test_a_quiet_relay_is_outvoted_though_no_range_holds_two_of_its_messages`.
