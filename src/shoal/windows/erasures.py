"""Whose records have been erased. The ledger keeps this for as long as they could be sent again, and so only as hashes.

The calendar counts steps, three for each erasure: it is rewriting windows, it is rewriting the rest, and it is done.
"""

import math
import re
import unicodedata
from collections.abc import Iterable, Iterator
from functools import cache, cached_property, partial

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shoal.identity.names import founding_name
from shoal.ledger.interface import Ledger
from shoal.native import blobs
from shoal.records import reported
from shoal.records.folding import MASK
from shoal.records.record import (
    STAMP_PREFIX,
    Alias,
    Message,
    Presence,
    Stamp,
    decode,
    encode,
    fold,
    stable_hash,
    stable_hashes,
)
from shoal.records.renewals import Renewal, renewals_in, sent_by_relays
from shoal.records.reported import packed_relays, with_relays
from shoal.records.sightings import Sightings, only
from shoal.records.table import Table
from shoal.runtime.tasks import keep_trying
from shoal.windows.rows import ALIAS_TAG, joined, rows_of, tags_of

ERASURES = "erasure/"
DUE = "due"  # the step that ends the erasures which a restore has brought along; nothing is shown before it
STEPS = 3
FAR = 1e18  # seconds; JSON has no infinity

_STAND_IN = re.compile(r"\(erased [0-9]+\)")
# These scripts put no spaces between words, so a name may begin or end at any of their characters.
_UNSPACED = "CJK", "IDEOGRAPHIC", "HIRAGANA", "KATAKANA", "THAI", "LAO", "KHMER", "MYANMAR", "TIBETAN"

Stretch = tuple[float, float]
Sighting = tuple[int, int, int]  # its name's hash, its whole second, and its id's hash
Counts = tuple[int, int]  # messages and users
Run = tuple[float, float, bool]  # the first and last end of some results, and whether a name in them is theirs


class Erasure(msgspec.Struct, frozen=True, kw_only=True):
    """One person's records from before `until`. Every name is given as its `stable_hash`.

    Nobody else has held the `own` names. The `shared` ones were theirs in some stretches, each from its start to
    before its end. Results call them `founder` if they end in one of `tenures`, and otherwise by a name in `shown`.
    `words` are their folded names and nicks, whose `lengths` let them be found in a text. Where ids are exact,
    `folded_names` has those of the words that are their names in another case.

    An own name that they freed is anybody's from the time in `left`. `members` overrules the rule for results, where
    one had other aliases than are known now. The `unlisted` words are nobody else's name, and those that are
    `still_listed` may mean somebody else on the allowlist. Every message from `since` on was still retained, and
    `asked` is a hash of the request. A copy goes with its message, though a rename lies between their times: those in
    `also` are theirs, and those in `but` are not. An own name was anybody's in its `gaps`, before they took it
    or took it back. `counted` has what versions had counted of them. An old entry may lack these ten.
    One that `found_nobody` was of a name that no message, alias, result or case had. For each name that a restore
    has left `in_doubt` of being theirs, it has the count of messages and the time of the newest.

    As it is stored, nearly all of this is `sealed`: see erasure_keys.py.
    """

    format: int = 1
    number: int
    until: float
    messages: int = 0
    own: frozenset[int] = frozenset()
    shared: dict[int, list[Stretch]] = {}
    aliases: frozenset[tuple[int, float, int]] = frozenset()
    founder: int
    tenures: list[Stretch] = []
    shown: frozenset[int] = frozenset()
    words: frozenset[int] = frozenset()
    lengths: frozenset[int] = frozenset()
    sightings: dict[int, bytes]
    left: dict[int, float] = {}
    members: dict[int, list[Run]] = {}
    unlisted: frozenset[int] = frozenset()
    still_listed: frozenset[int] = frozenset()
    since: float = 0.0
    asked: int = 0
    gaps: dict[int, list[Stretch]] = {}
    also: frozenset[Sighting] = frozenset()
    but: frozenset[Sighting] = frozenset()
    counted: dict[int, Counts] = {}
    found_nobody: bool = False
    in_doubt: dict[int, tuple[int, float]] = {}
    folded_names: frozenset[int] = frozenset()
    sealed: bytes = b""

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
    def stand_in(self) -> str:
        return f"(erased {self.number})"

    @property
    def names(self) -> list[int]:
        return [*self.own, *self.shared]

    def _owned(self, name: int, ts: float) -> bool:
        is_theirs = name in self.own and ts < self.left.get(name, FAR)
        return is_theirs and not any(start <= ts < end for start, end in self.gaps.get(name, ()))

    def held(self, name: int, ts: float) -> bool:
        is_theirs = self._owned(name, ts) or any(start <= ts < end for start, end in self.shared.get(name, ()))
        return is_theirs and ts < self.until

    def held_in(self, name: int, second: int) -> set[bool]:
        """What `held` says at any time of that second."""
        stretches = *self.shared.get(name, ()), *self.gaps.get(name, ()), (self.left.get(name, FAR), self.until)
        edges = (edge for each in stretches for edge in each if second < edge < second + 1)
        return {self.held(name, ts) for ts in (second, *edges)}

    def sighted(self, name: int, ts: float, id: int) -> bool:
        return (name, int(ts), id) not in self.but if self.held(name, ts) else (name, int(ts), id) in self.also

    def made(self, alias: Alias) -> bool:
        if renewals := renewals_in(alias):
            return any(map(self._renews_theirs, renewals))
        user, ts, same_as = stable_hash(alias.user), alias.ts, stable_hash(alias.same_as)
        is_theirs = self._owned(user, ts) or self._owned(same_as, ts) or (user, ts, same_as) in self.aliases
        return is_theirs and ts < self.until

    def _renews_theirs(self, renewal: Renewal) -> bool:
        user, ts = stable_hash(renewal.user), renewal.ts
        is_theirs = self._owned(user, ts) or (renewal.user != renewal.same_as and self.held(user, ts))
        return (is_theirs or (user, ts, stable_hash(renewal.same_as)) in self.aliases) and ts < self.until

    def is_news(self, alias: Alias) -> bool:
        """Whether it gave them a name before the erasure, and came after it."""
        user, ts, same_as = stable_hash(alias.user), alias.ts, stable_hash(alias.same_as)
        is_unknown = not self.held(user, ts) and (user, ts, same_as) not in self.aliases
        return is_unknown and self.held(same_as, math.nextafter(ts, 0))

    def with_late(self, aliases: Iterable[Alias]) -> "Erasure":
        """With the names that these give them, each until its next alias."""
        late, by_time = self, sorted(aliases, key=lambda each: each.ts)
        for alias in by_time:
            if alias.user != alias.same_as and late.is_news(alias):
                ends = (each.ts for each in by_time if each.user == alias.user and each.ts > alias.ts)
                stretches = [*late.shared.get(user := stable_hash(alias.user), ()), (alias.ts, next(ends, FAR))]
                late = replace(late, shared=late.shared | {user: stretches})
        return late

    def stand_in_for(self, alias: Alias) -> Alias | None:
        """What takes the place of their alias of a shared name. Without it, the holder before would get the name back.

        Its person sorts before ordinary names, so it wins any tie that theirs did. It keeps their relays, by which a
        wrong clock's report is known.
        """
        user = stable_hash(alias.user)
        is_needed = self.made(alias) and user not in self.own and (self.held(user, alias.ts) or self.is_news(alias))
        return with_relays(Alias(alias.user, alias.ts, self.stand_in), packed_relays(alias)) if is_needed else None

    def is_person(self, name: str, since: float, until: float) -> bool:
        """Whether they are the one who began under the name between those freeings of it, by the aliases that stay."""
        first, last = self.tenures[0]
        is_founder = stable_hash(name) == self.founder and self.founder not in self.own
        return name == self.stand_in or (is_founder and max(since, -FAR) == first and min(until, FAR) <= last)

    def is_member(self, member: str, end: float) -> bool:
        """Whether this is what a result that ends then calls them."""
        name = stable_hash(member)
        for first, last, is_theirs in self.members.get(name, ()):
            if first <= end <= last:
                return is_theirs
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

    def since(self, ended: int) -> "Erased":
        """What was read once that many erasures had ended may still have the people of the others."""
        return Erased(erasure for erasure in self.each if erasure.number > ended)

    def is_member(self, member: str, end: float) -> bool:
        return any(erasure.is_member(member, end) for erasure in self.each)

    def maybe_members(self, members: Iterable[str]) -> set[str]:
        """Those that a result of some time may call them by."""
        some_time = {name for erasure in self.each for name in (erasure.founder, *erasure.members)}
        return {name for name in members if stable_hash(name) in some_time or self.is_member(name, FAR)}

    def unlists(self, name: str) -> bool:
        """Whether it is to leave the allowlist."""
        hashed = stable_hash(name)
        concerned = (each for each in self.each if hashed not in each.still_listed)
        return any(hashed in each.unlisted or each.is_member(name, FAR) for each in concerned)

    def said(self, name: str, ts: float, id: str) -> bool:
        """Whether a message that a case has kept is known to be theirs, whichever member the case gives it to."""
        return any(ts >= each.since and each.sighted(stable_hash(name), ts, stable_hash(id)) for each in self.each)

    def among(self, blob: bytes, rows: NDArray[np.void], refused: Iterable[int] = ()) -> list[int]:
        """The places of the rows that a sender is to be refused. An alias that is `refused` already gives no name.

        A late alias may give an erased person a further name. It is saved, as a stand-in's, and what comes with it
        under that name is refused. Nothing that was saved goes by it, or any relay could erase anybody.
        """
        if not (self.each and len(rows)):
            return []
        aliases = aliases_in(blob, rows)
        for place in refused:
            aliases.pop(place, None)
        news = {place for place, alias in aliases.items() if any(each.is_news(alias) for each in self.each)}
        wider = Erased(each.with_late(aliases.values()) for each in self.each) if news else self
        own = (place for place in news if any(stable_hash(aliases[place].user) in each.own for each in self.each))
        saved = news.difference(own)
        return [place for place in wider._erased(blob, rows) if place not in saved]

    def _erased(self, blob: bytes, rows: NDArray[np.void]) -> list[int]:
        if not (self.each and len(rows)):
            return []
        return list(self._remains(blob, rows))

    def _remains(self, blob: bytes, rows: NDArray[np.void]) -> dict[int, bytes]:
        """What is left of each row that has anything of theirs, by its place. Each sighting is judged alone."""
        tags, names = tags_of(blob, rows), rows["name_hash"]
        is_named = self._names[np.searchsorted(self._names, names) % len(self._names)] == names
        suspects = np.flatnonzero(is_named | (tags == ALIAS_TAG) | (tags == STAMP_PREFIX[1]))
        spans = zip(suspects.tolist(), rows[["start", "size"]][suspects].tolist(), strict=True)
        left = ((place, size, self._left_of(blob[start : start + size])) for place, (start, size) in spans)
        return {place: record for place, size, record in left if len(record) < size}

    def _left_of(self, encoded: bytes) -> bytes:
        if isinstance(record := decode(encoded), Message):
            name, id_, times = stable_hash(record.user), stable_hash(record.id), Sightings.of_blob(encoded).ts
            return only(encoded, np.array([not self._sighted(name, ts, id_) for ts in times.tolist()]))
        if isinstance(record, Presence):
            return b"" if self._sighted(stable_hash(record.user), record.ts, stable_hash(record.id)) else encoded
        is_theirs = self._stamped(record) if isinstance(record, Stamp) else self._made(*reported.aliases_in(encoded))
        return b"" if is_theirs else encoded

    def _sighted(self, name: int, ts: float, id: int) -> bool:
        return any(erasure.sighted(name, ts, id) for erasure in self._by_name.get(name, ()))

    def _stamped(self, stamp: Stamp) -> bool:
        """One that may be of somebody else's copy stays, since that is how the copy is known to be mistimed."""
        name, ts = stamp.name_hash, stamp.ts
        is_held = any(erasure.held(name, ts) for erasure in self._by_name.get(name, ()))
        return is_held and (name, int(ts)) not in self._others_seconds

    @cached_property
    def _others_seconds(self) -> set[tuple[int, int]]:
        return {(name, second) for erasure in self.each for name, second, _ in erasure.but}

    def _made(self, alias: Alias) -> bool:
        ends = map(stable_hash, (alias.user, alias.same_as))
        return any(erasure.made(alias) for name in ends for erasure in self._by_name.get(name, ()))

    def from_blob(self, blob: bytes) -> bytes:
        """The other records, in their order, then any that have lost some sightings, and then any stand-ins."""
        if not (self.each and (remains := self._remains(blob, rows := rows_of(blob)))):
            return blob
        gone = rows[places := list(remains)]
        aliases = sent_by_relays(reported.aliases_in(joined(blob, gone[tags_of(blob, gone) == ALIAS_TAG])))
        stand_ins = (next(filter(None, (each.stand_in_for(alias) for each in self.each)), None) for alias in aliases)
        kept = joined(blob, np.delete(rows, places)) if len(places) < len(rows) else b""
        return b"".join([kept, *remains.values(), *map(encode, dict.fromkeys(filter(None, stand_ins)))])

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
        rows = np.flatnonzero(np.isin(names, self._names)[table.user])
        stays[rows] = [bool(self._left_of(record)) for record in table.records(rows)]
        return table.take(stays)

    def has_name(self, name: str) -> bool:
        """Whether this folded word was one of their names, and not only a nick."""
        return (hashed := stable_hash(name)) in self._by_name or any(hashed in each.folded_names for each in self.each)

    def words_in(self, text: str) -> set[str]:
        """Those of their names and nicks that it has, other than as part of a longer word."""
        return {fold(text)[start:end] for start, end in self._places_in(fold(text))}

    def from_text(self, text: str) -> str:
        """With MASK for each of those."""
        if not self.each:
            return text
        folded, pieces, done = fold(text), list[str](), 0
        source = text if len(folded) == len(text) else folded
        for start, end in self._places_in(folded):
            pieces += source[done:start], MASK
            done = end
        return "".join([*pieces, source[done:]]) if pieces else text

    def _places_in(self, folded: str) -> Iterator[tuple[int, int]]:
        (words, lengths), in_word, done = self._words, [*map(_is_in_word, folded), False], 0
        for start in (place for place, character in enumerate(folded) if not character.isspace()):
            if in_word[start - 1] and not _is_unspaced(folded[start]):
                continue
            ends = (start + length for length in lengths if done <= start <= len(folded) - length)
            whole = (end for end in ends if not in_word[end] or _is_unspaced(folded[end - 1]))
            if end := next((end for end in whole if stable_hash(folded[start:end]) in words), None):
                yield start, (done := end)


def aliases_in(blob: bytes, rows: NDArray[np.void]) -> dict[int, Alias]:
    """By their places."""
    places = np.flatnonzero(tags_of(blob, rows) == ALIAS_TAG)
    spans = zip(places.tolist(), rows[["start", "size"]][places].tolist(), strict=True)
    return {at: each for at, (start, size) in spans if isinstance(each := decode(blob[start : start + size]), Alias)}


@cache
def _is_unspaced(character: str) -> bool:
    return unicodedata.name(character, "").startswith(_UNSPACED)


def _is_in_word(character: str) -> bool:
    return character == "_" or (unicodedata.category(character)[0] in "LMN" and not _is_unspaced(character))


def is_stand_in(name: str) -> bool:
    """Whether it is what an erased person is called, if they go on speaking under a name that others have had."""
    return bool(_STAND_IN.fullmatch(name))


async def due_step(ledger: Ledger) -> int:
    entry = await keep_trying(partial(ledger.get, DUE), "read which erasures are due")
    return int(entry.value) if entry else 0


def erasure_key(number: int) -> str:
    return f"{ERASURES}{number:08}"


def number_at(step: int) -> int:
    """Of the last erasure that had begun."""
    return math.ceil(step / STEPS)
