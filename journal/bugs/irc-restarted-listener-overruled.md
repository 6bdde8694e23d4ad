# A restarted IRC listener overruled the one that had seen everything

**Found by** the tester of the fixes to feeds, a model. While one of two listeners was down, a clone took its first nick back, and was then split in two.
Another took over a clone's nick, and from the next quarter hour its messages went to that clone.

**Cause.** The listener [keeps who holds each name](irc-listener-forgot-its-aliases.md), and trusted that as if nothing had happened in the gap. It renewed
stale aliases, and took a known mask for a newcomer's.

**Fix.** After a restart or a reconnect, everybody is out of sight. When one of them is found again, the name that they are found by becomes their key.
A key needs no alias, so the name stands for whoever any listener last said. With one listener, that is who it was before. The memory still
tells when two connections would be one person, and only then does the listener give a new key.

**Test.** The tests that begin with `test_a_restarted_listener` in tests/feeds/test_speakers.py. Random runs also compared two listeners, one of them restarted,
with the other alone. Of 400 in which nobody takes another's former nick, 10 differed before and none does now. Of 400 in which some do, 40 differed, 14 of those
by a wrong person. Now 9 differ, all by a split.

A full test run showed the bug with one listener too, but only when a quarter hour began at certain lines of
`test_connections_that_speak_together_are_different_people_after_any_restarts`. Its ten seeds now pass wherever that falls, and the test fixes it at a line that failed.

**Wrong guess.** A person who was found in company first kept the address, so a clone that had first spoken in the gap became that person once it was alone.
Forgetting the address split others. It now becomes a key of its own.

**Ruled out.** Dating a new key before the gap would let the other listener win. But that one resolves the old name at a time inside the gap, and would split its former holder.

**Cost and limits.** A clone that takes another's former nick around the gap is split. To the restarted listener it looks like a newcomer, and silence would make
two people one where there is no other listener. With one listener, a clone's alias from before the gap lapses after `--retain`.
