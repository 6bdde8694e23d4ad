# Renamed members shed their verdict, and strangers inherited it

**Found by** the tester of clients, a model. Twelve ruled accounts were renamed and came out as a new group. Twelve
others took the freed names, and were shown as coordinated.

**Cause.** Groups were matched by shown names. A person is shown as `NAME (until T)` once the name is freed, and the
bare name then means its next holder.

**Fix.** A result now says since when each member has had their name, if it was freed before. An earlier member is
today's member if the moment at which they were seen lies within today's member's tenure. Stored memories keep the names
as they were shown, and are translated for each result.

**Test.** `test_a_verdict_follows_renamed_people_and_not_their_old_names` in `tests/casework/test_lasting_verdicts.py`.
`tests/refresh/test_tracking.py` has the edges.

I first thought that the `until` in a name was enough. It is not when the ruled people go quiet and only the strangers
are reported, nor when a name is freed twice. Storing the translated names would outlast the aliases, but a wrong
`until` could then hide a name from an erasure, so they are not stored.

If a name changed hands while neither holder was in a group, and that alias has expired, nothing says so any more. The
name is then taken for the person.
