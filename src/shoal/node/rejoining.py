"""Readies a node's folder for a ledger that has been recovered, and reads what it has set aside.

The ledger may lack writes that this disk has acted on. A survivor has nothing that the recovery did not allow for, so
it goes on. Any other node first sets all of its data aside, since the cluster will take some of that for rubbish.
"""

import contextlib
import logging
import os
import shutil
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec

from shoal.erasure.following import CLEARED_FILE, cleared_step
from shoal.ledger.key_file import KeyFile
from shoal.ledger.mark import MARK_FILE, WRITE_FILE
from shoal.ledger.opening import REVISION_FILE
from shoal.ledger.recovery import SET_ASIDE, Recovery
from shoal.node.locks import sole_use
from shoal.runtime.configs import read_config
from shoal.runtime.syncing import make_folder, sync, sync_tree
from shoal.windows.seal.salvage import lines_on_disk
from shoal.windows.settings import Settings
from shoal.windows.store.disk import Store
from shoal.windows.store.packs import PACK, PACKED_KINDS

NOTE_FILE = "set-aside.json"
_NOT_WORTH_KEEPING = SET_ASIDE, "derived", "sightings", "unfinished", "lock", "lock-place"

log = logging.getLogger(__name__)


class _Note(msgspec.Struct):
    """Beside the data that was set aside."""

    recovery: Recovery
    settings: Settings


async def rejoin(name: str, folder: Path, settings: Settings, recovery: Recovery) -> None:
    """The node must not be running. Every step can be repeated, and the last one says that all are done."""
    aside = folder / SET_ASIDE / str(recovery.number)
    with sole_use(folder / "lock", OSError(f"another node is already running in {folder}")):
        with contextlib.closing(Store(folder)) as disk:
            of_windows = (it for it in disk.copies().values() if it.kind in (PACK, *PACKED_KINDS))
            later = [it for it in of_windows if recovery.is_too_late(it.serial)]
            has_gone_on = later or any(recovery.is_too_late(window.slot) for window in disk.windows())
            has_data = disk.copies() or disk.windows()
        has_erased = cleared_step(folder / CLEARED_FILE) > recovery.erasure_step
        if has_data and (name not in recovery.survivors or has_gone_on or has_erased) and not aside.exists():
            _set_aside(folder, aside, _Note(recovery, settings))
            log.warning("The ledger has been recovered without this node, so its data is set aside in %s.", aside)
        with contextlib.closing(Store(folder)) as disk:
            last = recovery.last_serials  # no entry names a later object, so no erasure would find it
            for copy in (*later, *(it for it in disk.copies().values() if it.serial > last.get(it.kind, it.serial))):
                await disk.remove(copy.digest)
            await disk.set_life(0)  # the ledger counts lives afresh, and this disk must not pass for a later one
        keys = KeyFile(folder)
        if any(key.generation > recovery.key_generation for key in keys.keys.values()):  # it opens too little
            keys.path.unlink()
        for file in (REVISION_FILE, MARK_FILE, WRITE_FILE, *[CLEARED_FILE] * aside.exists()):
            (folder / file).unlink(missing_ok=True)
        sync(folder)
        recovery.keep_in(folder)


def _set_aside(folder: Path, aside: Path, note: _Note) -> None:
    """Objects never change, so links to them need no room."""

    def copy(source: str, target: str) -> None:
        with contextlib.suppress(OSError):
            if Path(source).parent.name == "objects":
                os.link(source, target)
                return
        shutil.copy2(source, target)

    make_folder(aside.parent)
    shutil.rmtree(draft := aside.with_suffix(".draft"), ignore_errors=True)
    shutil.copytree(folder, draft, ignore=shutil.ignore_patterns(*_NOT_WORTH_KEEPING), copy_function=copy)
    (draft / NOTE_FILE).write_bytes(msgspec.json.encode(note))
    sync_tree(draft, "*", "appends*/*")
    draft.rename(aside)
    sync(aside.parent)


def set_aside_in(folder: Path) -> list[Path]:
    """Of a node's or a member's folder, oldest first."""
    return sorted(each for each in folder.glob(f"{SET_ASIDE}/*") if each.name.isdecimal())


async def lines_set_aside(aside: Path) -> AsyncIterator[bytes]:
    """Pieces of JSON Lines, with all that the node had of the windows which the recovered ledger had not sealed."""
    note = read_config(aside / NOTE_FILE, _Note, "the note on what was set aside")
    with contextlib.closing(Store(aside)) as disk:
        async for piece in lines_on_disk(disk, note.settings, note.recovery.slots[0]):
            yield piece
