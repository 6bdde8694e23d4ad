"""Trials run on the wall clock, so on a machine of half the speed the same traffic is twice the load.

There a trial's windows, periods and waits last twice as long, and each window holds the same traffic.
"""

import os
import time

PACE = int(os.environ.get("TRIAL_PACE", 1))
STEPS, SLOW_S = 10**7, 0.65


def of_this_machine():
    """As it is now, with whatever else is running, unless TRIAL_PACE gives it."""
    if "TRIAL_PACE" in os.environ:
        return PACE
    began = time.monotonic()
    sum(step * step for step in range(STEPS))
    return 2 if time.monotonic() - began > SLOW_S else 1
