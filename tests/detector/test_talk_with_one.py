"""People who share only the name of somebody whom they address are no group, though a crew may address somebody."""

import pytest

from tests.support.chat import Chat, best_f1, central, spread


def addressing(seed, people=6, lines=20, form="marlowe77:", text=None, rooms=1, turns=0):
    chat = Chat(users=600, seed=seed)
    crew = chat.newcomers(people, chat.rooms[0])
    waves = chat.turns(turns)
    for person in crew * lines:
        second = chat.random.choice(waves) + chat.random.uniform(0, 10) if turns else chat.any_time()
        words = text(chat) if text else [*chat.filler(), *chat.filler()]
        chat.say(person, second, [form, *words], chat.pick(chat.rooms[:rooms], 1)[0])
    for _ in range(50):
        chat.say("marlowe77", chat.any_time(), [f"{chat.pick(crew, 1)[0]}:", *chat.filler()], chat.rooms[0])
    return chat.table(), sorted(crew)


@pytest.mark.parametrize(
    ("seed", "people", "lines", "form"), [(0, 6, 20, "marlowe77:"), (1, 5, 16, "marlowe77,"), (2, 8, 25, "@marlowe77")]
)
def test_people_who_talk_with_one_person_are_no_group(seed, people, lines, form):
    table, _ = addressing(seed, people, lines, form)
    alone = central(table)
    assert not alone.groups and spread(table, 6)[0].rejected == alone.rejected


TAUNTS = [f"taunt{letter}" for letter in "abcdefghijkl"]
CREWS = {
    "share taunts": {"text": lambda chat: [*chat.pick(TAUNTS, 3), *chat.filler()]},
    "push a name": {"text": lambda chat: [*chat.filler(), "zorbcoin", *chat.filler()]},
    "send junk": {"text": lambda chat: chat.rare(5)},
    "follow from room to room": {"rooms": 5},
    "come in waves": {"turns": 6},
    "outpace any typist": {"lines": 200},
}


@pytest.mark.parametrize("crew", CREWS)
def test_accounts_that_address_one_person_are_a_group_if_they(crew):
    table, members = addressing(3, **CREWS[crew])
    assert [group.members for group in central(table).groups] == [members]


@pytest.mark.parametrize(
    ("form", "people", "lines", "rooms", "seconds"),
    [("www.zorbprizes.com,", 30, 6, 1, 899), ("@zorbsignals", 40, 8, 12, 899), ("@marlowe77", 200, 4, 1, 120)],
)
def test_spam_that_begins_like_an_address_is_a_group(form, people, lines, rooms, seconds):
    chat = Chat(users=600, seed=4)
    crew = chat.newcomers(people, chat.rooms[0])
    for place, person in [*enumerate(crew)] * lines:
        words = [form, *chat.filler(), *chat.filler()]
        chat.say(person, chat.random.uniform(0, seconds), words, chat.rooms[place % rooms])
    assert best_f1(set(crew), central(chat.table()).groups) >= 0.95


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a name with no sign of an address looks like one that is pushed"
)
def test_nor_are_people_who_only_name_one_person():
    assert not central(addressing(0, form="marlowe77")[0]).groups
