# A watch took a freed name back

**Found by** `test_somebody_who_was_ruled_on_is_noticed_under_any_later_name`, which failed in 3 of 25 runs on crowded cores. A watch on an account told of a stranger who had taken a name that the account had given up.

**Cause.** The watch noted from when aliases were retained, and then read them. If the freeing expired in between, it seemed never to have happened, and the name was the account's again.

**Fix.** If that time has moved during the read, the aliases are read again.

**Test.** `test_a_freed_name_is_not_theirs_again_when_its_aliases_expire_during_a_read` in `tests/casework/test_watched_accounts.py`.
