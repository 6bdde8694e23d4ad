"""The ledger that a restore makes from a backup."""

import json

import pytest
from msgspec.structs import replace

from shoal.backup.catching_up import caught_up
from shoal.backup.comparing import why_worse
from shoal.backup.entries import placement_of, restored_entries
from shoal.backup.folder import BackupFolder
from shoal.backup.restoring import restore_on_hosts
from shoal.backup.withdrawals import Withdrawals
from shoal.deploy.hosts import parse_host
from shoal.ledger.opening import open_ledger
from shoal.node.tls import cluster_of
from shoal.records.watermark import Watermark
from shoal.windows.calendar import entries_of
from shoal.windows.erasures import DUE, STEPS
from shoal.windows.restores import RESTORES, LastRestore
from tests.support.cluster import rig, shoal
from tests.support.etcd import closing
from tests.support.scripted import START


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    with rig(1, clock=START) as old:
        shoal("backup", "--out", path := tmp_path_factory.mktemp("restored") / "backup", "--cluster", old.directory)
    return BackupFolder(path)


def entries_from(backup, wall=START):
    return restored_entries(backup, placement_of(backup, backup.roster.members), [], wall)


def with_entries(backup, entries):
    return replace(backup, snapshot=replace(backup.snapshot, entries=backup.snapshot.entries | entries))


def feeds(count):
    return tuple(
        Watermark(str(n).ljust(256, "\N{FISH}"), START, START + 1, str(n).ljust(64, "y")) for n in range(count)
    )


@pytest.mark.parametrize("count", [0, 1, 512, 513, 4096])
async def test_any_number_of_feeds_with_the_longest_names_fit_in_the_ledger(folder, tmp_path, count):
    entries = entries_from(replace(folder.read(), sources=feeds(count)))
    ledger = open_ledger(str(tmp_path / "ledger.db"), None, tmp_path / "ledger-revision")
    async with closing(ledger):
        for key, value in entries.items():
            assert await ledger.swap(key, 0, value)
        assert (await LastRestore(ledger).read()).sources == feeds(count)


@pytest.mark.parametrize(
    ("step", "due"), [(STEPS, None), (STEPS + 1, b"%d" % (2 * STEPS)), (STEPS + 2, b"%d" % (2 * STEPS))]
)
def test_an_erasure_that_was_under_way_ends_before_anything_is_shown(folder, step, due):
    backup = with_entries(backup := folder.read(), entries_of(replace(backup.page, erasure_step=step)))
    assert entries_from(backup).get(DUE) == due


def test_a_cluster_that_was_restored_twice_may_update_the_backup_that_it_came_from(folder):
    first = replace(folder.read(), sources=feeds(1))
    earlier = with_entries(first, {RESTORES: entries_from(first)[RESTORES], "allowlist": b'{"entries": []}'})
    later = with_entries(earlier, {RESTORES: entries_from(earlier, START + 9)[RESTORES], "allowlist": b"{}"})
    assert why_worse(later, earlier, folder) is None


@pytest.mark.parametrize("levels_back", [0, 1])
def test_hosts_get_an_identity_unless_the_last_release_may_run_them(folder, tmp_path, levels_back):
    backup = with_entries(
        backup := folder.read(), entries_of(replace(backup.page, level=backup.page.level - levels_back))
    )
    latest = caught_up(backup, Withdrawals.in_ledger(backup.snapshot.entries))
    restore_on_hosts(latest, folder, tmp_path, [parse_host(name) for name in "abc"], [], "")
    has_identity = {bool(cluster_of(path)) for path in tmp_path.glob("hosts/*/*cert.pem")}
    assert has_identity == {not levels_back} == {"cluster" in json.loads((tmp_path / "deployment.json").read_text())}
