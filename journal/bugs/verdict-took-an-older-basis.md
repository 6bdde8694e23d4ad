# A verdict took an older basis while versions could not be read

**Found by** a tester, a model, by reading the code. A verdict that named no version got the basis of the ruling before it,
and no case of the newest range was ever kept.

**Cause.** A group that could not be searched for was taken for one that had expired.

**Fix.** Such a verdict gets 503 and changes nothing, if an earlier ruling has a basis. A first verdict stands as before,
since its basis is found afterwards.

**Rejected.** Storing it with no basis would make a benign verdict cover anything until one was found, and for good if none
was. Refusing also when an older version has the group and can be read would let one lost version block verdicts until it
expires. There the ruling's basis says truly which version was used.

**Cost.** While a version cannot be read, a further verdict on an expired group must name its version or its kept case.

**Test.** `tests/casework/test_verdict_basis.py`.
