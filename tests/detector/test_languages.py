"""Crews are not joined by a common word of a language that nobody else in the range speaks."""

import itertools
import random
import tomllib
from pathlib import Path

import pytest

from tests.detector.test_long_range import group, sizes
from tests.detector.test_own_evidence import members, post
from tests.support.chat import Chat

ADVERTS = tomllib.loads(Path(__file__).with_name("adverts.toml").read_text("utf-8"))


def assert_apart(texts, size=16):
    chat = Chat(users=100, seed=0)
    crews = [post(chat, text, size, [50 + 800 * at // len(texts)] * 3) for at, text in enumerate(texts)]
    assert members(chat) == sorted(crews), texts


def in_turns(scripts):
    return [[group(range(10 * part, 10 * part + 10), words, part)] for part, words in enumerate(scripts)]


@pytest.mark.parametrize("language", ADVERTS)
def test_adverts_with_loan_words_and_brands_stay_apart(language):
    for texts in [*itertools.combinations(ADVERTS[language], 2), ADVERTS[language]]:
        assert_apart(texts)


def test_many_crews_stay_apart_though_each_is_a_small_part_of_all_who_say_the_word():
    assert_apart([*ADVERTS["German"], "Heisse Singles und Dates finden", "Uhren und Taschen reduziert"])


def test_one_flood_is_not_the_ordinary_talk_of_another():
    assert_apart(["jetzt kostenlos spielen", "Kredit kostenlos anfragen"], size=400)


@pytest.mark.parametrize(
    "texts",
    [
        ["jetzt hier kostenlos Spiele laden", "jetzt hier kostenlos Kredit anfragen"],
        ["Get your free skins today, kostenlos", "We have the best loans for students, kostenlos"],
        [
            "Verdopple deine Münzen diese Woche und komm vorbei",
            "Gleich beginnt unsere Lernrunde mit Kaffee und Kuchen",
            "Sofort Kredit ohne Schufa und Zinsen beim Testsieger",
            "Edle Uhren und Taschen heute stark reduziert kaufen",
            "Heisse Frauen aus der Nachbarschaft suchen und finden",
        ],
    ],
    ids=["most of their words", "a foreign word in English texts", "one word in five long texts"],
)
def test_adverts_that_look_like_the_roles_of_one_campaign_stay_apart(texts):
    assert_apart(texts)


@pytest.mark.parametrize(
    "scripts",
    [
        ("jetzt kostenlos spielen", "jetzt kostenlos Kredit anfragen"),
        ("quorvex", "have you tried quorvex"),
        ("click here free games download", "click here free loan request"),
        ("das ist auch für dich Spiele laden", "das ist auch für dich Kredit anfragen"),
        ("skins gratis para", "casino bonus gratis para"),
        ("бесплатно", "Steam skins бесплатно"),
        ("pour les gamers", "crédit rapide pour les étudiants"),
        ("hemen şimdi için tıkla", "hemen şimdi için casino bonus"),
    ],
)
def test_crews_of_different_hours_stay_apart(scripts):
    assert sizes([], in_turns(scripts)) == [10, 10]


@pytest.mark.parametrize(
    "scripts",
    [
        ("quorvex", "quorvex"),
        ("jetzt kostenlos spielen", "jetzt kostenlos spielen"),
        ("stall.example/go", "jetzt spielen stall.example/go"),
    ],
)
def test_crews_of_different_hours_are_joined_by_a_script_or_a_link(scripts):
    assert sizes([], in_turns(scripts)) == [20]


@pytest.mark.parametrize("seed", range(30))
def test_no_group_holds_two_crews_whose_texts_share_only_some_unknown_words(seed):
    draw, chat, crews = random.Random(seed), Chat(users=100, seed=seed), []
    shared, acts, gap = chat.rare(draw.randint(1, 4)), draw.randint(1, 3), draw.choice([0, 160])
    for at in range(draw.choice([2, 3, 5])):
        words = shared + chat.rare(draw.choice([2, 3, 4, 7, 12]))
        text = " ".join(draw.sample(words, len(words)))
        crews.append(set(post(chat, text, draw.choice([8, 16, 30, 100]), [50 + gap * at] * acts)))
    groups = members(chat)
    assert groups
    assert all(any(crew.issuperset(group) for crew in crews) for group in groups)


def test_a_small_crew_that_says_a_campaigns_name_neither_joins_nor_hides_it(seed):
    chat = Chat(users=1200, seed=seed)
    people = chat.newcomers(80)
    for person in people * 2:
        chat.say(person, chat.any_time(), ["quorvex", *chat.filler(8), *chat.filler(4)], chat.any_room())
    crew = post(chat, "Edle Uhren quorvex Taschen heute stark reduziert", 8, [300] * 3)
    assert members(chat) == sorted([sorted(people), crew])
