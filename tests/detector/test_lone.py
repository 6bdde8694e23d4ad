"""An account that sends one lure to very many rooms has a row of its own, and is no group."""

import pytest

from shoal.collectives.threads import run_team
from shoal.refresh.work.examine import examine
from shoal.windows.settings import Settings
from tests.support.chat import PERIOD, START
from tests.support.fact_scenes import holdings_of, result_of, scene_of

LURE = "your parcel is held, pay at https://parcel.example/fee"


@pytest.fixture(scope="module")
def chat():
    return scene_of(users=400).records()


def sent(user, rooms, text=lambda _: LURE, tags=lambda _: []):
    """Ten seconds into the period, and then one room after another."""
    fields = ({"ts": START + 10 + 800 * n / rooms, "text": text(n), "tags": tags(n)} for n in range(rooms))
    return [{"id": f"{user}{n}", "room": f"dm:{user}:{n}", "user": user} | each for n, each in enumerate(fields)]


def rows(result):
    return [(each.members, *each.reasons) for each in result.surges if each.kind == "lone"]


def test_a_row_has_all_who_sent_its_lure_and_counts_past_the_caps_on_loud_senders(chat):
    others = sent("ann", 60, lambda n: f"dear number{n} see win.example"), sent("bob", 70, lambda _: "see win.example")
    records = [*chat, *sent("pest", 1000), *others[0], *others[1]]
    result = result_of(records)
    assert not result.groups and result.capped.left_out
    assert rows(result) == [
        (["pest"], "The account sent the same link to 1,000 rooms."),
        (["ann", "bob"], "Each account sent the same link to 60 to 70 rooms."),
    ]
    pest, pair = result.surges
    assert (pest.keywords[0], pest.rooms[0], pest.start, pest.size) == (
        "parcel.example/fee",
        "dm:pest:0",
        START + 10,
        1,
    )
    assert pair.keywords == ["win.example", "see"]
    assert result_of(records, 5).surges == result.surges


def test_a_text_or_a_picture_is_a_lure_too(chat):
    text = sent("ann", 50, lambda _: "write to me for a fine offer")
    picture = sent("bob", 50, lambda _: "", lambda _: ["image:1", "net:1"])
    assert rows(result_of([*chat, *text, *picture])) == [
        (["ann"], "The account sent the same text to 50 rooms."),
        (["bob"], "The account sent the same picture or file to 50 rooms."),
    ]


def test_two_accounts_that_post_in_the_same_rooms_at_the_same_times_have_rows_with_different_ids(chat):
    pest = sent("pest", 60)
    reply = [each | {"id": f"re{each['id']}", "user": "guard", "text": "see rules.example"} for each in pest]
    assert len({each.id for each in result_of([*chat, *pest, *reply]).surges}) == 2


def test_being_in_many_rooms_is_not_enough(chat):
    feed = sent("feed", 90, lambda n: f"story number{n} is at news.example/{n}")
    gallery = sent("gallery", 90, lambda _: "", lambda n: [f"image:{n}", "net:1"])
    repeated = [each | {"room": "#one"} for each in sent("parrot", 90)]
    greeter, nearly = sent("greeter", 90, lambda _: "good morning"), sent("nearly", 49, lambda _: "see near.example")
    assert rows(result_of([*chat, *feed, *gallery, *repeated, *greeter, *nearly])) == []


def test_members_of_a_group_get_no_row(chat):
    result = result_of([*chat, *(each for n in range(8) for each in sent(f"bot{n}", 60))])
    assert len(result.groups) == 1 and rows(result) == []


@pytest.mark.parametrize(("limits", "found"), [((10, 10), 2), ((0, 0), 0), ((10, 25), 1), ((10, 0), 0)])
def test_the_limit_can_be_set_and_the_strictest_of_the_seats_holds(chat, limits, found):
    holdings = holdings_of([*chat, *sent("ann", 20), *sent("bob", 30, lambda _: "see win.example")], 2)
    settings = [Settings(lanes=2, lone_rooms=limit) for limit in limits]
    result = run_team(2, lambda team: examine(holdings[team.seat], PERIOD, settings[team.seat], team))[0]
    assert (len(rows(result)), result.lone_rooms) == (found, limits[1])
