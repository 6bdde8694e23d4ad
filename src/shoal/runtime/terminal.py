"""Text for a terminal: tables, times, sizes and progress."""

import sys
import unicodedata
from collections.abc import Sequence
from datetime import UTC, datetime
from typing import NoReturn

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
        desc=doing,
        total=total,
        unit=unit,
        unit_scale=unit == "B",
        bar_format=None if unit else "{desc}: {elapsed}",
        disable=None,
        leave=False,
        miniters=0,
        file=sys.stderr,
    )


def note(line: str) -> None:
    """One line on standard error, clear of any progress bar."""
    tqdm.write(harmless(line), file=sys.stderr)
