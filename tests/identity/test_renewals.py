"""Somebody who keeps speaking stays one person for longer than an alias lasts."""

import random
from itertools import product

import pytest

from shoal.identity.clocks import KnownClocks
from shoal.identity.holders import NameHolders
from shoal.identity.names import former_holder
from shoal.identity.renewing import Speakers, Speech, renewals_for
from shoal.identity.repeats import standing
from shoal.records.lifetime import Lifetime
from shoal.records.question import Question
from shoal.records.record import Alias
from shoal.records.reported import reported_by
from tests.cluster.test_backup import restored
from tests.erasure.test_finding import publish, rename
from tests.identity.test_people import count, rows, said
from tests.support.cluster import json_lines, rig, shoal, shoal_json, wait_for
from tests.support.scripted import START, bots, chatter, member_lists, sighting
from tests.support.traces import files_with

LIFE, DAY = Lifetime(1000), 86_400


def holders_of(reports, life, now):
    return NameHolders(standing(reports, KnownClocks(())), life, now)


@pytest.mark.parametrize("seed", range(6))
def test_renewals_give_the_people_of_aliases_that_never_expire(seed):
    """Six people swap twelve names for ten lives of an alias. Each speaks at least once in each."""
    rng, sent, saved, speakers, spoke = random.Random(seed), [], [], Speakers(), [0.0] * 6
    names, left = [f"name{number}" for number in range(12)], 6
    for now in range(100, 10_000, 100):
        for who in range(6):
            if rng.random() < 0.08:
                ts, other = now - 90.5 + who, rng.randrange(left, 12)
                sent += (halves := [Alias(names[other], ts, names[who]), Alias(names[who], ts, names[who])])
                speakers.note_aliases(halves)
                names[who], names[other], saved = names[other], names[who], saved + halves
        speaking = [who for who in range(6) if rng.random() < 0.15 or now - spoke[who] >= 900]
        lines = [said(names[who], now - 10.0, id=str(who)) for who in speaking]
        spoke = [now if who in speaking else ts for who, ts in enumerate(spoke)]
        saved = [each for each in saved if each.ts >= now - 100 - LIFE.seconds]
        asked = {"question": Question(now - 100, now), "since": now - 100}
        assert rows(count(lines, saved, 1 + seed % 3, retain_s=LIFE.seconds, **asked)) == rows(
            count(lines, sent, retain_s=10**6, **asked)
        )
        speakers.note_lines({line.user: Speech(line.ts, line.ts) for line in lines})
        found = renewals_for(speakers.due(now), holders_of(saved, LIFE, now), saved, LIFE, now)
        saved += [each.report(date) for each, date in found.save.items()]
        speakers.looked_at(found.next_look, now, LIFE)
    assert len(saved) < 300


def renewed(saved, speech, now):
    found = renewals_for({"bob": Speech(*speech)}, holders_of(saved, LIFE, now), saved, LIFE, now)
    return [each.report(date) for each, date in found.save.items()]


@pytest.mark.parametrize(("speech", "holder"), [((1005, 1090), "ann"), ((1015, 1090), "bob")])
def test_a_line_just_before_an_alias_lapses_keeps_it_for_the_lines_just_after(speech, holder):
    saved = [Alias("bob", 10.0, "ann")]
    saved += renewed(saved, speech, 1100)
    assert all(each.ts < 1010 for each in saved)
    assert {holders_of(saved, LIFE, 1100).at("bob", ts).name for ts in (1090, 2080)} == {holder}


def test_a_line_from_before_a_long_silence_does_not_bring_back_an_alias_that_is_over():
    saved = [Alias("bob", 10.0, "ann"), Alias("ann", 10.0, "ann")]
    assert not renewed(saved, (20, 8990), 9000)


def test_a_freeing_that_comes_after_a_renewal_still_ends_the_alias():
    saved = [Alias("bob", 10.0, "ann")]
    saved += renewed(saved, (590, 590), 600)
    saved.append(Alias("bob", 300.0, "bob"))
    saved += renewed(saved, (890, 890), 900)
    unexpired = holders_of([each for each in saved if each.ts > 400], LIFE, 1400)
    assert [unexpired.at("bob", ts).name for ts in (200, 1400)] == ["ann", "bob"]


STORIES = {
    "a rename": [(500, "ann", "bob")],
    "a second rename": [(10, "ann", "al"), (500, "al", "bob")],
    "a rename that is soon followed by another": [(500, "ann", "al"), (600, "al", "bob")],
    "a name that changes hands": [(500, "bob", "cy"), (500, "ann", "bob")],
}


@pytest.mark.parametrize(
    ("story", "lags"),
    [*product(STORIES, [(0.6,), (0.3, 0.6), (0.6, 30), (59,)]), *product(list(STORIES)[:-1], [(1.5,)])],
)  # test_open_bugs.py has the last story with relays 1.5 s apart, which is wrong before anything expires
@pytest.mark.xfail(strict=False, reason="a later report outlives its first, in 17 of these 20 cases")
def test_a_speaker_is_the_same_person_when_only_the_later_reports_of_their_rename_are_left(story, lags):
    saved = sent = [
        reported_by(Alias(user, ts + 0.25 + lag, old), [f"lags {lag}"])
        for ts, old, new in STORIES[story]
        for user in (new, old)
        for lag in (0, *lags)
    ]
    for now in range(700, 1700, 100):
        saved = saved + renewed(saved, (now - 10, now - 10), now)
    line = said("bob", 1650.0)
    expected = rows(count([line], sent, retain_s=10**6, question=Question(1600, 1700)))
    assert expected[0][0].startswith("ann ")
    for oldest in (500 + lag for lag in (0, *lags, 61)):
        asked = {"question": Question(1600, 1700), "since": oldest + LIFE.seconds}
        assert rows(count([line], saved, retain_s=LIFE.seconds, **asked)) == expected
        left = [each for each in saved if each.ts >= oldest]
        holders = holders_of(left, LIFE, 1700)
        assert holders.shown(holder := holders.at("bob", 1650)) == expected[0][0]
        givings = {each for each in standing(left, KnownClocks(())) if each.user == "bob" != each.same_as}
        assert max(givings, key=lambda each: each.ts) in holders.givings_to(holder)


def test_a_rename_within_a_minute_of_one_that_only_renewals_keep_still_takes_the_name():
    """Ann passes through the name, and Zelda takes it. Only Ann's aliases are renewed."""
    saved = [Alias("al", 10.0, "ann"), Alias("bob", 20.0, "al"), Alias("al", 20.0, "al"), Alias("al", 30.0, "zelda")]
    saved += renewed(saved, (590, 590), 600)
    holders = holders_of([each for each in saved if each.ts > 15], LIFE, 1020)
    assert [holders.at(name, 1015).name for name in ("bob", "al")] == ["ann", "zelda"]


@pytest.mark.parametrize("where", ["--central", "--nodes=2"])
def test_in_files_an_alias_lasts_for_a_day_after_each_line(where, tmp_path):
    records = [sighting(name, START + 5, name) for name in ("ann", "cy")]
    records += [*rename(START + 9, "ann", "bob"), *rename(START + 9, "cy", "dee")]
    records += [sighting(f"bob{n}", START + 0.9 * DAY * n, "bob") for n in range(1, 5)]
    records += [sighting("after a silence", START + 1.1 * DAY, "dee")]
    (path := tmp_path / "days.jsonl").write_text(json_lines(records))
    assert shoal_json("analyze", path, where)["users"] == 3


def test_a_cluster_knows_a_renamed_speaker_until_they_are_silent_or_erased(tmp_path):
    def period(cluster, number, *more):
        start, taken = START + 900 * number, {"bot0x3": "later", "bot0x4": "latest"}
        crew = [
            each | {"id": f"{start}-{n}", "user": taken.get(each["user"], each["user"])}
            for n, each in enumerate(bots(1, start))
        ]
        result = publish(cluster, start, [*chatter(100, start, start + 900), *crew, *more])
        return member_lists(result)[0], {each["id"]: each["user"] for each in cluster.messages(start, start + 900)}

    aliases = [*rename(START + 1, "bot0x3", "later"), *rename(START + 1, "mute", "silent")]
    aliases += [*rename(START + 1, "bot0x4", "between"), *rename(START + 2, "between", "latest")]
    label = former_holder("bot0x3", START + 1)
    with rig(3, clock=START, lanes=3, retain_s=2700) as cluster:
        where = "--cluster", cluster.directory
        first, _ = period(cluster, 0, *aliases)
        assert label in first
        for number in range(1, 12):
            assert period(cluster, number)[0] == first
        wait_for(lambda: not list(cluster.directory.glob(f"n*/objects/*-*-{START // 150}-*")), "expiry")
        newcomers = [sighting(name, START + 900 * 12 + 9, name) for name in ("silent", "bot0x3")]
        members, speakers = period(cluster, 12, *newcomers)
        assert (members, speakers["silent"], speakers["bot0x3"]) == (first, "silent", "bot0x3")
        assert shoal_json("verify", *where)["ok"]
        assert cluster.when_sealed("GET", "/v1/account?name=later").json()["name"] == label
        coverage = cluster.latest()["coverage"]
        assert not coverage["doubts"]["aliases_without_relay"] and coverage["relays"][0]["heard"] == ["r0", "r1", "r2"]

        shoal("backup", "--out", tmp_path / "backup", *where)
        assert files_with(cluster.directory, "bot0x4")
        shoal("erase", "latest", *where)
        assert not files_with(cluster.directory, "bot0x4")
        members, _ = period(cluster, 13)
        assert set(members) ^ set(first) == {former_holder("bot0x4", START + 1), "latest"}
        assert not files_with(cluster.directory, "bot0x4")
    with restored(tmp_path / "backup", tmp_path / "new") as new:
        assert period(new, 14)[0] == members


def test_a_cluster_knows_somebody_who_was_silent_for_most_of_the_retention():
    with rig(1, clock=START, lanes=1, retain_s=7200) as cluster:
        publish(cluster, START, rename(START + 1, "ann", "bob"))
        for number in range(1, 16):
            start, names = START + 900 * number, ["cy", "bob"] if number % 7 == 1 else ["cy"]
            publish(cluster, start, [sighting(f"{name}{number}", start + 9, name) for name in names])
        assert {each["user"] for each in cluster.messages(start, start + 900)} == {
            "cy",
            former_holder("ann", START + 1),
        }


ANN = former_holder("ann", START + 1)


def speakers_in(cluster, end):
    return {each["user"] for each in cluster.messages(end - 900, end)}


def newest_of(cluster, end):
    listed = cluster.when_sealed("GET", "/v1/results").json()["versions"]
    version = max(each["version"] for each in listed if each["to"] == end)
    return cluster.when_sealed("GET", f"/v1/results/{version}").json()


def test_an_alias_that_would_lapse_between_two_lines_of_a_period_is_renewed_and_the_range_reissued():
    lines = [sighting(f"m{at}", START + at, "bob") for at in (100, 1850, 1950)]
    with rig(1, clock=START, lanes=1, retain_s=1800) as cluster:
        cluster.save([*rename(START + 1, "ann", "bob"), *lines])
        cluster.close_through(end := START + 2700)
        wait_for(lambda: speakers_in(cluster, end) == {ANN}, "the renewal")
        publish(cluster, end, [sighting("next", end + 9, "cy")])
        wait_for(lambda: newest_of(cluster, end)["users"] == 1, "the reissue")


def test_a_replays_clock_may_jump_over_many_lives_of_a_speakers_alias():
    lines = [sighting(f"m{at}", START + at, "bob") for at in range(10, 9000, 450)]
    with rig(3, clock=START, lanes=3, retain_s=1800) as cluster:
        cluster.save([*rename(START + 1, "ann", "bob"), *lines])
        cluster.close_through(end := START + 9000)
        assert speakers_in(cluster, end) == {ANN}


def test_an_alias_is_renewed_although_it_would_have_lapsed_before_the_oldest_time_that_can_be_saved():
    lines = [sighting(f"m{at}", START + at, "bob") for at in (4250, 5300)]
    with rig(1, clock=START, lanes=1, retain_s=3600) as cluster:
        publish(cluster, START, [*rename(START + 1, "ann", "al"), *rename(START + 700, "al", "bob")])
        cluster.close_through(START + 3600)
        cluster.save(lines)
        cluster.close_through(START + 8100)
        wait_for(lambda: speakers_in(cluster, START + 5400) == {ANN}, "the renewal")


def test_a_restore_without_messages_keeps_the_aliases_of_those_who_spoke_last(tmp_path):
    with rig(1, clock=START, lanes=1, retain_s=1800) as cluster:
        publish(cluster, START, [*rename(START + 1, "ann", "bob"), sighting("first", START + 2, "carol")])
        publish(cluster, START + 900, [sighting("before", START + 1000, "bob")])
        shoal("backup", "--out", tmp_path / "backup", "--cluster", cluster.directory)
    with restored(tmp_path / "backup", tmp_path / "new") as cluster:
        publish(cluster, START + 1800, [sighting("after", START + 1900, "bob")])
        wait_for(lambda: speakers_in(cluster, START + 2700) == {ANN}, "the renewal")


def test_erasing_one_holder_of_a_renewed_name_leaves_the_others():
    """Ann becomes Bob and then Cathy. Zelda takes her first name, and Quill her second."""
    renames = {0: ("ann", "bob"), 2: ("zelda", "ann"), 4: ("bob", "cathy"), 5: ("quill", "bob")}
    names = {name: name for name in ("ann", "zelda", "quill")}

    def period(number):
        start, aliases = START + 900 * number, []
        if number in renames:
            old, new = renames[number]
            names.update({who: new for who, name in names.items() if name == old})
            aliases = rename(start + 1, old, new)
        publish(cluster, start, [*aliases, *(sighting(f"m{number}", start + 99, name) for name in names.values())])
        return speakers(start)

    def speakers(start):
        return sorted(each["user"].split()[0] for each in cluster.messages(start, start + 900))

    with rig(1, clock=START, lanes=3, retain_s=3600) as cluster:
        assert [period(number) for number in range(10)] == [["ann", "quill", "zelda"]] * 10
        shoal("erase", "ann", "--at", START + 8200, "--cluster", cluster.directory)
        assert speakers(START + 8100) == ["ann", "quill"] and not files_with(cluster.directory, "zelda")
        del names["zelda"]
        assert [period(number) for number in range(10, 14)] == [["ann", "quill"]] * 4
        assert not files_with(cluster.directory, "zelda")
