"""Messages stay uncounted for many retentions, beside expiry, packing, an erasure and a restore."""

from tests.cluster.test_backup import restored
from tests.cluster.test_folded import advance, newest_version, on_nodes
from tests.cluster.test_periods import poison
from tests.support.cluster import rig, shoal, shoal_json, wait_for
from tests.support.scripted import END, START, chatter, sighting
from tests.support.traces import files_with

HOUR = 3600
AWAY, LEFT = ("n3", "n4"), ("n0", "n1", "n2")


def said(word, ts):
    return [sighting(f"{word}{ts}.{n}", ts + n, f"user{n}", f"{word} {n}") for n in range(40)]


def count_of(cluster, end):
    return cluster.when_sealed("GET", f"/v1/results/{newest_version(cluster, end)}").json()["messages"]


def test_later_messages_leave_the_disks_and_the_uncounted_ones_are_counted_when_the_nodes_return():
    with rig(5, lanes=5, clock=START, window_s=450, retain_s=HOUR) as cluster:

        def on_disks(word, names=LEFT):
            return any(files_with(cluster.directory / name / "objects", word) for name in names)

        where, later = ("--cluster", cluster.directory), END + 3 * HOUR
        cluster.save(said("aardvark", START))
        advance(cluster, END)
        cluster.save([*said("backlog", START + 100), *chatter(40, END, END + 450)])
        for name in AWAY:
            cluster.kill(name)
        advance(cluster, later)
        wait_for(lambda: any(len(e["away"]) == 2 for e in shoal_json("expiry", *where)["unsealed"]), "a roll call")
        cluster.save(said("xylograph", later + 900))
        advance(cluster, later + 1800)
        assert on_disks("xylograph 7")
        advance(cluster, START + 7 * HOUR)
        advance(cluster, START + 8 * HOUR)
        wait_for(lambda: not on_disks("xylograph 7"), "the later messages to expire")
        kept = shoal_json("expiry", *where)
        assert (
            kept["kept_from"] <= START and END < kept["expired"][0]["start"] <= later + 900 and on_disks("aardvark 7")
        )
        assert "have expired meanwhile" in shoal("expiry", *where).stdout

        cluster.local.start(*AWAY)
        wait_for(lambda: not shoal_json("expiry", *where)["unsealed"], "the windows to be sealed")
        advance(cluster, START + 8 * HOUR + 900)
        wait_for(lambda: count_of(cluster, END) == 80, "the late messages to be counted")
        wait_for(lambda: count_of(cluster, END + 900) == len(chatter(40, END, END + 450)), "the others to be counted")
        wait_for(lambda: not on_disks("aardvark 7", cluster.names), "the counted messages to expire")


def test_a_failing_range_is_packed_erased_from_and_restored_while_later_messages_expire(tmp_path, monkeypatch):
    (cause := tmp_path / "cause").touch()
    poison(tmp_path, monkeypatch, f"assert not os.path.exists('{cause}')")
    theirs = sighting("z", START + 3, "u77", "quixotic") | {"nick": "Zebulon"}
    with rig(3, lanes=3, clock=START, retain_s=HOUR) as cluster:
        where = "--cluster", cluster.directory
        cluster.save([*said("aardvark", START), sighting("p", START + 1, "poison"), theirs])
        advance(cluster, END + 1800)
        cluster.save([*said("backlog", START + 100), theirs | {"id": "late"}])
        advance(cluster, END + 3 * HOUR)
        cluster.save(said("xylograph", END + 3 * HOUR))
        advance(cluster, START + 7 * HOUR)
        advance(cluster, START + 8 * HOUR)
        wait_for(lambda: not on_nodes(cluster, "xylograph 7"), "the later messages to expire")
        wait_for(lambda: not list(cluster.directory.glob("n*/objects/messages-*")), "the others to be packed")
        shoal("erase", "zebulon", *where)
        assert not on_nodes(cluster, "quixotic")
        shoal("backup", "--messages", "--out", tmp_path / "backup", *where)
    cause.unlink()
    with restored(tmp_path / "backup", tmp_path / "new") as new:
        advance(new, START + 13 * HOUR)
        wait_for(lambda: new.when_sealed("GET", "/v1/expiry").json()["kept_from"] > END, "the range to be made")
        assert count_of(new, END) == 81
