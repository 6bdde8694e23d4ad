# Evidence did not say that part of it had expired

**Found by** a model that tested evidence, as an analyst would use it.

**How it showed.** Under a long result's whole range, `shoal group` said that its members wrote 59 messages and none with the keywords. They had written 204, of which 60 had the link.

**Cause.** The evidence's `from` moved as hours expired, but the command and the console showed only the result's range.

**Fix.** Both compare the two, and say from when the evidence is.

**Test.** `test_summaries_expire_with_their_messages_and_long_results_with_the_others` in `tests/long/test_long_results.py`.
