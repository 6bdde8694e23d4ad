"""When a link that has failed is dialled again. See journal/bounded-start.md.

Its pause doubles at each failure, up to its share of the node's budget. So a few failed links are back almost as soon
as their peers are, while a node whose peers have all failed spends no more on dialling. The jitter keeps the nodes that
lost a peer together from returning to it together.

A node that is starting makes a handshake for each dial that it refuses. Its peers therefore share one budget: each
pauses as if all its own links had failed. It wakes them with its own dials once it is ready.
"""

import random

FIRST_PAUSE_S = 0.3
DIALS_A_SECOND = 10  # for all of a node's failed links; a TLS handshake takes each side a few milliseconds
JITTER = 0.25
MOST_DOUBLINGS = 10


def pause_s(failures: int, sharing: int) -> float:
    """How long after its last dial began a link waits, once it has failed so many times in a row.

    So many links are `sharing` the budget.
    """
    share_s = max(sharing / DIALS_A_SECOND, FIRST_PAUSE_S)
    backed_off_s = FIRST_PAUSE_S * 2.0 ** min(failures - 1, MOST_DOUBLINGS)
    return min(backed_off_s, share_s) * random.uniform(1 - JITTER, 1 + JITTER)
