# A look-up of `NAME (until T)` missed that person's earlier versions

**Found by** the tester of clients, a model. The name, copied from a result, found only the versions that show it so,
and no kept case.

**Cause.** It was searched as a plain string. Cases were searched only by the names that people have now.

**Fix.** The name is taken apart, and stands for the bare name during that person's tenure, in versions and cases alike.

**Test.** `test_a_look_up_knows_when_a_name_was_whose` in `tests/casework/test_lasting_verdicts.py`.
