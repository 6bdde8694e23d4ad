"""Whether a new backup may take the place of the one in a folder: it must lack only what expired or was erased."""

from collections.abc import Container, Iterator

import msgspec

from shoal.backup.folder import Backup, BackupFolder
from shoal.backup.withdrawals import Withdrawals
from shoal.casework.verdicts.log import LOG_HEAD, LogHead
from shoal.ledger.recovery import RECOVERY, Recovery
from shoal.runtime.terminal import counted
from shoal.windows.seal.manifests import MANIFEST
from shoal.windows.seal.seals import SEALS, Seal, seals_in
from shoal.windows.store.interface import Copy
from shoal.windows.store.lost import LOST
from shoal.windows.store.packs import PACKED_KINDS

HAD_LESS = "this cluster was restored or recovered from a copy that had less than that one; choose a new folder"


def why_worse(backup: Backup, earlier: Backup, folder: BackupFolder) -> str | None:
    """The folder has the objects of both."""
    ours, theirs = (Withdrawals.in_ledger(each.snapshot.entries) for each in (backup, earlier))
    is_another = backup.page.first != earlier.page.first or not ours.is_of_cluster(theirs)
    if is_another or backup.head.version < earlier.head.version:
        return "that one is of another cluster, or has later results than this one; choose a new folder"
    if any(first <= earlier.head.version <= last for first, last in backup.head.skipped):
        return HAD_LESS
    if earlier.has_messages and backup.page.lost_before > earlier.page.lost_before:
        return HAD_LESS
    if _has_what_a_recovery_lost(earlier, Recovery.of(backup.snapshot.entries.get(RECOVERY))):
        return HAD_LESS
    given_up = {copy._replace(digest=LOST) for copy in earlier.lacked}  # as a restore of that one names them
    page = backup.page
    given_up |= {copy for copy in backup.given_up if copy.kind in PACKED_KINDS and page.is_written_off(copy.serial)}
    if lacked := backup.lacked - earlier.lacked - given_up:
        advice = "see `shoal status` and try again, or save the rest in a new folder"
        return f"no node could give {counted(len(lacked), 'object')}; {advice}"
    return HAD_LESS if _lacks_decisions(backup, earlier) or _lacks_windows(backup, earlier, folder) else None


def _has_what_a_recovery_lost(earlier: Backup, recovery: Recovery) -> bool:
    """Decisions or erasures, of which it may be the only record."""
    if Recovery.of(earlier.snapshot.entries.get(RECOVERY)).number >= recovery.number:
        return False
    sequence = msgspec.json.decode(earlier.snapshot.entries.get(LOG_HEAD, b"{}"), type=LogHead).sequence
    return sequence > recovery.sequence or earlier.page.erasure_step > recovery.erasure_step


def _lacks_decisions(backup: Backup, earlier: Backup) -> bool:
    """Analysts change their minds, so a difference is a loss only in a cluster that never had the earlier's state."""
    ours, theirs, digest = backup.restores, earlier.restores, earlier.decisions_digest
    had_it = (each.taken_at >= earlier.taken_at > 0 or each.decisions == digest for each in ours[len(theirs) :])
    if [each.at for each in ours[: len(theirs)]] == [each.at for each in theirs] and all(had_it):
        return False
    return not earlier.decisions.items() <= backup.decisions.items()


def _lacks_windows(backup: Backup, earlier: Backup, folder: BackupFolder) -> bool:
    """A lane at a time, since a month of a large cluster has millions of seals."""
    page, lacked = backup.page.keeping_only(backup.snapshot.kept), {LOST, *earlier.lacking}
    ours, theirs = _Seals(backup, folder, earlier.copies), _Seals(earlier, folder, backup.copies)
    for lane in theirs.lanes:
        by_slot = {seal.slot: seal for seal in ours.of(lane)}
        for old in (seal for seal in theirs.of(lane) if seal.slot >= page.alias_floor):
            had, new = {copy for copy in old.retained(page) if copy.digest not in lacked}, by_slot.get(old.slot)
            if had and not (new and (new.erasure > old.erasure or had.issubset(new.copies))):
                return True
    return False


class _Seals:
    """A backup's, but for those in the manifests that another has too."""

    def __init__(self, backup: Backup, folder: BackupFolder, shared: Container[Copy]) -> None:
        self._folder, self.lanes = folder, dict[int, list[bytes | Copy]]()
        for each in backup.snapshot.holdings:
            found = self.lanes.setdefault(each.lane, [])
            if each.key.startswith(SEALS):
                found.append(backup.snapshot.entries[each.key])
            found += (copy for copy in each.copies if copy.kind == MANIFEST and copy not in shared)

    def of(self, lane: int) -> Iterator[Seal]:
        for each in self.lanes.get(lane, ()):
            if isinstance(each, bytes):
                yield msgspec.json.decode(each, type=Seal)
            elif self._folder.has(each):
                yield from seals_in(self._folder.path_of(each).read_bytes(), ())
