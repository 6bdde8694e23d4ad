"""What makes a member, and what joins two groups: neither a common word, nor being in the same place at one time."""

import itertools

import pytest

from shoal.collectives.team import Team
from shoal.detector.long_range import detect_in_range
from shoal.records.question import Question
from shoal.records.record import decode
from tests.support.bystanders import DAY_S, scene
from tests.support.chat import START, Chat, central, spread
from tests.support.reporters import ANSWERS

ADVERT = "Double your coins this week {} our signals group {}"
NOTICE = "We start a study sprint of 25 minutes soon, {} us {}"


def post(chat, text, size=16, waves=(100,), rooms=None):
    crew = chat.newcomers(size)
    for wave, person in itertools.product(waves, crew):
        chat.say(person, wave + chat.random.uniform(0, 20), [text], chat.pick(rooms or chat.rooms, 1)[0])
    return sorted(crew)


def members(chat):
    return sorted(group.members for group in central(chat.table()).groups)


@pytest.mark.parametrize(
    ("word", "links"),
    [
        ("join", ("https://signals.example/go", "https://sprint.example/today")),
        ("join", ("", "")),
        ("\N{FIRE}", ("", "")),
        ("mitmachen", ("https://signals.example/go", "https://sprint.example/today")),
        ("", ("https://t.me/signals", "https://t.me/sprint")),
    ],
    ids=["a word and two sites", "a word", "an emoji", "a foreign word and two sites", "a host for everybody"],
)
def test_two_scripts_are_not_joined_by_something_common(word, links, seed):
    chat = Chat(users=100, seed=seed)
    crews = [
        post(chat, text.format(word, link), waves=[start] * 3)
        for text, link, start in zip((ADVERT, NOTICE), links, (100, 600), strict=True)
    ]
    assert members(chat) == sorted(crews)


@pytest.mark.parametrize(("shared", "are_joined"), [("quorvex.example", True), ("quorvex", False), ("sasa", False)])
def test_two_scripts_are_joined_by_a_link_but_not_by_what_may_be_a_name_or_a_foreign_word(shared, are_joined, seed):
    chat = Chat(users=100, seed=seed)
    crews = [post(chat, text.format(shared, ""), waves=[at] * 3) for text, at in ((ADVERT, 100), (NOTICE, 600))]
    assert members(chat) == ([sorted(crews[0] + crews[1])] if are_joined else sorted(crews))


def test_two_scripts_are_not_joined_by_a_word_that_others_say_now_and_then(seed):
    chat = Chat(users=100, seed=seed)
    crews = [post(chat, text.format("auch", ""), 40, [at] * 3) for text, at in ((ADVERT, 100), (NOTICE, 600))]
    for person in chat.chatters(15):
        chat.say(person, chat.any_time(), ["auch", *chat.filler()])
    assert members(chat) == sorted(crews)


@pytest.mark.parametrize("users", [100, 3000])
@pytest.mark.parametrize(
    "texts",
    [
        (
            "Verdopple deine Münzen diese Woche, jetzt mitmachen",
            "Gleich beginnt unsere Lernrunde, bitte alle mitmachen",
        ),
        ("Удвой свои монеты за неделю бесплатно", "Скоро начнём учебный марафон, приходите бесплатно"),
        ("Verdopple deine Münzen diese Woche und komm mit", "Gleich beginnt unsere Lernrunde mit Kaffee und Kuchen"),
    ],
    ids=["German", "Russian", "two words"],
)
def test_two_scripts_are_not_joined_by_a_word_of_a_language_that_nobody_else_speaks(texts, users, seed):
    chat = Chat(users=users, seed=seed)
    crews = [post(chat, text, waves=[start] * 3) for text, start in zip(texts, (100, 600), strict=True)]
    assert members(chat) == sorted(crews)


LINE = "does anyone know why the harbour ferry was cancelled this morning"


@pytest.mark.parametrize("warmed_up", [False, True])
def test_the_author_of_a_line_that_a_crew_copies_is_no_member(warmed_up, seed):
    chat = Chat(users=600, seed=seed)
    [author], room = chat.newcomers(1, messages=12), chat.any_room()
    chat.say(author, 95, [LINE], room)
    chat.say(author, 105, ["the harbour ferry was cancelled", *chat.filler()], room)
    crew = post(chat, f"{LINE} https://ferry.example/news" if warmed_up else LINE, 30)
    for person in crew * warmed_up:
        chat.say(person, chat.random.uniform(0, 90), chat.filler(), chat.any_room())
    assert members(chat) == [crew]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="They did just what each of the crew did.")
def test_the_author_of_a_copied_line_who_says_nothing_else_is_no_member():
    chat = Chat(users=600, seed=0)
    chat.say(*chat.newcomers(1), 95, [LINE])
    crew = post(chat, LINE, 30)
    assert members(chat) == [crew]


@pytest.mark.parametrize(("lines", "span_s"), [(1, 30), (8, 30), (1, 580), (8, 580)])
def test_raiders_who_chat_in_the_room_and_pad_what_a_few_send_bare_are_members(lines, span_s, seed):
    chat = Chat(users=600, seed=seed)
    crew, text = chat.newcomers(45), ADVERT.format("in", "https://signals.example/go")
    for place, person in enumerate(crew):
        for _ in range(lines):
            chat.say(person, chat.random.uniform(0, 290), chat.filler())
        chat.say(person, chat.random.uniform(300, 300 + span_s), [text, *chat.rare(3 * (place >= 6))])
    assert members(chat) == [sorted(crew)]


@pytest.mark.parametrize(
    ("size", "span_s", "padding"), [(12, 20, "random"), (12, 20, "ordinary"), (12, 400, "random"), (3, 400, "random")]
)
def test_a_later_wave_that_pads_the_text_is_in_the_raid_and_its_reporters_are_not(size, span_s, padding, seed):
    chat = Chat(users=600, seed=seed)
    text, room = ADVERT.format("in", "https://signals.example/go"), chat.any_room()
    first, later = post(chat, text, 20, rooms=[room]), chat.newcomers(size, room)
    for person in later:
        added = chat.rare(4) if padding == "random" else chat.filler(4) + chat.rare(1)
        chat.say(person, chat.random.uniform(400, 400 + span_s), [text, *added])
    for person in chat.newcomers(8, room, messages=12):
        chat.say(person, chat.random.uniform(405, 460), ["mods, who keeps posting this?", text])
    assert members(chat) == [sorted(first + later)]


LIKE_REPORTERS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="They do just what reporters do.")


@pytest.mark.parametrize(
    "padding",
    [
        lambda chat: chat.rare(4),
        lambda chat: chat.rare(1),
        lambda chat: chat.rare(chat.random.integers(3, 9)),
        pytest.param(Chat.filler, marks=LIKE_REPORTERS),
    ],
    ids=["four words", "one word", "some words", "a line of chat"],
)
def test_regulars_accounts_that_pad_the_text_after_the_raid_are_members(padding):
    chat = Chat(users=600, seed=0)
    text, room = ADVERT.format("in", "https://signals.example/go"), chat.any_room()
    first, later = post(chat, text, 20, rooms=[room]), chat.newcomers(8, room, messages=12)
    for person in later:
        chat.say(person, chat.random.uniform(130, 300), [text, *padding(chat)])
    assert members(chat) == [sorted(first + later)]


@pytest.mark.parametrize("span_s", [20, 600])
def test_regulars_who_take_a_lure_to_the_moderators_room_are_no_members(span_s, seed):
    chat = Chat(users=600, seed=seed)
    crew, text = chat.newcomers(30), ADVERT.format("in", "https://signals.example/go")
    for person in crew:
        chat.say(person, chat.random.uniform(100, 100 + span_s), [text])
    for person in chat.newcomers(12, messages=12):
        chat.say(person, chat.random.uniform(130, 130 + span_s), ["please ban whoever posts", text], "#moderators")
    assert members(chat) == [sorted(crew)]


def test_somebody_who_quotes_a_crew_to_answer_it_is_no_member(seed):
    chat = Chat(users=600, seed=seed)
    crew = post(chat, text := ADVERT.format("in", "https://signals.example/go"), 30)
    for person, answer in zip(chat.newcomers(2), ("is this a scam?", "please ban them"), strict=True):
        chat.say(person, 115, [f"> {text}\n{answer}"], chat.any_room())
    assert members(chat) == [crew]
    assert spread(chat.table(), 5)[0].groups == central(chat.table()).groups


def test_somebody_who_warns_of_a_bare_link_in_a_sentence_is_no_member(seed):
    chat = Chat(users=600, seed=seed)
    crew = post(chat, link := "https://signals.example/go", 40, (100, 400))
    for person in crew[::2] * 8:
        chat.say(person, chat.any_time(), chat.filler(), chat.any_room())
    for person, wave in itertools.product(chat.newcomers(2, messages=2), (115, 415)):
        chat.say(person, wave, ["nobody open", link, *chat.filler(6)], chat.any_room())
    assert members(chat) == [crew]
    assert spread(chat.table(), 5)[0].groups == central(chat.table()).groups


def test_a_talker_who_posts_a_crews_text_as_often_as_it_does_is_a_member(seed):
    chat = Chat(users=600, seed=seed)
    crew = post(chat, text := ADVERT.format("in", "https://signals.example/go"), 30, waves := (100, 400, 700))
    [talker] = chat.newcomers(1, messages=30)
    for wave in waves:
        chat.say(talker, wave + 10, [text], chat.any_room())
    assert members(chat) == [sorted([*crew, talker])]


def test_two_crews_that_spray_the_rooms_at_one_time_stay_apart(seed):
    chat = Chat(users=100, seed=seed)
    chat.records, chat.rooms = [], [f"#r{at}" for at in range(20)]
    for person, room in zip(chat.chatters(80) * 20, itertools.cycle(chat.rooms), strict=False):
        chat.say(person, chat.any_time(), chat.filler(), room)
    texts = ADVERT.format("in", "https://signals.example/go"), NOTICE.format("with", "https://sprint.example/today")
    crews = [post(chat, text, 30) for text in texts]
    assert members(chat) == sorted(crews)


@pytest.mark.parametrize("seconds", [60, 900])
def test_crews_that_hit_the_same_rooms_once_at_one_time_stay_apart(seconds, seed):
    chat = Chat(users=600, seed=seed)
    crews = [chat.newcomers(12) for _ in range(3)]
    for crew in crews:
        text = chat.rare(6)
        for place, person in enumerate(crew):
            chat.say(person, 10 + 2 * place, text, f"#stop{place}")
    table = chat.table()
    groups = central(table.take(table.ts < START + seconds), Question(START, START + seconds)).groups
    assert sorted(group.members for group in groups) == sorted(map(sorted, crews))


@pytest.mark.parametrize(("within_s", "messages", "are_a_group"), [(3, 1, True), (400, 1, False), (600, 4, False)])
def test_over_days_the_same_seconds_make_a_group_and_the_same_minutes_do_not(within_s, messages, are_a_group, seed):
    chat = scene(seed, 2500, 3 * DAY_S, gathering=(within_s, messages))
    groups = detect_in_range(chat.table, chat.question, Team.solo()).groups
    assert [set(group.members) for group in groups] == (chat.crews if are_a_group else [])


def test_over_days_the_same_minutes_make_a_group_of_accounts_that_post_in_another_room_each_time(seed):
    chat = scene(seed, 2500, 3 * DAY_S, gathering=(400, 1), roaming=True)
    assert [
        set(group.members) for group in detect_in_range(chat.table, chat.question, Team.solo()).groups
    ] == chat.crews


@pytest.mark.parametrize("padded", [False, True])
def test_a_flood_changes_nothing_about_the_groups_beside_it(padded, seed):
    chat = Chat(users=100, seed=seed)
    post(chat, NOTICE.format("with", "https://sprint.example/today"), 8, (200, 500))
    [alone] = central(chat.table()).groups
    bots = chat.newcomers(3 * len(chat.records))
    for bot in bots:
        chat.say(bot, chat.random.uniform(400, 420), [ADVERT.format("with", "https://a.example"), *chat.rare(padded)])
    flood, beside = central(chat.table()).groups
    assert flood.members == sorted(bots)
    assert (beside.members, beside.score, beside.reasons) == (alone.members, alone.score, alone.reasons)
    assert (beside.messages, beside.timeline) == (alone.messages, alone.timeline)


def test_a_flood_makes_no_conversation_of_the_rest_of_its_room(seed):
    chat = Chat(users=100, seed=seed)
    ordinary, chat.records = list(map(decode, chat.records)), []
    for person in chat.chatters(80) * 10:
        chat.say(person, chat.any_time(), ordinary[chat.random.integers(len(ordinary))].text.split(), "#hall")
    question = Question(START, START + 900, ("#hall",))
    before = [group.members for group in detect_in_range(chat.table(), question, Team.solo()).groups]
    bots = post(chat, ADVERT.format("with", "https://a.example"), 3000, (100, 500), ["#hall"])
    after = [group.members for group in detect_in_range(chat.table(), question, Team.solo()).groups]
    assert after == [bots, *before]


def test_a_crowd_that_drowns_its_room_is_a_conversation_and_accuses_nobody(seed):
    chat = Chat(users=100, seed=seed)
    chat.records, crowd = [], chat.newcomers(3000, "#hall")
    for person in chat.chatters(80) * 10:
        chat.say(person, chat.any_time(), chat.filler(), "#hall")
    for person in crowd:
        chat.say(person, chat.any_time(), [person, "has joined the room"])
    findings = spread(chat.table(), 3, Question(START, START + 900, ("#hall",)))[0]
    assert {group.pattern for group in findings.groups} == {"conversation"}
    assert findings.groups[0].members == sorted(crowd) and findings.groups[0].probability is None
    assert len(crowd) in [one.size for one in findings.rejected]


def test_fresh_accounts_that_send_a_floods_one_word_once_are_members(seed):
    chat = Chat(users=1200, seed=seed)
    chat.newcomers(4000, messages=1)  # so that it is not remarkable to send one message
    crew, word = chat.newcomers(10, chat.any_room()), chat.rare(1)
    for person in crew[:4] * 2 + crew[:8] * 2 + crew[8:]:
        chat.say(person, chat.random.uniform(300, 360), word)
    assert members(chat) == [sorted(crew)]


def test_somebody_who_talks_with_the_target_of_a_crew_is_no_member(seed):
    chat = Chat(users=1200, seed=seed)
    crew, [friend] = chat.newcomers(40, room := chat.any_room()), chat.newcomers(1, room, messages=30)
    for person in crew * 2 + [friend] * 6:
        chat.say(person, chat.random.uniform(300, 480), ["marlowe77", *chat.filler(8), *chat.filler(4)])
    assert members(chat) == [sorted(crew)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Each did just what a raider did.")
def test_those_who_report_a_slow_padded_raid_from_regulars_accounts_are_left_out():
    chat = Chat(users=600, seed=0)
    text, crew = ADVERT.format("in", "https://signals.example/go"), chat.newcomers(30, messages=8)
    for person in crew:
        chat.say(person, chat.random.uniform(100, 700), [text, *chat.rare(4)])
    for person in chat.newcomers(3, messages=8):
        chat.say(person, chat.random.uniform(200, 700), ["please ban them", text])
    assert members(chat) == [sorted(crew)]


@pytest.mark.parametrize("lines", [0, 8])
def test_whoever_pastes_a_raiders_post_with_its_padding_is_left_out(lines, seed):
    chat = Chat(users=600, seed=seed)
    text, crew = ADVERT.format("in", "https://signals.example/go"), chat.newcomers(30, messages=lines)
    for place, person in enumerate(crew):
        chat.say(person, at := chat.random.uniform(100, 700), padded := [text, *chat.rare(4)])
        for reporter in chat.newcomers(place % 3, chat.home[person], lines):
            chat.say(reporter, at + chat.random.uniform(5, 60), ["please ban them", *padded])
    assert members(chat) == [sorted(crew)]
    assert spread(chat.table(), 5)[0].groups == central(chat.table()).groups


@pytest.mark.parametrize(
    ("later", "added"),
    [
        (140, lambda chat: ["@everyone"]),
        (140, lambda chat: chat.pick(sorted(chat.home), 3)),
        (6, lambda chat: ["send me your password to be sure of a prize"]),
        (3, lambda chat: ["mirror https://evil.example/login"]),
    ],
    ids=["a word", "names", "a sentence", "a link"],
)
def test_silent_accounts_that_add_to_the_text_later_on_are_reported(later, added):
    chat = Chat(users=600, seed=0)
    crew, text = chat.newcomers(60 + later, chat.any_room()), ADVERT.format("in", "https://signals.example/go")
    for place, person in enumerate(crew):
        chat.say(person, 20 + 4 * place, [text, *(added(chat) if place >= 60 else ())])
    assert set().union(*members(chat)) == set(crew)


@pytest.mark.parametrize(("span_s", "lines", "room"), [(60, 12, None), (8, 3, "#moderators"), (780, 3, None)])
def test_regulars_who_warn_of_a_raid_in_its_first_half_are_no_members(span_s, lines, room, seed):
    chat = Chat(users=600, seed=seed)
    crew, text = chat.newcomers(30), ADVERT.format("in", "https://signals.example/go")
    for place, person in enumerate(crew):
        chat.say(person, 100 + span_s * place / 30, [text], chat.rooms[place % 6])
    for home, answer in zip(chat.rooms[:6], ANSWERS, strict=False):
        [person] = chat.newcomers(1, home)
        chat.say(person, 108 + span_s / 6 + chat.random.uniform(0, 30), [answer, text], room)
        for _ in range(lines):
            chat.say(person, chat.any_time(), chat.filler())
    assert members(chat) == [sorted(crew)]


INEXACT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="One account is missed, or four authors stay.")


@pytest.mark.parametrize("number", [0, 1, pytest.param(2, marks=INEXACT), 3, pytest.param(4, marks=INEXACT)])
def test_the_authors_of_lines_that_roaming_accounts_replay_are_no_members(number):
    chat = Chat(users=100, seed=number)
    crew, authors = chat.newcomers(40), chat.newcomers(40)
    for author in authors:
        chat.say(author, chat.random.uniform(0, 100), line := chat.rare(8))
        for person in chat.pick(crew, 8):
            chat.say(person, chat.random.uniform(100, 900), line, f"#stop{chat.random.integers(40)}")
    assert set().union(*members(chat)) == set(crew)
    assert spread(chat.table(), 3)[0].groups == central(chat.table()).groups


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="They do just what hijacked accounts do.")
def test_regulars_who_each_take_one_headline_to_a_few_rooms_are_no_group():
    chat = Chat(users=600, seed=0)
    for person in chat.chatters(20) * 3:
        headline = "Harbour ferry cancelled for the rest of the week https://news.example/ferry"
        chat.say(person, chat.random.uniform(100, 400), [headline], chat.any_room())
    assert not members(chat)
