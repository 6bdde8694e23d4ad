# Past 65,535 candidates the cluster reported no groups

**Found by** the tester of central runs, a model. Twenty campaigns among 66,000 small topics gave a result with no
groups and no failure.

**Cause.** A tally's key had 16 bits for the candidate's number above 48 for a word, room or text. The number wrapped,
and so did the bound by which seats share the candidates out.

**Fix.** The key has 24 bits for the number and 40 for the id, and a larger number fails the analysis with a message.
Words have 36 bits, so only rooms and texts lose any. Two of a candidate's rooms or texts now collide once in about
10^12 pairs.

**Test.** `test_the_rows_of_many_candidates_stay_their_own` in `tests/detector/test_bounds.py`.
