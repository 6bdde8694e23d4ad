import numpy as np
import pytest

from shoal.collectives.team import Team
from shoal.collectives.threads import run_team
from shoal.detector.long import words
from shoal.detector.long.keys import sites_of, spelt_keys
from shoal.detector.long.summary import MOST_KEYS, MOST_ROOMS, HourSummary, summarize
from shoal.detector.long.words import WordTable, WordUsers, word_table
from shoal.records.record import Message, encode
from shoal.records.table import Table
from shoal.traffic.days.chat import DaysOfChat
from tests.support.days import share_of, small_town, table_of


@pytest.fixture(scope="module")
def hour():
    return table_of(DaysOfChat.of(small_town(users=400, pace=3000, days=1 / 24)))


def known_in(table):
    return word_table([WordUsers.of(table)], Team.solo())


def said(*lines):
    return Table.of([encode(Message(user, str(at), ts, room, text)) for at, (user, ts, room, text) in enumerate(lines)])


def rows(summary):
    visits = [
        (summary.names[user], *rest) for user, *rest in zip(*(each.tolist() for each in summary.visits), strict=True)
    ]
    keys = [(*visits[visit], *rest) for visit, *rest in zip(*(each.tolist() for each in summary.keys), strict=True)]
    return sorted(visits + keys)


def test_every_seat_gets_the_table_of_a_central_run(hour):
    def sit(team):
        own = hour.take(share_of(hour.names, team)[hour.user])
        return word_table([WordUsers.of(own.take(own.user % 2 == half)) for half in (0, 1)], team).encode()

    assert set(run_team(5, sit)) == {known_in(hour).encode()}


def test_a_full_table_keeps_the_commonest_words(hour, monkeypatch):
    whole = known_in(hour)
    monkeypatch.setattr(words, "MOST_WORDS", 500)
    cut = known_in(hour)
    assert 100 < len(cut.words) <= 500
    assert np.array_equal(cut.words, whole.words[whole.levels >= cut.levels.min()])


def test_a_users_rows_depend_only_on_their_own_messages(hour):
    known = WordTable.decode(known_in(hour).encode())
    whole = HourSummary.decode(summarize(hour, known).encode())
    kept = np.arange(len(hour.names)) % 3 == 0
    shuffled = hour.take(np.random.default_rng(0).permutation(np.flatnonzero(kept[hour.user])))
    assert rows(summarize(shuffled, known)) == rows(whole.of_people(kept))
    assert np.bincount(whole.visits.user[whole.keys.visit]).max() == MOST_KEYS


def test_a_dropped_line_outlasts_a_long_talk():
    talk = [("ann", 30.0 * at, "#home", f"word{at}x and thing{at}y are what we talk of") for at in range(100)]
    table = said(*talk, ("ann", 900.0, "#far", "try zorblax at https://zorblax.example/go"))
    spelt = spelt_keys("try zorblax at https://zorblax.example/go")
    kept = [spelt[key][0] for key in summarize(table, known_in(table)).keys.key.tolist() if key in spelt]
    assert {"zorblax", "zorblax.example/go"} <= set(kept)


def test_one_user_in_countless_rooms_leaves_a_bounded_summary():
    table = said(*(("bot", float(at), f"#{at}", f"line{at}x") for at in range(1000)))
    summary = summarize(table, known_in(table))
    assert (len(summary.visits.room), len(summary.keys.key)) == (MOST_ROOMS, MOST_KEYS)


@pytest.mark.parametrize("texts", [[], [""], ["..."], ["a b c"]])
def test_an_hour_with_next_to_no_words(texts):
    table = said(*(("ann", 1.0, "#a", text) for text in texts))
    assert len(HourSummary.decode(summarize(table, known_in(table)).encode()).visits.room) == len(texts)


@pytest.mark.parametrize(
    ("link", "sites"),
    [
        ("shop.example/a", ["shop.example"]),
        ("u7.shop12.co.uk/a", ["u7.shop12.co.uk", "shop12.co.uk", "shop * .co.uk"]),
        ("github.com/someone/thing", ["github.com/someone", "github.com"]),
        ("t.me/somebody", ["t.me"]),
        ("10.1.2.3/a", ["10.1.2.3"]),
        ("word", []),
    ],
)
def test_the_sites_of_a_link(link, sites):
    assert sites_of(link) == sites
