# A search for a renamed user's line has the whole cluster run a query

A model that tested stress found that such a search cost seven times as much as another on 24 nodes. **It is not fixed.**

The query measures clocks that no refresh has measured yet, and those decide whether the line came before or after the rename. Two short cuts were weighed and not built, since each can make a search differ from the listing.
One skips the query if one relay reported both, but its error may begin between them. The other keeps the measurement after a late line, but that line may be the copy that shows the error.

`test_a_search_for_a_renamed_users_line_starts_no_analysis` is expected to fail.
