"""The end of a search, in which only the candidates' people matter: quoters, the judge, and the groups' figures.

Those steps take six round trips through the team. So each seat sends the head of its row an excerpt of its index, with
just those people's messages as hashes. No name or text is in it. The root runs the same steps alone on a small one, and
the heads run them together on a large one. If it is too large for them, the steps run on the seats. The groups are the
same in each way. See journal/fewer-rounds.md and journal/heads.md.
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
"""With more, the root alone takes longer than the round trips would."""
MOST_AT_A_HEAD = 200_000
"""With more, the heads take longer than the round trips through all seats would."""
FEWEST_A_HEAD = 5
"""With fewer seats for each head, the heads gain nothing by leaving the others out."""
ROWS_UNEVENNESS = 3
"""A head that has so many times its due of the root's limit keeps its excerpt, since the root would not use it."""
MOST_SHARE = 0.2
"""No seat sends more of its messages than this, so that no node gets much of a small network's chat or a flood's."""
UNEVENNESS = 10
"""Nor does it send more than so many times its due of the most that the heads take."""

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
        if not all(parts) or sum(cls._make(each).size for each in parts) > most:
            return None
        *tables, sums = (zip(*each, strict=True) for each in zip(*parts, strict=True))
        return cls._make([*(list(map(np.concatenate, table)) for table in tables), [add(list(each)) for each in sums]])

    @property
    def size(self) -> int:
        """In messages."""
        return int(self.seats[1].sum())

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
    together = len(team.lanes) >= FEWEST_A_HEAD * len(team.heads)
    at_a_head, in_all = (MOST_AT_A_HEAD, MOST_AT_A_HEAD * len(team.heads)) if together else (MOST_MESSAGES,) * 2
    if len(team.lanes) >= FEWEST_LANES and len(last.signatures.key) and not _is_surely_too_large(last, in_all):
        with team.phase("confirm", "evidence"):
            posted = union(last.posts.marked.message, last.posts.of_lines.message)
            messages = _all_of_their_senders(last.candidates.index, posted)
            own = Excerpt.of(last, posted, messages, team.seat) if _may_send(messages, last, in_all) else None
            finish = partial(_finished, like=last, seat=team.seat, may_share=together)
            if told := team.among_heads(own, partial(Excerpt.joined, most=at_a_head), finish):
                return _heard(told, messages, last.fit, team.seat)
    return _settled_by(team, last)


def _finished(own: Excerpt | None, heads: Team, like: LastMatching, seat: int, may_share: bool) -> list[Any] | None:
    """What a head tells its row. They all take one way, which they settle in the hop that brings the root theirs."""
    size = own.size if own else 0
    is_sent = bool(own) and (not may_share or size * heads.size <= ROWS_UNEVENNESS * MOST_MESSAGES)
    counts = np.array([size, not own, not is_sent], np.int64)
    parts, (in_all, missing, kept) = heads.exchange_and_agree({heads.root: [own] * is_sent}, counts, add)
    if not kept and in_all <= MOST_MESSAGES:
        whole = Excerpt.joined(parts, in_all) if heads.is_root else None
        return heads.broadcast(whole and _told(whole, like, Team.solo(), seat))
    return _told(own, like, heads, seat) if own and may_share and not missing else None


def _settled_by(team: Team, last: LastMatching) -> Candidates:
    return campaigns(last.candidates.index, last.judged(team), judge().threshold, team)


def _is_surely_too_large(last: LastMatching, most: float) -> bool:
    """Every seat can tell a flood from its signature, which spares the round trip that would find it out."""
    acts = last.signatures.size * last.signatures.rates.sum(1, dtype=np.float64)
    return bool(acts.max() > min(most, MOST_SHARE * last.candidates.index.totals.messages))


def _may_send(messages: Array, last: LastMatching, most: float) -> bool:
    index = last.candidates.index
    return len(messages) <= len(index.row) * min(MOST_SHARE, UNEVENNESS * most / index.totals.messages)


def _all_of_their_senders(index: Index, messages: Array) -> Array:
    users = distinct(index.user[messages])
    return ranges(index.user.searchsorted(users), index.activity[users])


def _told(excerpt: Excerpt, like: LastMatching, team: Team, seat: int) -> list[Any]:
    """For the excerpt's seats. It has the reasons of the rejections that this `seat` judged, and not their features."""
    found, rejected, _, quotations = _settled_by(team, excerpt.opened(like))
    reasons, features = [list(one.reasons) for one in found], (one.verdict.features for one in rejected)
    reasons += [judge().reasons(each, reported=False) if len(each) else [] for each in features]
    every = found + rejected
    verdicts = [verdict.for_others() for one in every for verdict in (one.verdict, *one.parts)]
    acts = np.concatenate([number << 32 | each for number, each in enumerate([quotations, *(e.acts for e in every)])])
    return [excerpt.seats[:2], as_columns(verdicts), [len(one.parts) for one in every], reasons, acts, seat]


def _heard(told: list[Any], messages: Array, fit: float, seat: int) -> Candidates:
    """With this seat's acts, of the `messages` that it sent."""
    (seats, counts), columns, parts, reasons, acts, teller = told
    first, verdicts = counts[: seats.tolist().index(seat)].sum(), iter(from_columns(columns))
    number, place = np.divmod(acts, 1 << 32)
    is_own = (place >= first) & (place < first + len(messages))
    edges = np.searchsorted(number[is_own], np.arange(1, len(parts) + 1))
    quotations, *own = np.split(messages[place[is_own] - first], edges)
    each = zip(parts, own, reasons, strict=True)
    every = [Found(next(verdicts), list(islice(verdicts, count)), its, why) for count, its, why in each]
    found, rejected = ([one for one in every if one.verdict.rejected == side] for side in (False, True))
    rejected = rejected if seat == teller else [replace(one, reasons=()) for one in rejected]
    return Candidates(found, rejected, fit, quotations)
