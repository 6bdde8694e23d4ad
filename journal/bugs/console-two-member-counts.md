# A group's page had two counts of members

**Found by** the tester of the console, a model. It said "16 members" beside a table of 18.

**Cause.** The heading came from the version, less today's allowlist, and the table from the kept case that stood in for
the expired messages.

**Fix.** When the two differ, the page goes to the kept case as a whole, and says that it is one.

**Test.** `test_a_group_whose_messages_have_expired_has_one_count` in `tests/node/test_console_truth.py`.
