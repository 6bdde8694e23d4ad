"""The search by facts: what it finds, whom it leaves alone, and that any split of people gives the same."""

from itertools import product

import msgspec
import numpy as np
import pytest

from shoal.collectives.star import Star
from shoal.detector import detect
from shoal.detector.cohorts import describe
from shoal.detector.cohorts.links import shapes_of
from shoal.detector.propose import FactRows
from shoal.records.question import Question
from tests.support.chat import PERIOD, START, best_f1
from tests.support.fact_scenes import result_of, scene_of
from training.facts import ATTACKS, KINDS

TWINS = "joins_from_one_network", "plain_join_flood", "varied_raid"
FOUND = sorted(ATTACKS - {*TWINS, "own_sites"})
CROWDS = sorted(KINDS.keys() - ATTACKS)


def named(surges):
    return {name for surge in surges for name in surge.members}


def surge_of(cast, result):
    return max(result.surges, key=lambda surge: len(cast.intersection(surge.members)))


def findings(result):
    return result.groups, result.surges, result.sent_as, result.signature


@pytest.fixture(scope="module")
def attacked():
    scene = scene_of(*FOUND, "audience", "well_wishers", users=3000)
    return scene, result_of(scene.records())


def joins(names, second, room="#docks", **facts):
    times = (START + second + 10 * at / len(names) for at in range(len(names)))
    each = zip(names, times, strict=True)
    return [{"id": f"j{name}", "ts": ts, "room": room, "user": name, "kind": "join"} | facts for name, ts in each]


BOTS, LAST_MONTH = [f"bot{n}" for n in range(60)], START - 30 * 86_400


@pytest.mark.parametrize("kind", FOUND)
def test_an_attack_that_shares_only_facts_is_a_surge(attacked, kind):
    scene, result = attacked
    assert best_f1(scene.casts[kind], result.surges[: len(FOUND)]) >= 0.9


def test_nobody_else_is_in_those_surges_or_in_two_and_nobody_is_in_a_group(attacked):
    scene, result = attacked
    assert named(result.surges[: len(FOUND)]) <= set().union(*(scene.casts[kind] for kind in FOUND))
    assert sum(len(each.members) for each in result.surges) == len(set(result.members)) and not result.groups


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("half", range(2))
def test_crowds_that_look_like_them_are_no_cohorts(seed, half):
    result = result_of(scene_of(*CROWDS[half::2], seed=seed, users=3000).records())
    assert [surge.reasons for surge in result.surges if surge.kind == "cohort"] == []


def test_a_burst_that_an_innocent_crowd_could_make_is_only_a_surge_and_those_to_read_come_first():
    scene = scene_of(*TWINS, "sticker_wave")
    result = result_of(scene.records())
    assert not result.groups
    ranked = "varied_raid", "joins_from_one_network"
    assert all(best_f1(scene.casts[kind], [surge]) >= 0.9 for kind, surge in zip(ranked, result.surges, strict=False))
    assert len(result.surges) == 4 and best_f1(scene.casts["plain_join_flood"], result.surges) >= 0.9
    raid = result.surges[0]
    theirs = [each for each in scene.records() if each["user"] in raid.members]
    assert all(raid.start <= each["ts"] < raid.end and [each["room"]] == raid.rooms for each in theirs)
    assert all(raid.keywords[0] in each["text"] for each in theirs if each["user"] in scene.casts["varied_raid"])


@pytest.mark.parametrize("seed", range(6))
def test_well_wishers_who_all_say_a_rare_name_are_a_surge_and_no_group(seed):
    scene = scene_of("well_wishers", seed=seed, users=600)
    result = result_of(scene.records())
    assert not result.groups and best_f1(scene.casts["well_wishers"], result.surges) >= 0.8


def test_ordinary_chat_has_no_cohort_and_no_surge():
    result = result_of(scene_of(users=3000).records())
    assert (result.groups, result.surges) == ([], [])


def test_reasons_name_the_facts_and_no_tag(attacked):
    scene, result = attacked
    assert surge_of(scene.casts["picture_blast"], result).reasons[:2] == [
        "All of them posted something with the same tag, such as a picture.",
        "All of them posted in 3 rooms within 6 seconds.",
    ]
    proxies = scene.casts["joins_through_proxies"]
    networks, reasons = {scene.network[name] for name in proxies}, surge_of(proxies, result).reasons
    assert f"All of them have one of {len(networks)} tags that go with their accounts, as a network's does." in reasons
    assert b"tag:" not in msgspec.json.encode(result)


def test_a_cohorts_figures_are_those_of_its_records(attacked):
    scene, result = attacked
    for kind, shown_as in ("joins_of_a_batch", "arrivals"), ("own_invitations", "cohort"), ("picture_blast", "cohort"):
        surge = surge_of(scene.casts[kind], result)
        theirs = [each for each in scene.records() if each["user"] in surge.members]
        times = [each["ts"] for each in theirs if kind != "picture_blast" or each.get("text") == ""]
        assert (surge.kind, surge.size) == (shown_as, len(surge.members))
        assert 0 <= min(times) - surge.start < 30 and 0 < surge.end - max(times) <= 30
        assert surge.rooms and set(surge.rooms) <= {each["room"] for each in theirs}


@pytest.mark.parametrize("seats", [2, 7])
def test_any_split_of_people_gives_the_same(attacked, seats):
    scene, result = attacked
    assert findings(result_of(scene.records(), seats)) == findings(result)


def test_facts_add_no_round_and_change_no_group(monkeypatch):
    def nothing(*_):
        return
        yield

    star = Star(rows=((0, 1), (2, 3)), homes=(0, 1, 2, 3, 0, 1, 2, 3))
    scene = scene_of(*FOUND[:6], "audience")
    for user in scene.batch(20, 20):
        scene.visits(user, 4, 80, "see https://quorbix.example/win".strip)
    records = scene.records()
    with_facts = result_of(records, 8, star=star)
    monkeypatch.setattr(detect, "cohorts", nothing)
    without = result_of(records, 8, star=star)
    assert with_facts.surges and not without.surges and with_facts.groups == without.groups != []
    assert with_facts.cost.hops == without.cost.hops
    assert (with_facts.fit, with_facts.rejected) == (pytest.approx(without.fit), without.rejected)


@pytest.mark.parametrize("seats", [1, 3])
def test_a_range_of_nothing_but_joins_is_searched_and_its_members_keep_their_ids(seats):
    result = result_of(joins([name.title() for name in BOTS], 300, created=LAST_MONTH), seats)
    [surge] = result.surges
    assert (result.messages, result.users, surge.members, surge.rooms) == (0, 0, sorted(BOTS), ["#docks"])
    assert result.ids_of("bot7") == ["Bot7"]


def test_facts_count_if_only_one_copy_has_them_and_copies_count_once():
    scene = scene_of("picture_blast", "joins_of_a_batch")
    records = scene.records()
    bare = [each | {"relay": "r1"} for each in scene.records(without=("tags", "created"))]
    again = [each | {"relay": "r2", "ts": each["ts"] + 0.001} for each in records if "kind" in each]
    result, copied = result_of(records), result_of([*bare, *records, *again], 3)
    assert len(result.surges) == 2 and copied.surges == result.surges


def test_a_late_join_or_fact_changes_the_signature():
    plain = scene_of(users=300).records(without=("tags", "created", "kind"))
    more = [], joins(["late"], 5), [plain[0] | {"tags": ["a"]}], [plain[0] | {"created": LAST_MONTH}]
    assert len({result_of(plain + each).signature for each in more}) == len(more)


def test_a_join_under_a_name_that_changed_hands_counts_for_nobody():
    aliases = [
        {"user": "bot1", "same_as": "stranger", "ts": START + 10},
        {"user": "bot2", "same_as": "bot2", "ts": START + 600},
    ]
    for seats in 1, 3:
        [surge] = result_of([*aliases, *joins(BOTS, 300, created=LAST_MONTH)], seats).surges
        assert surge.members == sorted(set(BOTS) - {"bot1", "bot2"})


def test_those_who_come_back_after_a_part_have_not_arrived():
    parts = [each | {"kind": "part"} for each in joins(BOTS, 100)]
    result = result_of([*parts, *joins(BOTS, 300, created=LAST_MONTH)])
    assert (result.groups, result.surges) == ([], [])


def test_only_joins_of_the_range_and_of_the_rooms_asked_for_count():
    records = joins(BOTS, 300, created=LAST_MONTH)
    assert result_of(records, question=Question(PERIOD.start, PERIOD.end, ("#docks",))).surges
    assert not result_of(records, question=Question(PERIOD.start, PERIOD.end, ("#pier",))).surges
    assert not result_of(records, question=Question(PERIOD.start + 450, PERIOD.end)).surges


def test_somebody_who_quotes_a_spammers_link_is_no_member():
    scene = scene_of("own_invitations")
    posts = [each for each in scene.records() if each["user"] in scene.casts["own_invitations"]]
    link = next(word for word in posts[0]["text"].split() if word.startswith("https"))
    for at, room in enumerate(scene.rooms(2)):
        scene.post(posts[0]["ts"] - START + 5 + at, room, "helpful", f"is this a scam? {link}")
    result = result_of(scene.records())
    assert len(result.surges) == 1 and "helpful" not in result.members


@pytest.mark.parametrize("slogan", ["quorbix dazzlefin plumtree", "see https://quorbix.example/win"])
def test_those_of_a_cohort_who_share_a_script_are_a_group_and_the_rest_only_a_surge(slogan):
    scene = scene_of()
    for place, user in enumerate(batch := scene.batch(30, 30)):
        scene.visits(user, 3, 80, slogan.strip if place < 8 else scene.sentence)
    result = result_of(scene.records())
    assert [each.members for each in result.groups] == [sorted(batch[:8])]
    assert [each.members for each in result.surges] == [sorted(batch[8:])]
    assert findings(result_of(scene.records(), 3)) == findings(result)


def test_facts_make_no_group_in_a_range_of_hours_either():
    once, twice = scene_of("joins_of_a_batch", users=400), scene_of("picture_blast", seed=1, users=400)
    shifts = (once, 0), (twice, 900), (twice, 2700)
    records = [e | {"id": f"{s}{e['id']}", "ts": e["ts"] + s} for scene, s in shifts for e in scene.records()]
    result = result_of(records, question=(hour := Question(START, START + 3600)))
    assert (result.groups, result.surges) == ([], [])
    assert findings(result_of(records, 3, hour)) == findings(result)


@pytest.mark.parametrize("what", ["tags", "rooms"])
def test_a_few_accounts_with_hundreds_of_facts_are_found_and_have_few_keywords_in_the_tensor(what, monkeypatch):
    scene, most, scaled = scene_of(users=600), [], FactRows.scaled
    monkeypatch.setattr(
        FactRows,
        "scaled",
        lambda rows, bins: most.append(np.bincount(rows.person).max(initial=0)) or scaled(rows, bins),
    )
    for user, turn in product(bots := scene.batch(20, 20), range(300 if what == "rooms" else 50)):
        if what == "rooms":
            scene.join(2.5 * turn, f"#r{turn}", user)
        else:
            scene.post(500 + turn / 10, f"#r{turn % 5}", user, "", *(f"tag:{turn // 5}.{n}" for n in range(30)))
    result = result_of(scene.records())
    assert [surge.members for surge in result.surges] == [sorted(bots)] and max(most) < 100
    assert result_of(scene.records(), 3).surges == result.surges


def test_a_very_large_surge_names_a_sample(monkeypatch):
    monkeypatch.setattr(describe, "NAMED_IN_A_BURST", 100)
    viewers = [f"viewer{n}" for n in range(1000)]
    [surge] = result_of(joins(viewers, 300), 2).surges
    assert surge.size == 1000 and 70 <= len(surge.members) <= 130


@pytest.mark.parametrize(
    "link, shapes",
    [
        ("a.b.example/+Ab3dE9xQ", ["b.example/+<8>", "/+<8>"]),
        ("cdn.example/files/1234/987654/1.jpg", ["cdn.example/files/<9>/<9>/1.jpg", "/files/<9>/<9>/1.jpg"]),
        ("code.example/Alice/my-project", ["code.example/Alice/my-project", "/Alice/my-project"]),
        ("own.example", ["own.example"]),
        ("own.example/about", ["own.example/about"]),
    ],
)
def test_a_links_shape_masks_what_is_random(link, shapes):
    assert shapes_of(link) == shapes
