# A search for a renamed user's line had the whole cluster run a query

**Found by** a model that tested stress. On 24 nodes such a search made 7.2 times the calls of another.

**Cause.** The query measures clocks that no refresh has measured yet, and those decide whether the line came before or after the rename. It ran even where no clock could be found wrong.

**Fix.** The lanes first say whether any message of that time has two times, from 32 bytes a record that they keep. Records under names with aliases are shown to every lane, since their copies may be anywhere.
The ratio is now 1.2. **Where a relay does lag, the query still runs.** To spare that, the measurement would have to be kept up to date between refreshes.

Two short cuts were weighed and not built, since each can make a search differ from the listing. One skips the query if one relay reported both the line and the rename, but its error may begin between them.
The other keeps the measurement after a late line, but that line may be the copy that shows the error.

**Test.** `test_a_search_starts_no_analysis_until_some_message_has_two_times` in `tests/search/test_search.py`. One in `tests/test_known_stoppages.py` is expected to fail for the rest.
