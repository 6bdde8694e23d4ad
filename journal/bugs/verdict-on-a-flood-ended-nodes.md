# A verdict on a flood ended one node after another

A model that tested stress had 600 accounts paste 2,000 characters 200 times. The node that keeps cases gathered all 240 MB in its own process, which took 1.5 GB. It exited, and so did the next.

A lane now answers with each name's weight if its messages would pass its share of the asker's memory. The asker then reads a few people at a time, and parts one heavy
person's messages by their ids. The nodes peaked at 347 MiB, and the case was kept.

Keeping one message for each member, bin and set of keywords, as for long queries, was not enough: with bins of five seconds that is most of a flood. So rows
keep their columns, only as many as fit keep their text, and a sample without one is read again. A benign rule must miss no text, so it reads the distinct ones by itself.

At first the case had only those rows too. A model that tested the fix found that it lacked messages which 0.5.0 had kept on the same node, and did not say so. A case now holds each distinct text once, and is
packed a message at a time. Only one that still does not fit is a sample, and it counts what it omits.

The cost is one more pass over the windows for each piece. The messages of a name that was freed and given at one instant are still read whole.

`test_a_flood_has_the_same_evidence_on_a_small_node_and_a_case_that_fits` shows it.
