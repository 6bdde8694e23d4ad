"""Text for a terminal: tables, times, sizes and progress."""

import contextlib
import sys
import unicodedata
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime
from typing import Any, NoReturn, TextIO

from tqdm import tqdm

from shoal.runtime.visible import harmless as harmless


def table(header: Sequence[str], rows: Sequence[Sequence[str | int | float]]) -> str:
    """Aligned columns, with numbers to the right."""
    cells = [list(header), *([_cell(value) for value in row] for row in rows)]
    widths = [max(map(_width, column)) for column in zip(*cells, strict=True)]
    numeric = [any(not isinstance(row[column], str) for row in rows) for column in range(len(header))]
    return "\n".join("  ".join(map(_pad, line, widths, numeric)).rstrip() for line in cells)


def _cell(value: str | int | float) -> str:
    if isinstance(value, str):
        return harmless(value)
    return f"{value:,}" if isinstance(value, int) else f"{value:,.2f}"


def _width(text: str) -> int:
    wide = sum(unicodedata.east_asian_width(character) in "WF" for character in text)
    return len(text) + wide - sum(unicodedata.category(character) in ("Mn", "Me", "Cf") for character in text)


def _pad(text: str, width: int, to_right: bool) -> str:
    padding = " " * (width - _width(text))
    return padding + text if to_right else text + padding


def some(items: Sequence[str], most: int) -> str:
    """The first few, and how many more there are."""
    shown = " ".join(item if len(item) <= 32 else item[:29] + "..." for item in items[:most])
    return shown if len(items) <= most else f"{shown} +{len(items) - most}"


def counted(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def moment(epoch: float) -> str:
    try:
        return datetime.fromtimestamp(epoch, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    except (OverflowError, ValueError):
        return str(epoch)


def size(count_bytes: float) -> str:
    return tqdm.format_sizeof(count_bytes, "B")


def progress(doing: str, total: float | None = None, unit: str = "") -> "tqdm[NoReturn]":
    """A bar on standard error, if that is a terminal. Without a unit it shows only the time that has passed."""
    return tqdm(
        desc=harmless(doing),
        total=total,
        unit=unit,
        unit_scale=unit == "B",
        bar_format=None if unit else "{desc}: {elapsed}",
        disable=None,
        leave=False,
        miniters=0,
        file=sys.__stderr__,  # it moves the cursor
    )


def note(line: str) -> None:
    """One line on standard error, clear of any progress bar."""
    with tqdm.external_write_mode(sys.__stderr__):
        print(harmless(line), file=sys.stderr)


class _HarmlessStream:
    def __init__(self, stream: TextIO) -> None:
        self._stream = stream

    def write(self, text: str, /) -> int:
        self._stream.write("\n".join(map(harmless, text.split("\n"))))
        return len(text)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)


@contextlib.contextmanager
def printing_harmlessly() -> Iterator[None]:
    """No text that is printed can steer the terminal. Data, such as JSON, is written as bytes and stays as it is."""
    with (
        contextlib.redirect_stdout(_HarmlessStream(sys.stdout)),
        contextlib.redirect_stderr(_HarmlessStream(sys.stderr)),
    ):
        yield


def is_confirmed(question: str) -> bool:
    """False unless somebody at a terminal says yes."""
    if not sys.stdin.isatty():
        return False
    print(f"{question} [y/N] ", end="", file=sys.stderr, flush=True)
    return sys.stdin.readline().strip().lower() in ("y", "yes")
