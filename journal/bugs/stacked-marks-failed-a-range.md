# Long runs of accents failed a range

**Found by** the tester of the core, a model. One user's 24 edits of a letter under 130,000 accents timed the analysis out, and listing them froze a node.

**Cause.** Rival texts were normalised, and Python's normalisation sorts a run of marks in quadratic time.

**Fix.** Texts are [no longer normalised](texts-compared-as-names.md). Names still are, but have at most 1,024 characters. **Test.** `test_stacked_marks_are_compared_in_linear_time`.
