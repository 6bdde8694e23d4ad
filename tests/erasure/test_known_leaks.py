"""Known issues that leave something of an erased person. Each test says what should happen, and fails."""

from tests.cluster.test_backup import restored
from tests.erasure.test_finding import BOT, acting, publish, rule
from tests.support.cluster import rig, shoal, wait_for
from tests.support.scripted import END, START, bots, chatter
from tests.support.traces import files_with
from tests.test_known_issues import known


@known("The ledger's pointers to cases are not encrypted, and they hold the group's keywords.")
def test_the_ledgers_file_has_no_name_that_a_group_kept_saying():
    raid = [each | {"text": f"{each['text']} zqvictim"} for each in bots(1, START)]
    with rig(1, clock=START) as cluster:
        rule(cluster, publish(cluster, START, [*chatter(100, START, END), *raid]))
        wait_for(lambda: "zqvictim" in str(cluster.call("GET", "/v1/cases").json()), "the case")
        assert [path for path in files_with(cluster.directory, "zqvictim") if path.startswith("ledger.db")] == []


@known("Only the commands and the Python client write an erasure down where a restore looks for it.")
def test_an_erasure_over_http_outlasts_a_restore(tmp_path):
    with rig(1, clock=START) as old:
        publish(old, START, acting(START))
        shoal("backup", "--messages", "--out", tmp_path / "backup", "--cluster", old.directory)
        old.request("POST", "/v1/erasures", json={"name": BOT})
    with restored(tmp_path / "backup", tmp_path / "new") as new:
        assert BOT not in {each["user"] for each in new.messages(START, END)}
