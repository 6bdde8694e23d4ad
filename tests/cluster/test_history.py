"""Results over time on a replay clock: copies, aliases, late records and retention."""

from tests.support.cluster import rig, shoal, wait_for
from tests.support.scripted import END, START, bot_names, bots, chatter, member_lists, sighting


def test_a_result_lists_every_window_once_and_any_node_serves_it():
    records = chatter(300) + bots(2)
    with rig(5, clock=START) as cluster:
        for relay in ("r0", "r1"):
            assert cluster.save([record | {"relay": relay} for record in records])["saved"] == len(records)
        cluster.close_through(END)
        result = cluster.latest()
        assert (result["version"], result["from"], result["to"], result["read_through"]) == (1, START, END, END)
        assert (result["messages"], result["users"]) == (len(records), 330)
        assert member_lists(result) == [bot_names(0), bot_names(1)]
        windows = result["coverage"]["windows"]
        every_window = [(lane, start) for lane in range(12) for start in range(START, END, 150)]
        assert sorted((window["lane"], window["start"]) for window in windows) == every_window
        assert all(window["state"] == "sealed" and len(set(window["holders"])) >= 2 for window in windows)
        assert sum(window["records"] for window in windows) == len(records)
        for name in cluster.names:
            assert cluster.call("GET", "/v1/results/1", node=name).json() == result
        assert member_lists(cluster.query(START, END)) == member_lists(result)
        shoal("verify", "--cluster", cluster.directory)


def test_a_late_record_is_counted_once_in_a_higher_version():
    records, late = chatter(50), sighting("late", START + 10, "straggler")
    with rig(3, clock=START) as cluster:
        cluster.save(records)
        cluster.close_through(END)
        first = cluster.latest()
        assert cluster.save([late, records[0]]) == {"saved": 2, "late": 2, "rejected": []}
        cluster.close_through(END + 900)
        cluster.latest(lambda result: result["to"] == END + 900)
        wait_for(lambda: cluster.call("GET", "/v1/results/3").status == 200, "the first period to be reissued")
        second = cluster.call("GET", "/v1/results/3").json()
        assert (first["messages"], second["messages"]) == (len(records), len(records) + 1)
        assert second["to"] == END < second["read_through"]
        assert cluster.call("GET", "/v1/results/1").json() == first
        assert cluster.latest()["to"] == END + 900 and cluster.latest()["messages"] == 0
        assert cluster.query(START, END)["messages"] == len(records) + 1
        shoal("verify", "--cluster", cluster.directory, "--version", second["version"])
        versions = cluster.call("GET", "/v1/results").json()["versions"]
        assert [(each["version"], each["to"]) for each in versions] == [(3, END), (2, END + 900), (1, END)]


def test_an_alias_joins_two_names_in_later_periods_too():
    alias = {"id": "a", "ts": START + 5, "user": "Guest41", "same_as": "alice"}
    with rig(4, clock=START) as cluster:
        cluster.save([alias])
        cluster.close_through(END)
        cluster.save(
            [sighting("m", END + 1, "ALICE"), sighting("m", END + 1, "guest41"), sighting("n", END + 2, "guest41")]
        )
        cluster.close_through(END + 900)
        result = cluster.latest(lambda result: result["to"] == END + 900)
        assert (result["messages"], result["users"]) == (2, 1)
        assert {message["user"] for message in cluster.messages(END, END + 900)} == {"alice"}


def test_the_list_of_messages_has_the_smallest_copy_for_each_person_and_id():
    copies = [sighting("m", START + 2, "ann"), sighting("m", START + 1, "ann"), sighting("m", START + 3, "bob")]
    with rig(1, clock=START) as cluster:
        cluster.save([*copies, sighting("alone", START + 4, "ann"), sighting("after", START + 5, "ann")])
        cluster.close_through(END)
        listed = [(each["user"], each["id"], each["ts"] - START) for each in cluster.messages(START, START + 4.5)]
        assert sorted(listed) == [("ann", "alone", 4), ("ann", "m", 1), ("bob", "m", 3)]


def test_the_clock_never_goes_back():
    with rig(3, clock=START) as cluster:
        cluster.close_through(END)
        cluster.call("POST", "/v1/clock", {"now": START})
        assert cluster.status()["now"] >= END
        assert cluster.save([sighting("m", START)])["late"] == 1


def test_old_data_is_dropped_but_its_result_is_kept():
    with rig(3, clock=START, retain_s=1800) as cluster:
        for period in range(6):
            start = START + 900 * period
            cluster.save(chatter(20, start, start + 900))
            cluster.close_through(start + 900)
            newest = cluster.latest(lambda result, start=start: result["from"] == start)
        query = {"from": START, "to": END}
        wait_for(lambda: cluster.call("POST", "/v1/queries", query).status == 410, "the first period to expire")
        assert cluster.query(newest["from"] - 900, newest["to"])["messages"] == 200
        assert cluster.call("GET", "/v1/results/1").json()["messages"] == 100
