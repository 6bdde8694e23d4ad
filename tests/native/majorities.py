"""Random input for the native loops of counting, with every answer checked against the general rules."""

import contextlib
from collections import Counter

import numpy as np

from shoal.identity.clocks import KnownClocks, WrongClock
from shoal.identity.copies import Copies, sharing
from shoal.identity.majority import Majorities
from shoal.identity.votes import VoteTally, outcome_of
from shoal.native import counting
from shoal.records.record import Message, encode, mixed
from shoal.records.sightings import sighted
from shoal.records.stamps import Witnesses
from shoal.records.table import Located, Table

GAPS_S = -95, -7, -2.4, -2, 1.7, 2, 2.5, 3, 30.5


def check_sharing(rng):
    keys = np.array([rng.choice([rng.randrange(50), rng.getrandbits(64)]) for _ in range(rng.randrange(200))], "u8")
    places, is_first = sharing(keys)
    times = Counter(keys.tolist())
    assert sorted(places.tolist()) == [place for place, key in enumerate(keys.tolist()) if times[key] > 1]
    assert keys[places[is_first]].tolist() == sorted(key for key in times if times[key] > 1)
    assert keys[places].tolist() == sorted(keys[places].tolist())


def check_fingerprint(rng):
    names, *columns = np.array([[rng.getrandbits(64) for _ in range(9)] for _ in range(5)], "u8")
    hashes = names[user := np.array([rng.randrange(9) for _ in range(9)], "i4")]
    for column in columns:
        hashes = mixed(hashes) + column
    assert counting.fingerprint(names, user, *columns) == sum(mixed(hashes).tolist()) % 2**64
    with contextlib.suppress(ValueError):
        counting.fingerprint(names[: rng.randrange(9)], user - 1, *(each[: rng.choice([8, 9])] for each in columns))


def some_rows(rng, id):
    relays = [f"r{n}" for n in rng.sample(range(30), rng.choice([1, 2, 3, 5, 12, 25]))]
    relays += rng.choice([[]] * 8 + [[None], relays[:1]])
    jitter, wrong = rng.choice([0, 0.4, 1.5, 2.1]), rng.choice([0, 0.1, 0.4])
    by = [(r, round(500 + jitter * rng.random() + rng.choice(GAPS_S) * (rng.random() < wrong), 3)) for r in relays]
    parts = rng.choice([1, 1, 2, 3])
    for part in range(min(parts, len(by))):
        message = Message(
            rng.choice("aab"), id, 500.0, rng.choice("#" * 19 + "&"), rng.choice(["hello"] * 9 + ["hell"])
        )
        yield encode(message) if rng.random() < 0.02 else sighted(message, by[part::parts])


def check_majorities(rng, damaged):
    messages = [list(some_rows(rng, str(id))) for id in range(rng.choice([0, 1, 20]))]
    table = Table.without_words(b"".join(row for rows in messages for row in rows))
    is_first = np.array([not place for rows in messages for place in range(len(rows))], np.bool_)
    errors = {f"r{n}": round(rng.choice(GAPS_S)) for n in range(rng.choice([0, 3, 15]))}
    known = KnownClocks(tuple(WrongClock(relay, error, error) for relay, error in errors.items()))
    records, listed = Located(table.stores, table.places), known.marks_since(0)
    short = Majorities(records, order := np.arange(len(table)), is_first, listed)
    if rows := len(short.taken):
        full = Copies([0] * rows, records.take(short.taken).records(), Witnesses(list), np.zeros(rows, np.bool_))
        assert comparable(short.messages(known)) == comparable(full.messages(known))
        ballots = short.votes(8, lambda ts: np.zeros(len(ts), np.int64))
        found = VoteTally.joined(
            [
                VoteTally.of(ballots.off.mark, 0, ballots.times, ballots.outcome),
                off_in(ballots.others),
            ]
        )
        assert found.rows.tolist() == off_in(full.votes()).rows.tolist()
        every, votes = short.votes(1000, lambda ts: np.zeros(len(ts), np.int64)).others, full.votes()
        assert sorted(zip(every.mark, every.ts, strict=True)) == sorted(zip(votes.mark, votes.ts, strict=True))
    store = table.stores[0]
    store = store._replace(data=damaged(rng, store.data), starts=store.starts + rng.choice([0, 0, 1, -1, 1 << 40]))
    wrong = Located([store], table.places + rng.choice([0, 0, 1, 1 << 32]))
    assert counting.gathered(records.buffers(), records.places) == b"".join(records.records())
    counting.gathered(wrong.buffers(), wrong.places)
    with contextlib.suppress(ValueError):
        Majorities(wrong, order, is_first, listed)


def comparable(messages):
    """Every field by its name. Only the pairs of `copies` may come in any order."""
    columns = {name: column.tolist() for name, column in messages._asdict().items() if name != "copies"}
    return columns | {"copies": set(zip(*messages.copies, strict=True))}


def off_in(votes):
    if not len(votes.ts):
        return VoteTally.joined([])
    tally = VoteTally.of(votes.mark, 0, 1, outcome_of(votes, np.ones(len(votes.ts), np.int64)))
    return VoteTally(tally.rows[tally.is_off])
