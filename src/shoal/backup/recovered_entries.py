"""Turns a surviving member's entries into the ledger that the cluster goes on with. No I/O.

They may lack any number of the last writes. So whatever those could have used or decided is taken to be gone: the
numbers of versions, events and people, and every window that the old cluster could have opened and this has not sealed.
"""

from collections.abc import Collection, Mapping
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from shoal.access.audit_parts import PARTS
from shoal.access.table import TABLE, AccessTable
from shoal.backup.entries import skipping
from shoal.backup.undone_verdicts import PREFIXES, noting_doubt
from shoal.casework.case_store import COUNTER, CaseCatalog
from shoal.casework.events.log import LOG, NEW
from shoal.casework.verdicts.log import RESTORED, LostDecisions
from shoal.ledger.cipher import LedgerKey, is_encrypted
from shoal.ledger.encrypted import KEY_IN_USE, KeyInUse
from shoal.ledger.etcd.dropping import HISTORY_KEY
from shoal.ledger.mark import LAST_WRITES, MARKS
from shoal.ledger.recovery import RECOVERY, Recovery
from shoal.migrations.running import finishing_upgrade
from shoal.refresh.archive.entries import HEAD, LONG_HEAD, Head, LongHead, Pointer, pointer_key
from shoal.refresh.groups.files import GROUPS, INDEX, VOLUME, GroupFiles
from shoal.refresh.long.schedule import next_end
from shoal.refresh.result import FIRST_LONG
from shoal.windows.calendar import Page, entries_of, page_in, roster_key
from shoal.windows.calendar.absence_notes import AbsenceNotes
from shoal.windows.calendar.stretches import joined
from shoal.windows.outages import HEARTBEAT_KEY
from shoal.windows.placement import Roster
from shoal.windows.save.backlog import collected_slots, collecting_slot
from shoal.windows.save.lineage import LIVES
from shoal.windows.seal.manifests import MANIFESTS, ManifestList
from shoal.windows.seal.seals import seal_key
from shoal.windows.settings import Window
from shoal.windows.standing import Standings
from shoal.windows.view import ROLL

CLOCK_MARGIN_S = 10  # a slot is opened some seconds ahead, and clocks differ
SEQUENCE_MARGIN_S = 60  # many events at once take the sequence ahead of the clock
SKIPPED_PEOPLE = 1_000_000
_OF_THE_OLD_LEDGER = LIVES, ROLL, MARKS, LAST_WRITES, HISTORY_KEY, RECOVERY


class Survived:
    """What a member's entries say. Its private values are read with these keys, as far as those open them."""

    def __init__(self, entries: Mapping[str, bytes], keys: Collection[LedgerKey]) -> None:
        self.entries, self._keys, self.page = entries, keys, page_in(entries)
        self.roster = msgspec.json.decode(entries[roster_key(self.page.roster)], type=Roster)
        self.head = msgspec.json.decode(entries.get(HEAD, b"{}"), type=Head)
        self.access = msgspec.json.decode(entries[TABLE], type=AccessTable)
        self.recovery = Recovery.of(entries.get(RECOVERY))
        in_use = entries.get(KEY_IN_USE)
        self.key_generation = msgspec.json.decode(in_use, type=KeyInUse).oldest if in_use else 0

    @property
    def written_at(self) -> float:
        """The ledger has every write from before this time."""
        beat = self.entries.get(HEARTBEAT_KEY)
        return max(float(beat or 0), self.page.closed_through) if self.page.clock is None else self.page.clock

    def opened(self, prefixes: tuple[str, ...]) -> dict[str, bytes]:
        found = {key: self._opened(key, value) for key, value in self.entries.items() if key.startswith(prefixes)}
        return {key: value for key, value in found.items() if value is not None}

    def _opened(self, key: str, value: bytes) -> bytes | None:
        if not is_encrypted(key, value):
            return value
        return next((entry.value for each in self._keys if (entry := each.decrypt(value))), None)

    def as_stored(self, key: str, value: bytes) -> bytes:
        """A new value for an entry, encrypted if the old one was."""
        old = self.entries.get(key, b"")
        opening = (each for each in self._keys if is_encrypted(key, old) and each.decrypt(old))
        return cipher.encrypt(value, 0) if (cipher := next(opening, None)) else value

    def unproven(self, lost_at: float) -> list[int]:
        """The slots in which the old cluster may have saved what no seal here has, if it had stopped by that time.

        A record may be a window ahead of the clock, or be sent on to the next slot, or to one that collects backlog.
        """
        page, lists = self.page, (value for key, value in self.entries.items() if key.startswith(MANIFESTS))
        manifests = [each for value in lists for each in msgspec.json.decode(value, type=ManifestList).manifests]
        closed = list(page.openings.unsealed_in(page.alias_floor, page.closed + 1))
        folded = {Window(it.lane, slot) for it in manifests if closed and it.stop > closed[0] for slot in it.slots}
        unsealed = (it for it in page.settings.windows_in(closed) if seal_key(*it) not in self.entries)
        margin_s = CLOCK_MARGIN_S if page.clock is None else 0
        settings, until = page.settings, max(lost_at, self.written_at) + margin_s
        last = max(page.last_used, settings.slot(until) + 1)
        collecting = range(collecting_slot(until, settings), last, -collected_slots(settings))
        later = *range(page.closed + 1, last + 1), *collecting
        return sorted({each.slot for each in unsealed if each not in folded}.union(later))


class Recovered(NamedTuple):
    entries: dict[str, bytes]
    recovery: Recovery
    next_version: int


def recovered(old: Survived, cluster_id: int, survivors: Collection[str], lost_at: float, wall: float) -> Recovered:
    number, slots = max(int(wall), old.recovery.number + 1), old.unproven(lost_at)
    entries = {key: value for key, value in old.entries.items() if not key.startswith(_OF_THE_OLD_LEDGER)}
    lost = _note_doubt(old, entries, number)
    head = skipping(_with_latest_due(replace(old.head, lead="", claimed_for=0), old.page, entries), wall)
    long = skipping(msgspec.json.decode(entries.get(LONG_HEAD, b"{}"), type=LongHead), wall, FIRST_LONG)
    if (long_end := next_end(long, old.page)) and long_end <= lost_at:
        long = replace(long, outdated=long.version)
    away = sorted(member.name for member in old.roster.members if member.name not in survivors)
    entries |= {HEAD: msgspec.json.encode(head), LONG_HEAD: msgspec.json.encode(long)}
    recovery = Recovery(
        number=number,
        replaces=(*old.recovery.replaces, cluster_id),
        survivors=tuple(sorted(survivors)),
        slots=(slots[0], slots[-1] + 1),
        skipped=tuple(sorted(set(range(old.page.last_used + 1, slots[-1])).difference(slots))),
        erasure_step=old.page.erasure_step,
        key_generation=old.key_generation,
        sequence=lost.in_doubt_after,
        last_serials=_last_serials(old, long),
    )
    return Recovered(entries | entries_of(_page(old.page, slots, away)), recovery, head.number_after(head.version))


def _last_serials(old: Survived, long: LongHead) -> dict[str, int]:
    groups = msgspec.json.decode(old.entries[GROUPS], type=GroupFiles).generation if GROUPS in old.entries else -1
    audit = max((int(key.removeprefix(PARTS)) for key in old.entries if key.startswith(PARTS)), default=-1)
    cases = dict.fromkeys(CaseCatalog.kinds, int(old.entries.get(COUNTER, 0)))
    return cases | {"result": old.head.version, "long": long.version, "audit": audit, VOLUME: groups, INDEX: groups}


def _with_latest_due(head: Head, page: Page, entries: dict[str, bytes]) -> Head:
    """Clients may have seen a later version. So the newest range is published again, even if it comes out the same."""
    if (key := pointer_key(head.latest)) not in entries:
        return head
    entries[key] = msgspec.json.encode(replace(msgspec.json.decode(entries[key], type=Pointer), signature=""))
    return replace(head, outdated=head.version).with_stale([head.done] if page.retains(head.done) else [])


def _page(old: Page, unproven: list[int], away: list[str]) -> Page:
    """A node of the last release would seal those slots' windows, so the level is raised to keep it out."""
    return replace(
        finishing_upgrade(old).opening(unproven),
        unproven=joined([*old.unproven, *((slot, slot + 1) for slot in unproven)]),
        standings=Standings(away=tuple(away)),
        notes=AbsenceNotes(),
        epoch=old.epoch + 1,
    )


def _note_doubt(old: Survived, entries: dict[str, bytes], number: int) -> LostDecisions:
    """As a restore does. Without the key, every decision is in doubt."""
    before = old.opened((*PREFIXES, NEW, LOG))
    after = noting_doubt(before)
    lost = msgspec.json.decode(after.pop(RESTORED), type=LostDecisions)
    sequence = max(lost.sequence, 1000 * (number + SEQUENCE_MARGIN_S))
    lost = replace(lost, at=number, sequence=sequence, skipped_people=SKIPPED_PEOPLE)
    for key in before.keys() - after.keys():
        del entries[key]
    entries |= {key: old.as_stored(key, value) for key, value in after.items() if value != before[key]}
    entries[RESTORED] = msgspec.json.encode(lost)
    return lost
