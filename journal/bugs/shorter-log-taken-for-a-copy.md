# A rotated log was skipped because it was shorter than one with the same header

**Found by** the tester of clients, a model. Every log began with the same 5 KiB of aliases. One that was started and rotated while the
feed was stopped was never sent, and 100 of 420 lines were lost without a word.

**Cause.** A shorter file with the same head was taken for a copy unless it was written after the reading. The feed had only just read the longer one.

**Fix.** No time decides that any more. A cursor keeps marks of where it has stood, closer together near its end. Such a file is read from
the furthest mark that it matches, and its lines without ids are numbered so that a copy's get the ids that they had. It is first left for 10 s,
in case it is still being copied.

**Test.** `test_a_shorter_log_with_the_same_long_header_is_read_whenever_it_was_written` in tests/feeds/test_follow.py, and the one after it.

**Ruled out.** Reading every such file whole would send a busy log twice at each `copytruncate`.

**Cost and limits.** The end of a short copy is sent twice, and a cursor is about 2 KiB larger. A cursor that 0.3.0 wrote has no marks, and a shorter file with its head still passes for a copy.
