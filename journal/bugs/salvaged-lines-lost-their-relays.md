# Salvaged lines lost their relays, which were then called silent

**Found by** a model that tested the core. None of 200 salvaged late lines had a relay, and the reissue had heard nobody in a slot
with 200 messages.

**Cause.** A relay's name is saved once for a lane and slot. So it may be in an earlier window, or only in the lost one.

**Fix.** A node offers the name again with late records and in a new epoch. Salvage looks for any other names in the lane's sealed
windows.

**Test.** `test_salvage_passes_over_a_crew_that_is_all_away_and_gives_late_lines_their_relays` in
`tests/cluster/test_lost_crews.py`.
