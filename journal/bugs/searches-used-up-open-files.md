# Searches used up open files, and nodes exited

A model that tested stress ran 48 searches on three nodes that could open 512 files each. Every search held files in every lane at once, and the first duty that could not open one ended its node.

A node now works on only as many lanes as its files and memory allow, the files of extracts are counted, and all readers of a checkpoint share one opening. The peak was 316 files, of which 150 were senders.
Searches that wait for each other also share their patience with a refresh.

In that test a search still took about 35 s, and the replay expired its range every few seconds, so it began again without end. Its next try now leaves out what will expire meanwhile.

A lane that failed for such trouble used to be reported as missing windows. `test_a_search_that_fails_for_a_nodes_own_trouble_reports_no_missing_window` shows that.
