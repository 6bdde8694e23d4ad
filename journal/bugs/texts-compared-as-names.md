# Texts were compared as names are

**Found by** the tester of the core, a model. An edit from `10²` to `102` was dropped, and `f r e e  c o i n s` counted twice beside its single-spaced copy.

**Cause.** Texts went through NFKC, as names do, and their keywords were taken before spaces were collapsed.

**Fix.** Texts are only case-folded, and their keywords are taken afterwards. **Test.** "A power", "wide letters" and "spaced out" in `tests/identity/test_people.py`.
