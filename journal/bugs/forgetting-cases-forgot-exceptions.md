# Forgetting a group's cases forgot its exceptions

**Found by** a model that tested verdicts on a running cluster. The next verdict covered the bystander, with no word.

**Cause.** The member lists went with the cases, and an absent list read as an empty one.

**Fix.** A list of only the exceptions stays. The first try let that stand in for the whole list when the same verdict was given again, which the test caught.

**Test.** `test_an_exception_outlasts_the_groups_cases` in `tests/casework/test_exceptions.py`.
