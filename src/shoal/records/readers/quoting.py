"""What the rows of a table parted by tabs show of whether its writer quotes cells."""

import re

_QUOTED_ROW = re.compile(r'(?>(?:(?: *"(?>(?:[^"]++|"")*)"|[^"\t]*+)(?:\t|\Z))*)')
_NEEDS_QUOTES = re.compile(r'["\t\r\n]')


class Quoting:
    """People type quotes around a whole text too, so those show nothing unless most rows have them."""

    def __init__(self) -> None:
        self._rows = self._needed = self._needless = self._stray = 0

    def note(self, written: str, cells: list[str]) -> None:
        """Of a row with one reading. It has no `cells` if its quotes do not fit."""
        self._rows += 1
        if '"' not in written:
            return
        if not cells or not _QUOTED_ROW.fullmatch(written.rstrip("\r\n")):
            self._stray += 1
        elif any(map(_NEEDS_QUOTES.search, cells)):
            self._needed += 1
        else:
            self._needless += 1

    @property
    def is_shown(self) -> bool:
        return self._needed > self._stray or self._needless > max(self._rows / 2, 1)

    @property
    def is_open(self) -> bool:
        """Whether the rows so far lean neither way."""
        return self._needed == self._stray and not self.is_shown
