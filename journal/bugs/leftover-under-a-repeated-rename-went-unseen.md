# Status missed an erased person's line under a repeated rename

**Found by** us, and shown by a model that tested erasure and access. A line overtook a rename between the same names as a known one. It was listed as the stand-in's, and status was healthy.

**Cause.** Such a rename may be a wrong clock's copy, so its name is not listed among those whose lines are refused. The search for leftovers went by that list.

**Fix.** The rename is listed by its name and time, which refuses nothing but starts the search. The search looks at every stand-in that has been given a name. The line itself is still saved,
since nothing tells it from a stranger's when it comes.

**Test.** The second in `tests/erasure/test_afterwards.py`.
