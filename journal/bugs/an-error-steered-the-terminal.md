# A command's error wrote a user's escape codes to the terminal

**Found by** a model that tested erasure and access. A table without a header made `shoal analyze` quote its first row raw.

**Cause.** Each command had to remember `harmless`, and the printing of errors did not.

**Fix.** Every command runs with both text streams behind `printing_harmlessly`. Progress bars and data that is written as bytes go past it.

**Test.** The last in `tests/cli/test_analyze.py`.
