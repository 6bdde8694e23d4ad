# A slow node's mate failed a search

**Found by** the trial on 400 machines, with 25 analysts.

**How it showed.** Six of 37 searches were refused after 35 to 55 s, with "late records came while a node was replaced in the search". No node had been replaced.

**Cause.** Messages under two names are recounted in a later round, which must go by the late records that the lane had in the first. A mate is asked beside any slow node. It read the open windows afresh, had more late records, and its answer was taken. The search then began again, and failed if that happened twice. A lane also forgot a search 20 s after its first round, however many followed.

**Fix.** The question names each lane's late records, and a node that has others refuses it. So the slow node's answer is awaited. A lane keeps a search for 20 s after its last round.

**Test.** `test_a_slow_nodes_mate_with_more_late_records_does_not_fail_a_search` in `tests/search/test_beside_refreshes.py`.
