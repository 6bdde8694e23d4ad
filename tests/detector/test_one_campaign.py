"""One campaign is one group, with its own members and nobody else."""

import pytest

from tests.support.chat import Chat, central, spread


def post(chat, people, text, times=1, room=None):
    for person in people * times:
        chat.say(person, chat.any_time(), text(), room or chat.any_room())


def one_advert_once_each_all_period(chat):
    people, text = chat.newcomers(150), [*chat.rare(6), "https://stall.example"]
    post(chat, people, lambda: text)
    return [people]


def a_role_for_each_account_and_one_link(chat, shared="https://stall.example"):
    crews = [chat.newcomers(size) for size in (30, 12, 3, 3, 3)]
    for crew in crews:
        line = [*chat.rare(7), shared]
        post(chat, crew, lambda line=line: line, times=2)
    return [[person for crew in crews for person in crew]]


def several_lines_for_each_account_and_one_name(chat):
    people, name = chat.newcomers(40), chat.rare(1)
    lines = [" ".join(chat.rare(7) + name) for _ in range(4)]
    post(chat, people, lambda: chat.pick(lines, 1), times=2)
    return [people]


def two_pitches_and_one_link_in_half_of_the_messages(chat):
    crews = [chat.newcomers(20), chat.newcomers(20)]
    for crew in crews:
        line = chat.rare(8)
        post(chat, crew, lambda line=line: line)
        post(chat, crew, lambda line=line: [*line, "https://stall.example"])
    return [crews[0] + crews[1]]


def two_pitches_and_a_new_link_each_to_one_site(chat):
    crews = [chat.newcomers(20), chat.newcomers(20)]
    for crew in crews:
        line = chat.rare(8)
        post(chat, crew, lambda line=line: [*line, "https://{}.stall.example/invite/{}".format(*chat.rare(2))], times=3)
    return [crews[0] + crews[1]]


def one_asks_and_another_answers(chat):
    askers, sellers, question, answer = chat.newcomers(12), chat.newcomers(12), chat.rare(8), chat.rare(8)
    for number, (asker, seller) in enumerate(2 * list(zip(askers, sellers, strict=True))):
        chat.say(asker, second := chat.any_time(), question, f"#quiet{number}")
        chat.say(seller, second + 9, answer, f"#quiet{number}")
    return [askers + sellers]


def one_asks_and_another_answers_in_the_usual_rooms(chat):
    askers, sellers, question, answer = chat.newcomers(15), chat.newcomers(15), chat.rare(8), chat.rare(8)
    for asker, seller in 2 * list(zip(askers, sellers, strict=True)):
        chat.say(asker, second := chat.any_time(), question, room := chat.any_room())
        chat.say(seller, second + 9, answer, room)
    return [askers + sellers]


def two_adverts_in_the_same_rooms(chat):
    crews = [chat.newcomers(30), chat.newcomers(30)]
    for crew in crews:
        line = chat.rare(8)
        post(chat, crew, lambda line=line: line, times=2)
    return crews


def a_playbook_whose_lines_share_no_word(chat):
    people, lines = chat.newcomers(40), [" ".join(chat.rare(8)) for _ in range(14)]
    for person in people:
        for line in chat.pick(lines, 4):
            chat.say(person, chat.any_time(), [line], chat.any_room())
    return [people]


def two_campaigns_with_a_few_words_in_common(chat):
    crews, common = [chat.newcomers(120), chat.newcomers(30)], chat.rare(3)
    for crew in crews:
        name, words = chat.rare(1), chat.rare(9) + common
        post(chat, crew, lambda name=name, words=words: name + chat.pick(words, 8), times=3)
    return crews


def two_scripts_with_one_word_in_common_and_their_own_waves(chat):
    crews, common = [chat.newcomers(20), chat.newcomers(12)], chat.rare(1)
    for crew, first in zip(crews, (10, 40), strict=True):
        chat.lockstep(crew, chat.rare(5) + common, range(first, 880, 90), says=6, filler=0, room=chat.any_room())
    return crews


def bots_that_copy_somebody(chat):
    [author], bots, line = chat.newcomers(1, "#den", messages=8), chat.newcomers(20), chat.rare(3) + chat.filler(6)
    chat.say(author, 380, line)
    for bot in bots:
        chat.say(bot, chat.random.uniform(400, 420), line, "#den")
    return [bots]


def a_name_in_ever_new_sentences(chat):
    people, name = chat.newcomers(25), chat.rare(1)
    post(chat, people, lambda: name + chat.filler(8) + chat.filler(4))
    return [people]


def each_sweeps_the_rooms_at_a_time_of_their_own(chat):
    people, words = chat.chatters(7), chat.rare(3)
    for number, person in enumerate(people):
        for room in chat.pick(chat.rooms, 8):
            chat.say(person, 2 + 120 * number, words, room)
    return [people]


def visitors_who_fill_one_room_in_three_bursts(chat):
    people = chat.newcomers(16)
    chat.lockstep(people, chat.rare(9), 12 * chat.turns(3).tolist(), says=2, filler=8, room=chat.any_room())
    return [people]


def a_link_once_each_in_long_padding(chat):
    people = chat.newcomers(12)
    post(chat, people, lambda: ["https://stall.example", *chat.rare(80)])
    return [people]


def one_rare_word_a_message_in_one_room(chat):
    people = chat.newcomers(24)
    chat.lockstep(people, chat.rare(5), chat.turns(8), says=1, room=chat.any_room())
    return [people]


def two_turns_that_some_miss(chat):
    people, turns, words = chat.chatters(30), chat.turns(2), chat.rare(5)
    chat.lockstep(people[:26], words, turns[:1], says=3)
    chat.lockstep(people[4:], words, turns[1:], says=3)
    return [people]


def fewer_come_to_each_turn(chat):
    people, words = chat.chatters(30), chat.rare(5)
    for turn, present in zip(chat.turns(3), (30, 27, 12), strict=True):
        chat.lockstep(people[:present], words, [turn], says=2)
    return [people]


def one_text_with_its_words_broken_anywhere(chat):
    people, text = chat.newcomers(20), " ".join(["claim your free lantern tokens before midnight", *chat.rare(2)])
    post(chat, people[:12], lambda: [text])
    post(chat, people[12:], lambda: ["".join(letter + " " * (chat.random.random() < 0.25) for letter in text)])
    return [people]


def a_link_from_half_of_the_network(chat):
    people = chat.newcomers(1500)
    post(chat, people, lambda: ["https://stall.example"], times=3)
    return [people]


@pytest.mark.parametrize(
    "campaign",
    [
        one_advert_once_each_all_period,
        a_role_for_each_account_and_one_link,
        several_lines_for_each_account_and_one_name,
        two_pitches_and_one_link_in_half_of_the_messages,
        two_pitches_and_a_new_link_each_to_one_site,
        one_asks_and_another_answers,
        one_asks_and_another_answers_in_the_usual_rooms,
        two_adverts_in_the_same_rooms,
        a_playbook_whose_lines_share_no_word,
        two_campaigns_with_a_few_words_in_common,
        two_scripts_with_one_word_in_common_and_their_own_waves,
        bots_that_copy_somebody,
        a_name_in_ever_new_sentences,
        each_sweeps_the_rooms_at_a_time_of_their_own,
        visitors_who_fill_one_room_in_three_bursts,
        a_link_once_each_in_long_padding,
        one_rare_word_a_message_in_one_room,
        fewer_come_to_each_turn,
        two_turns_that_some_miss,
        one_text_with_its_words_broken_anywhere,
        a_link_from_half_of_the_network,
    ],
)
def test_each_campaign_is_exactly_one_group(campaign, seed):
    chat = Chat(users=1200, seed=seed)
    crews = campaign(chat)
    assert sorted(group.members for group in central(chat.table()).groups) == sorted(map(sorted, crews))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="No count tells a name from a word of another language.")
def test_roles_that_share_only_a_name_are_one_group():
    chat = Chat(users=1200, seed=0)
    [crew] = a_role_for_each_account_and_one_link(chat, shared="quorvex")
    assert [group.members for group in central(chat.table()).groups] == [sorted(crew)]


def test_a_crowd_is_rejected_with_reasons_and_no_names_on_any_number_of_seats(seed):
    chat = Chat(users=1200, seed=seed)
    for person in chat.newcomers(20):
        for room in chat.pick(chat.rooms, 4):
            chat.say(person, chat.any_time(), [f"<@{person}>", "has joined the channel"], room)
    a_role_for_each_account_and_one_link(chat)
    table = chat.table()
    findings = central(table)
    [group] = findings.groups
    assert group.probability > 0.9
    assert group.reasons
    [notices] = [one for one in findings.rejected if "joined" in one.keywords]
    assert notices.size == 20
    assert notices.probability < 0.1
    assert any("name their own sender" in reason for reason in notices.reasons)
    on_seats = spread(table, 21)[0]
    assert (on_seats.groups, on_seats.rejected) == (findings.groups, findings.rejected)
