"""Whom the long pass reports, and whom it leaves alone."""

import random

import numpy as np
import pytest

from shoal.casework.evidence import EvidenceTally
from shoal.collectives.team import Team
from shoal.detector.long import grow
from shoal.detector.long.raw import long_from_messages, summaries_of
from shoal.detector.long.search import candidates
from shoal.records.table import Table
from shoal.traffic.days.chat import DaysOfChat
from shoal.traffic.days.habits import habit
from shoal.traffic.days.town import DAY, HOUR, Saying
from shoal.traffic.scenario import DEFAULT_START, Scenario
from tests.support.chat import generated
from tests.support.days import crews_in, dripping, in_order, long_findings, small_town, table_of

LINK = "https://bright-coins.example/join"


def chatting(town, text, people):
    """So many regulars each say it once, where they are talking anyway."""
    for person in town.rng.sample([each for each in town.regulars if len(each.sittings) > 4], people):
        at, room, _ = max(person.sittings, key=lambda sitting: sitting.lines)
        town.asides.append(Saying(at + 1, person.name, room, text()))


def test_a_group_shows_what_it_posts_and_where_and_when():
    town = small_town()
    crew = dripping(town, lambda: town.tongue.line(LINK))
    chat = DaysOfChat.of(town)
    [group] = long_findings(chat).groups
    assert group.members == sorted(crew)
    assert group.keywords == ["bright-coins.example/join"]
    assert len(group.rooms) == 4 and set(group.rooms) <= {each.room for each in town.storylines[0].sayings}
    assert group.messages == sum(group.timeline.counts) == 96
    assert (group.pattern, group.timeline.bin_s) == ("steady", HOUR)
    assert group.probability > 0.9 and len(group.reasons) == 4
    table = table_of(chat)
    assert EvidenceTally.of(table.take(table.is_of(crew)), group, chat.start, chat.end).marked.sum() == 96


@pytest.mark.parametrize("english", [0, 0.9])
@pytest.mark.parametrize(("users", "pace"), [(10, 10), (60, 400), (1500, 15)])
def test_independent_talk_gives_no_group(users, pace, english):
    assert long_findings(small_town(users, users, pace, 3, english)).groups == []


@pytest.mark.parametrize(
    ("users", "rooms", "lines"), [(50, 3, 1200), (300, 40, 7000), (500, 100, 3600), (2000, 1, 4000)]
)
def test_single_lines_in_rooms_at_random_give_no_group(users, rooms, lines):
    rng = random.Random(users)
    texts = (" ".join(f"w{int(5000 ** rng.random())}" for _ in range(rng.randint(3, 12))) for _ in range(lines))
    said = [Saying(rng.uniform(0, DAY - 1), f"u{rng.randrange(users)}", f"#{rng.randrange(rooms)}", it) for it in texts]
    assert long_findings(DaysOfChat(DEFAULT_START, DEFAULT_START + DAY, sorted(said), [])).groups == []


def test_a_large_networks_first_minutes_give_no_group():
    records, truth = generated(Scenario(users=40_000, groups=0, decoys=False))
    assert long_from_messages(Table.of(records), truth.start, truth.end, Team.solo()).findings.groups == []


def test_the_habits_of_communities_give_no_group():
    town = small_town(users=1000, pace=30)
    for kind in (
        "check-ins",
        "room-ritual",
        "lessons",
        "live-show",
        "catchphrase",
        "circle",
        "other-language",
        "hobby",
    ):
        habit(town, kind)
    assert long_findings(town).groups == []


@pytest.mark.parametrize("subject", ["zorblax", LINK])
def test_those_who_only_mention_a_campaigns_subject_are_no_members(subject):
    town = small_town()
    crew = dripping(town, lambda: town.tongue.line(subject))
    chatting(town, lambda: town.tongue.line(subject), 25)
    assert crews_in(long_findings(town)) == in_order(crew)


def test_an_everyday_word_is_no_evidence_even_from_a_stranger():
    town = small_town()
    crew = dripping(town, lambda: town.tongue.line("aardvark"), posts=12)
    town.asides += [Saying(town.any_time(), f"passer{at}", town.any_room(), "an aardvark") for at in range(10)]
    assert crews_in(long_findings(town)) == in_order(crew)


@pytest.mark.parametrize("span_s", [None, HOUR])
@pytest.mark.parametrize(
    "texts",
    [
        ("join us for the cheapest followers that money can buy", "join the march against the harbour tax on friday"),
        ("únete para ganar seguidores baratos ahora mismo", "únete para marchar contra impuestos portuarios mañana"),
        ("hemen bonus likes free followers promo", "hemen casino jackpot vip slots online"),
        ("сегодня дешевые подписчики только здесь заходите", "сегодня митинг против налога приходите площадь"),
    ],
)
def test_common_words_join_no_crews_in_any_language(texts, span_s):
    town = small_town()
    crews = [dripping(town, text.strip, until=span_s) for text in texts]
    assert crews_in(long_findings(town)) == in_order(*crews)


def test_crews_with_one_script_and_their_own_sites_stay_apart():
    town, script = small_town(), "double your savings in one week with our trusted partners at https://{}.example"
    crews = [dripping(town, script.format(site).strip, size) for site, size in (("golden", 7), ("silver", 40))]
    assert crews_in(long_findings(town)) == in_order(*crews)


@pytest.mark.parametrize(("host", "are_joined"), [("slow{}.example", False), ("u{}.slow7.example", True)])
def test_two_scripts_are_joined_by_one_domain_but_not_by_domains_that_differ_in_digits(host, are_joined):
    town = small_town()
    scripts = "has anybody here tried the new savings plan at", "weekly chess night starts soon so come and play on"
    crews = [dripping(town, f"{script} https://{host.format(n)}/p{n}".strip) for n, script in enumerate(scripts)]
    assert crews_in(long_findings(town)) == (in_order(set().union(*crews)) if are_joined else in_order(*crews))


def test_a_crew_that_numbers_its_domains_is_still_found():
    town = small_town()
    crew = dripping(town, lambda: town.tongue.line(f"https://zorblax{town.rng.randrange(10**6)}.example"))
    assert crews_in(long_findings(town)) == in_order(crew)


def test_scripts_that_push_one_link_are_one_campaign():
    town = small_town()
    scripts = "has anybody here tried the new savings plan at", "they paid me twice this week and it was quick so visit"
    crews = [dripping(town, f"{script} {LINK}".strip) for script in scripts]
    assert crews_in(long_findings(town)) == in_order(set().union(*crews))


def test_shifts_that_burn_their_domains_are_one_campaign():
    town, lure = small_town(), "your wallet will be suspended tonight unless you confirm it at https://{}/go"
    starts = range(0, 48 * HOUR, 12 * HOUR)
    crews = [dripping(town, lure.format(town.new_host()).strip, 6, 8, at, at + 12 * HOUR - 2) for at in starts]
    assert crews_in(long_findings(town)) == in_order(set().union(*crews))


def test_a_botnet_that_is_most_of_the_talk_neither_hides_a_crew_nor_takes_in_bystanders():
    town = small_town(users=300, pace=10)
    botnet = dripping(town, lambda: f"free followers for all who sign up today at {LINK} {town.coined()}", 400, 40)
    crew = dripping(town, lambda: town.tongue.line("zorblax"))
    assert crews_in(long_findings(town)) == in_order(botnet, crew)


@pytest.mark.parametrize(
    ("word", "is_a_group"), [("umbrella", False), ("giraffe", False), ("pancake", False), ("zorblax", True)]
)
def test_one_word_in_sentences_of_their_own_makes_a_group_only_if_it_is_no_plain_one(word, is_a_group):
    town = small_town()
    lines = iter(town.tongue.lines(48))
    crew = dripping(town, lambda: f"{next(lines)} {word}", size=6)
    assert crews_in(long_findings(town)) == [sorted(crew)] * is_a_group


@pytest.mark.parametrize(("size", "skipped"), [(12, 1), (400, 0)])
def test_a_large_crews_wide_candidate_is_not_listed_as_skipped_beside_its_narrow_one(monkeypatch, size, skipped):
    town, team = small_town(), Team.solo()
    dripping(town, lambda: town.tongue.line(LINK), size)
    found = candidates(summaries_of(table_of(DaysOfChat.of(town)), team), team)
    wide = found.survey.acts.only(np.arange(found.survey.acts.count) == found.survey.sums["acts"].argmax()).core
    narrow = wide.take(wide.user != wide.user[0])
    monkeypatch.setattr(grow, "MOST_CANDIDATES", 1)
    assert found.grower._thinned(narrow.beside(wide), first_wide=1).count == 1
    assert team.skipped["candidates"] == skipped
