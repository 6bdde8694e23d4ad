"""Campaigns and innocent crowds that the generator does not make, each written into ordinary chat."""

import numpy as np
import pytest

from tests.support.chat import Chat, best_f1, central, spread


def one_flood_of_one_word(chat):
    people, word, room = chat.newcomers(10), chat.rare(1), chat.any_room()
    for person, times in zip(people, (1, 1, 1, 2, 2, 2, 3, 3, 4, 4), strict=True):
        for _ in range(times):
            chat.say(person, 200 + chat.random.uniform(0, 90), word, room)
    return [people]


def a_flood_after_some_small_talk(chat):
    room, text = chat.any_room(), chat.rare(4) + chat.filler(6)
    people = chat.newcomers(20, room, messages=3)
    for person in people * 3:
        chat.say(person, 400 + chat.random.uniform(0, 20), text)
    return [people]


def a_dozen_accounts_flooding_in_turn(chat):
    people, text, room = chat.newcomers(12), chat.rare(2) + chat.filler(8), chat.any_room()
    for at, person in enumerate(people * 4):
        chat.say(person, 200 + 6 * at, text, room)
    return [people]


def five_accounts_that_say_hello_and_flood_until_banned(chat):
    people, text, room = chat.newcomers(5), chat.rare(6), chat.any_room()
    for person, times in zip(people, (2, 3, 5, 8, 11), strict=True):
        chat.say(person, chat.random.uniform(0, 500), chat.filler(5), room)
        for _ in range(times):
            chat.say(person, 500 + chat.random.uniform(0, 60), text, room)
    return [people]


def one_text_once_each_from_new_accounts(chat):
    people, text = chat.newcomers(30), chat.rare(5) + chat.filler(4)
    for person in people:
        chat.say(person, chat.any_time(), text, chat.any_room())
    return [people]


def one_link_in_ordinary_sentences(chat):
    people = chat.chatters(25)
    for person in people * 8:
        chat.say(person, chat.any_time(), ["https://example.org/prize", *chat.filler()], chat.any_room())
    return [people]


def a_new_hashtag_in_every_wave(chat):
    people = chat.chatters(25)
    for turn in chat.turns(6):
        chat.lockstep(people, chat.rare(1), [turn], says=1, turnout=0.85)
    return [people]


def a_minority_of_one_rooms_regulars(chat):
    people = chat.newcomers(120, "#den", messages=10)[:20]
    chat.lockstep(people, chat.rare(8), chat.turns(6))
    return [people]


def riding_on_the_news(chat):
    people, words = chat.chatters(30), chat.rare(6)
    for stranger in chat.chatters(200):
        chat.say(stranger, 100 + chat.random.exponential(120), chat.pick(words, 3) + chat.filler(4))
    chat.lockstep(people, words, chat.turns(7))
    return [people]


def two_groups_with_half_their_members_in_common(chat):
    people = chat.chatters(45)
    for crew in people[:30], people[15:]:
        chat.lockstep(crew, chat.rare(8), chat.turns(6), turnout=0.85)
    return [people[:30], people[15:]]


def two_groups_with_the_same_words_and_two_turns_in_common(chat):
    crews, words, turns = [chat.chatters(30), chat.chatters(20)], chat.rare(8), np.arange(35, 900, 90)
    chat.lockstep(crews[0], words, turns[:6])
    chat.lockstep(crews[1], words, turns[4:])
    return crews


def members_who_always_go_in_the_same_order(chat):
    people, words = chat.chatters(24), chat.rare(6)
    for turn in range(30, 800, 150):
        for place, person in enumerate(people):
            chat.say(person, turn + 3 * place, chat.pick(words, 4) + chat.filler(4))
    return [people]


def a_third_of_the_network(chat):
    people = chat.chatters(400)
    chat.lockstep(people, chat.rare(8), chat.turns(6))
    return [people]


def news_that_some_keep_mentioning(chat):
    words = chat.rare(6)
    for person in chat.chatters(400):
        for _ in range(1 + chat.random.poisson(chat.random.lognormal(-0.3, 1.2))):
            chat.say(person, 100 + chat.random.exponential(150), chat.pick(words, 3) + chat.filler(3))


def a_pasted_headline(chat):
    text = chat.rare(5) + chat.filler(3)
    for person in chat.chatters(200):
        chat.say(person, 400 + chat.random.exponential(50), text)


def happy_new_year(chat):
    for person in chat.chatters(300):
        chat.say(person, 600 + chat.random.exponential(8), ["happy", "new", "year"])


def a_room_that_cheers_every_goal(chat):
    chat.lockstep(chat.newcomers(120, "#match", messages=8), chat.rare(4), chat.turns(8), says=1, filler=0, turnout=0.9)


def a_room_that_chants(chat):
    chat.lockstep(chat.newcomers(120, "#match", messages=8), chat.rare(6), chat.turns(8), says=3, filler=0, turnout=0.6)


def a_help_desk(chat):
    helper = chat.rare(1)
    for person in chat.newcomers(25, "#help", messages=1) * 4:
        chat.say(person, chat.random.uniform(300, 500), helper + chat.filler(8))


def regulars_who_quote_a_lure_to_report_it(chat):
    [spammer], lure = chat.newcomers(1, "#den"), [*chat.rare(8), "https://stall.example"]
    chat.say(spammer, 300, lure)
    for person in chat.newcomers(40, "#den", messages=5)[:9]:
        chat.say(person, chat.random.uniform(305, 380), [">", *lure, "\n", *chat.filler(3)])


def notices_of_joining_that_name_nobody(chat):
    for person in chat.newcomers(40, chat.any_room()):
        chat.say(person, chat.any_time(), ["Joined the server by invite link."])


def speakers_of_another_language(chat):
    words, shares = np.array(chat.rare(3000)), 1 / np.arange(3, 3003)
    for person in chat.newcomers(100) * 10:
        chat.say(person, chat.any_time(), chat.random.choice(words, 8, p=shares / shares.sum()))


def a_relay_that_flushes_every_minute(chat):
    for person in chat.newcomers(100):
        for _ in range(chat.random.poisson(chat.random.lognormal(2.5, 0.8))):
            chat.say(person, chat.any_time() // 60 * 60 + 17, chat.filler())


@pytest.mark.parametrize(
    "campaign",
    [
        one_flood_of_one_word,
        a_flood_after_some_small_talk,
        a_dozen_accounts_flooding_in_turn,
        five_accounts_that_say_hello_and_flood_until_banned,
        one_text_once_each_from_new_accounts,
        one_link_in_ordinary_sentences,
        a_new_hashtag_in_every_wave,
        a_minority_of_one_rooms_regulars,
        riding_on_the_news,
        two_groups_with_half_their_members_in_common,
        two_groups_with_the_same_words_and_two_turns_in_common,
        members_who_always_go_in_the_same_order,
        a_third_of_the_network,
    ],
)
def test_a_campaign_is_found(campaign, seed):
    chat = Chat(users=1200, seed=seed)
    crews = campaign(chat)
    groups = central(chat.table()).groups
    assert min(best_f1(crew, groups) for crew in crews) >= 0.9
    assert len(groups) == len(crews)


@pytest.mark.parametrize(
    "crowd",
    [
        news_that_some_keep_mentioning,
        a_pasted_headline,
        happy_new_year,
        a_room_that_cheers_every_goal,
        a_room_that_chants,
        a_help_desk,
        regulars_who_quote_a_lure_to_report_it,
        notices_of_joining_that_name_nobody,
        speakers_of_another_language,
        a_relay_that_flushes_every_minute,
    ],
)
def test_a_crowd_is_not_a_group(crowd, seed):
    chat = Chat(users=1200, seed=seed)
    crowd(chat)
    assert central(chat.table()).groups == []


@pytest.mark.parametrize(
    ("sizes", "ours", "theirs"),
    [
        ((30, 30), (2, 6, 14, 16, 21, 29), (3, 7, 13, 18, 21, 28)),
        ((30, 30), (0, 2, 8, 15, 17, 23, 29), (2, 7, 15, 18, 22, 29)),
        ((6, 6), (3, 9, 17, 18, 24), (0, 7, 9, 16, 18, 24, 29)),
        ((50, 12), (3, 8, 13, 15, 20, 26), (3, 5, 13, 15, 19, 24)),
    ],
    ids=["neighbouring turns", "half their turns in common", "both small", "one small"],
)
def test_two_groups_with_the_same_words_stay_apart(sizes, ours, theirs, seed):
    chat = Chat(users=1200, seed=seed)
    crews, words = [chat.chatters(size) for size in sizes], chat.rare(5)
    for crew, bins in zip(crews, (ours, theirs), strict=True):
        chat.lockstep(crew, words, 30 * np.array(bins) + 5, says=3)
    table = chat.table()
    groups = central(table).groups
    assert sorted(group.members for group in groups) == sorted(map(sorted, crews))
    assert spread(table, 3)[0].groups == groups


def test_members_who_join_late_stay_in_their_group(seed):
    chat = Chat(users=1200, seed=seed)
    people, words, turns = chat.chatters(100), chat.rare(6), np.arange(35, 900, 120)
    chat.lockstep(people[:88], words, turns[:3], turnout=0.95)
    chat.lockstep(people, words, turns[3:], turnout=0.95)
    assert [group.members for group in central(chat.table()).groups] == [sorted(people)]


@pytest.mark.parametrize(
    ("second", "strangers", "floods"),
    [(0, 0, 0), (889, 0, 0), (450, 0, 1), (889, 10, 1)],
    ids=["cut by the start", "cut by the end", "not cut", "with other people"],
)
def test_a_wave_that_the_range_cuts_is_not_a_second_group(second, strangers, floods, seed):
    chat = Chat(users=1200, seed=seed)
    people = chat.newcomers(60)
    for turn in range(100, 800, 160):
        chat.lockstep(people, chat.rare(8), [turn], says=8, filler=0)
    chat.lockstep(people[:12] + chat.newcomers(strangers), chat.rare(8), [second], says=8, filler=0)
    group, *others = central(chat.table()).groups
    assert (group.members, group.pattern) == (sorted(people), "lockstep")
    assert [other.pattern for other in others] == ["flood"] * floods
