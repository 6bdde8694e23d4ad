"""A group's evidence, as clients read it."""

import re
from collections import Counter
from typing import TYPE_CHECKING

import msgspec

from shoal.detector.findings import Group
from shoal.records.folding import fold
from shoal.records.keywords import keyword_hash, keywords
from shoal.windows.outage import Outage

if TYPE_CHECKING:
    from shoal.records.table import Table


MOST_SAMPLES = 20
MOST_WEAKEST = 5


class MemberEvidence(msgspec.Struct):
    """Why a member is in the group. The three counts are of their messages in the range.

    `keywords` are those of the group's that they used. `keyword_bins` are the bins in which they did, and
    `other_bins` the rest of those in which they spoke. `shared_tags` has a number for each tag that another member's
    messages have too. The numbers mean nothing outside this evidence, and the tag that most members have is 1.
    """

    name: str
    other_names: list[str]
    nicks: list[str]
    messages: int
    with_keywords: int
    in_bursts: int
    keywords: list[str]
    keyword_bins: list[int]
    other_bins: list[int]
    shared_tags: list[int] | msgspec.UnsetType = msgspec.UNSET

    @property
    def is_renamed(self) -> bool:
        """`other_names` includes the nicks, and one nick beside a key that nobody sees is still one name."""
        nicks = set(map(fold, self.nicks))
        return len(nicks) > 1 or not nicks.issuperset(map(fold, self.other_names))


class KeywordEvidence(msgspec.Struct):
    """How many of the members' messages hold the keyword, and how many members wrote those."""

    keyword: str
    messages: int
    members: int


class Said(msgspec.Struct):
    """A saved message. `user` is the person, `name` the one that they spoke under, and `nick` what they showed."""

    user: str
    name: str
    nick: str | None
    id: str
    ts: float
    room: str
    text: str

    @staticmethod
    def of(table: "Table", row: int) -> "Said":
        person, message = table.names[table.user[row]], table.message(row)
        return Said(person, message.user, message.nick or None, message.id, message.ts, message.room, message.text)


class Sample(Said):
    """`relays` sent that name at that instant. It lacks those that sent it only to a node that is now down.

    `marks` are the stretches of the text that hold the group's keywords: from and to, in code points.
    One that `is_weakest` is the best evidence there is against one of the members who have the least.
    """

    relays: list[str]
    marks: list[tuple[int, int]]
    is_weakest: bool = False


class MissingWindow(msgspec.Struct):
    """A window that the result could not read, and how many members have a name in its lane."""

    lane: int
    start: int
    members: int


class SilentRelay(msgspec.Struct):
    """`starts` are the slots in which it was silent. `carries_members` is true if it is known to carry one."""

    relay: str
    starts: list[int]
    carries_members: bool


class Evidence(msgspec.Struct, kw_only=True):
    """A recount of the members' saved messages, without allowlisted members.

    Bin i starts at `from + i * bin_s`. A burst is a bin in which at least 3 members spoke, and at least twice as many
    as in the average bin. `renamed` counts the members who also spoke under other names, as after a netsplit.
    """

    version: int | None
    group: str
    start: int = msgspec.field(name="from")
    end: int = msgspec.field(name="to")
    messages: int
    with_keywords: int
    bin_s: int
    bursts: list[int]
    keywords: list[KeywordEvidence]
    members: list[MemberEvidence]
    samples: list[Sample]
    renamed: int
    missing: list[MissingWindow]
    silent: list[SilentRelay]
    outages: list[Outage] = []

    def members_by_tag(self) -> list[tuple[int, int]]:
        """The number of each tag that members share, and how many do, the commonest first."""
        counts = Counter(number for each in self.members for number in each.shared_tags or ())
        return sorted(((number, n) for number, n in counts.items() if n > 1), key=lambda each: (-each[1], each[0]))


def marks_in(text: str, group: Group) -> list[tuple[int, int]]:
    """The stretches between spaces that hold any of the group's keywords."""
    wanted, pieces = set(map(keyword_hash, group.keywords)), re.finditer(r"\S+", text)
    return [piece.span() for piece in pieces if not wanted.isdisjoint(map(keyword_hash, keywords(piece[0])))]
