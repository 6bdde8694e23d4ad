# A feed ended when its disk filled in the middle of a write

The test of feeds under faults once waited in vain for the IRC relay to be complete, in the turn that fills the listener's disk. We first suspected the
listener's new joins and the new scheduler. But a loop that took a spool's room away at a random moment ended 2 of 25 processes on a busy machine.

If the room goes after SQLite has written its journal, the write to the database fails, and so does the rollback. Every read then tries the rollback again, and
fails too. The spool expected a full disk only when it wrote, so its next read ended the feed. A disk that never writes in place, such as Btrfs or ZFS, can do the same.

A spool that cannot be read now goes on from memory. Its stored chunks wait for room, and no watermark moves meanwhile. `tests/feeds/test_spool.py` scripts the case,
and the test under faults now says at once if a feed has ended.
