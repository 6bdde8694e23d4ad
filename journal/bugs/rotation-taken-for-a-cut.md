# A plain rotation in a flood was taken for a cut, and lost lines

**Found by** the tester of the fixes to feeds, a model. Two workers wrote a log without ids, and one reopened it ten seconds after the other.
Of 130 lines, 80 were counted. One line written a second late did the same. `sed -i.bak` on a log of one flood doubled it.

**Cause.** The [fix for cut logs](cut-log-counted-twice.md) assumed that equal rows on both sides of a rotation all have one time. Recurring rows
of two times made the counts of repeats start again, though the old log was there whole. So new repeats took ids that had been used.

**Fix.** While the old log is kept, the feed assumes a rotation, and these rules limit what can overturn that.

- Only a file that is read from its start is judged. Turning between two files that both grow proves nothing.
- Lines that were read from the old log after its rotation prove nothing, since a second writer puts any flood in both files. The cursor counts them.
- A flood's rows prove nothing. The new file must go back in time and repeat rows that were written once, of three times, with few new rows among them.

The weaker signs still serve where the old log is gone, or has a backup's name and starts alike. Only that name tells an unchanged copy of one flood from its sequel.

**Test.** `test_a_flood_counts_apart_while_one_of_two_writers_stays_in_the_renamed_log` in tests/feeds/test_follow.py, and those around it.

**Ruled out.** Never starting again beside a rotated log would double every cut that keeps a copy, and every rotated file that is edited.

**What cannot be fixed.** A cut to the last two seconds, with a copy under a rotated name, is the same bytes as a rotation with a late line. A cut to
lines that were not yet read is the same as a second writer. Both are now taken for rotations, and count twice. A writer that goes back two seconds at a rotation,
and repeats line after line just once, is the same as a cut, and is taken for one.

**Cost.** Of 200 random runs that are full of hand edits, 11 are wrong where 2 were. Each new one doubles the 19 lines of a cut that kept a rotated copy.
