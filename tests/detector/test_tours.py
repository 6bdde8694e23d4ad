"""Accounts that stage one talk in room after room, and the innocent people who also repeat a line in many rooms."""

import pytest

from tests.support.chat import Chat, central, spread

SCRIPT = (
    "my laptop keeps freezing, any ideas",
    "mine did too until I had it cleaned remotely",
    "who did that for you",
    "the people at https://fixit.example",
    "they mended my printer as well",
    "is it expensive",
    "not at all",
)


def stage(chat, cast, rooms, lines=SCRIPT, start=None):
    starts = chat.random.permutation(len(rooms)) * 750 / len(rooms) + chat.random.uniform(0, 40, len(rooms))
    for room, second in zip(rooms, starts if start is None else [start] * len(rooms), strict=True):
        for person, line in zip(cast, lines, strict=True):
            chat.say(person, second := second + chat.random.uniform(3, 15), [line], room)


def members(chat):
    return sorted(group.members for group in central(chat.table()).groups)


def test_two_casts_in_the_same_rooms_are_two_groups_on_any_number_of_seats(seed):
    chat = Chat(users=1200, seed=seed)
    casts, rooms = [chat.newcomers(7), chat.newcomers(7)], chat.pick(chat.rooms, 8)
    stage(chat, casts[0], rooms)
    stage(chat, casts[1], rooms, [" ".join(chat.rare(6)) for _ in SCRIPT])
    assert members(chat) == sorted(map(sorted, casts))
    assert spread(chat.table(), 19)[0].groups == central(chat.table()).groups


def test_a_moderator_who_answers_each_talk_and_a_lone_advertiser_are_no_members(seed):
    chat = Chat(users=1200, seed=seed)
    cast, moderator, [lone] = chat.newcomers(7), chat.newcomers(1, messages=20), chat.newcomers(1)
    stage(chat, cast + moderator, rooms := chat.pick(chat.rooms, 8), [*SCRIPT, "no adverts here please"])
    for room in rooms:
        chat.say(lone, chat.any_time(), ["selling my old bicycle, ask me"], room)
    assert members(chat) == [sorted(cast)]


@pytest.mark.parametrize("how", [{"start": 300}, {"lines": ["has joined"] * 7}], ids=["a bridge", "notices"])
def test_a_talk_that_is_mirrored_and_friends_who_move_together_are_no_cast(how, seed):
    chat = Chat(users=1200, seed=seed)
    stage(chat, chat.newcomers(7), chat.pick(chat.rooms, 6), **how)
    assert not [group for group in central(chat.table()).groups if not group.keywords]
