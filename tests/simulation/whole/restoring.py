"""A backup through the HTTP interface, and a new cluster from it. It leaves out the commands' folders and tokens."""

import shutil
from urllib.parse import urlencode

import msgspec

from shoal import __version__
from shoal.backup import taking
from shoal.backup.catching_up import caught_up
from shoal.backup.entries import placement_of, restored_entries
from shoal.backup.folded import FoldedCopier
from shoal.backup.folder import Backup, BackupFolder
from shoal.backup.undone_verdicts import with_doubt
from shoal.backup.withdrawals import Withdrawals
from shoal.client.cluster import Unavailable
from shoal.ledger.encrypted import KEY_IN_USE, KeyInUse
from shoal.node import seed
from shoal.node.snapshot import Snapshot
from shoal.windows.calendar import page_in
from tests.simulation.disk import Platter
from tests.simulation.ledger import Database
from tests.simulation.whole.node import SECRET


class _Cluster:
    """As much of a client as a backup uses."""

    def __init__(self, world):
        self._world = world

    async def request(self, method, path, params=None, json=b"", patience_s=None):
        answer = await self._world.insist(method, f"{path.removeprefix('/v1/')}?{urlencode(params or {})}", json)
        if answer.status != 200:
            raise Unavailable(answer.body)
        return answer.body

    async def get(self, path, shape, params=None):
        return msgspec.json.decode(await self.request("GET", path, params), type=shape)


async def back_up(world):
    cluster, folder = _Cluster(world), BackupFolder(world.folder / "backup")
    world.tell("backup")
    with folder.writing(may_update=False):
        lacking = True
        while lacking:  # something has expired meanwhile
            taken_at, snapshot = world.wall(), await taking._between_steps(cluster, with_messages=True)
            lacking = await taking._copy_objects(cluster, snapshot, folder, set())
            page = page_in(snapshot.entries).keeping_only(snapshot.kept)
            lacking += await FoldedCopier(cluster, folder, page, True).copy(snapshot)
    facts = {"release": __version__, "has_messages": True, "has_aliases": True, "is_on_etcd": False, "files": {}}
    return Backup(**facts, secrets={"admin": SECRET}, snapshot=snapshot, lacking=[], taken_at=taken_at), folder


async def restore(world, backup, folder):
    """The ledger and every disk are lost. The operator has only the backup, and her record of later erasures."""
    withdrawals = await _Cluster(world).get("/v1/backup", Snapshot, {"only": "withdrawals"})
    own, later = (Withdrawals.in_ledger(each.entries) for each in (backup.snapshot, withdrawals))
    known = own.with_erasures_opened(own.keys).with_all([later.with_erasures_opened(own.keys)])
    latest = caught_up(with_doubt(backup, [], has_old_ledger=False), known)
    world.tell("restore")
    observers, world.book = world.book.observers, Database()
    world.book.observers, placement, seeds = observers, placement_of(latest.backup, world.founders), {}
    for machine in world.machines.values():
        world.stop(machine)
        machine.platter = Platter()
        seeds[machine.name] = world.folder_of(machine.platter) / "seed"
        (seeds[machine.name] / seed.OBJECTS).mkdir(parents=True)
    entries = restored_entries(latest.backup, placement, latest.erasures, world.wall())
    seed.write_ledger([seeds[each.name] for each in world.founders], entries)
    for copy in sorted(backup.copies):
        world.promises.history.blobs[copy.digest] = folder.path_of(copy).read_bytes()
        for name in placement.crews[copy.lane]:
            shutil.copy(folder.path_of(copy), seeds[name] / seed.OBJECTS)
    world.promises.restored()
    for machine in world.machines.values():
        world.start(machine)
    await world.moment("calendar", 60)  # the restore is done once the ledger is whole
    world.done["restores"] += 1


def key_in_use(world):
    entry = world.book.entries.get(KEY_IN_USE)
    return entry and msgspec.json.decode(entry.value, type=KeyInUse)
