# Reads lacked the newest findings on clocks

## A search, an account or a query of rooms

**Found by** us, and shown by a model that tested counting. A relay 100 s slow sent cut copies for a published period. A search had 40 messages where the listing had 20, until that window was sealed.

**Cause.** These reads count late records in open windows, but went by findings from the sealed windows alone.

**Fix.** A lane in which a match has a record in an open window measures about 1,000 of its late records against their copies. If the lanes' samples show an error that the table lacks, a search has those quarters measured with the open windows, and runs again. A query of rooms is left to the team, which now measures such records.

| Option | Outcome |
|---|---|
| Put the open windows in the pass that is made once for each slot | Not built. They keep changing, so every search would need a pass of its own. |
| Measure whenever a match has an open record | Not built. With one slow clock, that is every popular search. |
| Say `clocks_capped` | Not built, since the answer would still be wrong. |
| **Measure only if a small sample shows news** | Chosen. It adds no round otherwise. |

**Cost.** One lane had 43,000 messages, and 2,000 late ones from a known slow clock. A search with late matches took 62 ms where it had taken 46, and one with 6,000 matches took 128 ms for 105. One with no late match was no slower. Those are medians of nine, on a crowded machine.

**Tests.** `tests/search/test_open_windows.py`.

## A query or a listing

**Found by** a model that tested the core. A relay began to stamp an hour behind. Until the next refresh, the 100 messages that only it saw were in no quarter hour's listing.

**Cause.** Each such read measures only its own range. The range of the stamps found the error and let go of them. The range of their true times never learnt of it.

**Fix.** Beside new copies that lie a quarter of an hour apart or more, queries and listings start from the findings that searches use, and choose their slots by those.

**Test.** `test_a_newly_wrong_clocks_own_line_is_listed_before_any_refresh_has_measured_it` in `tests/identity/test_readers_agree.py`.

## What is still open

- The same happens with a smaller error, if the clock has no stamp in the range of the true times. Nothing cheap shows that case, so every query and listing would need the pass over all lanes. We had no time to measure that under the fault trials. That test's second case is expected to fail.
- A search lacks an error that shows only in copies under two names, or in too few messages for a sample. The first has a test that is expected to fail. Both need records to move between lanes, as in a refresh.
- Beside a slow refresh, a search still goes without the newest findings, and says `clocks_capped`. [Waiting for them](../row-index.md#searches-beside-a-late-refresh) took many seconds.
