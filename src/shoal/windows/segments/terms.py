"""What a segment indexes: the terms that an object has, and those that a reader asks for."""

from collections.abc import Collection, Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.arrays.runs import firsts
from shoal.native import blobs
from shoal.records.columnar import Columnar
from shoal.records.fact_columns import FactColumns
from shoal.records.hosts import hosts_in
from shoal.records.keyword_columns import keyword_hashes, keyword_hashes_in
from shoal.records.keywords import tokens_of
from shoal.records.phrases import letter_pairs
from shoal.records.record import fold, mixed, stable_hashes
from shoal.records.table import Columns
from shoal.windows.rows import rows_of
from shoal.windows.seal.contents import Contents, Opened, rooms_in

FINGERPRINT_BITS = 28  # an absent term then matches one hour of a full lane in 450
SPARE_BITS = np.uint64(16)  # at the top of a key, which are 0
_NAME, _NICK, _ROOM, _WORD, _HOST, _KEY, _TAG = map(np.uint64, range(7))
_ODD = np.uint64(0x9E3779B97F4A7C15)

Numbers = NDArray[np.uint64]


def keys_of(id_: Numbers, room: Numbers) -> Numbers:
    """Copies share an id and a room, so a hash of those two is a record's key."""
    return (id_ + _ODD * room) >> SPARE_BITS


def keys_in(columns: Columnar, rows: NDArray[np.intp] | slice = slice(None)) -> Numbers:
    return keys_of(columns.id_hashes()[rows], columns.room.hashes[columns.room.entries[rows]])


class Terms(NamedTuple):
    """Names and nicks are folded. Words and hosts are given by their tokens. A link or a pair of letters is a word.

    A room is indexed both as it is and folded.
    """

    names: Collection[str] = ()
    nicks: Collection[str] = ()
    rooms: Collection[str] = ()
    words: Collection[int] = ()
    hosts: Collection[int] = ()
    name_hashes: Collection[int] = ()
    keys: Numbers = np.empty(0, np.uint64)
    nick_hashes: Collection[int] = ()
    tags: Collection[str] = ()

    def fingerprints(self) -> Numbers:
        """Distinct and ascending."""
        names = np.concatenate([stable_hashes(self.names), _numbers(self.name_hashes)])
        plain = _plain(names, stable_hashes(self.rooms), _numbers(self.words), _numbers(self.hosts), self.keys)
        nicks = np.concatenate([stable_hashes(self.nicks), _numbers(self.nick_hashes)])
        return np.union1d(plain, _fingerprints(np.append(nicks + _NICK, stable_hashes(self.tags) + _TAG)))


class ObjectTerms(NamedTuple):
    """An object's terms. A nick is there for each name that showed it, with a hash of the two as its `showing`.

    That is 0 for other terms. It lets a look-up read one object for each name, however many have the nick.
    """

    fingerprints: Numbers
    showings: Numbers

    @classmethod
    def joined(cls, parts: Iterable["ObjectTerms"]) -> "ObjectTerms":
        return cls(*map(np.concatenate, zip(*parts, strict=True)))


def terms_in(stored: bytes) -> ObjectTerms:
    """Every message's, also of those beyond their sender's rate. A stamp, a join or a part counts for its name."""
    blob, columns, _ = Opened.of(stored)
    of_rows = _of_rows(Contents.of(blob))
    return ObjectTerms.joined([of_rows, _of_columns(columns)]) if columns else of_rows


def _of_rows(contents: Contents) -> ObjectTerms:
    rows, addresses, shown = Columns.of(contents.blob), list[str](), list(blobs.nicks(contents.blob))
    words = keyword_hashes(contents.blob, rows.store.starts[rows.places], addresses).words
    stamped, present = _numbers(each.name_hash for each in contents.stamps), rows_of(contents.presences)["name_hash"]
    names = np.concatenate([stable_hashes(rows.names), stamped, present])
    rooms = np.append(rows.room, stable_hashes(map(fold, rooms_in(rows))))
    plain = _plain(names, rooms, _with_pairs(words), _hosts(addresses), keys_of(rows.id, rows.room))
    plain = np.append(plain, _tags(FactColumns.of(contents.blob)))
    return _with_nicks(plain, stable_hashes(name for name, _ in shown), stable_hashes(fold(nick) for _, nick in shown))


def _of_columns(columns: Columnar) -> ObjectTerms:
    user, nick, addresses = columns.user, columns.nick, list[str]()
    words = keyword_hashes_in(columns, np.arange(len(columns)), addresses).words
    rooms = np.append(columns.room.hashes, columns.room.folded_hashes())
    plain = _plain(user.hashes, rooms, _with_pairs(words), _hosts(addresses), keys_in(columns))
    plain = np.append(plain, _tags(nick.facts()))
    shows = (firsts(user.entries) | firsts(nick.entries)) & (nick.name_sizes > 0)[nick.entries]
    return _with_nicks(plain, user.hashes[user.entries[shows]], nick.folded_hashes()[nick.entries[shows]])


def _with_pairs(tokens: Numbers) -> Numbers:
    return np.append(tokens, letter_pairs(tokens)[0])


def _tags(facts: FactColumns) -> Numbers:
    return _fingerprints(np.unique(facts.tags()[1]) + _TAG)


def _hosts(addresses: list[str]) -> Numbers:
    hosts = {host for address in set(addresses) for host in hosts_in(address)}
    return _numbers(tokens_of(host)[0] for host in hosts)


def _plain(names: Numbers, rooms: Numbers, words: Numbers, hosts: Numbers, keys: Numbers) -> Numbers:
    hashes = np.sort(np.concatenate([names + _NAME, rooms + _ROOM, words + _WORD, hosts + _HOST]))
    return _fingerprints(np.append(hashes[firsts(hashes)], keys + _KEY))


def _with_nicks(plain: Numbers, names: Numbers, nicks: Numbers) -> ObjectTerms:
    showings = np.maximum(mixed(names) + nicks, 1)
    fingerprints = np.concatenate([plain, _fingerprints(nicks + _NICK)])
    return ObjectTerms(fingerprints, np.concatenate([np.zeros_like(plain), showings]))


def _fingerprints(hashes: Numbers) -> Numbers:
    return mixed(hashes) >> np.uint64(64 - FINGERPRINT_BITS)


def _numbers(hashes: Iterable[int]) -> Numbers:
    return np.fromiter(hashes, np.uint64)
