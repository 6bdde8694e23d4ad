"""The rules for names and copies on a running cluster: its result, a central run and the evidence all agree."""

import os

import pytest

from tests.support.campaigns import long_result
from tests.support.cluster import json_lines, rig, shoal_json, wait_for
from tests.support.scripted import END, START, bot_names, bots, chatter, member_lists, sighting
from tests.support.shift import alias, read

ROOMS = [f"#room{number}" for number in range(20)]


def rename(ts, old, new):
    return [alias(new, ts, old), alias(old, ts, old)]


def test_quick_renames_and_alike_texts_count_the_same_everywhere():
    """Bots pass through a name before each turn. A stranger takes each one's first name just as they leave it."""
    records, names = chatter(300), {}
    for bot in bot_names(0):
        names[bot] = f"{bot}-0"
        records += [sighting(bot, START + 1, bot, room="#elsewhere"), *rename(START + 2, bot, names[bot])]
        records += rename(START + 2, f"stranger-{bot}", bot)
    for turn, said in enumerate(sorted(bots(1), key=lambda each: each["ts"]), 1):
        bot, via, new = said["user"], f"via{turn}", f"new{turn}"
        records += [*rename(said["ts"] - 1, names[bot], via), *rename(said["ts"] - 1, via, new), said | {"user": new}]
        names[bot] = new
    records += [sighting("edited", START + 60 * n, "ann", f"see bo{'o' * n}k.example") for n in (1, 2)]
    members = [f"{bot} (until 2026-01-01T00:00:02Z)" for bot in bot_names(0)]

    with rig(3, clock=float(START)) as cluster:
        cluster.save(records)
        cluster.close_through(END)
        result = cluster.latest(lambda result: result["to"] == END)
        for each in result, shoal_json("analyze", "-", "--central", stdin=json_lines(records)):
            assert (each["messages"], each["users"]) == (1500 + 15 * 7 + 2, 300 + 15 + 1)
            assert member_lists(each) == [sorted(members)]
        evidence = read(cluster, "/v1/evidence", version=1, group=result["groups"][0]["id"])
        assert [member["messages"] for member in evidence["members"]] == [7] * 15

        in_rooms = {"from": START, "to": END, "room": ROOMS}
        (group,) = (each for each in cluster.query(START, END, rooms=ROOMS)["groups"] if members[0] in each["members"])
        evidence = read(cluster, "/v1/evidence", group=group["id"], **in_rooms)
        assert [member["messages"] for member in evidence["members"]] == [6] * 15


def test_reports_of_a_rename_from_before_and_after_a_growth_are_one_rename_in_checkpoints():
    def renames(relay, lag):
        return [e | {"relay": relay} for n in range(60) for e in rename(START + 400 + n + lag, f"old{n}", f"new{n}")]

    def lines(start, name):
        return [sighting(f"{start} {n}", start + n, f"{name}{n}") for n in range(60)]

    with rig(3, clock=float(START), lanes=3) as cluster:
        cluster.save(lines(START + 100, "old") + renames("a", 0))
        cluster.close_through(END)
        cluster.join("n3")
        cluster.close_through(END + 900)
        cluster.save(renames("b", 0.3) + lines(END + 1000, "new"))
        cluster.close_through(START + 7200)
        result = cluster.query(START, START + 7200)
        assert (max(each["lane"] for each in result["coverage"]["windows"]), result["users"]) == (3, 60)


def test_so_are_reports_that_lie_on_both_sides_of_the_growth_with_none_late():
    def lines(start, name):
        return [sighting(f"{start} {n}", start + n, f"{name}{n}") for n in range(60)]

    def renames(relay, ts):
        return [each | {"relay": relay} for n in range(60) for each in rename(ts, f"old{n}", f"new{n}")]

    with rig(3, clock=float(START), lanes=3) as cluster:
        cluster.save(lines(START + 10, "old"))
        cluster.join("n3")
        grown = wait_for(lambda: cluster.status()["settings"].get("earlier_lanes"), "the lanes to grow")[0]["before"]
        cluster.save(renames("a", grown - 0.2) + renames("b", grown + 0.1) + lines(grown + 10, "new"))
        cluster.close_through(START + 7200)
        assert long_result(cluster, lambda result: result["to"] == START + 7200)["users"] == 60
        assert cluster.query(START, START + 7200)["users"] == 60


def test_no_lane_uses_the_aliases_of_a_gap_from_before_a_growth():
    guests = [alias(f"guest{n}", END - 10, f"user{n}") for n in range(90)]
    with rig(3, clock=float(START), lanes=3) as cluster:
        cluster.save([*guests, *(sighting(n, END - 20, f"user{n}") for n in range(90))])
        cluster.close_through(END)
        cluster.latest()
        cluster.close_through(END + 150)  # an owner that restarts may make the newest window again from its batches
        for name in cluster.names:
            cluster.kill(name)
        for path in list(cluster.directory.rglob("messages-*")):
            path.unlink()
        cluster.local.start(*cluster.names)
        cluster.join("n3")
        cluster.save(sighting(name + str(n), END + 800, f"{name}{n}") for n in range(90) for name in ("user", "guest"))
        cluster.close_through(END + 900)
        result = cluster.latest(lambda result: result["to"] == END + 900)
        for each in result, cluster.query(END, END + 900, allow_missing=True):
            assert (len(each["coverage"]["alias_gaps"]), each["users"]) == (3, 180)


def test_a_listing_is_refused_until_an_earlier_window_with_its_aliases_is_back():
    with rig(3, clock=float(START), lanes=1) as cluster:
        cluster.save([alias("guest", END - 10, "ann")])
        cluster.close_through(END)
        cluster.latest()
        cluster.close_through(END + 150)  # as above
        for name in cluster.names:
            cluster.kill(name)
        away = {path: path.read_bytes() for path in cluster.directory.rglob("aliases-*")}
        for path in away:
            path.unlink()
        cluster.local.start(*cluster.names)
        cluster.save([sighting("m", END + 800, "guest")])
        cluster.close_through(END + 900)
        assert cluster.latest(lambda result: result["to"] == END + 900)["coverage"]["alias_gaps"]
        assert cluster.call("GET", f"/v1/messages?from={END}&to={END + 900}").status == 409

        for name in cluster.names:
            cluster.kill(name)
        for path, stored in away.items():
            path.write_bytes(stored)
        cluster.local.start(*cluster.names)
        assert [each["user"] for each in cluster.messages(END, END + 900)] == ["ann"]


@pytest.mark.parametrize("end", [END, START + 2700], ids=["one stretch", "several"])
def test_a_query_does_not_count_without_the_aliases_of_windows_that_come_back_under_it(end, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(f"""
import asyncio, os, shoal.refresh.work.query_reading as q, shoal.refresh.work.alias_reading as a
import shoal.refresh.work.stretches as stretches, shoal.windows.seal.second_opinion as s
stretches.STRETCH_RECORDS = 1
away, of, can_read, stretch = "{tmp_path}/away", a.AliasReader.of, s.SecondOpinion._can_read, q.QueryReading._stretch
async def unless_away(self, seal):
    if seal.aliases and os.path.exists(away):
        raise s.RetryLater("its holders are away")
    return await of(self, seal)
async def if_back(self, call):
    return not os.path.exists(away) and await can_read(self, call)
async def once_back(self, ask):
    __import__("pathlib").Path(away).unlink(missing_ok=True)
    return await stretch(self, ask)
a.AliasReader.of, a.AliasReader._at_hand = unless_away, lambda *_: None
s.SecondOpinion._can_read, q.QueryReading._stretch = if_back, once_back
""")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with rig(3, clock=float(START), lanes=3) as cluster:
        cluster.save(alias(f"guest{n}", START + 10, f"user{n}") for n in range(30))
        cluster.save(sighting(n, START + 20, f"{name}{n}") for n in range(30) for name in ("user", "guest"))
        cluster.close_through(end)
        cluster.latest()
        (tmp_path / "away").touch()
        answer = cluster.query(START, end)
        assert not (tmp_path / "away").exists()
        assert (answer["messages"], answer["users"]) == (30, 30)


def test_a_search_lists_a_window_whose_aliases_only_a_newer_lane_lacked(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(f"""
import contextvars, shoal.reading.scan as s, shoal.refresh.work.alias_reading as a
reader, own, usual = contextvars.ContextVar("lane", default=0), s.LaneScan.aliases, a.AliasReader.unless_lost
async def as_lane(self):
    reader.set(self.lane)
    return await own(self)
async def unless_cut_off(self, lane, *given):
    is_cut_off = reader.get() == 3 != lane
    return (a.NameTable(), [a.AliasGap(lane, {START})]) if is_cut_off else await usual(self, lane, *given)
s.LaneScan.aliases, a.AliasReader.unless_lost = as_lane, unless_cut_off
""")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with rig(3, clock=float(START), lanes=3) as cluster:
        cluster.save(alias(f"guest{n}", START + 10, f"user{n}") for n in range(90))
        cluster.close_through(END)
        cluster.join("n3")
        cluster.close_through(later := END + 1800)
        cluster.save(sighting(n, later, f"{name}{n}", "hello") for n in range(90) for name in ("user", "guest"))
        cluster.close_through(later + 900)
        found = cluster.when_sealed("GET", f"/v1/search?q=hello&from={later}&allow_missing=true").json()
        assert {(each["start"], each["state"]) for each in found["coverage"]["windows"]} == {(START, "missing")}
        assert cluster.call("GET", f"/v1/search?q=hello&from={later}").status == 409
