# Two crews made their link common for each other

**Found by** a model that tested the console in a browser. The queue's filter for a site missed crews that posted it in the same period.

**Cause.** A record drops links that everybody else posts, and that included the other crew.

**Fix.** A link stays rare if other groups account for most of its use. The filter also reads the sites of a row's keywords, which holds for old records too.

**Test.** `test_two_crews_that_post_one_link_at_once_are_both_found_by_it` in `tests/node/test_console_names.py`.
