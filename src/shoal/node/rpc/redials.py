"""When a link that has failed is dialled again. See journal/bounded-start.md.

Its pause doubles at each failure, up to its share of the node's budget. So a few failed links are back almost as soon
as their peers are, while a node whose peers have all failed spends no more on dialling. The jitter keeps the nodes that
lost a peer together from returning to it together.

A peer that is starting pays for a handshake each time that it refuses a link, and it has dozens of peers. So the longer
its start takes, the less often it is dialled. Its own calls, once it is ready, end those pauses.
"""

import random

FIRST_PAUSE_S = 0.3
DIALS_A_SECOND = 10  # for all of a node's failed links; a TLS handshake takes each side a few milliseconds
JITTER = 0.25
MOST_DOUBLINGS = 10
USUAL_START_S, SHARE_OF_START, LONGEST_PAUSE_IN_START_S = 5.0, 0.25, 5.0


def pause_s(failures: int, links_down: int, starting_s: float = 0.0) -> float:
    """How long after its last dial began a link waits, once it has failed so many times in a row.

    Its peer has been saying for `starting_s` that it is not ready.
    """
    share_s = max(links_down / DIALS_A_SECOND, FIRST_PAUSE_S)
    backed_off_s = FIRST_PAUSE_S * 2.0 ** min(failures - 1, MOST_DOUBLINGS)
    sparing_s = min(SHARE_OF_START * (starting_s - USUAL_START_S), LONGEST_PAUSE_IN_START_S)
    return max(min(backed_off_s, share_s), sparing_s) * random.uniform(1 - JITTER, 1 + JITTER)
