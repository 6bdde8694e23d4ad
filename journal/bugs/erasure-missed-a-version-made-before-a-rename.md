# An erased person stayed in a version that was made before her rename came

**Found by** the tester of the operator's tools, a model. The version and its kept case had her under a guest name.

**Cause.** A member was matched only by what results would call the person with today's aliases.

**Fix.** A member is whoever spoke under its names in that range, or once the messages have expired, whoever has that
name in the range's reissue. A case also loses any message that is known to be theirs, whichever member it gave it to.

**Test.** `test_they_leave_a_version_and_a_case_that_were_made_before_their_rename_came` in
`tests/erasure/test_finding.py`.
