# A query counted without the aliases of windows that came back under it

**Found by** the trial `only-copy-away` on SQLite.

**How it showed.** A query that was asked while a crew could not seal, and answered just after its last member came back, counted 695 messages of 261 users. The truth was 687 of 258. It listed no missing window and no gap. A recount from the nodes' objects gave 694 of 261 when it left out the aliases of the lanes that had been out of reach, and the one open slot.

**Cause.** A query reads all its aliases first, and its messages afterwards. It forgot a window of the range whose aliases it could not read, on the grounds that the second reading would list that window as missing. If the window came back in between, its messages counted without its aliases. A search did the same with another lane's window from before a growth.

**Fix.** The seats agree on the windows whose aliases any of them lacked, and those are missing in every stretch. So the query is refused and asked again, or lists them. The first reading now tries such a window for as long as the second did. A search lists the other lane's window as missing.

**Test.** `test_a_query_does_not_count_without_the_aliases_of_windows_that_come_back_under_it` in `tests/identity/test_on_cluster.py`. Without the fix it counts 60 people for 30. `test_a_search_lists_a_window_whose_aliases_only_a_newer_lane_lacked` shows the search, which counted 116 messages for 90.
