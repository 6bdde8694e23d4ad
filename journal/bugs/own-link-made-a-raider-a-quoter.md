# A link of their own made a raider pass for a quoter

**Found by** the test of `shoal analyze --long`, after the rule for quoters was added.

**How it showed.** A raid in which every post has its own referral link lost the one member who posted once, in a room where they also chat.

**Cause.** Such a person stayed only if their text was an exact copy, and no two of those texts are.

**Fix.** Where the core's text is fixed, adding no word to it is enough.

**Test.** `test_generated_days_are_analysed_by_the_command_and_from_python` in `tests/cli/test_long.py`.
