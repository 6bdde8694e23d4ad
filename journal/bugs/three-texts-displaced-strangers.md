# Three texts under one id displaced strangers' messages

**Found by** the tester of the record, a model. With a restyled, a cut and a whole text within 2 s, other people's messages went missing, or the range failed.

**Cause.** The two kinds of join were composed once, so a text could point at one that had itself been joined. It then got the number of whichever message sorted before.

**Fix.** Each person's id is settled by itself, with disjoint sets, so nothing in it can reach another person. **Test.** "Cut and restyled" in `tests/identity/test_people.py`, and the drawn networks.
