"""Counts a long range's groups again from the messages, since the finds of which each is stitched share some."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import scipy.sparse

from shoal.arrays import Array
from shoal.arrays.runs import distinct, is_in, matches
from shoal.collectives.team import Team, add
from shoal.detector.describe import rates_of
from shoal.detector.figures import figures_of
from shoal.detector.findings import Group, Timeline
from shoal.detector.index.bins import FINEST_S, MAX_BINS
from shoal.detector.index.tokens import Index, word_of
from shoal.identity.copies import among
from shoal.records.keywords import keyword_hash
from shoal.records.record import mixed, stable_hashes
from shoal.records.table import Table


class Acts(NamedTuple):
    """One seat's messages in one find: a hash of each, one of its person's name, and its time."""

    message: Array
    person: Array
    ts: Array

    @classmethod
    def of_each(cls, table: Table, finds: Sequence[Array]) -> list["Acts"]:
        """From each find's rows."""
        names, each = stable_hashes(table.names if finds else []), list[Acts]()
        for rows in finds:
            message = person = names[table.user[rows]]
            for column in table.id, table.ts.view(np.uint64), table.room, table.text:
                message = mixed(message) + column[rows]
            each.append(cls(message, person, table.ts[rows]))
        return each


class Recount:
    """Making it is a collective operation. Only the root gives groups, each with the places of its finds in `acts`.

    Members travel to the seats as hashes. It is false if there is no group.
    """

    def __init__(self, groups: Sequence[tuple[Group, list[int]]], acts: Sequence[Acts], team: Team) -> None:
        self._groups, self._acts, self._team = [group for group, _ in groups], acts, team
        self._asked = team.broadcast([(stable_hashes(group.members), _words(group), its) for group, its in groups])
        members, words = (
            np.concatenate([np.zeros(0, np.uint64), *(each[at] for each in self._asked)]) for at in (0, 1)
        )
        self._people, self._words = distinct(members), distinct(words)
        group = np.repeat(np.arange(len(self._asked)), [len(each[0]) for each in self._asked])
        self._belongs = _marked(group, np.searchsorted(self._people, members), (len(self._asked), len(self._people)))
        self._by_members = scipy.sparse.csr_array((len(self._asked), len(self._words) + 1), dtype=np.int64)
        self._by_everyone = np.zeros(len(self._words) + 1, np.int64)

    def __bool__(self) -> bool:
        return bool(self._asked)

    def add(self, table: Table) -> Table:
        """Counts the messages with each keyword, and then all messages. Returns those of the groups' members."""
        said, width = word_of(table.words), len(self._by_everyone)
        at = among(said, self._words)
        cells = (np.searchsorted(table.word_starts, at, "right") - 1) * width + np.searchsorted(self._words, said[at])
        row, word = np.divmod(np.append(distinct(cells), np.arange(1, len(table) + 1) * width - 1), width)
        self._by_everyone += np.bincount(word, minlength=width)

        names = stable_hashes(table.names)
        is_members = is_in(names, self._people)[table.user]
        theirs = np.flatnonzero(is_members[row])
        person = np.searchsorted(self._people, names)[table.user[row[theirs]]]
        self._by_members += self._belongs @ _marked(person, word[theirs], (len(self._people), width))
        return table.take(is_members)

    def reasons(self, index: Index) -> dict[int, list[str]]:
        """A collective operation, on an index of the whole range. They are given by the campaigns' places."""
        [everything] = Acts.of_each(index.table, [index.row])
        order = np.argsort(everything.message)
        ordered = everything.message[order]
        campaigns = self._team.broadcast([at for at, group in enumerate(self._groups) if group.probability is not None])
        hashes = (self._of(self._asked[at][0], self._asked[at][2]).message for at in campaigns)
        acts = [np.sort(order[matches(ordered, each)[0]]) for each in hashes]
        return {campaigns[at]: figures.reasons for at, figures in figures_of(index, acts, self._team).items()}

    def _of(self, members: Array, finds: list[int]) -> Acts:
        """These members' acts in these finds, each once."""
        acts = Acts(*map(np.concatenate, zip(*(self._acts[at] for at in finds), strict=True)))
        once = np.unique(acts.message, return_index=True)[1]
        once = once[is_in(acts.person[once], members)]
        return Acts(*(column[once] for column in acts))

    def groups(self, start: int, end: int) -> list[Group]:
        """Once every message has been added. A collective operation, in which only the root gets any."""
        bin_s = FINEST_S * math.ceil((end - start) / MAX_BINS / FINEST_S)

        def count(number: int, members: Array, words: Array, finds: list[int]) -> tuple[Array, Array]:
            bins = ((self._of(members, finds).ts - start) // bin_s).astype(int)
            columns = np.append(np.searchsorted(self._words, words), len(self._words))
            said = np.stack([self._by_members[[number]].toarray()[0, columns], self._by_everyone[columns]])
            return said, np.bincount(bins, minlength=math.ceil((end - start) / bin_s))

        def merge(seats: list[list[tuple[Array, Array]]]) -> list[tuple[Array, Array]]:
            return [(add([one[0] for one in each]), add([one[1] for one in each])) for each in zip(*seats, strict=True)]

        counts = self._team.collect([count(number, *each) for number, each in enumerate(self._asked)], merge)
        return [
            msgspec.structs.replace(
                group,
                messages=int(by_bin.sum()),
                rates=rates_of(said, dict(enumerate(group.keywords))),
                timeline=Timeline(float(start), bin_s, by_bin.tolist()),
            )
            for group, (said, by_bin) in zip(self._groups, counts or [], strict=True)
        ]


def _marked(rows: Array, columns: Array, shape: tuple[int, int]) -> scipy.sparse.csr_array:
    return scipy.sparse.csr_array((np.ones(len(rows), np.int64), (rows, columns)), shape=shape)


def _words(group: Group) -> Array:
    return word_of(np.array([keyword_hash(word) for word in group.keywords], np.uint64))
