"""Marks a group whose verdicts have changed, until its record has learnt of that."""

import xxhash

UNFILED = "unfiled/"
STAMP = "ruled"  # it changes with every marker, and with the members of ruled groups


def unfiled_marker(group: str, change: bytes) -> dict[str, bytes]:
    """To be written with the change. Each change has its own key, so deleting a marker never loses a later one."""
    return {f"{UNFILED}{group}/{xxhash.xxh32_hexdigest(change)}": b"1", STAMP: b"1"}


def group_marked(key: str) -> str:
    return key.split("/")[1]
