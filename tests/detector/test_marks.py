"""Nobody is a member on plain words alone, and only accounts that bear a group's marks count towards its five."""

import itertools
import random

import pytest

from shoal.collectives.team import Team
from shoal.detector.long.raw import detect_long
from shoal.records.question import Question
from shoal.records.record import Message, encode
from shoal.records.table import Table
from tests.support.chat import START, Chat, central, spread
from tests.support.reporters import ordinary_chat

LURE = "Your account will be suspended, confirm your password at https://lantern.example/login"
FOREIGN_LURE = "Dein Konto wird gesperrt, bitte Passwort eingeben unter https://lantern.example/login"


def members(chat):
    return [group.members for group in central(chat.table()).groups]


def regulars_say(chat, words, people=6, times=4, lines=2):
    """In sentences of their own, and in their own rooms."""
    for person in chat.newcomers(people, messages=lines) * times:
        chat.say(person, chat.random.uniform(100, 700), [*chat.filler(), words, *chat.filler()])


def crew_posts(chat, text, size, times, span=(100, 700)):
    crew = chat.newcomers(size)
    for person in crew * times:
        chat.say(person, chat.random.uniform(*span), [text], chat.any_room())
    return sorted(crew)


@pytest.mark.parametrize(
    ("lure", "words"),
    [(LURE, "account"), (LURE, "confirm password"), (FOREIGN_LURE, "Konto")],
    ids=["word", "two", "foreign"],
)
@pytest.mark.parametrize(("spammers", "times"), [(4, 40), (3, 15), (6, 15)])
def test_people_who_use_a_word_of_a_lure_neither_join_its_senders_nor_make_up_their_five(
    lure, words, spammers, times, seed
):
    chat = Chat(users=300, seed=seed)
    regulars_say(chat, words)
    crew = crew_posts(chat, lure, spammers, times)
    assert members(chat) == ([crew] if spammers >= 5 else [])


@pytest.mark.parametrize(("word", "people", "times"), [("wallet", 6, 3), ("pancake", 10, 4), ("guitar", 20, 8)])
def test_people_who_each_repeat_a_plain_word_that_nobody_else_says_are_no_group(word, people, times, seed):
    chat = Chat(users=300, seed=seed)
    regulars_say(chat, word, people, times, lines=0)
    assert not members(chat)


def test_a_few_people_who_now_and_then_say_nothing_but_a_plain_word_are_no_group(seed):
    chat = Chat(users=300, seed=seed)
    crew_posts(chat, "wallet", 6, 4)
    assert not members(chat)


@pytest.mark.parametrize(
    ("text", "size", "span"),
    [("spam", 40, (300, 330)), ("you are a loser", 12, (100, 700)), ("cheap followers here", 12, (100, 700))],
)
def test_a_flood_or_a_whole_line_of_plain_words_is_a_mark(text, size, span, seed):
    chat = Chat(users=300, seed=seed)
    crew = crew_posts(chat, text, size, 5, span)
    assert members(chat) == [crew]


def test_sharp_waves_are_a_mark_even_with_one_plain_word(seed):
    chat = Chat(users=300, seed=seed)
    crew = chat.newcomers(12, messages=2)
    for turn, person in itertools.product(chat.turns(6), crew):
        chat.say(person, turn + chat.random.uniform(0, 5), ["wallet", *chat.filler(6)], chat.any_room())
    assert members(chat) == [sorted(crew)]


def test_a_team_leaves_out_the_same_people():
    chat = Chat(users=300, seed=0)
    regulars_say(chat, "account")
    crew_posts(chat, LURE, 6, 15)
    assert spread(chat.table(), 5)[0].groups == central(chat.table()).groups


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="They do just what accounts that drop a name do.")
def test_many_people_who_repeat_a_foreign_word_of_a_quiet_lure_are_no_group():
    chat = Chat(users=300, seed=0)
    regulars_say(chat, "Konto", people=20, times=6, lines=0)
    crew_posts(chat, FOREIGN_LURE, 4, 5)
    assert not members(chat)


@pytest.mark.parametrize("word", ["wallet", "pancake"])
def test_people_who_each_repeat_a_plain_word_are_no_group_in_a_long_result(word):
    draw, talk = random.Random(0), list(ordinary_chat(21600))
    for number in range(24):
        other, ts = draw.choice(talk), START + draw.uniform(0, 21000)
        talk.append(Message(f"person{number % 6}", f"p{number}", ts, other.room, f"{other.text} {word}"))
    assert not detect_long(Table.of(list(map(encode, talk))), Question(START, START + 21600), Team.solo(), set()).groups
