"""Late records are stored, charged and expired by their own time, and their copies are saved once."""

import asyncio
import json
import time

from shoal.client.cluster import Cluster
from shoal.records.sightings import Sightings
from shoal.windows.seal.contents import messages_among, unpack
from tests.support.cluster import json_lines, rig, shoal_json, wait_for
from tests.support.scripted import END, START, bot_names, bots, chatter, member_lists, sighting
from tests.support.traces import unpacked

HOUR = 3600


def seals(cluster, start, end):
    return json.loads(cluster.request("GET", f"/v1/seals?from={start}&to={end}"))


def version(cluster, number):
    wait_for(lambda: cluster.call("GET", f"/v1/results/{number}").status == 200, f"version {number}")
    return cluster.call("GET", f"/v1/results/{number}").json()


def is_on_disk(cluster, text):
    files = [*cluster.directory.glob("n*/objects/*"), *cluster.directory.glob("n*/appends-1.db*")]
    files += cluster.directory.glob("n*/appends-logs-1/*")
    for file in files:
        try:
            stored = file.read_bytes()
        except FileNotFoundError:
            continue
        if text.encode() in unpacked(stored):
            return True
    return False


def test_a_late_record_leaves_the_disk_by_its_own_time_and_its_window_stays():
    now = START + 3 * HOUR
    with rig(3, lanes=1, clock=now, retain_s=4 * HOUR) as cluster:
        said = {"oldest words": START + 10, "later words": START + 2 * HOUR, "punctual words": now + 1}
        assert cluster.save([sighting(text, ts, text=text) for text, ts in said.items()])["late"] == 2
        cluster.close_through(now + 900)
        version(cluster, 3)
        assert all(is_on_disk(cluster, text) for text in said)
        cluster.save([sighting("next", START + 4 * HOUR + 1700)])
        cluster.close_through(START + 4 * HOUR + 1800)
        wait_for(lambda: not is_on_disk(cluster, "oldest words"), "the oldest to expire")
        kept = cluster.messages(START + HOUR, now + 900)
        assert {each["text"] for each in kept} == {"later words", "punctual words"}
        assert shoal_json("verify", "--cluster", cluster.directory, "--version", 1)["ok"]
        wait_for(lambda: cluster.status()["healthy"], "repair to want no expired object")


def test_a_backlog_that_comes_in_many_windows_is_stored_once_for_each_new_relay_and_names_every_relay():
    backlog = [*chatter(300), *bots(1)]
    with rig(3, lanes=2, clock=END + HOUR) as cluster:
        for turn in range(6):
            receipt = cluster.save([each | {"relay": f"r{turn}"} for each in backlog])
            assert (receipt["saved"], receipt["late"]) == (len(backlog),) * 2
            cluster.close_through(closed := END + HOUR + 150 * (turn + 1))
            wait_for(lambda: len(seals(cluster, closed - 150, closed)) == 2, "the window's seals")
        result = version(cluster, 2)
        assert (result["messages"], member_lists(result)) == (len(backlog), [bot_names(0)])
        assert {len(each["heard"]) for each in result["coverage"]["relays"]} == {6}
        assert sum(window["records"] for window in result["coverage"]["windows"]) == 6 * len(backlog)
        assert shoal_json("verify", "--cluster", cluster.directory, "--version", 2)["ok"]


def test_a_late_record_counts_against_the_quota_of_its_own_time():
    def pastes(ts, numbers):
        return [sighting(f"p{ts}-{n}", ts, "loud") | {"text": "word " * 20_000} for n in numbers]

    with rig(3, lanes=1, clock=START + 100, window_s=10) as cluster:  # 4 MiB, which the 42nd paste passes
        for ts in (START, START + 10, START + 20):
            assert cluster.save(pastes(ts, range(42)))["saved"] == 42, "one window takes the quota of each slot"
        for end in (START + 110, START + 120, START + 130):  # each has another owner
            cluster.close_through(end)
            wait_for(lambda: seals(cluster, START + 100, START + 110), "the seal")
            assert cluster.save(pastes(START, [0]))["saved"] == 1, "sending again is safe"
            assert cluster.query(START, START + 10)["messages"] == 42
            receipt = cluster.save([*pastes(START, [42]), *pastes(START + 30, [end])])
            assert (receipt["saved"], [each["line"] for each in receipt["rejected"]]) == (1, [1])


def test_further_sightings_of_late_records_reach_a_query_an_erasure_and_the_seal():
    def sightings_of(user):
        blobs = (cluster.request("GET", f"/v1/objects/{part['digest']}?holders={','.join(seal['holders'])}")
                 for seal in seals(cluster, END, END + 150) for part in seal["parts"])  # fmt: skip
        return [len(Sightings.of([each]).ts) for blob in blobs for each in messages_among(unpack(blob).messages, user)]

    with rig(3, lanes=2, clock=START) as cluster:
        cluster.close_through(END)
        for relay, ts in enumerate((30.0, 60.2, 60.0, 60.4)):  # the first clock is slow
            cluster.save(
                [sighting("1", START + ts, user, f"said by {user}", relay=f"r{relay}") for user in ("ann", "bob")]
            )
        assert [cluster.query(START + a, START + b)["messages"] for a, b in ((0, 45), (45, 61), (61, 150))] == [0, 2, 0]
        shoal_json("erase", "ann", "--cluster", cluster.directory)
        cluster.save([sighting("1", START + 60.1, "bob", "said by bob", relay="r4")])
        assert not is_on_disk(cluster, "said by ann") and is_on_disk(cluster, "said by bob")
        cluster.close_through(END + 150)
        wait_for(lambda: len(seals(cluster, END, END + 150)) == 2, "the window's seals")
        assert (sightings_of("ann"), sightings_of("bob")) == ([], [5])


def test_a_feeds_large_backlog_is_saved_in_a_window_that_has_yet_to_begin_and_a_query_counts_it_at_once():
    async def send(body):
        async with Cluster.connect(cluster.local.urls, cluster.local.tokens["admin"]) as client:
            return await client.save(body, is_backlog=True)

    with rig(1, lanes=1, window_s=30, every_s=30) as cluster:
        start = int(began := time.time()) // 30 * 30 - 600
        old = [sighting(str(n), start + n % 30, user=f"user{n}", text=f"{n} " + "long " * 800) for n in range(2500)]
        assert asyncio.run(send(json_lines(old).encode())).late == len(old)
        result = cluster.query(start, start + 30)
        assert result["messages"] == len(old)
        windows = result["coverage"]["windows"] + result["coverage"].get("open_windows", [])
        assert max(each["start"] for each in windows if each["records"]) > began
