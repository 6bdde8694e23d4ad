from collections.abc import Callable
from typing import Any

_Rules = tuple[int, int, int, float, Callable[[float | str], float], Callable[[str], str], Callable[[str], bool]]

def parse(
    body: bytes, first_line: int, rules: _Rules, refuses_padding: bool, trims: bool, /
) -> tuple[bytes, bytes, list[str | None], list[tuple[int, str, Any]]]:
    """The blob, a Row for each record, the relays that rows point to, and each bad line's number, problem and detail.

    The rules are the longest line, name and text, the latest plain time, `epoch_seconds`, `fold` and `starts_piece`.
    """

def count_line_feeds(body: bytes, start: int, stop: int, /) -> int:
    """Several times as fast as `bytes.count`."""
