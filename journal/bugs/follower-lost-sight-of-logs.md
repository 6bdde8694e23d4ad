# A follower lost logs that it could have read

**Found by** a model that tested clients and feeds. With a full spool it missed a log that was moved away. It also let go of a deleted log whose writer was only quiet.

**Cause.** It looked for rotations only as part of reading, and took a minute's silence for a writer's leaving.

**Fix.** It keeps watching while the spool is full. It asks Linux for a reader's lease, which is refused while a file has a writer. A restart that loses such a file leaves a gap.

**Test.** The first two tests in tests/feeds/test_keeping_files.py.
