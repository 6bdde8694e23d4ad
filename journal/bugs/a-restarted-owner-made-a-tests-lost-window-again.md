# A restarted owner made a test's lost window again

**Found by** a full run of the suite, in which `test_no_lane_uses_the_aliases_of_a_gap_from_before_a_growth` failed once. Its output was lost.

**Cause.** The test deletes a window's objects while all nodes are down, and expects a gap. If the kill comes before the window's batches are dropped, they are still there at the restart. An owner's first try at the newest closed slot does not ask the ledger for a seal. So if it is asked before it has caught up, it makes the same objects again, and there is no gap. The product's answer is then right, and the test's scene is wrong.

**How we knew.** Stalls and freezes had not shown it in 59 runs. We then kept the nodes from dropping batches, and delayed their reads of seals by 2 s after a start. The test as it was at that run failed 4 times of 4, with one or two gaps for three. That shows a race which fits, though not that it was this run's.

**Fix.** The test had since been changed to close one more slot before the kill, so that the window is not the newest. It passed 4 times of 4 under the same conditions. `test_a_listing_is_refused_until_an_earlier_window_with_its_aliases_is_back` had the same race, and failed 2 times of 8. It now closes one more slot too. Nothing that either asserts has changed.
