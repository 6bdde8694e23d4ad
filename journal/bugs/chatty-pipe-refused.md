# A pipe that began with over 100 other lines was refused

A tester, a model, suspected it from reading the code, and a test confirmed it. A program's start-up messages kept all of its
records from being read.

**Cause.** A pipe may never end, so the reader gave up early to say what was wrong.

**Fix.** It reads as far as in a file, which is 100,000 bad lines, and warns meanwhile.

**Test.** `test_a_pipe_may_start_with_many_other_lines` in tests/records/test_exports.py.
