"""What an erasure or a revocation over HTTP leaves for a restore to find."""

import json
import shutil

import pytest

from shoal.erasure.withdrawn import WITHDRAWN_FILE
from tests.cluster.test_backup import restored
from tests.erasure.test_finding import BOT, acting, publish
from tests.support.cluster import call, json_lines, rig, shoal, up, wait_for
from tests.support.scripted import END, START
from tests.test_known_issues import known


def test_shoal_up_records_both_in_a_backup_before_its_machine_is_lost(tmp_path):
    def ask(method, path, body=None):
        assert call(manifest["nodes"][0]["url"], method, path, token=manifest["token"], body=body).status == 200

    def has_recorded(kind):
        return any(json.loads(path.read_text()).get(kind) for path in backup.glob("objects/withdrawn/*.json"))

    site, backup = tmp_path / "site", tmp_path / "backup"
    with up(site, "--nodes", 1, "--clock", START) as (_, manifest):
        ask("POST", "/v1/records", json_lines(acting(START)).encode())
        ask("POST", "/v1/clock", {"now": END + 10})
        shoal("backup", "--messages", "--out", backup, "--cluster", site)
        ask("POST", "/v1/erasures", {"name": BOT})
        ask("DELETE", "/v1/tokens/analyst")
        wait_for(lambda: has_recorded("erasures") and has_recorded("revoked"), "the backup to have both")
    shutil.rmtree(site)
    with restored(backup, tmp_path / "new", "--nodes", 1, "--keep-tokens") as new:
        assert (users := {each["user"] for each in new.messages(START, END)}) and BOT not in users
        assert call(new.url("n0"), "GET", "/v1/me", token=manifest["tokens"]["analyst"]).status == 401


def test_no_token_outlasts_a_restore_that_cannot_read_the_old_ledger(tmp_path):
    with rig(1, clock=START) as old:
        leaver = shoal("token", "add", "leaver", "--role", "analyst", "--cluster", old.directory).stdout.strip()
        secrets = [leaver, *old.local.tokens.values()]
        assert call(old.url("n0"), "GET", "/v1/me", token=leaver).status == 200
        shoal("backup", "--out", tmp_path / "backup", "--cluster", old.directory)
        old.request("DELETE", "/v1/tokens/leaver")
    with restored(tmp_path / "backup", tmp_path / "new", "--nodes", 1) as new:
        assert {call(new.url("n0"), "GET", "/v1/me", token=each).status for each in secrets} == {401}
        renewed = json.loads((tmp_path / "new" / "new-tokens.json").read_text())
        assert renewed["admin"] == new.local.tokens["admin"]
        me = call(new.url("n0"), "GET", "/v1/me", token=renewed["leaver"]).json()
        assert (me["name"], me["role"]) == ("leaver", "analyst")


@pytest.mark.parametrize(
    "is_disk_left", [True, pytest.param(False, marks=known("Without `shoal up`, no process can reach the backups."))]
)
def test_an_erasure_over_http_outlasts_a_restore(tmp_path, is_disk_left):
    with rig(1, clock=START) as old:
        publish(old, START, acting(START))
        shoal("backup", "--messages", "--out", tmp_path / "backup", "--cluster", old.directory)
        old.request("POST", "/v1/erasures", json={"name": BOT})
        wait_for(lambda: "erasure/" in (old.directory / "n0" / WITHDRAWN_FILE).read_text(), "the node to note it")
        (disk := tmp_path / "disk").mkdir()
        shutil.copy(old.directory / "n0" / WITHDRAWN_FILE, disk)
    with restored(tmp_path / "backup", tmp_path / "new", "--nodes", 1, *("--since", disk) * is_disk_left) as new:
        assert BOT not in {each["user"] for each in new.messages(START, END)}
