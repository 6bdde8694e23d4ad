"""What a recovery makes of a member's entries, and what a node does with its folder when it meets one."""

import contextlib
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from shoal.access.audit_parts import PARTS
from shoal.access.table import TABLE, AccessTable, Token
from shoal.backup.comparing import why_worse
from shoal.backup.entries import placement_of, restored_entries
from shoal.backup.folder import Backup, BackupFolder
from shoal.backup.recovered_entries import Survived, recovered
from shoal.casework.case_store import COUNTER
from shoal.casework.verdicts.log import LOG_HEAD, RESTORED, LogHead, LostDecisions
from shoal.casework.verdicts.newcomers import era_of
from shoal.ledger.cipher import LedgerKey
from shoal.ledger.recovery import RECOVERY, Recovery
from shoal.node.rejoining import rejoin, set_aside_in
from shoal.node.snapshot import Snapshot
from shoal.refresh.archive.entries import HEAD, LONG_HEAD, Head, LongHead
from shoal.refresh.groups.files import GROUPS, GroupFiles
from shoal.refresh.result import FIRST_LONG
from shoal.windows.calendar import Outage, Page, entries_of, page_in, roster_key
from shoal.windows.erasures import STEPS
from shoal.windows.placement import Roster
from shoal.windows.seal.contents import digest_of
from shoal.windows.seal.manifests import ManifestList
from shoal.windows.seal.seals import Seal, fold, seal_key, seals_in
from shoal.windows.settings import Member, Settings, Window
from shoal.windows.store.disk import Store
from shoal.windows.store.folded import FoldedRepair
from shoal.windows.store.interface import Copy
from shoal.windows.store.objects import Objects
from tests.support.scripted import START

SETTINGS, SLOT, KEY = Settings(lanes=2, window_s=150), START // 150, LedgerKey.random()
WALL, ADMIN = START + 3 * 150 + 20, Token("admin", "admin", "a" * 64)
QUICK = Page(
    settings=Settings(lanes=2, window_s=30), first=START // 120 * 4, closed=START // 120 * 4 - 1, floor=0, clock=None
)
"""Its first slot has just stopped collecting backlog."""


def entries():
    """Of three closed slots, the second lacks a seal."""
    page = Page(settings=SETTINGS, first=SLOT, closed=SLOT - 1, floor=SLOT - 600, clock=None)
    page = page.opening(range(SLOT, SLOT + 3)).closing_at(START + 3 * 150 + 5)
    roster = Roster.founded([Member(f"n{number}", f"https://h{number}") for number in range(3)], 2)
    seals = {seal_key(lane, SLOT + slot): b"{}" for lane in (0, 1) for slot in range(3) if (lane, slot) != (1, 1)}
    plain = {roster_key(0): roster, TABLE: AccessTable(tokens=(ADMIN,)), HEAD: Head(version=4), "life/n0": {}}
    log_head = KEY.encrypt(msgspec.json.encode(LogHead(sequence=77)), 0)
    return entries_of(page) | seals | {LOG_HEAD: log_head} | {key: msgspec.json.encode(plain[key]) for key in plain}


def doubt(new):
    return msgspec.json.decode(new.entries[RESTORED], type=LostDecisions)


def test_every_slot_that_the_old_cluster_may_have_saved_into_is_unproven_unless_it_is_sealed():
    new = recovered(Survived(entries(), [KEY]), 1, ["n0"], WALL + 300, WALL + 900)
    page = page_in(new.entries)
    assert page.unproven == ((SLOT + 1, SLOT + 2), (SLOT + 3, SLOT + 7)) and page.last_used == SLOT + 6
    assert page.away == ("n1", "n2") and "life/n0" not in new.entries


def test_so_is_the_slot_that_was_collecting_backlog():
    slot = QUICK.first
    assert Survived(entries() | entries_of(QUICK), [KEY]).unproven(slot * 30 + 1) == [slot, slot + 1, slot + 4]


@pytest.mark.parametrize("ahead", range(6))
async def test_a_survivor_sets_aside_a_slot_before_that_one_which_the_recovery_did_not_allow_for(tmp_path, ahead):
    lost_at = QUICK.first * 30 + 1
    new = recovered(Survived(entries() | entries_of(QUICK), [KEY]), 1, ["n0"], lost_at, lost_at + 900)
    with contextlib.closing(Store(tmp_path)) as disk:
        await disk.append(Window(1, QUICK.first + ahead), b"\x90")
    await rejoin("n0", tmp_path, QUICK.settings, new.recovery)
    assert bool(set_aside_in(tmp_path)) == (ahead in (2, 3, 5))


@pytest.mark.parametrize("opened", [(0, 4), (4,)])
def test_a_restore_lists_a_slot_that_was_collecting_as_an_outage_of_the_present_and_not_of_the_future(opened):
    start, page = QUICK.first * 30, QUICK.opening(QUICK.first + ahead for ahead in opened)
    snapshot = Snapshot(entries() | entries_of(page), [], page.floor, start + 5)
    given = {"release": "", "has_messages": True, "is_on_etcd": True, "secrets": {}, "files": {}, "lacking": []}
    backup = Backup(snapshot=snapshot, **given)
    page = page_in(restored_entries(backup, placement_of(backup, backup.roster.members), [], start + 20))
    assert page.outages == (Outage(start, start + 30),)


def test_each_recovery_begins_an_era_so_that_no_verdict_goes_on_taking_in_newcomers():
    first = recovered(Survived(entries(), [KEY]), 1, ["n0"], WALL, WALL)
    second = recovered(Survived(first.entries, [KEY]), 2, ["n0"], WALL, WALL)
    heads = (msgspec.json.decode(each[HEAD], type=Head) for each in (entries(), first.entries, second.entries))
    assert len(set(map(era_of, heads))) == 3


@pytest.mark.parametrize(("keys", "in_doubt_after"), [([KEY], 77), ([], 0)])
def test_a_second_run_doubts_all_that_the_first_did_and_uses_none_of_its_numbers(keys, in_doubt_after):
    first = recovered(Survived(entries(), keys), 1, ["n0"], WALL, WALL)
    stored = first.entries | {RECOVERY: msgspec.json.encode(first.recovery)}
    second = recovered(Survived(stored, keys), 2, ["n0"], WALL, WALL)
    assert doubt(first).in_doubt_after == doubt(second).in_doubt_after == in_doubt_after
    assert second.recovery.number > first.recovery.number and second.recovery.replaces == (1, 2)
    assert second.next_version >= first.next_version > 4 and doubt(second).sequence > 1000 * WALL
    assert page_in(second.entries).unproven == page_in(first.entries).unproven


@pytest.mark.parametrize(
    ("name", "slot", "erased", "is_set_aside"),
    [("n0", SLOT, 0, False), ("n1", SLOT, 0, True), ("n0", SLOT + 2, 0, True), ("n0", SLOT, 3, True)],
)
async def test_a_node_sets_its_data_aside_unless_it_is_a_survivor_with_nothing_later(
    tmp_path, name, slot, erased, is_set_aside
):
    async def contents(folder):
        with contextlib.closing(Store(folder)) as disk:
            return list(disk.copies().values()), disk.windows(), await disk.life()

    copy, recovery = Copy("messages", 0, slot, "ab" * 16), Recovery(number=9, survivors=("n0",), slots=(SLOT, SLOT + 2))
    with contextlib.closing(Store(tmp_path)) as disk:
        await disk.put(copy, b"records")
        await disk.append(Window(1, SLOT), b"\x90")
        await disk.set_life(5000)
    (tmp_path / "erased").write_text(f"{erased}\n")
    for _ in range(2):
        await rejoin(name, tmp_path, SETTINGS, recovery)
    assert [await contents(each) for each in set_aside_in(tmp_path)] == [([copy], [(1, SLOT)], 5000)] * is_set_aside
    assert await contents(tmp_path) == ([copy] * (slot == SLOT), [(1, SLOT)], 0)
    assert Recovery.kept_in(tmp_path) == recovery


@pytest.mark.parametrize("name", ["n0", "n1"])
async def test_objects_that_only_the_lost_writes_named_leave_the_disk_since_no_erasure_would_find_them(tmp_path, name):
    last = {"result": 4, "long": FIRST_LONG + 2, "case": 7, "members": 7, "audit": 1, "groups": 5, "index": 5}
    plain = {
        LONG_HEAD: LongHead(version=last["long"]),
        COUNTER: 7,
        GROUPS: GroupFiles(lane=0, holders=(), generation=5),
    }
    stored = entries() | {key: msgspec.json.encode(plain[key]) for key in plain} | {f"{PARTS}{1:012}": b"{}"}
    named, lost = (
        {Copy(kind, 0, last[kind] + step, digest_of(f"{kind}{step}".encode())) for kind in last} for step in (0, 1)
    )
    with contextlib.closing(Store(tmp_path)) as disk:
        for copy in named | lost:
            await disk.put(copy, b"a name")
    await rejoin(name, tmp_path, SETTINGS, recovered(Survived(stored, [KEY]), 1, ["n0"], WALL, WALL).recovery)
    held = []
    for folder in tmp_path, *set_aside_in(tmp_path):
        with contextlib.closing(Store(folder)) as disk:
            held.append(set(disk.copies().values()))
    assert held == [named, *[named | lost] * (name == "n1")]


@pytest.mark.parametrize(("sequence", "erasure_step", "is_refused"), [(77, 0, False), (78, 0, True), (77, STEPS, True)])
def test_an_update_keeps_a_backup_with_decisions_or_erasures_that_a_recovery_has_lost(
    tmp_path, sequence, erasure_step, is_refused
):
    def backup(stored, sequence):
        log_head = {LOG_HEAD: msgspec.json.encode(LogHead(sequence=sequence))}
        given = {"release": "", "has_messages": False, "is_on_etcd": True, "secrets": {}, "files": {}, "lacking": []}
        return Backup(snapshot=Snapshot(stored | log_head, [], SLOT - 600, WALL), **given)

    new, folder = recovered(Survived(entries(), [KEY]), 1, ["n0"], WALL, WALL), BackupFolder(tmp_path)
    earlier = backup(entries() | entries_of(replace(page_in(entries()), erasure_step=erasure_step)), sequence)
    later = backup(new.entries | {RECOVERY: msgspec.json.encode(new.recovery)}, doubt(new).sequence + 1)
    assert bool(why_worse(later, earlier, folder)) == is_refused
    assert why_worse(later, later, folder) is None


async def test_sealed_windows_outlast_a_merge_of_manifests_that_only_the_lost_writes_had(tmp_path):
    """The ledger lists two hours. The disk has only the day that replaced them, and one pack with a third hour too."""
    first, blobs = SLOT - 96, [b"first hour", b"second hour", b"not folded yet"]
    stored = [(Copy("messages", 0, first + 24 * hour, digest_of(blob)), blob) for hour, blob in enumerate(blobs)]
    seals = [
        Seal(lane=0, slot=copy.serial, owner="n0", digest=copy.digest, records=1, holders=()) for copy, _ in stored
    ]
    hours = [fold([seal], range(seal.slot, seal.slot + 24), number)[0] for number, seal in enumerate(seals[:2], 1)]
    day, day_blob = fold(seals, range(first, first + 72), 3)
    page = page_in(recovered(Survived(entries(), [KEY]), 1, ["n0"], WALL, WALL).entries)
    listed, calendar = (
        ManifestList().with_manifests(hours[:1], 1).with_manifests(hours[1:], 2),
        SimpleNamespace(page=page),
    )

    async def unfold(manifest):
        return seals_in(await objects.read(manifest.digest), ())

    with contextlib.closing(Store(tmp_path)) as disk:
        objects = Objects("n0", calendar, None, disk)
        await disk.put(day.copy, day_blob)
        await objects.packer.add(stored)
        known = SimpleNamespace(listed=lambda _: listed, manifests=lambda _: listed.manifests, unfold=unfold)
        await FoldedRepair("n0", calendar, disk, objects, known, None)._tidy_lane(0, page.erasure_step)
        assert [await unfold(each) for each in hours] == [seals[:1], seals[1:2]]
        assert [await objects.read(copy.digest) for copy, _ in stored] == blobs
