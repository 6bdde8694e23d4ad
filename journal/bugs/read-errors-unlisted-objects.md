# A failed read made a node forget an object

A model's review of the code lowered every node's limit on open files for 45 s. Afterwards the whole crew said that
it had no such objects, until a restart. An erasure took that for expiry, and the person came back.

Any error in reading took the object off the node's list, so that repair would write it again. With all three nodes
failing there was nothing to write it from. A failed removal did the same, and left the file for good.

An object that cannot be read or removed now stays listed, as unreadable. Asked whether it holds one, the node fails
instead of saying no. Repair reads such objects again in each pass, and fetches those that still fail. Status counts them.

The tests of folders that go away in `tests/windows/test_store.py` show it. The older test there, that a missing file is
"then not held", asserted the fault itself, since a folder that is away gives the same error. It now asserts that the
object is unreadable until it has been written again.
