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


SCAM, OTHER_DOMAIN = (f"claim your free gift https://{site}.example/claim" for site in ("gifts", "presents"))
RAFFLE, GREETING = "entering weekly raffle https://raffle.example/in", "good morning lovely gardeners"


def has_posted(core, texts):
    """Each of the `core` is one ruled member's texts."""
    posts = [said(f"bot{number}", text) for number, own in enumerate(core) for text in own]
    script = script_of(sorted({word for each in posts for word in keywords(each.text)}), posts)
    seen = behaviours(script, [said("pat", text) for text in texts])["pat"]
    return bool(seen.posted_at) and seen.objection_at is None


@pytest.mark.parametrize("side", [RAFFLE, GREETING, "your free weekly raffle is open for you all"])
@pytest.mark.parametrize("scam", [SCAM, "message me for cheap pills today"])
@pytest.mark.parametrize("joiners", [4, 6, 20])
def test_whoever_posts_only_the_cores_side_line_has_not_posted_its_script(scam, side, joiners):
    core = [[scam, *[side] * 30]] * joiners + [[scam]] * (20 - joiners)
    assert not has_posted(core, [side] * 3) and has_posted(core, [scam, side])
    assert has_posted(core, [scam]) == (joiners < 20)


def test_nor_where_the_core_mixes_the_words_of_its_scam():
    rng, words = random.Random(0), ["cheap", "pills", "casino", "bonus", "crypto", "signals", "loans", "followers"]
    core = [[*(" ".join(rng.sample(words, 5)) for _ in range(10)), GREETING] for _ in range(20)]
    assert not has_posted(core, [GREETING]) and has_posted(core, [GREETING, " ".join(words[:5])])


def test_one_line_is_enough_where_the_core_changes_only_its_link_or_each_member_has_one():
    assert all(has_posted([[SCAM, OTHER_DOMAIN]] * 20, [text]) for text in (SCAM, OTHER_DOMAIN))
    assert all(has_posted([[SCAM], [RAFFLE], [GREETING]] * 7, [text]) for text in (SCAM, RAFFLE, GREETING))


@pytest.mark.parametrize("others", [5, 10])
def test_a_side_line_is_not_the_script_although_the_scam_has_two_wordings(others):
    reworded = "crypto wallet payout today https://gifts.example/claim"
    core = [[reworded, RAFFLE]] * others + [[SCAM, RAFFLE]] * (20 - others)
    assert not has_posted(core, [RAFFLE] * 3)
    assert has_posted(core, [SCAM, RAFFLE]) and has_posted(core, [reworded, RAFFLE])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no line is a staple, so any one is enough")
def test_nor_if_the_side_line_has_two_wordings_too():
    reworded, joining = "crypto wallet payout today https://gifts.example/claim", "count me among tonight's players"
    assert not has_posted([[reworded, RAFFLE]] * 10 + [[SCAM, joining]] * 10, [RAFFLE] * 3)
