"""Known issues that leave something of an erased person. Each test says what should happen, and fails."""

from tests.cluster.test_backup import restored
from tests.erasure.test_finding import BOT, acting, publish
from tests.support.cluster import rig, shoal
from tests.support.scripted import END, START
from tests.test_known_issues import known


@known("Only the commands and the Python client write an erasure down where a restore looks for it.")
def test_an_erasure_over_http_outlasts_a_restore(tmp_path):
    with rig(1, clock=START) as old:
        publish(old, START, acting(START))
        shoal("backup", "--messages", "--out", tmp_path / "backup", "--cluster", old.directory)
        old.request("POST", "/v1/erasures", json={"name": BOT})
    with restored(tmp_path / "backup", tmp_path / "new") as new:
        assert BOT not in {each["user"] for each in new.messages(START, END)}
