"""The one account of a node's health. The calendar holds it, so every node reads the same.

| Standing | Evidence                             | Noted by    | In new crews | Seats, turns | Ends                  |
|----------|--------------------------------------|-------------|--------------|--------------|-----------------------|
| WELL     |                                      |             | unless full  | yes          |                       |
| SLOW     | A link or core far worse than peers' | Itself      | unless full  | no           | After 30 s without it |
| DOWN     | It cannot work with most nodes       | A roll call | no           | no           | At a later roll call  |

A node that is full, or cannot write for another reason, can still read and compute. See view.py for roll calls.

A turn is one as lead, hub or owner, or at opening and closing slots. A slow node stays in its crews, so that copies
stay spread over the zones, but nobody waits for it. A link that has just failed makes its one user pass the node over,
until the link is back.

Standing only decides who is asked first, so a wrong one costs time and never an answer. Load does not change it: heavy
work runs in child processes, so a busy node still answers, and slowness is judged against peers that share the load.
No standing is ever held against a range or a query.
"""

from enum import IntEnum


class Standing(IntEnum):
    """From best to worst."""

    WELL = 0
    SLOW = 1
    DOWN = 2
