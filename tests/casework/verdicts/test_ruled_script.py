"""Who has posted a ruled script as its core does."""

import random
from types import SimpleNamespace

import pytest

from shoal.casework.verdicts.script import behaviours, script_of
from shoal.records.keywords import keywords

LINK = "https://coins.example/win"
LINE = f"this is not a scam, claim free coins {LINK}"


def said(user, text, room="#stage", ts=100.0):
    return SimpleNamespace(user=user, text=text, room=room, ts=ts)


def script_from(*texts, marked=LINE):
    """Each member posts one of the texts, and says something else."""
    posts = [said(f"bot{number}", text) for number, text in enumerate(texts)]
    return script_of(keywords(marked), [*posts, *(said(each.user, "look at that", "#idle") for each in posts)])


@pytest.mark.parametrize(
    ("text", "fits"),
    [
        (LINE, True),
        (LINE.upper().replace("WIN", "win"), True),
        (LINE.replace("free", "FR\u200bEE").replace("claim", "cl\u0430im"), True),
        (f"{LINE} lol", False),
        (f"mods {LINE}", False),
        (f"{LINE} look at that", False),
        (f"@mod {LINE}", False),
        (f"{LINE} 🤡", False),
        (f"{LINE} 骗子", False),
        (f"{LINE} L", False),
        (f"{LINE} 911", False),
        (f"> {LINE}", False),
        (f'"{LINE}"', False),
        (f"{LINE} ???", False),
        (LINE.replace("not ", ""), False),
        (LINE.replace("this is", "is this"), False),
        (LINE.replace("coins.example", "coins[.]example"), False),
        (LINE.replace("coins.example", "c0ins.example"), False),
        (LINE.replace("/win", "/report"), False),
        (LINK, False),
        (f"{LINE} {LINE}", False),
        ("", False),
    ],
)
def test_a_fixed_text_is_matched_in_any_disguise_and_with_nothing_added(text, fits):
    assert script_from(*[LINE] * 8).fits(text) == fits


def test_quoters_who_were_ruled_on_by_mistake_lend_it_no_word():
    script = script_from(*[LINE] * 20, *[f"> {LINE} lol"] * 2)
    assert script.fits(LINE) and not script.fits(f"{LINE} lol") and not script.fits(f"> {LINE}")


def test_it_varies_only_what_the_core_varies():
    script = script_from(*(f"{LINE}/{number}x{number} {number * 7919}" for number in range(1, 9)))
    assert script.fits(f"{LINE}/77x77 31337") and not script.fits(f"{LINE}/77x77 scam")
    assert not script.fits(LINE.replace("coins.example", "other.example") + "/77x77 31337")

    rng, pool = random.Random(1), ["moon", "rocket", "pump", "gains", "buy", "hold"]
    texts = [" ".join([*rng.sample(pool, 4), LINK]) for _ in range(60)]
    script = script_from(*texts[:20], marked=" ".join([*pool, LINK]))
    assert all(map(script.fits, texts[20:]))
    assert not any(map(script.fits, [f"moon {LINK}", f"{texts[0]} lol", f"moon rocket pump scam {LINK}", "moon buy"]))


def test_a_link_in_many_wordings_is_matched_in_those_that_two_members_used():
    wordings = [
        f"{words} {LINK}" for words in ("free coins!", "get rich today", "wow, it works", "hurry up", "my gift")
    ]
    script = script_from(*wordings[:4] * 2, wordings[4], *[f"{wordings[0]} lol"] * 2, marked=LINK)
    assert list(map(script.fits, wordings)) == [True] * 4 + [False]
    assert not any(map(script.fits, [LINK, "", f"{wordings[0]} lol", f"> {wordings[1]}", f"get coins {LINK}"]))


def test_a_group_that_shares_no_text_has_no_script():
    assert script_from(*(f"{LINK} {word}" for word in ["ape", "bee", "cow", "doe", "eel", "fox", "gnu", "hen"])) is None
    assert script_from(LINE, LINE) is None
    assert script_of([], [said(f"bot{number}", "good game") for number in range(8)]) is None


@pytest.mark.parametrize(
    ("other", "room", "is_objection"),
    [
        ("good morning", "#stage", True),
        ("good morning", "#raided", True),
        ("good morning", "#elsewhere", False),
        (f"beware of {LINK}", "#elsewhere", True),
        ("they say claim free coins", "#elsewhere", True),
        (LINE, "#elsewhere", False),
    ],
)
def test_anything_else_in_the_raids_rooms_or_about_it_speaks_against_a_ban(other, room, is_objection):
    seen = behaviours(script_from(*[LINE] * 8), [said("pat", other, room, 5.0), said("pat", LINE)], ["#raided"])
    assert seen["pat"].objection_at == (5.0 if is_objection else None) and 100.0 in seen["pat"].posted_at


def test_another_group_has_the_script_only_by_its_very_link_or_several_words():
    script = script_from(*(f"look https://videos.example/watch/{word}" for word in "abcdefgh"), marked="look")
    assert script.fits("look https://videos.example/watch/z") and not script.marks_out(["look", "videos.example/x"])
    assert all(map(script_from(*[LINE] * 8).marks_out, (["coins.example/win"], ["claim", "free", "coins", "now"])))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing tells a side line from the script")
def test_a_line_that_the_core_posts_on_the_side_of_its_link_is_not_its_script():
    scam, raffle = (
        "claim your free gift https://gifts.example/claim",
        "entering weekly raffle https://raffle.example/in",
    )
    texts = [scam] * 10 + [raffle] * 3
    posts = [said(f"bot{n}", text) for n in range(20) for text in texts]
    script = script_of([*keywords(scam), *keywords(raffle)], posts)
    assert script.fits(scam) and not script.fits(raffle) and not script.marks_out(keywords(raffle))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing tells a side line from the script")
def test_nor_is_a_side_line_with_no_link():
    scam, greeting = "claim your free gift https://gifts.example/claim", "good morning lovely gardeners"
    posts = [said(f"bot{n}", text) for n in range(20) for text in [scam] * 10 + [greeting] * 3]
    assert not script_of([*keywords(scam), *keywords(greeting)], posts).marks_out(keywords(greeting))
