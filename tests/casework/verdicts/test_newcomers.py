"""A verdict that takes in newcomers, on a running cluster and with a real receiver."""

import os
import shutil

import pytest
from playwright.sync_api import expect

from shoal import Refused
from shoal.casework.order_book import LANE
from tests.support.browser import browser_page, go, part
from tests.support.campaigns import crew_of, line_of
from tests.support.cluster import rig, shoal, shoal_json, up, wait_for
from tests.support.crews import start_of
from tests.support.desk import ROOMS, Desk, turns
from tests.support.events import VERDICTS, subscribed
from tests.support.raid import PITCH, RAIDERS, ROOM, held_by, raid
from tests.support.scripted import START, chatter, sighting

SCAM, CREW, MORE = line_of("zork"), crew_of("crew", 14), crew_of("More", 12)


@pytest.fixture
def cluster():
    with rig(1, clock=float(START)) as cluster:
        yield cluster


def banned(desk):
    return {id for each in desk.bans().people for id in each.ids}


def until_banned(desk, names):
    wait_for(lambda: banned(desk) >= set(names), "the newcomers to be taken in")


def ruled(desk, most=100, minutes=600, **more):
    id = desk.quarter(0, turns(0, CREW, SCAM))[CREW[0]]
    desk.verdict(id, "coordinated", "a scam", newcomers=most, minutes=minutes, **more)
    return id


def members(desk):
    return {name for each in desk.get("results/latest")["groups"] for name in each["members"]}


def test_a_raid_that_is_ruled_on_at_its_first_alert_reaches_the_ban_tool_whole_though_the_duty_dies():
    quick = {"window_s": 30, "every_s": 30, "horizon_s": 300}
    with rig(3, lanes=3, clock=float(START), **quick) as cluster, subscribed(cluster, *VERDICTS, "group.new") as tool:
        desk, records, id = Desk(cluster.directory), [*chatter(150, START, START + 420), *raid(START + 60)], None
        for end in range(START + 30, START + 421, 30):
            cluster.save([each for each in records if end - 30 <= each["ts"] < end])
            cluster.close_through(end)
            groups = [each for each in desk.ending("latest", end)["groups"] if RAIDERS[0].lower() in each["members"]]
            if groups and not id:
                id = wait_for(lambda: [it for it in tool.taken if it["event"] == "group.new"], "the alert")[0]["id"]
                assert len(desk.verdict(id, "coordinated", "a raid", newcomers=500, minutes=5).outcome.banned) < 40
            if end == START + 240:
                cluster.kill(cluster.status()["nodes"][LANE % 3]["name"])
        wait_for(lambda: desk.newcomers(id).intake.ended == "time" or cluster.close_through(end + 60), "its end")
        wait_for(lambda: len(held_by(tool.taken)) >= len(RAIDERS), "the events")
        assert held_by(tool.taken) == banned(desk) == set(RAIDERS)
        additions = {each["sequence"]: each["newcomers"]["members"] for each in tool.taken if "newcomers" in each}
        assert additions == {each.sequence: each.members for each in desk.newcomers(id).additions}
        assert len(desk.get(f"verdicts/{id}")["rulings"]) == 1
        wait_for(lambda: all(desk.person_evidence(name).cases for name in RAIDERS[::-11]), "their cases")


def test_a_strangers_single_post_waits_for_the_comment_that_follows():
    with rig(1, clock=float(START), window_s=30, every_s=30, horizon_s=300) as cluster:
        desk, records = Desk(cluster.directory), [*chatter(375, START, START + 450), *raid(START + 30)]
        lines = (146, "visitor", PITCH), (153, "visitor", "who is posting that"), (146, "Single", PITCH)
        lines += (125, "slow", PITCH), (400, "slow", "that is a scam, do not click")
        records += [sighting(f"{name}{ts}", START + ts, name, text, ROOM) for ts, name, text in lines]
        for end in range(START + 30, START + 451, 30):
            cluster.save([each for each in records if end - 30 <= each["ts"] < end])
            cluster.close_through(end)
            groups = desk.ending("latest", end)["groups"]
            if end == START + 120:
                desk.verdict(groups[0]["id"], "coordinated", "a raid", newcomers=500, minutes=5)
            if end == START + 150:
                until_banned(desk, [RAIDERS[35]])
                assert {"visitor", "single", "slow"} <= members(desk)
            if end == START + 330:
                until_banned(desk, RAIDERS[:95])
            assert end == START + 450 or not {"visitor", "Single", "slow"} & banned(desk)
        until_banned(desk, ["Single"])
        assert not {"visitor", "slow"} & banned(desk)


def test_such_a_post_also_waits_where_no_later_range_has_it(cluster):
    desk, start = Desk(cluster.directory), start_of(1) - 300
    records = [each for each in raid(start - 10) if each["user"] in RAIDERS]
    lines = (296, "visitor", PITCH), (303, "visitor", "who is posting that"), (296, "Single", PITCH)
    records += [sighting(f"{name}{ts}", start + ts, name, text, ROOM) for ts, name, text in lines]
    id = desk.quarter(0, [each for each in records if each["ts"] < start_of(1)])["visitor"]
    shown = [name.lower() for name in RAIDERS[:20]]
    body = {"verdict": "coordinated", "reason": "a raid", "shown": shown, "newcomers": {"most": 500, "minutes": 60}}
    desk.request("PUT", f"/v1/verdicts/{id}", json=body)
    until_banned(desk, [RAIDERS[90]])
    assert not {"visitor", "Single"} & banned(desk)
    desk.quarter(1, [each for each in records if each["ts"] >= start_of(1)])
    until_banned(desk, ["Single"])
    assert "visitor" not in banned(desk)


def test_it_takes_only_strangers_who_post_the_script_and_the_rest_wait(cluster):
    desk, at = Desk(cluster.directory), ("--cluster", cluster.directory)
    waiting = ["regular", "wordy", "greeter", "spared", "listed", "oldname", "wasspared"]
    with subscribed(cluster, *VERDICTS, "group.grown") as tool:
        talk = [sighting(name, START + 7, name, "good morning", ROOMS[3]) for name in ("regular", "oldname")]
        id = desk.quarter(0, turns(0, [*CREW, "spared", "wasspared"], SCAM), talk)[CREW[0]]
        desk.request("PATCH", "/v1/allowlist", json={"add": ["listed"], "reason": "ours"})
        flags = "--except", "spared", "wasspared", "--newcomers", 100, "--minutes", 600
        assert "takes in up to 100" in shoal("verdict", id, "coordinated", "--reason", "a scam", *flags, *at).stdout

        renames = [{"ts": start_of(1) + 1, "user": f"new{name}", "same_as": name} for name in waiting[-2:]]
        posts = turns(1, [*CREW, *MORE, *waiting[:-2], *(each["user"] for each in renames)], SCAM)
        own = {each["user"]: each for each in posts}
        own["regular"]["room"] = own["newoldname"]["room"] = ROOMS[3]
        own["wordy"]["text"] += " lol"
        hello = sighting("hello", start_of(1) + 2, "greeter", "look what they post", own["greeter"]["room"])
        assert desk.quarter(1, renames, posts, [hello])[CREW[0]] == id and members(desk) > set(waiting)
        until_banned(desk, MORE)
        assert banned(desk) == {*CREW, *MORE}

        (addition,) = wait_for(lambda: [each for each in tool.taken if each.get("by") == "shoal"], "its event")
        assert (addition["banned_ids"], addition["newcomers"]["change"]) == (MORE, "taken")
        (grown,) = wait_for(lambda: [each for each in tool.taken if each["event"] == "group.grown"], "the alert")
        unseen = {"regular", "wordy", "greeter", "oldname"}
        assert unseen <= set(grown["newcomers"]) <= {*unseen, *map(str.lower, MORE)}
        assert desk.rows(verdict="open")[id].unseen == len(unseen)
        assert MORE[0].lower() in shoal("verdict", id, "--list-newcomers", *at).stdout

        evidence = wait_for(lambda: (it := desk.person_evidence(MORE[0])).cases and it, "the newcomers' case")
        assert len(evidence.cases[0].messages) == 8 and evidence.person.verdicts[0].is_newcomer
        desk.release_person(MORE[0], "an appeal")
        desk.erase(MORE[1])
        assert desk.newcomers(id).additions[0].members == [name.lower() for name in MORE[2:]]
        desk.quarter(2, turns(2, [*CREW, MORE[0], *MORE[2:], "Later"], SCAM))
        until_banned(desk, ["Later"])

        undone = shoal_json("verdict", id, "--undo-newcomers", *at)
        assert len(undone["released"]) == len(MORE) - 1 and banned(desk) == set(CREW)
        wait_for(lambda: held_by(tool.taken) - {MORE[1]} == set(CREW), "the releases")
        assert desk.newcomers(id).intake.ended == "undone"


def test_late_records_release_those_whom_a_reissue_drops_or_who_turn_out_to_have_added_words(cluster):
    desk = Desk(cluster.directory)
    with subscribed(cluster, *VERDICTS) as tool:
        id, posts = ruled(desk), turns(1, [*CREW, *MORE, "wordy"], SCAM)
        desk.quarter(1, posts, turns(1, ["talker"], SCAM)[:3])
        until_banned(desk, [*MORE, "wordy", "talker"])
        assert id not in desk.open_ids()

        last = [each for each in posts if each["user"] == "wordy"][-1]
        late = [last | {"id": "late", "ts": last["ts"] + 2, "text": "sorry, I pasted that"}]
        late += [sighting(f"t{it}", start_of(1) + 2 * it, "talker", f"word{it} word7", "#quiet") for it in range(200)]
        desk.quarter(2, late, turns(2, [*CREW, *MORE, "talker", "Later"], SCAM))
        wait_for(lambda: banned(desk) == held_by(tool.taken) == {*CREW, *MORE, "Later"}, "the releases")
        dropped = [each["newcomers"] for each in tool.taken if each["released"]]
        assert {name for each in dropped for name in each["members"]} == {"wordy", "talker"}
        reissue = max(each["version"] for each in desk.get("results")["versions"] if each["to"] == start_of(2))
        assert "talker" not in desk.result(reissue).groups[0].members

        desk.quarter(3, turns(3, [*CREW, "talker", "Last"], SCAM))
        until_banned(desk, ["Last"])
        assert "talker" not in banned(desk) and id in desk.open_ids()


def test_late_records_of_an_earlier_time_release_a_regular_and_a_late_alias_somebody_allowlisted(cluster):
    desk, unfit = Desk(cluster.directory), {"regular", "neighbour", "masked"}
    desk.quarter(0)
    desk.request("PATCH", "/v1/allowlist", json={"add": ["listed"], "reason": "ours"})
    id = desk.quarter(1, turns(1, CREW, SCAM))[CREW[0]]
    desk.verdict(id, "coordinated", "a scam", newcomers=100, minutes=600)
    desk.quarter(2, posts := turns(2, [*CREW, *MORE, *sorted(unfit)], SCAM))
    until_banned(desk, [*MORE, *unfit])
    desk.request("PATCH", "/v1/allowlist", json={"add": [MORE[0]], "reason": "this lifts no ban"})

    rooms, busiest = {it: {each["room"] for each in posts if each["user"] == it} for it in unfit}, desk.rows()[id].rooms
    talk = ("regular", rooms["regular"].difference(busiest)), ("neighbour", set(busiest) - rooms["neighbour"])
    desk.quarter(3, [sighting(name, START + 5, name, "good morning", min(some)) for name, some in talk])
    wait_for(lambda: banned(desk) == {*CREW, *MORE, "masked"}, "the regulars' release")
    desk.quarter(4, [{"ts": start_of(2) + 1, "user": "masked", "same_as": "listed"}])
    wait_for(lambda: "masked" not in banned(desk), "the last release")
    assert banned(desk) == {*CREW, *MORE}


def test_the_cap_reopens_the_row_and_the_console_follows_it(cluster, tmp_path):
    desk = Desk(cluster.directory)
    id = desk.quarter(0, turns(0, CREW, SCAM))[CREW[0]]
    with browser_page() as page:
        page.goto(f"{cluster.url('n0')}/#token={cluster.local.tokens['analyst']}")
        go(page, id, id)
        decide = part(page, "Decide")
        expect(decide.get_by_label("Take in newcomers")).to_be_hidden()
        decide.get_by_label("Verdict").select_option("coordinated")
        decide.get_by_label("Reason").first.fill("A scam")
        decide.get_by_label("Take in newcomers").check()
        decide.get_by_label("At most so many").fill(str(len(MORE)))
        page.get_by_role("button", name="Save").click()
        expect(decide).to_contain_text("It has taken 0 of at most 12")
        desk.quarter(1, turns(1, [*CREW, *MORE], SCAM))
        expect(decide).to_contain_text("reached its cap. It has taken 12")
        page.screenshot(path=tmp_path / "newcomers.png", full_page=True)
        row = desk.rows(verdict="open")[id]
        assert (row.since_verdict, row.unseen) == (["capped"], 0)
        decide.get_by_role("button", name="Take back the newcomers").click()
        decide.get_by_role("button", name="Yes").click()
        expect(decide).to_contain_text("12 people left the ban list")
        assert banned(desk) == set(CREW)
    desk.verdict(id, "coordinated", "all of them")
    assert banned(desk) == {*CREW, *MORE} and id not in desk.open_ids()


def test_a_new_crew_with_the_script_is_taken_in_until_the_time_is_up_and_a_return_is_told(cluster):
    desk, others, strangers = Desk(cluster.directory), crew_of("other", 14), crew_of("late", 14)
    with subscribed(cluster, "group.returned") as tool:
        id = ruled(desk, minutes=20)
        ids = desk.quarter(1, turns(1, MORE, SCAM), turns(1, others, line_of("quux"), 52))
        until_banned(desk, MORE)
        assert ids[MORE[0].lower()] != id and wait_for(lambda: desk.person_evidence(MORE[0]).cases, "their case")
        desk.quarter(2, [each for each in turns(2, strangers, SCAM) if each["ts"] > start_of(2) + 310])
        wait_for(lambda: desk.newcomers(id).intake.ended == "time", "its end")
        assert members(desk) == set(strangers) and banned(desk) == {*CREW, *MORE}
        desk.quarter(3, turns(3, [*CREW, "friend"], SCAM))
        assert [(it["group"]["id"], it["newcomers"]) for it in tool.distinct(1)] == [(id, ["friend"])]

    for bad, why in ({"verdict": "watch"}, "only a coordinated"), ({"newcomers": {"most": 0, "minutes": 1}}, "most"):
        body = {"verdict": "coordinated", "reason": "why", "newcomers": {"most": 5, "minutes": 5}} | bad
        with pytest.raises(Refused, match=why):
            desk.request("PUT", f"/v1/verdicts/{id}", json=body)
    desk.quarter(200)
    wait_for(lambda: cluster.call("GET", f"/v1/search?q=zork&from={start_of(3)}").status == 410, "expiry")
    with pytest.raises(Refused, match="must still be retained"):
        desk.verdict(id, "coordinated", "again", newcomers=5, minutes=5)


def test_a_restore_ends_it_though_no_decision_was_lost(cluster, tmp_path):
    id = ruled(desk := Desk(cluster.directory))
    desk.quarter(1, turns(1, [*CREW, *MORE[:6]], SCAM))
    until_banned(desk, MORE[:6])
    shoal("backup", "--messages", "--out", tmp_path / "backup", "--cluster", cluster.directory)
    cluster.kill("n0")
    shoal("restore", tmp_path / "backup", "--dir", tmp_path / "copy", "--since", cluster.directory)
    with up(tmp_path / "copy"):
        (desk := Desk(tmp_path / "copy")).quarter(2, turns(2, [*CREW, *MORE], SCAM))
        wait_for(lambda: desk.newcomers(id).intake.ended == "restore", "its end")
        assert banned(desk) == {*CREW, *MORE[:6]} and desk.undo_newcomers(id).released
        assert banned(desk) == set(CREW)


def test_a_group_that_was_made_from_names_takes_in_a_later_crew_but_not_for_an_analyst(cluster):
    desk, mules = Desk(cluster.directory), ["Mule0", "Mule1", "Mule2"]
    assert not desk.quarter(0, turns(0, mules, SCAM))
    id = desk.make_group(desk.preview_group(mules), "reported").id
    asked = {"verdict": "coordinated", "newcomers": {"most": 50, "minutes": 60}}
    assert cluster.call("POST", f"/v1/verdicts/{id}/preview", asked, role="analyst").status == 403
    desk.verdict(id, "coordinated", "a scam", newcomers=50, minutes=60)
    desk.quarter(1, turns(1, MORE, SCAM), turns(1, CREW, line_of("quux"), 52))
    until_banned(desk, MORE)
    assert banned(desk) == {*mules, *MORE} and wait_for(lambda: desk.person_evidence(MORE[0]).cases, "their case")
    assert desk.rows(samples=True)[id].sample.text == SCAM and desk.rows()[id].size == len(mules)
    rows = cluster.call("GET", f"/v1/queue?samples=true&group={id}", role="analyst").json()["groups"]
    assert "sample" not in rows[0]


def test_a_made_groups_verdict_takes_in_nobody_whom_its_maker_left_out(cluster):
    desk, out = Desk(cluster.directory), ["warden", "mover"]
    desk.quarter(0, turns(0, [*CREW, *out], SCAM))
    id = desk.make_group(desk.preview_group(search=SCAM.split()[0]), "reported", excepting=out).id
    desk.verdict(id, "watch", "not sure")
    desk.verdict(id, "coordinated", "a scam", newcomers=50, minutes=60)
    desk.quarter(1, renamed("mover", start_of(1) + 5), turns(1, [*CREW, *MORE, "warden", "newmover"], SCAM))
    until_banned(desk, MORE)
    assert len(members(desk)) == len([*CREW, *MORE, *out]) and banned(desk) == {*CREW, *MORE}
    assert not desk.person_evidence("warden").person.spared_by
    desk.erase("warden")
    with pytest.raises(Refused):
        desk.person_evidence("warden")


def test_nor_somebody_whose_rename_came_after_they_were_left_out(cluster):
    desk, posts = Desk(cluster.directory), turns(0, [*CREW, "warden"], SCAM)
    desk.quarter(0, posts)
    id = desk.make_group(desk.preview_group(search=SCAM.split()[0]), "reported", excepting=["warden"]).id
    desk.verdict(id, "coordinated", "a scam", newcomers=50, minutes=60)
    desk.quarter(1, renamed("warden", start_of(1) - 10), turns(1, [*CREW, *MORE, "newwarden"], SCAM))
    until_banned(desk, MORE)
    assert len(members(desk)) == len([*CREW, *MORE]) + 1 and banned(desk) == {*CREW, *MORE}


def test_nobody_is_taken_while_a_window_that_may_show_a_regular_cannot_be_read(cluster, tmp_path):
    desk, posts = Desk(cluster.directory), turns(4, [*CREW, *MORE, "regular"], SCAM)
    room = next(each["room"] for each in posts if each["user"] == "regular")
    desk.quarter(0, [sighting("hi", START + 5, "regular", "good morning", room)])
    oldest = list(cluster.directory.glob("n0/objects/messages-*"))
    id = desk.quarter(3, turns(3, CREW, SCAM))[CREW[0]]
    desk.verdict(id, "coordinated", "a scam", newcomers=100, minutes=600)

    def restart_after(moves):
        cluster.kill("n0")
        for source, target in moves:
            shutil.move(source, target)
        cluster.local.start("n0")

    restart_after((each, tmp_path / each.name) for each in oldest)
    desk.quarter(4, posts)
    wait_for(lambda: "Cannot take in newcomers yet" in cluster.local.layout.log("n0").read_text(), "the refusal")
    assert banned(desk) == set(CREW) and id in desk.open_ids()
    restart_after((tmp_path / each.name, each) for each in oldest)
    until_banned(desk, MORE)
    assert "regular" in members(desk) - banned(desk)


def flood(period, names, after_s):
    return [sighting(f"{period}{it}", start_of(period) + after_s + at, it, PITCH, ROOM) for at, it in enumerate(names)]


def twice(period, names, after_s):
    posts = flood(period, names, after_s)
    return [*posts, *({**each, "id": f"again{each['id']}", "ts": each["ts"] + 20} for each in posts)]


def remark(name, ts, text="that is a scam, do not click"):
    return sighting(f"remark{name}", ts, name, text, ROOM)


def renamed(name, ts):
    """Its holder goes on as "new" and the name, and a stranger may take it."""
    return [{"ts": ts, "user": f"new{name}", "same_as": name}, {"ts": ts, "user": name, "same_as": name}]


def test_words_that_are_sealed_by_the_verdict_count_though_they_come_after_the_range(cluster):
    desk, end = Desk(cluster.directory), start_of(1)
    id = desk.quarter(0, flood(0, [*CREW, *MORE, "warner", "mover", "leaver"], 840))[CREW[0]]
    later = [remark("warner", end + 400), *renamed("mover", end + 5), remark("newmover", end + 60)]
    cluster.save([*later, *renamed("leaver", end + 5), remark("leaver", end + 60, "good morning")])
    cluster.close_through(end + 450)
    body = {"verdict": "coordinated", "reason": "a raid", "shown": CREW, "newcomers": {"most": 500, "minutes": 60}}
    desk.request("PUT", f"/v1/verdicts/{id}", json=body)
    until_banned(desk, MORE)
    assert {"warner", "mover"} <= members(desk) and banned(desk) == {*CREW, *MORE, "leaver"}


def test_words_soon_after_a_newcomers_first_post_release_them_and_later_ones_do_not(cluster):
    desk, end, others = Desk(cluster.directory), start_of(2), ["warner", "mover", "leaver", "greeter"]
    id = desk.quarter(0, flood(0, CREW, 840))[CREW[0]]
    desk.verdict(id, "coordinated", "a raid", newcomers=100, minutes=600)
    desk.quarter(1, twice(1, [*CREW, *MORE, *others], 840))
    until_banned(desk, [*MORE, *others])
    later = [remark("warner", end + 5), *renamed("mover", end + 5), remark("newmover", end + 60)]
    later += [*renamed("leaver", end + 5), remark("leaver", end + 60, "good morning")]
    desk.quarter(2, later, [remark("greeter", end + 400, "hello")])
    wait_for(lambda: "warner" not in banned(desk), "the release")
    assert banned(desk) == {*CREW, *MORE, "leaver", "greeter"}


def test_at_its_cap_it_takes_those_who_posted_first_though_they_are_read_last(tmp_path, monkeypatch):
    few_at_once = "from shoal.casework.verdicts import newcomers\nnewcomers.PEOPLE_AT_ONCE = 5\n"
    (tmp_path / "sitecustomize.py").write_text(few_at_once)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with rig(1, clock=float(START)) as cluster:
        desk = Desk(cluster.directory)
        id = desk.quarter(0, flood(0, CREW, 840))[CREW[0]]
        desk.verdict(id, "coordinated", "a raid", newcomers=4, minutes=600)
        desk.quarter(1, twice(1, [*MORE[::-1], *CREW], 840))
        wait_for(lambda: desk.newcomers(id).intake.ended == "cap", "its cap")
        assert banned(desk) == {*CREW, *MORE[-4:]}
