"""Past every retention, a name is left only in what is meant to last."""

import base64
import contextlib

from tests.cluster.test_backup import restored
from tests.erasure.test_finding import rename
from tests.support.cluster import GaveUp, rig, shoal, wait_for
from tests.support.scripted import START, bots, chatter, sighting
from tests.support.shift import group_of
from tests.support.traces import files_with

RETAIN_S = 1800
PASSING = "bot1x3", "pitch1a", "zebulon", "quillon", "nickabout", "xylograph", "latecomer", "#parlour", "user17"
RULED = "bot0x3"


def get(cluster, path):
    return cluster.when_sealed("GET", path).json()


def pass_time(cluster, ends):
    for end in ends:
        cluster.close_through(end - 90)
        cluster.save([sighting(f"m{end}", end - 50)])
        cluster.close_through(end)
        cluster.latest(lambda result, end=end: result["to"] == end)


def test_with_quick_results_long_results_and_a_restore_only_a_kept_case_has_a_name(tmp_path):
    def said(user, ts):
        return sighting(user, START + ts, user, "my xylograph is watched", "#parlour") | {"nick": "Nickabout"}

    with rig(3, lanes=3, clock=START, window_s=90, every_s=90, retain_s=RETAIN_S) as old:
        old.request("POST", "/v1/watches", json={"text": "watched", "reason": "odd"})
        old.save([*chatter(100), *bots(2), said("zebulon", 9), *rename(START + 50, "zebulon", "quillon")])
        pass_time(old, [START + 900])
        ruled = group_of(result := old.latest(), RULED)["id"]
        old.request(
            "PUT", f"/v1/verdicts/{ruled}?version={result['version']}", json={"verdict": "watch", "reason": "x"}
        )
        old.save([said("latecomer", 70), said("quillon", 80)])
        pass_time(old, [START + 1800])
        assert b"xylograph" in old.when_sealed("GET", "/v1/search?user=zebulon").body
        old.query(START, START + 900)
        pass_time(old, [START + 2700])
        old.save([*chatter(100, START + 2700, START + 3600), *bots(2, START + 2700), said("zebulon", 2800)])
        pass_time(old, [START + 3600])
        wait_for(lambda: get(old, "/v1/results?long=true")["versions"], "a long result")
        shoal("backup", "--messages", "--out", tmp_path / "backup", "--cluster", old.directory)

    with restored(tmp_path / "backup", tmp_path / "new") as new:
        assert all(files_with(new.directory, word) for word in ("bot1x3", "pitch1a", "zebulon", "xylograph"))
        pass_time(new, range(START + 5400, START + 3600 + 10 * RETAIN_S, 1800))

        def left():
            lasting = "/objects/case-", "/objects/members-", "/objects/groups-"
            ruled = [file for file in files_with(new.directory, RULED) if not any(it in file for it in lasting)]
            ledger = get(new, "/v1/backup")["entries"]
            entries = b"".join(base64.b64decode(ledger[key]) for key in ledger if not key.startswith("audit/")).lower()
            return [*files_with(new.directory, *PASSING), *ruled, *(it for it in PASSING if it.encode() in entries)]

        with contextlib.suppress(GaveUp):
            wait_for(lambda: not left(), "the names to go", 60)
        assert left() == []
        assert RULED in {each["user"] for each in get(new, f"/v1/case?group={ruled}&kept=true")["messages"]}
