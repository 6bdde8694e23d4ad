"""What is said of a group is true of its final members. The figures are counted again here, from the messages."""

import random
from collections import Counter, defaultdict
from itertools import combinations, compress
from statistics import fmean, geometric_mean, pstdev

import pytest

from shoal.collectives.team import Team
from shoal.detector import figures, long_range
from shoal.detector.confirm.manner import Manner
from shoal.detector.judge.features import NAMES
from shoal.detector.judge.model import Judge
from shoal.detector.judge.reasons import sentence, worded
from shoal.detector.long.features import LONG_NAMES
from shoal.detector.long.judge import LongJudge
from shoal.detector.long.raw import detect_long
from shoal.detector.long_range import detect_in_range
from shoal.records.keywords import keyword_hash, keywords
from shoal.records.question import Question
from shoal.records.record import Message, encode
from shoal.records.table import Table
from tests.support.chat import START, central, spread
from tests.support.reporters import LURES, ordinary_chat

LINK = "https://zorvex.example/go"
ADVERT, PRAISE = (
    "Zorvex trading doubled my savings in a week so try zorvex signals",
    "my aunt was paid twice already by",
)


def scene(seed, seconds, pace=6):
    """All messages, and the posts. Some accounts post often, some once in other words, and a regular warns of them."""
    rng, talk, posts = random.Random(seed), list(ordinary_chat(seconds)), []
    rooms = sorted({each.room for each in talk})

    def say(where, user, room, text):
        where.append(Message(user, f"s{len(talk) + len(posts)}", START + rng.randrange(seconds) + 0.5, room, text))

    for bot in range(rng.randint(8, 14)):
        for turn in range(rng.randint(5, 8) * (pace if seconds == 3600 else 1)):
            has_link = turn % 3 or seconds > 3600  # a summary cannot count a visit's posts if they differ
            say(posts, f"bot{bot}", rng.choice(rooms), f"{ADVERT} {LINK}" if has_link else ADVERT)
    for bot in range(rng.choice([0, 22, 260])):
        say(posts, f"fan{bot}", room := rng.choice(rooms), f"{PRAISE} {LINK}")
        for _ in range(rng.randint(0, 2)):
            say(talk, f"fan{bot}", room, rng.choice(ordinary_chat(seconds)).text)
    say(talk, talk[0].user, talk[0].room, f"do not fall for this: {ADVERT} {LINK}")
    return talk + posts, posts


def by(messages, key):
    found = defaultdict(list)
    for message in messages:
        found[key(message)].append(message)
    return found


def each_group(detect, seed, seconds):
    """Each group, its posts, each member's posts and other messages, and all messages."""
    everything, planted = scene(seed, seconds)
    table = Table.of(list(map(encode, everything)))
    groups = detect(table, Question(START, START + seconds), Team.solo(), set()).groups
    assert groups
    everything = list(compress(everything, table.within_caps))
    said = by(everything, lambda each: each.user)
    for group in groups:
        posts = [each for each in planted if each.user in group.members]
        posted = by(posts, lambda each: each.user)
        assert (group.members, group.messages) == (sorted(posted), len(posts))
        yield group, posts, [(own, [m for m in said[user] if m not in own]) for user, own in posted.items()], everything


def rooms_of(messages):
    return {each.room for each in messages}


def period_figures(posts, members, everything):
    in_room, room_size = (Counter(each.room for each in some) for some in (posts, everything))
    chat = Counter(each.room for _, rest in members for each in rest)
    senders = Counter(text for _, text in {(each.user, each.text) for each in posts})
    firsts = sorted(min(each.ts for each in own) for own, _ in members)
    words = [list(map(keyword_hash, keywords(each.text))) for each in posts]
    return dict(zip(Manner._fields, map(fmean, zip(*map(Manner.of, posts), strict=True)), strict=True)) | {
        "link": fmean(LINK in each.text for each in posts),
        "members": len(members),
        "repeats": len(posts) / len(members),
        "once": fmean(len(own) == 1 for own, _ in members),
        "loudest": max(len(own) for own, _ in members) / len(posts),
        "devotion": fmean(len(own) / len(own + rest) for own, rest in members),
        "before": fmean(min(own + rest, key=lambda each: each.ts) in rest for own, rest in members),
        "after": fmean(max(own + rest, key=lambda each: each.ts) in rest for own, rest in members),
        "at_home": fmean(bool(rooms_of(own) & rooms_of(rest)) for own, rest in members),
        "room_talk": fmean(chat[each.room] / (room_size[each.room] - in_room[each.room]) for each in posts),
        "takeover": fmean(in_room[each.room] / room_size[each.room] for each in posts),
        "busy_room": fmean(room_size[each.room] - in_room[each.room] for each in posts),
        "one_room": max(in_room.values()) / len(posts),
        "roaming": fmean(len(rooms_of(own)) for own, _ in members),
        "twins": sum(count for count in senders.values() if count > 1) / senders.total(),
        "same_again": len(posts) / senders.total(),
        "length": fmean(len(set(each)) for each in words),
        "length_spread": pstdev(map(len, words)) / fmean(map(len, words)),
        "one_offs": 0,
        "arrival": min(late - early for early, late in zip(firsts, firsts[len(firsts) // 2 :], strict=False)),
    }


def long_figures(posts, members, everything):
    def visits_of(messages):
        return by(messages, lambda each: (each.user, each.room, each.ts // 3600))

    def evenly(values):
        return len(visits) ** 2 / sum(count**2 for count in Counter(values).values())

    visits = [min(some, key=lambda each: each.ts) for some in visits_of(posts).values()]
    in_room, room_size = (Counter(each.room for each in some) for some in (posts, everything))
    together = Counter((each.room, each.ts // 3600) for each in visits)
    return {
        "members": len(members),
        "repeats": geometric_mean(len(visits_of(own)) for own, _ in members),
        "repeaters": fmean(len(visits_of(own)) > 1 for own, _ in members),
        "evenness": evenly(each.user for each in visits) / len(members),
        "bunched": len(posts) / len(visits),
        "devotion": fmean(len(visits_of(own)) / len(visits_of(own + rest)) for own, rest in members),
        "other_talk": geometric_mean(1 + len(rest) for _, rest in members) - 1,
        "at_once": fmean(all(m.ts // 3600 >= min(e.ts for e in own) // 3600 for m in rest) for own, rest in members),
        "strange": fmean(room not in rooms_of(rest) for own, rest in members for room in rooms_of(own)),
        "strangers": fmean(bool(rooms_of(own) - rooms_of(rest)) for own, rest in members),
        "rooms": evenly(each.room for each in visits),
        "rooms_each": geometric_mean(len(rooms_of(own)) for own, _ in members),
        "roamers": fmean(len(rooms_of(own)) > 1 for own, _ in members),
        "fresh_rooms": sum(len(rooms_of(own)) for own, _ in members) / len(posts),
        "of_room": fmean(in_room[each.room] / room_size[each.room] for each in visits),
        "hours": evenly(each.ts // 3600 for each in visits),
        "at_one_time": fmean(one.ts // 600 == other.ts // 600 for one, other in combinations(visits, 2)),
        "in_company": fmean(together[each.room, each.ts // 3600] > 1 for each in visits),
    }


@pytest.mark.parametrize("number", range(8))
@pytest.mark.parametrize(
    ("detect", "seconds", "names", "recount"),
    [
        (detect_in_range, 900, NAMES, period_figures),
        (detect_in_range, 3600, NAMES, period_figures),
        (detect_long, 6 * 3600, LONG_NAMES, long_figures),
    ],
    ids=["period", "query", "long"],
)
def test_the_figures_from_which_reasons_are_chosen_are_true(monkeypatch, detect, seconds, names, recount, number):
    monkeypatch.setattr(Judge, "reasons", lambda _, values, reported: list(map(str, values)))
    monkeypatch.setattr(LongJudge, "reasons", lambda _, *values, reported: list(map(str, values[-1])))
    for group, *messages in each_group(detect, number, seconds):
        figures, expected = dict(zip(names, map(float, group.reasons), strict=True)), recount(*messages)
        assert {name: figures[name] for name in expected} == pytest.approx(expected, rel=0.002, abs=0.002)


def test_a_range_that_is_too_large_to_hold_says_which_part_its_reasons_are_true_of(monkeypatch):
    monkeypatch.setattr(long_range, "MOST_WHOLE", 1000)
    table = Table.of(list(map(encode, scene(0, 3600)[0])))
    group, *_ = detect_in_range(table, Question(START, START + 3600), Team.solo()).groups
    assert group.reasons and all(reason.startswith("Where it is clearest, with ") for reason in group.reasons)


@pytest.mark.parametrize("number", [0, 33, 41])
def test_a_query_that_splits_a_campaign_counts_all_of_each_members_posts(number):
    everything, posts = scene(number, 3600, pace=1)
    groups = detect_in_range(Table.of(list(map(encode, everything))), Question(START, START + 3600), Team.solo()).groups
    assert len(groups) > 1
    assert [group.messages for group in groups] == [sum(it.user in group.members for it in posts) for group in groups]


def test_all_and_none_are_not_said_of_nearly_all_and_hardly_any():
    assert [sentence("link", share).split(" of ")[0] for share in (0, 0.001, 0.999, 1)] == [
        *("None", "Under 1%", "Over 99%", "All")
    ]


@pytest.mark.parametrize("warnings", [1, 30])
@pytest.mark.parametrize(("detect", "seconds"), [(detect_in_range, 900), (detect_in_range, 3600), (detect_long, 21600)])
def test_the_link_of_a_long_lure_is_a_keyword_however_many_warn_of_it(detect, seconds, warnings):
    talk, link = ordinary_chat(seconds), "quiet-place.example/move"
    posts = [
        Message(f"bot{n % 12}", f"p{n}", START + n // 12 * 150.0, talk[n * 99].room, LURES["long"]) for n in range(36)
    ]
    warned = [Message(m.user, f"w{m.id}", START + 600.0, m.room, f"{link} {m.text}") for m in talk[::199][:warnings]]
    table = Table.of(list(map(encode, talk + posts + warned)))
    [group] = detect(table, Question(START, START + seconds), Team.solo(), set()).groups
    assert link in group.keywords and group.members == sorted({each.user for each in posts})


@pytest.mark.parametrize(
    ("wording", "value", "said"),
    [
        ("The posts are {:.1%} of all.", 0.0002, "The posts are under 0.1% of all."),
        ("{:.0%} of them do.", 0.002, "Under 1% of them do."),
        ("It is about {:.0%}.", 0.998, "It is over 99%."),
        ("It is about {:.0%}.", 1, "It is about 100%."),
        ("In {:.1f} visit{s}.", 84.02, "In 84 visits."),
        ("In about {:.1f} visit{s}.", 1, "In about 1 visit."),
        ("In {:,.1f} visit{s}.", 1000.25, "In 1,000.2 visits."),
    ],
)
def test_a_figure_is_worded_as_people_say_it(wording, value, said):
    assert worded(wording, value) == said


def test_only_a_sample_of_a_great_raids_texts_is_read_and_any_split_takes_the_same(monkeypatch):
    """A third of its posts have no link."""
    rng, shares, read = random.Random(0), [], []
    texts = ADVERT, f"{ADVERT} {LINK}", f"{ADVERT} {LINK}"
    raid = [
        Message(f"bot{bot}", f"r{bot}-{turn}", START + 300 + rng.uniform(0, 60), "#raided", text)
        for bot in range(200)
        for turn, text in enumerate(texts)
    ]
    table, figures_of = Table.of(list(map(encode, [*ordinary_chat(900), *raid]))), figures._figures

    def noting(index, tally):
        read.append(tally.sums.read)
        shares.append(tally.manner.link / tally.sums.read)
        return figures_of(index, tally)

    monkeypatch.setattr(figures, "_figures", noting)
    monkeypatch.setattr(figures, "MOST_READ", 50)
    [group] = central(table).groups
    assert len(group.members) == 200 and spread(table, 3)[0].groups == [group]
    assert len(set(read)) == 1 and 3 * 30 < read[0] < 3 * 70
    assert shares == pytest.approx([2 / 3] * len(shares))
