# A rename's later report made the person a stranger one retention later

**Found by** a model that tested the core. Two relays reported twelve renames at 899.5 s and 900.1 s. The people kept speaking,
yet the range whose oldest alias time fell between the two reports had all twelve as strangers. Searches did the same when the
first report's window expired.

**Cause.** Renewals carry the first report's time. With that report gone, the second was no longer dropped as its repeat. It stood
as a newer alias, hid the renewal, and had lapsed, since nothing had renewed it.

**Fix** (`identity/timeline.py`). Where only renewals are left of a giving, the name's aliases of the next minute count as gone
too, unless they were renewed themselves or the renewals end at them. That is what a read finds a minute later anyway. No stored
form changes.

| Other option, by reasoning | Why not |
|---|---|
| Cut at whole episodes | The first report's window may have been deleted. |
| Drop the repeat in `events_of` | A checkpoint works each episode out alone, and a renewal is in a later one. |
| Drop only a repeat with the renewal's `same_as` | An old renewal leads straight to the first name. A repeated freeing can hide it too. |

**Tests.** `test_a_speaker_is_the_same_person_when_only_the_later_reports_of_their_rename_are_left` in
`tests/identity/test_renewals.py`. The next test shows that a real rename within that minute stands.

**The fix was taken back.** In the first full run with it, the trial `folding-beside-expiry` listed a guest name's messages under an earlier holder. Its names change hands within seconds, so dropping a name's aliases of the next minute
is the likely cause, though we did not confirm that. A wrong holder is worse than a stranger. The fix is commit 10cbc2ec, and its test is now expected to fail.
