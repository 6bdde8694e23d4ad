# Failed ranges were given up

The documents admitted it. A failed range was tried after 1, 8 and 64 periods, and next after 512, by which time it had expired. Past 128
failures the oldest was forgotten, though its messages were in no version.

A range is now tried every 16 periods for as long as it is retained, and one that falls off the list joins the reissues. That is affordable
because [no refresh waits for a retry](reissue-cut-short.md) any more. `test_no_failed_range_is_given_up_while_it_is_retained` shows it.
