"""Tells the user which lines were rejected and which files were not read, and why."""

import sys

from shoal.records.readers.chunk import BadFile
from shoal.runtime.terminal import counted, note

MOST_ON_A_TERMINAL = 20
REJECTED_FILE = "rejected.jsonl"  # in a feed's spool. It is no log, so sending it vouches for nothing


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


class UnreadFiles:
    def __init__(self) -> None:
        self.count = 0

    def report(self, error: BadFile) -> None:
        self.count += 1
        note(str(error))

    def sum_up(self, files: int) -> None:
        if self.count:
            others = (
                f"; the {counted(files - self.count, 'other file')} had no such fault" if files > self.count else ""
            )
            note(f"{counted(self.count, 'file')} could not be read to the end{others}")
