"""Regulars who all send one shortened quotation of a raid are no campaign, though they are a candidate of their own."""

import numpy as np
import pytest

from shoal.collectives.threads import run_team
from shoal.detector.index.packed import tokens_of
from shoal.detector.long.retelling import retellers
from shoal.detector.raid_core import ActorPosts
from shoal.records.record import Message, encode
from shoal.records.table import Table
from tests.support.reporters import LURES

LURE, EACH = LURES["no link"], 12
REPORT = f"please ban them {LURE[:80]}..."


@pytest.mark.parametrize("seats", [1, 5])
@pytest.mark.parametrize(
    ("text", "lag_s", "are_regulars", "has_page", "are_out"),
    [
        (REPORT, 30, True, False, True),
        (REPORT, -30, True, False, False),
        (REPORT, 7200, True, False, False),
        (REPORT, 30, False, False, False),
        (REPORT, 30, True, True, False),
        (LURE, 30, True, False, False),
        (LURES["russian"], 30, True, False, False),
    ],
    ids=["report", "earlier", "much later", "outsiders", "own link", "nothing added", "other text"],
)
def test_only_regulars_who_follow_a_raid_and_add_words_retell_it(text, lag_s, are_regulars, has_page, are_out, seats):
    def on_seat(team):
        candidate = np.arange(team.seat, 2 * EACH, seats) // EACH
        rows, yes = np.arange(len(candidate)), np.ones(len(candidate), bool)
        table = Table.of([encode(Message(str(at), "", 0.0, "", (LURE, text)[of])) for at, of in enumerate(candidate)])
        second, at_home, once = 10_000 + lag_s * candidate, (candidate == 1) & are_regulars, np.ones_like(rows)
        of_posts = rows, rows.astype(np.uint64), yes, ~yes, tokens_of(table, rows, rows)
        posts = ActorPosts(2, candidate, once, 9 * at_home, second, second, at_home, *of_posts)
        return candidate[retellers(posts, yes & has_page, team)].tolist()

    assert [each for of_seat in run_team(seats, on_seat) for each in of_seat] == [1] * EACH * are_out
