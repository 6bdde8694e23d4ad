"""What the log of decisions holds, and how it is encoded. An entry names people only by their numbers. No I/O.

A new kind of entry is a class here, and a case in `Standing.steps_of`.
"""

from typing import Any, Literal

import msgspec
import zstandard
from msgspec.structs import replace

from shoal.casework.basis import Basis
from shoal.casework.decisions import Finding, IntakeEnd, Ruling
from shoal.casework.verdicts.numbers import NOBODY, Numbers
from shoal.casework.verdicts.people import NamedPerson
from shoal.casework.verdicts.script import RuledScript
from shoal.windows.erasures import Erased


class _Entry(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, tag_field="kind"):
    sequence: int = 0
    """That of its first event. It is at least the time in milliseconds, so it also rises across a restore."""
    by: str = "shoal"
    """The name of its author's token."""
    at: int = 0
    signed: str = ""
    """Who decided, in the words of those who share a token."""
    reason: str = ""
    call: str = ""
    """What the request has in common with its repeats."""


class IntakeTerms(msgspec.Struct, frozen=True):
    """Whom a verdict may take in: at `most` so many who post the `script` before the chat's time `until`."""

    script: RuledScript
    until: int
    most: int
    version: int
    """The newest when it was given. Earlier versions add nobody, and nor do the ranges that end before that one's."""
    since: int
    """The end of that range."""
    era: int
    """It changes with a restore or a recovery."""


class VerdictGiven(_Entry, frozen=True, kw_only=True, tag="verdict"):
    """A verdict on the people who were `shown`. The group's id is only the label under which it stands."""

    group: str
    verdict: Finding
    basis: Basis | None = None
    shown: Numbers = NOBODY
    excepted: Numbers = NOBODY
    included: Numbers = NOBODY
    namings: Numbers = NOBODY
    """The names and ids under which those people were shown, by their numbers in the table of people."""
    intake: IntakeTerms | None = None


class NewcomersTaken(_Entry, frozen=True, kw_only=True, tag="newcomers"):
    """By the verdict with the sequence `intake`. They were `found_in` these groups of a `version` with this range."""

    group: str
    intake: int
    people: Numbers
    namings: Numbers
    version: int
    start: int
    end: int
    read_to: int
    """All that was sealed then ended at this time, and they were judged by all of it."""
    found_in: tuple[str, ...]
    rooms: tuple[str, ...] = ()
    """The busiest of the groups that had the script. Nobody is taken who has said anything else in one."""


class NewcomersDropped(_Entry, frozen=True, kw_only=True, tag="dropped"):
    """A later `version` has left these newcomers out, or its late records speak against their ban."""

    group: str
    people: Numbers
    version: int


class PeopleLeftOut(_Entry, frozen=True, kw_only=True, tag="left out"):
    """The maker of a `group` with this `end` did not choose them. So its verdicts never take them in."""

    group: str
    people: Numbers
    end: int


class IntakeEnded(_Entry, frozen=True, kw_only=True, tag="intake ended"):
    """That of the verdict with the sequence `intake`, or of whichever stands. If it is "undone", its newcomers go."""

    group: str
    why: IntakeEnd
    intake: int | None = None


class VerdictWithdrawn(_Entry, frozen=True, kw_only=True, tag="withdrawal"):
    group: str


class VerdictUndone(_Entry, frozen=True, kw_only=True, tag="undo"):
    """The verdict that the standing one overruled stands again."""

    group: str


class PeopleReleased(_Entry, frozen=True, kw_only=True, tag="release"):
    people: Numbers


class PeopleIncluded(_Entry, frozen=True, kw_only=True, tag="inclusion"):
    """They are no longer spared. No cover changes."""

    people: Numbers


class PeopleErased(_Entry, frozen=True, kw_only=True, tag="erasure"):
    people: Numbers
    is_repeat: bool = False
    """Whether a restore has brought it along. Its events would send the backup's bans again, so it has none."""


class IdsJoined(_Entry, frozen=True, kw_only=True, tag="join"):
    """The `stop_gap` id has turned out to be this group's."""

    group: str
    stop_gap: str


class ClusterRestored(_Entry, frozen=True, kw_only=True, tag="restore"):
    """Decisions with a sequence above `in_doubt_after` may have been lost. Some are known to be on these `groups`."""

    in_doubt_after: int
    groups: tuple[str, ...] = ()


class EarlierRuling(msgspec.Struct, frozen=True, omit_defaults=True):
    """A ruling from before there was a log, with its member list if that `is_known`."""

    ruling: Ruling
    covered: Numbers = NOBODY
    left_out: Numbers = NOBODY
    shown: Numbers = NOBODY
    namings: Numbers = NOBODY
    is_known: bool = True


class VerdictsImported(_Entry, frozen=True, kw_only=True, tag="import"):
    """A group's rulings from before there was a log. Those whom they had `spared` leave no other cover for that."""

    group: str
    rulings: tuple[EarlierRuling, ...]
    revision: int
    spared: Numbers = NOBODY
    calls: tuple[str, ...] = ()


LogEntry = (
    VerdictGiven
    | NewcomersTaken
    | NewcomersDropped
    | PeopleLeftOut
    | IntakeEnded
    | VerdictWithdrawn
    | VerdictUndone
    | PeopleReleased
    | PeopleIncluded
    | PeopleErased
    | IdsJoined
    | ClusterRestored
    | VerdictsImported
)


class LogWrite(msgspec.Struct, frozen=True, omit_defaults=True):
    """What is stored at once: an entry for the log, and new or changed rows for the table of people."""

    entry: LogEntry | None = None
    people: list[NamedPerson] = []
    numbered: tuple[int, int] = (0, 0)
    """How many people and namings have numbers by then, so that none is given twice if a segment is lost."""
    format: Literal[1] = 1

    def without(self, erased: Erased) -> "LogWrite":
        """Of the entry, only the reasons change."""
        entry = self.entry and replace(self.entry, reason=erased.from_text(self.entry.reason))
        if isinstance(entry, VerdictsImported):
            rulings = tuple(replace(each, ruling=each.ruling.without(erased)) for each in entry.rulings)
            entry = replace(entry, rulings=rulings)
        return replace(self, entry=entry, people=[each.without(erased) for each in self.people])


class LogSegment(msgspec.Struct, frozen=True):
    """Consecutive writes that have left the ledger for an object."""

    writes: list[LogWrite]
    number: int = 0
    """That of its pointer, so that no two objects have the same digest."""

    def without(self, erased: Erased) -> "LogSegment":
        return replace(self, writes=[each.without(erased) for each in self.writes]) if erased else self

    def packed(self, number: int) -> bytes:
        return zstandard.compress(encode(replace(self, number=number)))


def _gaps(numbers: Numbers) -> list[int]:
    return numbers.gaps


def _numbers(_: type, gaps: Any) -> Numbers:
    return Numbers.from_gaps(gaps)


encode = msgspec.json.Encoder(enc_hook=_gaps).encode
decode_write = msgspec.json.Decoder(LogWrite, dec_hook=_numbers).decode
decode_segment = msgspec.json.Decoder(LogSegment, dec_hook=_numbers).decode
