"""The pattern that a group's timeline shows by the clock.

The detector measures timing against everybody else's, over the bins that hold messages. Where a group is most of the
talk, as in one room or in a raid on a quiet network, it finds nothing special, though a plot shows bursts.
"""

import numpy as np

from shoal.arrays.runs import runs
from shoal.detector.findings import Timeline

MOST_MESSAGES = 0.75
BRIEF_BINS, BRIEF_SHARE = 3, 1 / 6  # a minute can touch three bins of 30 s
FEWEST_IN_BURST, BURST_MEMBERS, BURST_OVER_MEAN = 3, 0.25, 1.5


def shown_pattern(pattern: str, timeline: Timeline, members: int) -> str:
    """Only "steady" is ever corrected, since it says that no timing was found."""
    if pattern != "steady":
        return pattern
    counts = np.array(timeline.counts)
    most = MOST_MESSAGES * counts.sum()
    if np.convolve(counts, np.ones(max(BRIEF_BINS, int(BRIEF_SHARE * len(counts))), int)).max() >= most:
        return "flood"
    is_burst = counts >= max(FEWEST_IN_BURST, BURST_MEMBERS * members, BURST_OVER_MEAN * counts.mean())
    if counts[is_burst].sum() < most:
        return pattern
    return "lockstep" if is_burst[runs(is_burst)[0]].sum() > 1 else "flood"
