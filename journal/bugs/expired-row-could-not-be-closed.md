# A row could not be closed once its versions had expired

**Found by** a model that tested the console. The row opened the old case, and ruling on that changed nothing. Others
saw that each verdict on a kept case logged a `TypeError`.

**Cause.** Only the record had the group's last members, and no call could show them. The error came from making a
report of a report.

**Fix.** Such a group is shown and ruled on as its record has it. A report takes only a result's own fields.

**Test.** `test_a_row_whose_versions_have_expired_shows_what_has_changed_and_a_verdict_closes_it` in
`tests/casework/test_ruling_again.py`.
