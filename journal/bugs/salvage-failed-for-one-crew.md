# Salvage gave nothing if one window's whole crew was down

**Found by** a model that tested the operator's tools. With three neighbours of seven nodes down, it wrote none of the 18 windows
that had a survivor.

**Cause.** One window that nobody answered for failed its slot, and so the command.

**Fix.** A window whose whole crew is marked away is passed over. The command names those nodes.

**Test.** `test_salvage_passes_over_a_crew_that_is_all_away_and_gives_late_lines_their_relays` in
`tests/cluster/test_lost_crews.py`.
