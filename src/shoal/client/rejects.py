"""Tells the user which lines were rejected, and why."""

import sys

from shoal.runtime.terminal import note

MOST_ON_A_TERMINAL = 20


class Rejects:
    """A terminal gets the first few. A file or a pipe gets them all."""

    def __init__(self) -> None:
        self.count = 0

    def report(self, source: str, line: int, reason: str) -> None:
        self.count += 1
        if self.count <= MOST_ON_A_TERMINAL or not sys.stderr.isatty():
            note(f"{source}:{line}: {reason}")
        elif self.count == MOST_ON_A_TERMINAL + 1:
            note("more lines are rejected; add 2>FILE to list them all")
