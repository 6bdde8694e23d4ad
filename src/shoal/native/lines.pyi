from collections.abc import Callable
from typing import Any

_Key = Callable[[str], str]
_Rules = tuple[int, int, int, float, float, Callable[[float | str], float], _Key, Callable[[str], bool], _Key]

def parse(
    body: bytes, first_line: int, rules: _Rules, refuses_padding: bool, id_form: int, /
) -> tuple[bytes, bytes, list[str | None], list[tuple[int, str, Any]], bytes]:
    """The blob, a Row for each record, the relays that rows point to, and each bad line's number, problem and detail.

    Last come the numbers of the lines whose facts the `id_form` has no place for, in 64 bits each.
    The rules are the longest line, name and text, the latest plain time, an account's least age, `epoch_seconds`,
    `fold`, `starts_piece` and `exact`.
    """

def count_line_feeds(body: bytes, start: int, stop: int, /) -> int:
    """Several times as fast as `bytes.count`."""
