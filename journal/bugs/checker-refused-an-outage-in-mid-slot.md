# The checker refused an outage that began in the middle of a slot

A developer, a model, saw `no_outage_is_invented` fail once, on a slot that was shown as `down` though the outage began a second into it.

The system was right. The protocol says that an empty window is down if an outage touches a slot that never opened, and calling such a slot
quiet would be the worse answer. The check demanded that the outage cover the slot's first second. So it passed an outage that ended in the
middle of a slot, and refused one that began there.

It now demands that the outage touch the slot. If it does not cover all of it, no window of the slot may have a record, which the old check
never asked. `tests/promises/test_checker.py` has an honest history and a doctored one.
