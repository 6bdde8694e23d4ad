"""Those who report, quote or mock a raid are not its members in any kind of result, and no raider hides among them."""

import numpy as np
import pytest

from shoal.collectives.threads import run_team
from shoal.detector.long import quoting
from shoal.detector.long.raw import detect_long
from shoal.detector.long_range import detect_in_range
from shoal.records.question import Question
from shoal.records.record import stable_hashes
from tests.support.chat import START, Chat, central
from tests.support.reporters import LURES, Raid, ordinary_chat, raided

KINDS = {"period": (900, detect_in_range), "query": (3600, detect_in_range), "long": (6 * 3600, detect_long)}
each_kind = pytest.mark.parametrize("kind", KINDS)


def reported(kind, raid, seed, seats=1):
    """The groups, and the bots."""
    seconds, detect = KINDS[kind]
    table, bots, _ = raided(ordinary_chat(seconds), raid, START + seconds // 1800 * 900, seed)
    seat, question = (stable_hashes(table.names) % np.uint64(seats))[table.user], Question(START, START + seconds)
    return run_team(seats, lambda team: detect(table.take(seat == team.seat), question, team, set()))[0].groups, bots


def assert_only_the_raid_is_reported(kind, raid, seed=0):
    groups, bots = reported(kind, raid, seed)
    assert [set(group.members) for group in groups] == [bots]


@each_kind
@pytest.mark.parametrize("scene", range(16))
def test_from_one_to_fifty_reporters_are_left_out_and_the_raid_is_whole(kind, scene):
    assert_only_the_raid_is_reported(kind, Raid.drawn(scene), scene)


@each_kind
@pytest.mark.parametrize("dress", ["quoted", "padded", "half padded"])
@pytest.mark.parametrize(("posts", "chat"), [(1, 0), (2, 8), (5, 8)])
def test_raiders_cannot_hide_as_reporters(kind, dress, posts, chat):
    assert_only_the_raid_is_reported(kind, Raid("short", 40, posts, chat, reporters=0, dress=dress))


@each_kind
def test_those_who_report_a_padded_raid_that_repeats_itself_are_left_out(kind):
    assert_only_the_raid_is_reported(kind, Raid("short", 40, 5, 0, reporters=20, dress="padded"))


@each_kind
def test_the_same_people_are_left_out_on_any_number_of_seats(kind):
    raid = Raid("long", 20, 1, 8, reporters=20)
    assert reported(kind, raid, 0, seats=7) == reported(kind, raid, 0)


@each_kind
def test_those_who_report_raiders_who_chat_and_pad_a_single_post_are_left_out(kind):
    assert_only_the_raid_is_reported(kind, Raid("short", 40, 1, 8, reporters=20, dress="padded"))


@pytest.mark.parametrize("posts", [1, 2])
def test_four_raiders_who_pad_what_the_rest_send_bare_are_members(posts):
    assert_only_the_raid_is_reported("period", Raid("short", 9, posts, 0, reporters=0, dress="half padded"))


def test_a_long_result_leaves_out_more_quoters_than_its_sample_holds(monkeypatch):
    monkeypatch.setattr(quoting, "DOUBTED_READ", 12)
    assert_only_the_raid_is_reported("long", raid := Raid("short", 40, 1, 0, reporters=50))
    assert reported("long", raid, 0, seats=3) == reported("long", raid, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="They do just what a second script's accounts do.")
def test_people_who_say_nothing_but_one_and_the_same_warning_are_left_out():
    chat = Chat(users=600, seed=0)
    bots, reporters = (chat.newcomers(count, chat.rooms[0]) for count in (30, 6))
    for place, person in enumerate(bots + reporters):
        chat.say(person, 100 + 4 * place, ["this is a scam" * (person in reporters), LURES["short"]])
    assert [group.members for group in central(chat.table()).groups] == [sorted(bots)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A summary keeps only a few of a padded post's keys.")
def test_a_long_result_has_the_whole_of_a_half_padded_raid_with_no_link():
    assert_only_the_raid_is_reported("long", Raid("no link", 20, 2, 0, reporters=20, dress="half padded"))
