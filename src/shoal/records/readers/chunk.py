"""What reading a file gives: pieces that are ready to send or parse, or one error."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from shoal.records.receipt import RejectedLine


class BadFile(OSError):
    """A file that cannot be read, or not without guessing. The message names the file and the cause."""


class NoMessages(BadFile):
    """A sound file whose rows lack the fields of a message."""


class Unreadable(BadFile):
    """A file that is cut short, packed or closed, so that there is no telling what it holds."""


@dataclass(frozen=True)
class Chunk:
    """Whole JSON Lines, perhaps none, and the lines of the file near them that could not become one.

    `lines` holds the file's number for each line of `body`. `rejected` already uses the file's numbers.
    Of an `is_sampled` body only a few lines were tried, so any that the parser rejects may yet be converted.
    """

    source: str
    body: bytes
    lines: Sequence[int]
    rejected: list[RejectedLine] = field(default_factory=list)
    is_sampled: bool = False

    def file_line(self, line: int) -> int:
        """The file's number for the body's line, both counted from 1."""
        return self.lines[line - 1]

    def only(self, lines: Sequence[int]) -> "Chunk":
        """These lines of the body, counted from 1."""
        every = self.body.split(b"\n")
        return Chunk(self.source, b"".join(every[at - 1] + b"\n" for at in lines), list(map(self.file_line, lines)))
