"""The detector's known errors beside floods and raids. Each test says what should happen."""

from itertools import cycle, islice

import numpy as np
import pytest

from shoal.collectives.team import Team
from shoal.detector.detect import detect
from shoal.records.question import Question
from shoal.records.record import Message, encode
from shoal.records.table import Table
from tests.support.bystanders import START, scene
from tests.support.chat import central
from tests.support.crowded import Crowded
from tests.test_known_issues import known

LINK = "https://tradevault.example/go"
LINES = (
    "this room now belongs to the vorplax army",
    "your admins are crying in the corner",
    "leave now or vorplax will find your house",
    "closed by order of the high council",
)


def ordinary():
    table = scene(2, 3000, 900).table
    return [table.message(row) for row in range(len(table))]


def posting(users, texts, room):
    """Each of the `users` posts the next of the `texts`, all within one minute."""
    times = START + 400 + np.random.default_rng(len(users)).uniform(0, 60, len(users))
    return [Message(user, f"{ts}", ts, room, text) for user, ts, text in zip(users, times.tolist(), cycle(texts))]


def members(messages):
    groups = detect(Table.of(list(map(encode, messages))), Question(START, START + 900), Team.solo()).groups
    return {member for group in groups for member in group.members}


@pytest.mark.parametrize("raid", [0, 120])
@pytest.mark.parametrize("asking", [5, 8, 12, 14, 30])
def test_newcomers_who_all_ask_one_question_during_a_raid_are_no_raiders(asking, raid):
    talk, raiders, newcomers = ordinary(), [f"raider{n}" for n in range(raid)], [f"newcomer{n}" for n in range(asking)]
    asked = posting(newcomers, ["hello, can somebody help me"], talk[0].room)
    assert members(talk + posting(raiders, LINES, talk[0].room) + asked).isdisjoint(newcomers)


@pytest.mark.parametrize("text", ["buy cheap stuff now", LINK, LINES[0]])
def test_strangers_who_each_send_more_than_a_stock_phrase_are_still_a_group(text):
    talk, strangers = ordinary(), [f"stranger{n}" for n in range(30)]
    assert members(talk + posting(strangers, [text], talk[0].room)) == set(strangers)


@known("They do just what the accounts of a flood do, and only the sentence's meaning differs.")
def test_newcomers_who_all_paste_one_long_question_are_no_group():
    talk, newcomers = ordinary(), [f"newcomer{n}" for n in range(30)]
    assert not members(talk + posting(newcomers, ["hello, can somebody please help me to find the talk"], talk[0].room))


@known("Regulars who paste one warning with a flood's link look like stolen accounts that spread it.")
def test_regulars_who_paste_one_warning_are_in_no_group():
    talk, flooders = ordinary(), [f"flooder{n}" for n in range(400)]
    regulars = list(islice(dict.fromkeys(each.user for each in talk), 12))
    warnings = posting(regulars, [f"do not click {LINK} it is a scam", f"is {LINK} legit? I lost my account"], "#ops")
    flood = posting(flooders * 2, [f"free skins for everyone at {LINK} hurry"], "#ops")
    assert members(talk + flood + warnings).isdisjoint(regulars)


@known("Beside talk that comes in one rush, even posts look like waves, and some members post mostly between those.")
def test_a_crew_that_posts_evenly_beside_a_rush_of_talk_is_found_whole():
    crowded = Crowded(seed=0, messages=6000)
    crowded.add_crew(50, 10, words=2, in_waves=False)
    assert [group.members for group in central(crowded.table()).groups] == [sorted(crowded.crews[0])]
