"""The end of a search, in which only the candidates' people matter: quoters, the judge, and the groups' figures.

Those steps take six round trips through the team. So each seat sends the root an excerpt of its index, with just those
people's messages as hashes, and the root runs the same steps alone. No name or text is in it. If they have too many
messages, the steps run on the seats. The groups are the same either way. See journal/fewer-rounds.md.
"""

from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from itertools import islice
from typing import Any, NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.ordering import in_order
from shoal.arrays.runs import distinct, firsts, ranges, runs, union
from shoal.collectives.team import Team, add
from shoal.detector.campaigns import Campaigns, Candidates, LastMatching, Posts, campaigns
from shoal.detector.confirm.manner import forms_of
from shoal.detector.confirm.match import MatchedMessages
from shoal.detector.confirm.raids import LinePosts
from shoal.detector.confirm.verdict import Found, as_columns, from_columns
from shoal.detector.index.tokens import Index, key_of, message_of, word_of
from shoal.detector.judge.model import judge
from shoal.detector.screen.entries import Entries

FEWEST_LANES = 6
"""Fewer seats wait so little for each other that they finish sooner between them."""
MOST_MESSAGES = 100_000
"""With more, the root alone takes longer than the round trips would. No candidate may have more acts in any team."""
LARGE_TEAM, LARGEST_TEAM = 80, 400
"""Between these lanes the root takes more messages in proportion, since a round trip waits for more machines.

The other talk of a live event's members is most of its excerpt, and costs the root far less than acts do.
"""
MOST_SHARE = 0.2
"""No seat sends more of its messages than this, so that no node gets much of a small network's chat or a flood's."""
UNEVENNESS = 10
"""Nor does it send more than so many times its due of the most that the root takes."""

_OF_TABLE = "id", "ts", "text"
_OF_INDEX = "bin", "length", "room", "room_size", "room_speakers", "in_room", "copied"


class Excerpt(NamedTuple):
    """Some seats' people, as columns. Excerpts are joined end to end, so each seat numbers its messages from 0."""

    seats: list[Array]
    """Each seat's number, and how many rows it has from `messages` to `lines`."""
    people: list[Array]
    """Each one's activity, volume and draw."""
    messages: list[Array]
    """All of theirs: the columns `_OF_TABLE` and `_OF_INDEX`, the forms, and how many entries each has."""
    tokens: list[Array]
    """Only those of the `Posts`: each one's key, its message, and its word's uses."""
    acts: list[Array]
    """The columns of `MatchedMessages` that each act has."""
    near: list[Array]
    """Each near act's candidate and message."""
    lines: list[Array]
    """The columns of `LinePosts` that each post has."""
    sums: list[Array]
    """The other columns of both."""

    @classmethod
    def of(cls, last: LastMatching, posted: Array, messages: Array, seat: int) -> "Excerpt":
        """`messages` are all that the senders of the `posted` ones sent."""
        index, (marked, near, lines), place = last.candidates.index, last.posts, messages.searchsorted
        users, tokens, read = distinct(index.user[messages]), index.tokens_in(posted), forms_of(index, posted)
        forms = np.zeros((len(messages), read.shape[1]), np.uint32)
        forms[place(posted)] = read
        entries = np.bincount(last.candidates.entries.message, minlength=len(index.row))[messages]
        of_table = (getattr(index.table, name)[index.row[messages]] for name in _OF_TABLE)
        tables: list[list[Array]] = [
            [*of_table, *(getattr(index, name)[messages] for name in _OF_INDEX), forms, entries],
            [key_of(tokens), place(posted)[message_of(tokens)], index.uses_of(word_of(tokens))],
            [marked.candidate, place(marked.message), marked.lone, marked.nats],
            [near >> 32, place(near % (1 << 32))],
            [lines.line, place(lines.message), lines.nats],
        ]
        seats = [np.array([each]) for each in (seat, *(len(table[0]) for table in tables))]
        people = [column[users] for column in (index.activity, index.volume, index.draw)]
        return cls._make([seats, people, *tables, [np.stack(marked[4:]), lines.senders]])

    @classmethod
    def joined(cls, parts: Sequence[Any], most: float) -> "Excerpt | None":
        """None if any part is, or if they have over so many messages."""
        if not all(parts) or sum(seats[1].sum() for seats, *_ in parts) > most:
            return None
        *tables, sums = (zip(*each, strict=True) for each in zip(*parts, strict=True))
        return cls._make([*(list(map(np.concatenate, table)) for table in tables), [add(list(each)) for each in sums]])

    def opened(self, like: LastMatching) -> LastMatching:
        """As a seat would have it that held just these people. What all seats know is taken from `like`."""
        _, counts, *rows = self.seats
        tokens, acts, (candidate, near), lines = (
            [first, message + (np.cumsum(counts) - counts).repeat(its_rows), *others]
            for (first, message, *others), its_rows in zip(self[3:-1], rows, strict=True)
        )
        acts, lines = ([column[np.argsort(each[0], kind="stable")] for column in each] for each in (acts, lines))
        marked, of_lines = MatchedMessages._make([*acts, *self.sums[0]]), LinePosts._make([*lines, self.sums[1]])
        index = self._index(like.candidates.index, *tokens)
        screened = replace(Entries.none(), message=index.row.repeat(self.messages[-1]))  # all that the judge asks
        candidates = Campaigns(index, screened, np.zeros(len(index.tokens), bool), judge())
        return like._replace(candidates=candidates, posts=Posts(marked, candidate << 32 | near, of_lines))

    def _index(self, like: Index, keys: Array, message: Array, uses: Array) -> Index:
        (*columns, forms, _), (activity, volume, draw) = self.messages, self.people
        of_table: dict[str, Any] = dict(zip(_OF_TABLE, columns, strict=False))
        of_index: dict[str, Any] = dict(zip(_OF_INDEX, columns[len(_OF_TABLE) :], strict=True))
        order, tokens = in_order(np.asarray(keys | message.astype(np.uint64), np.uint64))
        starts, user = runs(key_of(tokens))[0], np.arange(len(activity), dtype=np.int32).repeat(activity)
        word_starts = np.cumulative_sum(np.bincount(message, minlength=len(user)), include_initial=True)
        words = keys[np.argsort(message, kind="stable")]
        return replace(
            like,
            **of_index,
            table=replace(like.table.take([]), **of_table, word_starts=word_starts, words=words),
            row=np.arange(len(user)),
            user=user,
            activity=activity,
            volume=volume,
            draw=draw,
            tokens=tokens,
            words=word_of(tokens[starts]),
            starts=np.append(starts, len(tokens)),
            uses=uses[order[starts]],
            visits=np.flatnonzero(firsts(user) | firsts(of_index["room"])),
            forms=forms.astype(np.int64),
        )


def settled(last: LastMatching, team: Team) -> Candidates:
    """A collective operation. What comes of the candidates, wherever that is worked out."""
    if len(team.lanes) >= FEWEST_LANES and len(last.signatures.key) and not _is_surely_too_large(last):
        with team.phase("confirm", "evidence"):
            posted = union(last.posts.marked.message, last.posts.of_lines.message)
            messages = _all_of_their_senders(last.candidates.index, posted)
            most = MOST_MESSAGES * max(1, min(len(team.lanes), LARGEST_TEAM) / LARGE_TEAM)
            own = Excerpt.of(last, posted, messages, team.seat) if _may_send(messages, last, most) else None
            joined = partial(Excerpt.joined, most=most)
            if told := team.combine(own, joined, lambda whole: whole and _told(whole, last)):
                return _heard(told, messages, last.fit, team.seat)
    return _settled_by(team, last)


def _settled_by(team: Team, last: LastMatching) -> Candidates:
    return campaigns(last.candidates.index, last.judged(team), judge().threshold, team)


def _is_surely_too_large(last: LastMatching) -> bool:
    """Every seat can tell a flood from its signature, which spares the round trip that would find it out."""
    acts = last.signatures.size * last.signatures.rates.sum(1, dtype=np.float64)
    return bool(acts.max() > min(MOST_MESSAGES, MOST_SHARE * last.candidates.index.totals.messages))


def _may_send(messages: Array, last: LastMatching, most: float) -> bool:
    index = last.candidates.index
    return len(messages) <= len(index.row) * min(MOST_SHARE, UNEVENNESS * most / index.totals.messages)


def _all_of_their_senders(index: Index, messages: Array) -> Array:
    users = distinct(index.user[messages])
    return ranges(index.user.searchsorted(users), index.activity[users])


def _told(excerpt: Excerpt, like: LastMatching) -> list[Any]:
    """What the root tells the seats. It gives the rejections' reasons, so that their features need not travel."""
    found, rejected, _, quotations = _settled_by(Team.solo(), excerpt.opened(like))
    reasons = [list(one.reasons) for one in found]
    reasons += [judge().reasons(one.verdict.features, reported=False) for one in rejected]
    every = found + rejected
    verdicts = [verdict.for_others() for one in every for verdict in (one.verdict, *one.parts)]
    acts = np.concatenate([number << 32 | each for number, each in enumerate([quotations, *(e.acts for e in every)])])
    return [excerpt.seats[:2], as_columns(verdicts), [len(one.parts) for one in every], reasons, acts]


def _heard(told: list[Any], messages: Array, fit: float, seat: int) -> Candidates:
    """With this seat's acts, of the `messages` that it sent."""
    (seats, counts), columns, parts, reasons, acts = told
    first, verdicts = counts[: seats.tolist().index(seat)].sum(), iter(from_columns(columns))
    number, place = np.divmod(acts, 1 << 32)
    is_own = (place >= first) & (place < first + len(messages))
    edges = np.searchsorted(number[is_own], np.arange(1, len(parts) + 1))
    quotations, *own = np.split(messages[place[is_own] - first], edges)
    each = zip(parts, own, reasons, strict=True)
    every = [Found(next(verdicts), list(islice(verdicts, count)), its, why) for count, its, why in each]
    found, rejected = ([one for one in every if one.verdict.rejected == side] for side in (False, True))
    return Candidates(found, rejected, fit, quotations)
