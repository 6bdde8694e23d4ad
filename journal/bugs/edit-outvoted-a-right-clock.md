# An edit outvoted a right clock, and other people's edits vanished

**Found by** the testers of the record and of the core, both models. With right clocks and no fault, 202 of 402 messages were counted.

**Cause.** A stamp's key had only the first 12 characters of the text, so a message and its edit voted as one. One such vote outvoted a relay. Its error then
joined any two texts that far apart, of which one started the other.

**Fix.** The vote joins stamps to their saved records, and compares whole texts. It takes two messages to outvote a relay. Cut texts alone outvote only a relay
that is in time with nobody. A cut text is joined across an error only if that relay stamped it or, without a stamp, if the relay has been seen to cut texts.
See [the design](../clocks-are-found-once.md), also for the costs.

My first thought was to key on the whole text and stop there. A slow relay that cuts every text would then never be found.

**Tests.** `test_a_relay_that_alone_sees_one_side_of_some_edits_is_not_outvoted`, also on stamps in the old form, and the drawn networks, whose edits often follow by just the error.
