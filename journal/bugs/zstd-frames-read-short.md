# A rotated log of several zstd frames was read short

**Found by** the tester of clients, a model. Such a file counted twice without ids, and with small frames it lost half its lines. One from `pzstd` was not read at all.

**Cause.** The library's reader stops at each frame's end unless it is told otherwise. `pzstd` starts with a skippable frame, whose mark was not known.

**Fix.** It reads across frames, and knows those marks.

**Test.** `test_a_rotated_file_of_many_zstd_frames_is_read_whole` in tests/feeds/test_follow.py.
