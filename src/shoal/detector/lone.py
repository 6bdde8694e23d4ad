"""Lone accounts: one that sends one lure to very many rooms or people is no group, but a moderator wants it.

It may be one of the network's own services, so like a surge it is only shown, and is listed with those.

A *lure* is a link, a text of several words, or a picture without words. A seat has all that a person sent, so it finds
its own, and they climb the tree right behind the groups.
"""

from collections import defaultdict
from itertools import chain
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import counts_of, distinct, is_in, ranges, runs
from shoal.collectives.team import Team
from shoal.detector.cohorts.traits import once_each
from shoal.detector.confirm.verdict import SHOWN_ROOMS, SHOWN_WORDS
from shoal.detector.findings import Surge
from shoal.detector.index.tokens import SHORTEST_COPY, Index, is_address, word_of
from shoal.records.fact_columns import FactColumns
from shoal.records.keywords import keywords
from shoal.records.table import Table

MOST_ACCOUNTS = 50
"""Those that reached the most rooms."""
IN_THE_LURE = 0.8
"""A keyword is in this share of its posts."""


class _Account(NamedTuple):
    """`reach` counts the rooms that got the lure, and `rooms` are the first of them."""

    reach: int
    name: str
    lure: int
    kind: str
    rooms: list[str]
    keywords: list[str]
    start: float
    end: float


def lone_accounts(
    index: Index, facts: FactColumns, least_rooms: int, team: Team, named: set[str]
) -> tuple[list[Surge], int]:
    """A collective operation. On the root, a row for each lure with all who sent it to so many rooms, and that limit.

    A limit of 0 gives none. Seats may differ in it while it is being changed, and the highest then holds.
    Those who are `named` already are in a group. This seat's accounts are added to them.
    """

    def merge(seats: list[tuple[list[_Account], int]]) -> tuple[list[_Account], int]:
        accounts, limits = zip(*seats, strict=True)
        return _furthest([_Account(*one) for one in chain(*accounts)]), max(limits) * all(limits)

    table, rows = index.table, _of_wanderers(index, least_rooms, named)
    tagged, tags = facts.take(is_in(facts.row, rows)).tags()
    pictures, once = np.zeros(len(table) if len(rows) else 0, np.uint64), once_each(tagged, tags)[0]
    np.add.at(pictures, tagged[once], tags[once])  # all of a post's tags, since one may only be its sender's network
    each = np.split(rows, runs(table.user[rows])[0][1:]) if len(rows) else []
    own = _furthest([one for some in each if (one := _account(index, some, pictures, least_rooms))])
    named.update(one.name for one in own)
    accounts, least_rooms = team.collect((own, least_rooms), merge) or ([], 0)
    by_lure = defaultdict[int, list[_Account]](list)
    for one in accounts:
        if one.reach >= least_rooms > 0:
            by_lure[one.lure].append(one)
    return [_row(some) for some in by_lure.values()], least_rooms


def _of_wanderers(index: Index, least_rooms: int, named: set[str]) -> Array:
    """The rows of those who may have posted in so many rooms, by person. The index lacks some of a loud sender's."""
    table, people = index.table, len(index.activity)
    left_out = np.bincount(table.user, minlength=people) - index.activity if len(index.left_out.table) else 0
    is_wanted = np.bincount(index.user[index.visits], minlength=people) + left_out >= (least_rooms or np.inf)
    is_wanted[[user for user in np.flatnonzero(is_wanted).tolist() if table.names[user] in named]] = False
    rows = np.flatnonzero(is_wanted[table.user])
    return rows[np.argsort(table.user[rows], kind="stable")]


def _furthest(accounts: list[_Account]) -> list[_Account]:
    return sorted(accounts, key=lambda one: (-one.reach, one.name))[:MOST_ACCOUNTS]


def _account(index: Index, rows: Array, pictures: Array, least_rooms: int) -> _Account | None:
    """Of one person's rows. Their lure is what they sent to the most rooms, and a link if that is a tie."""
    table = index.table
    lengths = table.word_starts[rows + 1] - table.word_starts[rows]
    row, words = rows.repeat(lengths), word_of(table.words[ranges(table.word_starts[rows], lengths)])
    long, pictured = rows[lengths >= SHORTEST_COPY], rows[(table.text[rows] == 0) & (pictures[rows] != 0)]
    lures = {
        "link": (row[is_address(words)], words[is_address(words)]),
        "text": (long, table.text[long]),
        "picture or file": (pictured, pictures[pictured]),
    }
    reaches = {kind: counts_of(keys[once_each(table.room[at], keys)[0]]) for kind, (at, keys) in lures.items()}
    kind = max(lures, key=lambda kind: reaches[kind][1].max(initial=0))
    (keys, reach), (at, lure) = reaches[kind], lures[kind]
    if reach.max(initial=0) < least_rooms:
        return None
    posts = distinct(at[lure == keys[reach.argmax()]])
    posts = posts[np.lexsort((table.room[posts], table.id[posts], table.ts[posts]))]
    first = posts[np.sort(np.unique(table.room[posts], return_index=True)[1])[:SHOWN_ROOMS]]
    return _Account(
        reach=int(reach.max()),
        name=table.names[table.user[rows[0]]],
        lure=int(keys[reach.argmax()]),
        kind=kind,
        rooms=[table.message(each).room for each in first.tolist()],
        keywords=_keywords(table, posts, row, words),
        start=float(table.ts[posts[0]]),
        end=float(table.ts[posts[-1]]),
    )


def _keywords(table: Table, posts: Array, row: Array, words: Array) -> list[str]:
    """Those of the first post that nearly all have, links first. `words` are the account's, each with its `row`."""
    at = once_each(row, words)[0]
    said, times = counts_of(words[at[is_in(row[at], posts)]])
    first = word_of(table.words[table.word_starts[posts[0]] : table.word_starts[posts[0] + 1]])
    spelt = keywords(table.message(int(posts[0])).text)
    shown = np.flatnonzero(is_in(first, said[times >= IN_THE_LURE * len(posts)]))
    return list(dict.fromkeys(spelt[each] for each in shown[np.argsort(~is_address(first[shown]), kind="stable")]))


def _row(accounts: list[_Account]) -> Surge:
    least, most = accounts[-1].reach, accounts[0].reach
    reach = f"{least:,}" if least == most else f"{least:,} to {most:,}"
    return Surge(
        kind="lone",
        members=sorted(one.name for one in accounts),
        size=len(accounts),
        rooms=list(dict.fromkeys(chain(*(one.rooms for one in accounts))))[:SHOWN_ROOMS],
        start=min(one.start for one in accounts),
        end=max(one.end for one in accounts),
        score=float(sum(one.reach for one in accounts)),
        keywords=[word for word in accounts[0].keywords if all(word in e.keywords for e in accounts)][:SHOWN_WORDS],
        reasons=[f"{'Each' if accounts[1:] else 'The'} account sent the same {accounts[0].kind} to {reach} rooms."],
    )
