# Only an admin gives up uncounted messages

**The problem.** Expiry waits for a range that keeps failing, and for a window that may yet be read. But the wait ended when the lead's disk was full. So one full disk
among many deleted acknowledged messages that no result had counted, and nobody had chosen that. A test that was expected to fail showed it.

**The choice** is between losing old messages that were acknowledged and refusing new ones that were not. Relays keep what is refused, so refusing loses nothing.
Full disks now answer 503 for as long as it takes, and `shoal expiry --give-up` is the way out.

**Where the decision is kept.** The first design stored nothing, and only raised the floor. That fails for an unsealed window, which holds the floor back by a whole
retention, since it may have late records. The floor would have moved once, and stuck again. So the calendar keeps `given_up`, and every rule for the floor leaves out the
uncounted ranges up to it. The head was the other place, but only the lead may write that, and a lead does nothing while the disks are full. For the same reason the call
raises the floor itself.

A range that is given up is still tried until it expires, so giving it up early costs nothing if it mends in time.

**What stays.** A window that can never be sealed, because two of its disks are blank, still expires an hour after its time. Waiting cannot bring it back, and
[its remains can be salvaged](last-survivor.md) until then.
