"""Whose records have been erased. The ledger keeps this for as long as they could be sent again, and so only as hashes.

The calendar counts steps, three for each erasure: it is rewriting windows, it is rewriting the rest, and it is done.
"""

import math
import re
from collections.abc import Iterable
from functools import cached_property

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.identity.names import founding_name
from shoal.native import blobs
from shoal.records.record import STAMP_PREFIX, Alias, Stamp, decode, fold, stable_hash, stable_hashes
from shoal.records.table import Table
from shoal.windows.rows import ALIAS_TAG, MESSAGE_TAG, joined, rows_of, tags_of

ERASURES = "erasure/"
ERASURE_LEVEL = 3
STEPS = 3
FAR = 1e18  # seconds; JSON has no infinity
MASK = "[erased]"

_WORD_START, _IN_WORD = re.compile(r"(?<![a-z0-9_])\S"), re.compile(r"[a-z0-9_]")

Stretch = tuple[float, float]


class Erasure(msgspec.Struct, frozen=True, kw_only=True):
    """One person's records from before `until`. Every name is given as its `stable_hash`.

    Nobody else has held the `own` names. The `shared` ones were theirs in some stretches, each from its start to
    before its end. Results call them `founder` if they end in one of `tenures`, and otherwise by a name in `shown`.
    `words` are their names and nicks, whose `lengths` let them be found in a text.
    """

    format: int = 1
    number: int
    until: float
    messages: int
    own: frozenset[int]
    shared: dict[int, list[Stretch]]
    aliases: frozenset[tuple[int, float, int]]
    founder: int
    tenures: list[Stretch]
    shown: frozenset[int]
    words: frozenset[int]
    lengths: frozenset[int]
    sightings: dict[int, bytes]

    @property
    def key(self) -> str:
        return erasure_key(self.number)

    @property
    def encoded(self) -> bytes:
        return msgspec.json.encode(self)

    @property
    def last_step(self) -> int:
        return STEPS * self.number

    @property
    def names(self) -> list[int]:
        return [*self.own, *self.shared]

    def held(self, name: int, ts: float) -> bool:
        is_theirs = name in self.own or any(start <= ts < end for start, end in self.shared.get(name, ()))
        return is_theirs and ts < self.until

    def made(self, alias: Alias) -> bool:
        user, same_as = stable_hash(alias.user), stable_hash(alias.same_as)
        is_theirs = user in self.own or same_as in self.own or (user, alias.ts, same_as) in self.aliases
        return is_theirs and alias.ts < self.until

    def is_member(self, member: str, end: float) -> bool:
        """Whether this is what a result that ends then calls them."""
        name = stable_hash(member)
        if name == self.founder and any(since < end <= until for since, until in self.tenures):
            return True
        return name in self.shown or stable_hash(founding_name(member)) in self.own


class Erased:
    """Some erasures, taken together. It is false if there are none."""

    def __init__(self, erasures: Iterable[Erasure] = ()) -> None:
        self.each = tuple(erasures)

    def __bool__(self) -> bool:
        return bool(self.each)

    def __reduce__(self) -> tuple[type["Erased"], tuple[object]]:
        return Erased, (self.each,)

    @cached_property
    def _by_name(self) -> dict[int, list[Erasure]]:
        by_name = dict[int, list[Erasure]]()
        for erasure in self.each:
            for name in {*erasure.names, *(user for user, _, _ in erasure.aliases)}:
                by_name.setdefault(name, []).append(erasure)
        return by_name

    @cached_property
    def _names(self) -> NDArray[np.uint64]:
        return np.array(sorted(self._by_name), np.uint64)

    @cached_property
    def _words(self) -> tuple[set[int], list[int]]:
        lengths = {length for erasure in self.each for length in erasure.lengths}
        return {word for erasure in self.each for word in erasure.words}, sorted(lengths, reverse=True)

    def after(self, ts: float) -> "Erased":
        """Those that took records of this time or later."""
        kept = [erasure for erasure in self.each if ts < erasure.until]
        return self if len(kept) == len(self.each) else Erased(kept)

    def is_member(self, member: str, end: float) -> bool:
        return any(erasure.is_member(member, end) for erasure in self.each)

    def maybe_members(self, members: Iterable[str]) -> set[str]:
        """Those that a result of some time may call them by."""
        founders = {erasure.founder for erasure in self.each}
        return {name for name in members if stable_hash(name) in founders or self.is_member(name, FAR)}

    def among(self, blob: bytes, rows: NDArray[np.void]) -> list[int]:
        """The places of the rows that are erased."""
        if not (self.each and len(rows)):
            return []
        tags, names = tags_of(blob, rows), rows["name_hash"]
        is_named = self._names[np.searchsorted(self._names, names) % len(self._names)] == names
        messages = np.flatnonzero(is_named & (tags == MESSAGE_TAG))
        places = [place for place in messages.tolist() if self._held(names.item(place), rows["ts"].item(place))]
        others = np.flatnonzero((tags == ALIAS_TAG) | (tags == STAMP_PREFIX[1]))
        for place, (start, size) in zip(others.tolist(), rows[["start", "size"]][others].tolist(), strict=True):
            record = decode(blob[start : start + size])
            if self._held(record.name_hash, record.ts) if isinstance(record, Stamp) else self._made(record):
                places.append(place)
        return places

    def _held(self, name: int, ts: float) -> bool:
        return any(erasure.held(name, ts) for erasure in self._by_name.get(name, ()))

    def _made(self, alias: object) -> bool:
        assert isinstance(alias, Alias)
        ends = map(stable_hash, (alias.user, alias.same_as))
        return any(erasure.made(alias) for name in ends for erasure in self._by_name.get(name, ()))

    def from_blob(self, blob: bytes) -> bytes:
        """The other records, in their order."""
        if self.each and (places := self.among(blob, rows := rows_of(blob))):
            return joined(blob, np.delete(rows, places)) if len(places) < len(rows) else b""
        return blob

    def from_batch(self, batch: bytes) -> bytes:
        if not self.each:
            return batch
        kept = self.from_blob(blob := blobs.unlisted(batch))
        return batch if kept is blob else blobs.listed(kept)

    def from_table(self, table: Table) -> Table:
        """The other people's rows."""
        if not self.each:
            return table
        names, stays = stable_hashes(table.names), np.ones(len(table), np.bool_)
        for row in np.flatnonzero(np.isin(names, self._names)[table.user]).tolist():
            stays[row] = not self._held(names.item(table.user[row]), table.ts.item(row))
        return table.take(stays)

    def from_text(self, text: str) -> str:
        """With MASK for each of their names and nicks that is not part of a longer word."""
        if not self.each:
            return text
        (words, lengths), folded, pieces, done = self._words, fold(text), list[str](), 0
        source = text if len(folded) == len(text) else folded
        for start in (match.start() for match in _WORD_START.finditer(folded)):
            ends = (start + length for length in lengths if done <= start <= len(folded) - length)
            whole = (end for end in ends if not _IN_WORD.match(folded, end))
            if end := next((end for end in whole if stable_hash(folded[start:end]) in words), None):
                pieces += source[done:start], MASK
                done = end
        return "".join([*pieces, source[done:]]) if pieces else text


def erasure_key(number: int) -> str:
    return f"{ERASURES}{number:08}"


def number_at(step: int) -> int:
    """Of the last erasure that had begun."""
    return math.ceil(step / STEPS)
