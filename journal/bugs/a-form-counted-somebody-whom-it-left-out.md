# A verdict's form counted somebody whom the verdict left out

**Found by** a model that tested fixes. A verdict that left one member out was withdrawn, and the group's newest version lacked him.
On an earlier version's page, the form said that it would cover 12 members, and the verdict covered 11.

**Cause.** The form learnt the exceptions from `GET /v1/reach`, which knew only the members of the newest appearance.

**Fix.** The form names its page's source, and the reach finds the group there with the function that the verdict uses.

**Cost.** A query's group page reads its query once more.

**Test.** `test_the_form_names_an_exception_whom_the_newest_version_lacks` in tests/node/test_console_acts.py.
