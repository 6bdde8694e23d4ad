"""What a group's own messages show: who spoke when, with which keywords, and a few of the messages themselves."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.arrays.runs import runs
from shoal.casework.evidence_answer import MOST_SAMPLES, MOST_WEAKEST, KeywordEvidence, MemberEvidence
from shoal.casework.excerpts import is_of, names_of
from shoal.detector.confirm.profile import RAREST
from shoal.detector.everyday import is_everyday
from shoal.detector.findings import Group
from shoal.detector.index.packed import is_address, word_of
from shoal.records.keywords import keyword_hash
from shoal.records.record import mixed, stable_hashes
from shoal.records.table import Table
from shoal.refresh.result import Result

MOST_BINS = 180
MOST_SHARED_TAGS = 20
FEWEST_IN_BURST = 3
EVERYDAY_RATE = 0.01
"""An everyday word counts as being in at least this share of other talk, whatever the range shows."""
GRADES = 0.5, 0.9

Rows = NDArray[np.intp]


def shared_tags(counted: Table, saved: Table, result: Result) -> dict[str, list[int]]:
    """Each person's, as in `MemberEvidence`. Only some of a message's `saved` copies may have a tag."""
    rows, tags = saved.facts().tags()
    spoke, having = defaultdict[tuple[int, int], set[str]](set), defaultdict[int, set[str]](set)
    for row in np.flatnonzero(np.isin(counted.id, saved.id[rows])).tolist():
        spoke[counted.id.item(row), counted.room.item(row)].add(counted.names[counted.user[row]])
    people_of = defaultdict[str, set[str]](set)
    for person in counted.names if len(rows) else ():
        for name in names_of(person, result):
            people_of[name].add(person)
    for row, tag in zip(rows.tolist(), tags.tolist(), strict=True):
        having[tag] |= people_of[saved.names[saved.user[row]]] & spoke[saved.id.item(row), saved.room.item(row)]
    shared = sorted((sorted(each) for each in having.values() if len(each) > 1), key=lambda each: (-len(each), each))
    numbers = defaultdict[str, list[int]](list)
    for number, people in enumerate(shared[:MOST_SHARED_TAGS], 1):
        for person in people:
            numbers[person].append(number)
    return dict(numbers)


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

    def members(self, result: Result, saved: Table | None = None) -> list[MemberEvidence]:
        """Those with the most evidence first. `saved` has the copies of the table's messages."""
        tags = shared_tags(self.table, saved, result) if saved else {}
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
                tags.get(name, msgspec.UNSET),
            )
            for row, (name, messages, marked_messages, in_bursts) in enumerate(zip(names, *counts, strict=True))
        ]
        unheard = (  # as those who only joined
            MemberEvidence(name, result.other_names.get(name, []), result.nicks.get(name, []), 0, 0, 0, [], [], [])
            for name in sorted(set(self.group.members).difference(names))
        )
        return [*(members[row] for row in self._strongest_first), *unheard]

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
        """One member's most telling rows, or else those of the weakest and then of as many members as possible.

        Each of the group's links is in one, since its members may have another script with more words.
        """
        rows = self._telling
        if member is None:
            for firsts in (self.one_each(), self.weakest):
                rows = np.concatenate([firsts, rows[~np.isin(rows, firsts)]])
        else:
            rows = rows[is_of(self.table, {member})[rows]]
        holds = self.holds[rows][:, is_address(word_of(_hashes(self.group)))]
        with_links = np.isin(np.arange(len(rows)), holds.argmax(axis=0) if len(rows) else ())
        return rows[np.sort(np.argsort(~with_links, kind="stable")[:MOST_SAMPLES])]
