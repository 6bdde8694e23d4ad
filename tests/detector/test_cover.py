"""A flood is found whole, however many lines and spellings it has, and with nobody else."""

import random

import pytest

from tests.support.chat import Chat, central, spread

JEERS = (
    "pack up your tent and leave",
    "this channel belongs to the geese",
    "nobody wants your soggy biscuits",
    "honk honk the flock has landed",
    "moderators cannot stop a single goose",
    "close the stream already",
    "worst broadcast since television began",
    "we shall return every evening",
)
ADVERTS = (
    "get quorvexcoin today",
    "everyone come to chatvilla tonight",
    "open vault-rewards.example",
    "lowest prices on rare skins at https://skinbarn.example",
    "collect a free giftcrate before noon",
    "lonely hearts wait at datenest.example",
    "real viewers and subscribers from boostpanel",
    "triple your savings with starledger this week",
)


def spelled(line, way):
    """The line with its longest word as it is, or changed in one of three ways that get past a filter."""
    word = max(line.split(), key=len)
    if "." in word:
        host = word.removeprefix("https://")
        ways = host.replace(".", " . ") + " (remove the spaces)", host.replace(".", " dot "), host.replace(".", " ,")
    else:
        ways = f"{word[:3]} {word[3:]}", word + word[-1] * 2 + "z", f"x{word}"
    return line.replace(word, (word, *ways)[way])


def flood(chat, accounts, lines, spellings=1, *, rooms, posts=(1, 2, 3), seconds=30):
    """Each account keeps to one spelling, and draws each post from the lines."""
    crew = chat.newcomers(accounts)
    for place, person in enumerate(crew):
        for _ in range(chat.random.choice(posts)):
            text = spelled(*chat.pick(lines, 1), place % spellings)
            chat.say(person, 300 + chat.random.uniform(0, seconds), [text], *chat.pick(rooms, 1))
    return set(crew)


def reported(chat):
    return [set(group.members) for group in central(chat.table()).groups]


def quiet_room(chat):
    """It has four regulars, and three strangers who each say something of their own while it is raided."""
    chat.newcomers(4, "#quiet", messages=4)
    for person in chat.newcomers(3, "#quiet"):
        chat.say(person, chat.random.uniform(300, 330), chat.filler())
    return ["#quiet"]


@pytest.mark.parametrize("line", ADVERTS[:4])
@pytest.mark.parametrize(("accounts", "spellings"), [(40, 2), (120, 4)])
def test_no_spelling_of_a_flood_displaces_the_others(line, accounts, spellings, seed):
    chat = Chat(users=300, seed=seed)
    crew = flood(chat, accounts, [line], spellings, rooms=chat.rooms, posts=(1, 1, 2))
    assert set().union(*reported(chat)) == crew


@pytest.mark.parametrize(
    "texts",
    [
        ("buy glimmercoin now", "buy glimmer coin now"),
        ("cheap tickets for you at https://seatbarn.example", "cheap tickets for you at seatbarn . example (no gaps)"),
    ],
)
def test_two_spellings_in_one_burst_are_one_group(texts, seed):
    chat = Chat(users=300, seed=seed)
    crews = [flood(chat, 30, [text], rooms=chat.rooms, posts=(1, 1, 2)) for text in texts]
    assert reported(chat) == [crews[0] | crews[1]]
    assert spread(chat.table(), 3)[0].groups == central(chat.table()).groups


def test_floods_that_differ_in_a_word_stay_apart_unless_they_come_in_step(seed):
    chat = Chat(users=300, seed=seed)
    each = ("buy glimmercoin now", 20), ("buy glimmer coin now", 500)
    crews = [flood(chat, 30, [text], rooms=chat.rooms, posts=(1, 1, 2), seconds=seconds) for text, seconds in each]
    assert sorted(map(sorted, reported(chat))) == sorted(map(sorted, crews))


@pytest.mark.parametrize("lines", [2, 5, 8])
def test_a_raid_of_several_lines_is_one_group(lines, seed):
    chat = Chat(users=300, seed=seed)
    crew = flood(chat, 300, JEERS[:lines], rooms=quiet_room(chat))
    assert reported(chat) == [crew]


def test_regulars_who_chant_back_at_a_raid_are_not_one_of_its_lines(seed):
    chat = Chat(users=300, seed=seed)
    crew = flood(chat, 200, JEERS[:4], rooms=quiet_room(chat))
    for person in chat.newcomers(15, "#quiet", messages=8):
        chat.say(person, chat.random.uniform(305, 335), ["stay calm everybody and report them"])
    assert reported(chat) == [crew]


def test_strangers_who_only_enter_a_draw_during_a_raid_are_not_one_of_its_lines(seed):
    chat = Chat(users=300, seed=seed)
    crew = flood(chat, 200, JEERS[:4], rooms=quiet_room(chat), posts=(2, 3, 4))
    flood(chat, 60, ["!enter"], rooms=["#quiet"], posts=[1])
    assert reported(chat) == [crew]


@pytest.mark.parametrize("posts", [[1], [1, 2, 3]], ids=["once", "mixing"])
def test_a_few_newcomers_who_ask_one_question_during_a_raid_are_not_one_of_its_lines(posts, seed):
    chat = Chat(users=300, seed=seed)
    flood(chat, 300, JEERS[:4], rooms=quiet_room(chat), posts=posts)
    newcomers = flood(chat, 8, ["hello, can somebody help me"], rooms=["#quiet"], posts=[1])
    assert newcomers.isdisjoint(set().union(*reported(chat)))


def test_what_a_crew_leaves_of_a_candidate_is_judged_without_it(seed):
    """The regulars share two words with the crew that no dictionary has."""
    chat = Chat(users=300, seed=seed)
    crew = flood(chat, 6, ["sua encomenda foi retida pague hoje"], rooms=chat.rooms, posts=[30], seconds=500)
    for person in chat.newcomers(30, messages=12) * 3:
        chat.say(person, chat.any_time(), [*chat.filler(), "encomenda hoje", *chat.filler()])
    assert reported(chat) == [crew]


def test_a_team_finds_the_same_raids_and_remainders():
    chat = Chat(users=300, seed=0)
    raid = flood(chat, 300, JEERS[:5], rooms=quiet_room(chat))
    spelt = flood(chat, 120, ADVERTS[3:4], 4, rooms=chat.rooms, posts=(1, 1, 2), seconds=100)
    groups = central(chat.table()).groups
    assert sorted(group.members for group in groups) == sorted(map(sorted, (raid, spelt)))
    assert spread(chat.table(), 3)[0].groups == groups == spread(chat.table(), 7)[0].groups


@pytest.mark.parametrize("lines", range(1, 9))
@pytest.mark.parametrize("share", [0.1, 0.3, 0.6, 0.8, 0.95])
def test_a_flood_of_any_size_lines_and_spellings_is_found_whole_with_nobody_else(share, lines):
    """Each size meets every number of lines, and each number of spellings twice."""
    draw = random.Random(f"{share} {lines}")
    chat = Chat(users=300, seed=lines)
    chat.records = draw.sample(chat.records, {0.8: 1500, 0.95: 500}.get(share, 2500))
    accounts, spellings = round(len(chat.records) * share / (1 - share) / 2), 1 + (lines + round(10 * share)) % 4
    script, rooms = draw.sample(draw.choice([JEERS, ADVERTS]), lines), draw.choice([chat.rooms, chat.rooms[:1]])
    crew = flood(chat, accounts, script, spellings, rooms=rooms, seconds=draw.choice([30, 100]))
    assert set().union(*reported(chat)) == crew
