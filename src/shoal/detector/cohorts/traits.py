"""Facts as keywords: what each of a seat's people is or does, apart from what they say.

Such a keyword is a *trait*. Traits of one family tell the same thing, as two of an account's networks do.
"""

from enum import IntEnum
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, firsts, is_in, ranges, runs
from shoal.detector.cohorts.links import own_links
from shoal.detector.everyday import is_plain
from shoal.detector.index.tokens import Index, message_of
from shoal.identity.counted_facts import CountedFacts
from shoal.records import facts as given
from shoal.records.record import decode_message, mixed, stable_hashes

HOUR_S, DAY_S = 3600, 86_400
BRIEF = 3
"""Whoever has at most this many messages in a room is not in a conversation there."""
TOURED_ROOMS = 4
SWEPT_ROOMS, SWEEP_S = 3, 6.0
"""Nobody changes rooms and writes so fast by hand."""
LINKED_SHARE = 2 / 3
NOISE_MESSAGES, NOISE_WORDS, NOISE_SHARE = 2, 5, 0.85
MOST_OF_A_FAMILY = 16
"""Of one person's traits. The cost of Tucker3 grows with the square of their number."""


class Family(IntEnum):
    """The first three are bursts of arrivals (bursts.py), and those from `ROAMS` to `NOISE` are manners."""

    JOINED = 0
    PASSED = 1
    """They began to post there, and soon stopped."""
    ENTERED = 2
    """They began to post there, and may have gone on."""
    OLD_BATCH = 3
    """The two hours in which the account was made."""
    NEW_BATCH = 4
    """The same, for one that is under a day old."""
    ORIGIN = 5
    """A tag that goes with an account, such as its network's."""
    CONTENT = 6
    """A tag that goes with a post, such as its picture's."""
    SHAPE = 7
    """Of a link that is their own."""
    ROAMS = 8
    TOURS = 9
    DROPS_LINKS = 10
    SWEEPS = 11
    NOISE = 12
    BRIDGED = 13
    WORD = 14
    TEXT = 15
    """The first that they posted."""
    CELL = 16
    """A screened cell that they are in (signs.py)."""
    ROOM = 17
    """One that a roamer posted in."""


ARRIVALS = Family.JOINED, Family.PASSED, Family.ENTERED
BATCHES = Family.OLD_BATCH, Family.NEW_BATCH
MANNERS = Family.ROAMS, Family.TOURS, Family.DROPS_LINKS, Family.SWEEPS, Family.NOISE
BY_PROGRAM = Family.TOURS, Family.DROPS_LINKS, Family.SWEEPS, Family.NOISE


class Traits(NamedTuple):
    """A row for each person and trait."""

    person: Array
    key: Array
    family: Array
    total: Array
    """The team's people who have it."""
    usual: Array
    """Of a burst: how many of those would have come anyway."""
    extent: Array
    """The rooms in which they posted it, a burst's arrivals in a second, or an account's age in seconds.

    For a cell, it is its sign's `excused_by`."""
    is_sudden: Array
    """Of a burst: whether it is over sooner than a crowd can follow an announcement."""

    @classmethod
    def of(
        cls, person: Array, key: Array, family: Array | int, total: Array | int = 0, extent: Array | int = 0
    ) -> "Traits":
        columns = (family, np.uint8), (total, np.int32), (0, np.float32), (extent, np.float32), (0, np.bool_)
        filled = (np.full(len(key), values, kind) for values, kind in columns)
        return cls(person.astype(np.int32), key.astype(np.uint64), *filled)

    @classmethod
    def joined(cls, *parts: "Traits") -> "Traits":
        return cls(*map(np.concatenate, zip(*parts, strict=True)))

    def take(self, which: Array) -> "Traits":
        return Traits(*(column[which] for column in self))

    def are(self, *families: Family) -> Array:
        wanted = np.zeros(len(Family), bool)
        wanted[list(families)] = True
        return wanted.take(self.family)

    def commonest(self) -> "Traits":
        """At most MOST_OF_A_FAMILY of each person's in each family. People with the same traits keep the same."""
        many = np.flatnonzero(np.bincount(self.person)[self.person] > MOST_OF_A_FAMILY)
        owner = self.person[many].astype(np.int64) * len(Family) + self.family[many]
        order = np.lexsort((self.key[many], -self.total[many], owner))
        lengths, is_kept = runs(owner[order])[1], np.ones(len(self.key), bool)
        is_kept[many[order]] = ranges(np.zeros_like(lengths), lengths) < MOST_OF_A_FAMILY
        return self.take(is_kept) if len(many) else self


def keys_of(values: Array, family: Family) -> Array:
    return mixed(mixed(values.astype(np.uint64)) + np.uint64(family))


def once_each(person: Array, key: Array) -> tuple[Array, Array]:
    """One place for each different pair, and for each given pair, its number among those."""
    _, first, number = np.unique(key + mixed(person.astype(np.uint64)), return_index=True, return_inverse=True)
    return first, number


class People:
    """A seat's people: those of the index in its order, and then those who only joined or left a room.

    Columns that begin with `visit_` have an item for each of the index's visits.
    """

    def __init__(self, index: Index, facts: CountedFacts, *, sees_every_room: bool) -> None:
        self.index, self.presences = index, facts.presences
        speakers, names = stable_hashes(index.table.names), facts.presences.name
        self.hashes = np.append(speakers, distinct(names[~is_in(names, speakers)]))
        order = np.argsort(self.hashes)
        self.mover = order[self.hashes[order].searchsorted(names)]
        """The person of each join or part."""
        self.draw = (self.hashes >> np.uint64(40)) / (1 << 24)
        self.ts = index.table.ts.take(index.row)
        self.visit_person, self.visit_messages = index.user[index.visits], index.in_room[index.visits]
        self.visit_room = index.room[index.visits]
        self.visit_first, self.visit_last = (each.reduceat(self.ts, index.visits) for each in (np.minimum, np.maximum))
        self.is_quiet = self.counted(self.visit_person[self.visit_messages > BRIEF]) == 0
        """Whether they are in no conversation."""
        rooms_moved = self.counted(self.mover[once_each(self.mover, self.presences.room)[0]])
        self.moves_once = (rooms_moved <= 1) & sees_every_room
        """Whether they are known to have joined or left at most one room."""
        self._facts = facts
        self._is_bridged = self.counted(self._given(given.Family.VIA)[0]) > 0

    def __len__(self) -> int:
        return len(self.hashes)

    def counted(self, people: Array, weights: Array | None = None) -> Array:
        return np.bincount(people, weights, len(self))

    def names(self, people: Array) -> list[str]:
        speakers = self.index.table.names
        silent = np.flatnonzero(is_in(self.mover, people[people >= len(speakers)]))
        moves = self.presences.decoded(silent[np.unique(self.mover[silent], return_index=True)[1]])
        return [speakers[each] for each in people[people < len(speakers)].tolist()] + [each.user for each in moves]

    def _given(self, family: given.Family) -> tuple[Array, Array]:
        """The person and the value of each such fact, of messages and then of joins and parts."""
        said, moved = (each.take(each.family == family) for each in (self._facts.of_messages, self.presences.facts))
        return np.append(self.index.table.user[said.row], self.mover[moved.row]), np.append(said.value, moved.value)

    def batches(self, start: int) -> Traits:
        """Two for each account, which overlap, so that one holds all that were made within an hour.

        A bridge makes its people's accounts itself, and often all at once, so theirs say nothing.
        """
        made = np.full(len(self), np.iinfo(np.uint64).max, np.uint64)
        np.minimum.at(made, *self._given(given.Family.CREATED))
        person = np.flatnonzero((made < np.iinfo(np.uint64).max) & ~self._is_bridged)
        last_hour = np.add.outer((made[person] // np.uint64(HOUR_S)).astype(np.int64), [0, 1]).ravel()
        family = np.where((last_hour + 1) * HOUR_S > start - DAY_S, Family.NEW_BATCH, Family.OLD_BATCH)
        seen = np.full(len(self), np.inf)
        np.minimum.at(seen, np.append(self.visit_person, self.mover), np.append(self.visit_first, self.presences.ts))
        age = (seen[person] - made[person]).clip(0, DAY_S).repeat(2)
        return Traits.of(person.repeat(2), keys_of(last_hour, Family.OLD_BATCH), family, extent=age)

    def tags(self) -> "Tags":
        """A bridge's people all have its address."""
        index, (rows, values) = self.index, self._facts.of_messages.tags()
        number = np.full(len(index.table) if len(rows) else 0, -1)
        number[index.row[: len(number)]] = np.arange(min(len(number), len(index.row)))
        read = np.flatnonzero(number[rows] >= 0)
        read = read[once_each(rows[read], values[read])[0]]
        message, (moves, of_moves) = number[rows[read]], self.presences.facts.tags()
        person = np.append(index.user[message], self.mover[moves])
        key = keys_of(np.append(values[read], of_moves), Family.CONTENT)
        first, pair = once_each(person, key)
        posted, count = pair[: len(message)], len(first)
        rooms, texts = (
            np.bincount(posted[once_each(posted, column)[0]], minlength=count)
            for column in (index.room[message], index.table.text[rows[read]])
        )
        posts, activity = np.bincount(posted, minlength=count), self.counted(index.user)[person[first]]
        is_carried = (np.bincount(pair[len(message) :], minlength=count) > 0) | ((posts == activity) & (texts > 1))
        has_words = np.bincount(posted, index.length[message], count) > 0
        uses = np.column_stack([is_carried, ~is_carried & (posts < activity), has_words])
        traits = Traits.of(person[first], key[first], Family.CONTENT, extent=rooms)
        return Tags(traits, uses, self._is_bridged[traits.person], Posts(message, key[: len(message)]))

    def shapes(self) -> tuple[Traits, "Posts"]:
        index, (message, shape) = self.index, own_links(self.index)
        person, key = index.user[message], keys_of(shape, Family.SHAPE)
        first, pair = once_each(person, key)
        rooms = np.bincount(pair[once_each(pair, index.room[message])[0]], minlength=len(first))
        return Traits.of(person[first], key[first], Family.SHAPE, extent=rooms), Posts(message, key)

    def manners(self, shapes: Traits, links: "Posts") -> Traits:
        brief_visits = self.counted(self.visit_person[self.visit_messages <= BRIEF])
        linked, activity = self.counted(self.index.user[distinct(links.message)]), self.counted(self.index.user)
        spreads_links = self.counted(shapes.person[shapes.extent > 1]) > 0
        have = {
            Family.ROAMS: self.is_quiet & (brief_visits > 1),
            Family.TOURS: (brief_visits >= TOURED_ROOMS) & ~self._is_bridged,  # it may copy a line to several rooms
            Family.DROPS_LINKS: self.is_quiet & spreads_links & (linked >= LINKED_SHARE * activity),
            Family.SWEEPS: self._sweep() & ~self._is_bridged,  # a bridge may deliver its backlog at once
            Family.NOISE: self._write_noise(),
            Family.BRIDGED: self._is_bridged,
        }
        family, person = np.nonzero(list(have.values()))
        family = np.array(list(have))[family]
        return Traits.of(person, keys_of(family, Family.ROAMS), family)

    def rooms(self, is_wanted: Array) -> Traits:
        at = np.flatnonzero(is_wanted[self.visit_person])
        key, speakers = keys_of(self.visit_room[at], Family.ROOM), self.index.room_speakers[self.index.visits[at]]
        return Traits.of(self.visit_person[at], key, Family.ROOM, speakers).commonest()

    def _sweep(self) -> Array:
        """Whether each enters several rooms within seconds."""
        some = np.flatnonzero(self.counted(self.visit_person)[self.visit_person] >= SWEPT_ROOMS)
        person, ts = self.visit_person[some].repeat(2), np.stack([self.visit_first[some], self.visit_last[some]], 1)
        order = np.lexsort((visit := some.repeat(2), ts.ravel(), person))
        order = order[firsts(visit[order])]  # a visit's two ends count once, unless another visit lies between them
        person, ts, visit, step = person[order], ts.ravel()[order], visit[order], SWEPT_ROOMS - 1
        is_quick = (person[step:] == person[:-step]) & (ts[step:] - ts[:-step] < SWEEP_S)
        return self.counted(person[step:][is_quick & (visit[step:] != visit[:-step])]) > 0

    def _write_noise(self) -> Array:
        """Whether nearly all of each one's words are in no other message and no dictionary.

        Only ASCII counts, since the only speaker of a language in another script would look the same.
        """
        index = self.index
        lone = np.flatnonzero(index.uses == 1)
        message = message_of(index.tokens[index.starts[lone]])
        words, activity = self.counted(index.user, index.length), self.counted(index.user)
        is_likely = (self.counted(index.user[message]) >= NOISE_SHARE * words) & (words >= NOISE_WORDS)
        theirs = (is_likely & (activity >= NOISE_MESSAGES))[index.user[message]]
        message = message[theirs][~is_plain(index.words[lone[theirs]])]
        message = message[is_in(message, self._in_letters(distinct(message)))]
        return np.asarray(is_likely & (self.counted(index.user[message]) >= NOISE_SHARE * words))

    def _in_letters(self, messages: Array) -> Array:
        """Those whose senders' first one is ASCII, and not only a number."""
        starts, lengths = runs(self.index.user[messages])
        texts = (decode_message(each).text for each in self.index.table.records(self.index.row[messages[starts]]))
        return np.asarray(
            messages[
                np.fromiter((text.isascii() and text.upper() != text.lower() for text in texts), bool).repeat(lengths)
            ]
        )


class Posts(NamedTuple):
    """The messages that have a tag or a shape, and its key."""

    message: Array
    key: Array


class Tags(NamedTuple):
    """Tags mean nothing to Shoal, so it goes by how the whole team's people use one to tell what it stands for."""

    traits: Traits
    uses: Array
    """For each: whether it is on a join or on all of several texts, whether some messages lack it, and whether any that
    has it has words."""
    is_bridged: Array
    posts: Posts

    def told_apart(self, totals: Array, are_everywhere: bool) -> Traits:
        """`totals` are the team's people, and then their `uses`.

        Where nearly every message has a tag, one that always comes with words is an origin too.
        """
        people, carried, occasional, with_words = totals.T
        is_origin = (carried > occasional) | (are_everywhere & (occasional == 0) & (2 * with_words > people))
        family = np.where(is_origin, Family.ORIGIN, Family.CONTENT).astype(np.uint8)
        return self.traits._replace(family=family, total=people.astype(np.int32)).take(~(is_origin & self.is_bridged))
