"""Groups that a crowd, or another group, nearly hides."""

import itertools

import numpy as np

from tests.support.chat import Chat, best_f1, central, spread


def members_found(chat):
    table = chat.table()
    groups = central(table).groups
    assert spread(table, 3)[0].groups == groups
    return sorted(group.members for group in groups)


def speak_at(chat, people, moments):
    for second, person in itertools.product(moments, people):
        chat.say(person, second + chat.random.uniform(0, 3), chat.filler())


def test_a_phrase_is_not_swamped_by_those_who_repeat_its_words_alone(seed):
    chat = Chat(users=8000, seed=seed)
    people, words = chat.chatters(7), chat.rare(5)
    for word in words:
        for person in chat.pick(sorted(chat.home), 500):
            for _ in range(chat.random.geometric(0.33)):
                chat.say(person, chat.any_time(), [word, *chat.filler(2)])
    chat.lockstep(people, words, chat.turns(8))
    assert members_found(chat) == [sorted(people)]


def test_a_few_who_share_only_their_moments_stand_out_from_spells_of_talk(seed):
    chat = Chat(users=10_000, seed=seed)
    people = chat.newcomers(9, messages=4)
    speak_at(chat, people, chat.turns(14))
    assert members_found(chat) == [sorted(people)]


def test_talkative_members_who_keep_every_moment_are_members(seed):
    chat = Chat(users=1200, seed=seed)
    people = chat.newcomers(20, messages=5) + chat.newcomers(10, messages=90)
    speak_at(chat, people, chat.turns(14))
    assert members_found(chat) == [sorted(people)]


def test_a_group_whose_moments_lie_within_one_spell_is_found(seed):
    chat = Chat(users=1200, seed=seed)
    people = chat.chatters(20)
    speak_at(chat, people, np.arange(300, 500, 20))
    assert best_f1(people, central(chat.table()).groups) >= 0.8


def test_two_groups_with_the_same_words_and_bins_are_parted_by_their_seconds(seed):
    chat = Chat(users=1200, seed=seed)
    crews, words, bins = [chat.chatters(6), chat.chatters(6)], chat.rare(5), np.arange(60, 900, 150)
    goes_second = np.array([0, 1, 1, 0, 1, 0])
    chat.lockstep(crews[0], words, bins + 19 * goes_second, says=3)
    chat.lockstep(crews[1], words, bins + 19 * (1 - goes_second), says=3)
    assert members_found(chat) == sorted(map(sorted, crews))


def test_two_squads_that_keep_their_order_within_a_bin_are_one_group(seed):
    chat = Chat(users=1200, seed=seed)
    people, words, bins = chat.chatters(12), chat.rare(5), np.arange(60, 900, 150)
    chat.lockstep(people[:6], words, bins, says=3)
    chat.lockstep(people[6:], words, bins + 19, says=3)
    assert members_found(chat) == [sorted(people)]


def test_lone_bots_whose_lines_hold_a_texts_common_words_do_not_join_its_group(seed):
    chat = Chat(users=3000, seed=seed)
    common = [word for word, share in chat.ordinary_words().items() if 0.004 < share < 0.012]
    people, texts = chat.newcomers(12), [chat.pick(common, 4) for _ in range(5)]
    for turn, text in zip(chat.turns(5), texts, strict=True):
        chat.lockstep(people, chat.rare(4) + text, [turn], says=8, filler=0)
    for bot in chat.newcomers(8):
        line = chat.pick(sorted(set().union(*texts)), 4) + chat.rare(1)
        for _ in range(12):
            chat.say(bot, chat.any_time(), line)
    assert members_found(chat) == [sorted(people)]


def test_two_groups_are_parted_when_the_usual_leader_once_falls_just_behind(seed):
    chat = Chat(users=1200, seed=seed)
    crews, words, turns = [chat.chatters(30), chat.chatters(30)], chat.rare(5), np.arange(62, 900, 150)
    chat.lockstep(crews[0], words, turns, says=3)
    chat.lockstep(crews[1], words, turns + np.array([16, 35, 30, 36, 21, -2]), says=3)
    assert members_found(chat) == sorted(map(sorted, crews))


def test_a_group_is_not_parted_by_two_turns_that_lie_across_a_bins_end(seed):
    chat = Chat(users=1200, seed=seed)
    people, words = chat.chatters(16), chat.rare(5)
    halves = (116, 248, 416, 545, 695, 845), (124, 246, 424, 545, 695, 845)
    for half, seconds in zip((people[:8], people[8:]), halves, strict=True):
        for second, person in itertools.product(seconds, half):
            chat.say(person, second, chat.pick(words, 3) + chat.filler(4))
    assert members_found(chat) == [sorted(people)]
