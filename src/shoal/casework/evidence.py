"""What a group's own messages show: who spoke when, with which keywords, and a few of the messages themselves."""

import re
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.arrays.runs import runs
from shoal.casework.excerpts import is_of
from shoal.detector.confirm.profile import RAREST
from shoal.detector.everyday import is_everyday
from shoal.detector.findings import Group
from shoal.detector.index.packed import is_address, word_of
from shoal.records.keywords import keyword_hash, keywords
from shoal.records.record import fold, mixed, stable_hashes
from shoal.records.table import Table
from shoal.refresh.result import Result
from shoal.windows.calendar import Outage

MOST_BINS = 180
MOST_SAMPLES = 20
MOST_WEAKEST = 5
FEWEST_IN_BURST = 3
EVERYDAY_RATE = 0.01
"""An everyday word counts as being in at least this share of other talk, whatever the range shows."""
GRADES = 0.5, 0.9

Rows = NDArray[np.intp]


class MemberEvidence(msgspec.Struct):
    """Why a member is in the group. The three counts are of their messages in the range.

    `keywords` are those of the group's that they used. `keyword_bins` are the bins in which they did, and
    `other_bins` the rest of those in which they spoke.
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

    @property
    def is_renamed(self) -> bool:
        """`other_names` includes the nicks, and one nick beside a key that nobody sees is still one name."""
        nicks = set(map(fold, self.nicks))
        return len(nicks) > 1 or not nicks.issuperset(self.other_names)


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
    def of(table: Table, row: int) -> "Said":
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


def marks_in(text: str, group: Group) -> list[tuple[int, int]]:
    """The stretches between spaces that hold any of the group's keywords."""
    wanted, pieces = set(map(keyword_hash, group.keywords)), re.finditer(r"\S+", text)
    return [piece.span() for piece in pieces if not wanted.isdisjoint(map(keyword_hash, keywords(piece[0])))]


def is_active(table: Table, group: Group) -> bool:
    """Whether the table has a member's message with any of the group's keywords, or at all if it has none."""
    theirs = is_of(table, set(group.members))
    if group.keywords:
        theirs = np.isin(table.words[theirs[_row_of_word(table)]], _hashes(group))
    return bool(theirs.any())


def condensed(table: Table, words: Iterable[str], start: int, end: int) -> tuple[Table, Rows]:
    """One of each person's messages for each bin and each set of these keywords, and how many it stands for."""
    wanted = np.unique(np.fromiter(map(keyword_hash, words), np.uint64))
    at, kind = np.flatnonzero(np.isin(table.words, wanted)), np.zeros(len(table), np.uint64)
    held = np.unique(_row_of_word(table)[at] * len(wanted) + np.searchsorted(wanted, table.words[at]))
    np.add.at(kind, held // max(len(wanted), 1), mixed(wanted)[held % max(len(wanted), 1)])
    kind += mixed((table.user.astype(np.intp) * MOST_BINS + _binned(table, start, end)[1]).view(np.uint64))
    order = np.lexsort((table.ts, table.id, kind))
    firsts, lengths = runs(kind[order])
    return table.take(order[firsts]).compacted(), lengths


def _binned(table: Table, start: int, end: int) -> tuple[int, Rows]:
    bin_s = -((start - end) // MOST_BINS)
    return bin_s, (table.ts.astype(np.intp) - start) // bin_s


def _hashes(group: Group) -> NDArray[np.uint64]:
    return np.fromiter(map(keyword_hash, group.keywords), np.uint64)


def _row_of_word(table: Table) -> Rows:
    return np.repeat(np.arange(len(table)), np.diff(table.word_starts))


@dataclass(frozen=True)
class EvidenceTally:
    """`holds` is messages x the group's keywords, and `spoke` is the table's names x bins.

    A row may stand for several messages: see `condensed`.
    """

    table: Table
    group: Group
    bin_s: int
    bin: Rows
    holds: NDArray[np.bool_]
    spoke: NDArray[np.bool_]
    stands_for: Rows

    @classmethod
    def of(cls, table: Table, group: Group, start: int, end: int, stands_for: Rows | None = None) -> "EvidenceTally":
        bin_s, bins = _binned(table, start, end)
        row_of_word = _row_of_word(table)
        holds = np.zeros((len(table), len(group.keywords)), np.bool_)
        for column, word in enumerate(_hashes(group)):
            holds[row_of_word[table.words == word], column] = True
        spoke = np.zeros((len(table.names), -((start - end) // bin_s)), np.bool_)
        spoke[table.user, bins] = True
        return cls(table, group, bin_s, bins, holds, spoke, np.ones_like(bins) if stands_for is None else stands_for)

    @cached_property
    def marked(self) -> NDArray[np.bool_]:
        """The messages that hold any of the keywords."""
        return np.asarray(self.holds.any(axis=1))

    @cached_property
    def is_burst(self) -> NDArray[np.bool_]:
        speakers = self.spoke.sum(axis=0)
        return np.asarray((speakers >= FEWEST_IN_BURST) & (speakers * len(speakers) >= 2 * speakers.sum()))

    @cached_property
    def _used(self) -> NDArray[np.bool_]:
        """Names x keywords."""
        used, (rows, columns) = np.zeros((len(self.table.names), self.holds.shape[1]), np.bool_), self.holds.nonzero()
        used[self.table.user[rows], columns] = True
        return used

    def keywords(self) -> list[KeywordEvidence]:
        counts = (self.stands_for @ self.holds).tolist(), self._used.sum(axis=0).tolist()
        return list(map(KeywordEvidence, self.group.keywords, *counts))

    def members(self, result: Result) -> list[MemberEvidence]:
        """Those with the most evidence first."""
        names, user, marked, used = self.table.names, self.table.user, self.marked, self._used
        with_keywords = np.zeros_like(self.spoke)
        with_keywords[user[marked], self.bin[marked]] = True
        without = self.spoke & ~with_keywords
        counts = [each.tolist() for each in self._counts]
        members = [
            MemberEvidence(
                name,
                result.other_names.get(name, []),
                result.nicks.get(name, []),
                messages,
                marked_messages,
                in_bursts,
                [self.group.keywords[column] for column in used[row].nonzero()[0].tolist()],
                with_keywords[row].nonzero()[0].tolist(),
                without[row].nonzero()[0].tolist(),
            )
            for row, (name, messages, marked_messages, in_bursts) in enumerate(zip(names, *counts, strict=True))
        ]
        return [members[row] for row in self._strongest_first]

    @cached_property
    def _counts(self) -> list[NDArray[np.intp]]:
        """For each name: its messages, those with keywords, and those in bursts."""
        every = (self.stands_for * some for some in (True, self.marked, self.is_burst[self.bin]))
        return [np.bincount(self.table.user, some, len(self.table.names)).astype(np.intp) for some in every]

    @cached_property
    def _weights(self) -> NDArray[np.float64]:
        """How much each row has of what marks the group. The rarer a keyword is in other talk, the more it weighs."""
        words, usual = word_of(_hashes(self.group)), {rate.keyword: rate.background for rate in self.group.rates}
        least = np.where(is_everyday(words), EVERYDAY_RATE, RAREST)
        rates = np.maximum([usual.get(keyword, 0.0) for keyword in self.group.keywords], least)
        return np.asarray(self.holds @ (rates**-0.5 * (1 + is_address(words))).round())

    @cached_property
    def _grades(self) -> Rows:
        """For each row, 2 if it has nearly as much as a usual member's best message, 1 if it has half, and else 0."""
        best = np.zeros(len(self.table.names))
        np.maximum.at(best, self.table.user, self._weights)
        usual = np.median(best[best > 0]) if best.any() else 1
        return np.searchsorted(usual * np.array(GRADES), self._weights, "right")

    @cached_property
    def _strengths(self) -> list[tuple[int, ...]]:
        """For each name: its full posts, its partial ones too, and how many of those are in bursts.

        Talk adds nothing, however much there is. Where a group has no keywords, all that counts is keeping its times.
        """
        user, names = self.table.user, len(self.table.names)
        if not self.group.keywords:
            columns = [self.spoke[:, self.is_burst].sum(axis=1) - self.spoke[:, ~self.is_burst].sum(axis=1)]
        else:
            posts = self._grades > 1, self._grades > 0, (self._grades > 0) & self.is_burst[self.bin]
            columns = [np.bincount(user, self.stands_for * some, names).astype(np.intp) for some in posts]
        return list(zip(*(each.tolist() for each in columns), strict=True))

    @cached_property
    def _strongest_first(self) -> list[int]:
        """Of equals, whoever says more besides comes later."""
        messages, names = self._counts[0].tolist(), self.table.names
        quiet_first = sorted(range(len(names)), key=lambda each: (messages[each], names[each]))
        return sorted(quiet_first, key=self._strengths.__getitem__, reverse=True)

    @cached_property
    def weakest(self) -> Rows:
        """The most telling row of each of the members with the least evidence, unless most are no stronger."""
        order, rows = self._strongest_first, self.one_each()
        weak = [
            each for each in order[-MOST_WEAKEST:] if self._strengths[each] < self._strengths[order[len(order) // 4]]
        ]
        return rows[np.isin(self.table.user[rows], weak)]

    @cached_property
    def _telling(self) -> Rows:
        """Every row: first by what it has of the group's marks, then those in bursts, and then shuffled repeatably."""
        shuffle = mixed(self.table.id + stable_hashes(self.table.names)[self.table.user])
        weights = np.where(self._grades > 1, np.inf, self._weights)
        return np.lexsort((shuffle, ~self.is_burst[self.bin], -weights))

    def one_each(self) -> Rows:
        """Each member's most telling row, the most telling first."""
        rows = self._telling
        return rows[np.sort(np.unique(self.table.user[rows], return_index=True)[1])]

    def sampled(self, member: str | None) -> Rows:
        """One member's most telling rows, or else those of the weakest and then of as many members as possible."""
        rows = self._telling
        if member is None:
            for firsts in (self.one_each(), self.weakest):
                rows = np.concatenate([firsts, rows[~np.isin(rows, firsts)]])
        else:
            rows = rows[is_of(self.table, {member})[rows]]
        return rows[:MOST_SAMPLES]
