# A long backlog was charged for every copy, and partly rejected for good

**Found by** a model that tested the core. Twenty relays sent an hour's backlog at the planned load to a node of 2 GiB. Over 200,000 lines were rejected as `over_quota`, and about 1,100 of 450,000 messages were never saved.

**Cause.** Once its sets had filled their share of memory, the owner forgot which messages it had charged, and kept the totals. Each further relay's copy was added to those as a new message, so about ten relays made a lane look crowded. A window's total of aliases had the same mistake, since it outlived the slots' sets that knew those aliases.

**Fix.** No total outlasts the set of what is in it. A slot's quota starts over whole, or goes with the slot. A window knows its own aliases, and charges each once.

| Option | Outcome |
|---|---|
| Forget only whole slots | It rejects nothing. But fewer slots then keep their filter of copies, and `test_a_backlog_larger_than_the_filter_keeps_most_of_it_and_is_never_refused` failed. |
| Ask the filter whether a message is new | Not built. It knows joins and old records only with their times, so their copies would still be charged. |
| Let any quota start over whenever memory is short | Not built. A flood beside a long backlog would then meet no limit. |
| **Let a closed slot's quota start over once, while its lane is under half full** | Chosen. |

**Cost.** Such a slot can take up to one and a half times its limit. As before, a slot that is dropped whole starts from what has been sealed of it.

**Tests.** `test_a_backlog_that_outgrows_the_filter_is_not_charged_for_its_copies` and `test_nor_is_it_for_the_copies_of_its_aliases` in `tests/windows/test_tallies.py` failed before. The test after them holds the limit on a flood.
