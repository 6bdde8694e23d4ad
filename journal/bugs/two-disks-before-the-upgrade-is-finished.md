# Two bad disks before the upgrade is finished

The tester of the fixes to saving, a model, found two losses. Both are open, and there was no time for a fix. The second has a test that is
expected to fail, at the end of tests/simulation/test_emptied_disks.py.

Two disks that 0.3.0 rebuilt and that hold no batch are taken for emptied. A blank member may confirm before its catching up has found the
window lost, so 6 of 1,085 acknowledged lines went into windows that never sealed. It should confirm nothing for a blank slot until then.

A disk with batches and no count of lives is trusted below level 4, since 0.3.0 may have filled it. So two disks that were put back to copies
from before the upgrade sealed a window with 1 of 1,097 messages. The ledger would have to note each life's newest slot. The trust stays,
because without it the documented way back and forward lost every open window with no fault at all.
