# Two seconds of read errors deleted every open window

**Found by** a model that tested saving and sealing. All 60,000 acknowledged messages were gone, although no byte on the disks had
changed.

**Cause.** SQLite reports a failed read as a malformed database. The node believed it, set the file aside, and deleted every log
that it had listed.

**Fix.** Damage is proven on a copy in memory. Even then the new database takes every sound batch and keeps the logs. See [the
design](../read-errors-are-not-damage.md).

**Test.** `tests/windows/test_read_errors.py`, `tests/cluster/test_bad_disks.py`, and
`test_one_damaged_page_costs_only_the_batches_on_it` in `tests/windows/test_store.py`.

**Cost.** A sector of the database that can never be read again stays until its windows are sealed, and the other batches are then copied
to a new file. If such a sector stops the listing at a start, the node waits until an operator empties its disk.
