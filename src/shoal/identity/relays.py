"""How many relays a result can list. A sender may put a new name on every line."""

from collections.abc import Mapping

MOST_NAME_BYTES = 64 << 10
LEAST_NAME_BYTES = 32  # so 2,048 relays at most, which is five times Lanternet's


def listable(ranks: Mapping[str, int]) -> list[str]:
    """As many relays as fit: the highest rank first, then the shortest name, then the smallest."""
    kept, room = [], MOST_NAME_BYTES
    for relay in sorted(ranks, key=lambda relay: (-ranks[relay], len(relay), relay)):
        if (room := room - max(len(relay.encode()), LEAST_NAME_BYTES)) < 0:
            break
        kept.append(relay)
    return kept
