"""Turns a backup's entries into the ledger of a new cluster, whose nodes may differ in number and address. No I/O."""

import sys
from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from shoal.backup.folder import Backup
from shoal.node.stores import keys_that_are
from shoal.refresh.archive.entries import HEAD, LONG_HEAD, Head, LongHead
from shoal.refresh.archive.series import H
from shoal.refresh.groups.files import GROUPS
from shoal.refresh.result import FIRST_LONG
from shoal.windows.calendar import Outage, Page, entries_of, roster_key
from shoal.windows.calendar.absence_notes import AbsenceNotes
from shoal.windows.calendar.openings import Openings, Span
from shoal.windows.calendar.stretches import Stretches
from shoal.windows.erasures import DUE, STEPS, Erasure, number_at
from shoal.windows.placement import Placement, Roster
from shoal.windows.restores import Restore, entries_for
from shoal.windows.seal.manifests import MANIFESTS, ManifestList
from shoal.windows.settings import Member
from shoal.windows.standing import Standings
from shoal.windows.store.lost import LOST
from shoal.windows.store.packs import PACKED_KINDS

NUMBERED_FROM, NUMBERS_A_SECOND, LEAST_SKIPPED = 1_767_225_600, 10, 1_000_000


def placement_of(backup: Backup, nodes: Sequence[Member]) -> Placement:
    roster = Roster.founded(nodes, backup.page.settings.lanes).with_a_lane_each()
    return Placement(roster.spanning_zones(), ())


def restored_entries(
    backup: Backup, placement: Placement, erasures: Sequence[Erasure], wall: float
) -> dict[str, bytes]:
    """`erasures` are from after the backup. The new cluster makes them before it shows anything.

    So it does with one that was under way when the backup was taken.
    """
    old, page = backup.snapshot.entries, _page(backup, placement)
    dropped = keys_that_are("dropped")
    entries = {key: value for key, value in old.items() if not key.startswith(dropped)}
    lacking = set(backup.lacking)
    for key in (key for key in old if key.startswith(MANIFESTS)):
        listed = msgspec.json.decode(old[key], type=ManifestList)
        manifests = tuple(replace(each, holders=tuple(placement.crews[each.lane])) for each in listed.manifests)
        entries[key] = msgspec.json.encode(replace(listed, manifests=manifests))
    for holding in (each for each in backup.snapshot.holdings if not each.key.startswith(MANIFESTS)):
        value = old[holding.key]
        for digest in lacking.intersection(copy.digest for copy in holding.copies):
            value = value.replace(digest.encode(), LOST.encode())
        fields = msgspec.json.decode(value) | {"holders": placement.crews[holding.lane]}
        if "erasure" in fields:  # an old backup may have a seal from after an erasure that its calendar lacks
            fields["erasure"] = min(fields["erasure"], number_at(page.erasure_step))
        if holding.key == GROUPS:  # the verdicts were read a moment before it
            fields["has_verdicts"] = False
        entries[holding.key] = msgspec.json.encode(fields)
    entries |= {each.key: each.encoded for each in erasures}
    if erasures or page.is_erasing:
        entries[DUE] = b"%d" % (erasures[-1].last_step if erasures else number_at(page.erasure_step) * STEPS)
    long = msgspec.json.decode(old.get(LONG_HEAD, b"{}"), type=LongHead)  # the old cluster may have begun them since
    restore = Restore(wall, backup.taken_at, _lacked_slots(backup), backup.decisions_digest, backup.page.closed_through)
    return entries | {
        **entries_of(page),
        roster_key(0): msgspec.json.encode(placement.roster),
        HEAD: msgspec.json.encode(skipping(_head(backup), wall)),
        LONG_HEAD: msgspec.json.encode(skipping(long, wall, FIRST_LONG)),
        **entries_for([*backup.restores, replace(restore, sources=backup.sources)]),
    }


def _lacked_slots(backup: Backup) -> tuple[int, int] | None:
    slots = [copy.serial for copy in backup.lacked if copy.kind in PACKED_KINDS]
    return (min(slots), max(slots)) if slots else None


def skipping(head: H, wall: float, first: int = 0) -> H:
    """Nobody knows how far the old cluster's versions went, or those of an earlier restore.

    So the numbers go on from one that rises with the wall clock, faster than any cluster publishes.
    """
    last = first + max(int((wall - NUMBERED_FROM) * NUMBERS_A_SECOND), 0)
    if last < (following := head.number_after(head.version)):  # some clock was wrong
        last += following + LEAST_SKIPPED
    return head.skipping_to(last)


def _head(backup: Backup) -> Head:
    """Without messages no range can be made again, so nothing is left to do. The aliases still need the clocks."""
    old, done = backup.head, backup.head.done
    head = replace(old, lead="", claimed_for=0)
    if not backup.has_messages:
        head = Head(version=old.version, oldest=old.oldest, latest=old.latest, skipped=old.skipped)
        head = replace(head, done=done, reviewed=done, rechecked=done, clocks=old.clocks, has_clocks=old.has_clocks)
    return head


def _page(backup: Backup, placement: Placement) -> Page:
    """Windows that the backup lacks must never read as sealed and empty.

    So those before the next range expire, and the rest are shown as an outage. No query may start in either.
    """
    page = backup.page.keeping_only(backup.snapshot.kept)
    settings, kept_through, head = page.settings, page.closed, backup.head
    if not backup.has_messages:
        if head.done:
            page = page.forgetting_below(settings.floor_for(settings.end_after(head.done)))
        page, kept_through = replace(page, lost_before=page.closed + 1), page.alias_floor - 1
    outages, unkept = tuple(page.downtime.outages.overlapping()), page.downtime.unkept
    lost = list(page.opened_in(max(kept_through + 1, page.floor), sys.maxsize))
    present = max(settings.slot(backup.snapshot.now), page.closed + 1)
    if page.clock is None and lost and lost[-1] > present:  # one that collects backlog stands for the present one
        lost = sorted({present, *(slot for slot in lost if slot <= present + 1)})
    if lost:
        start, end = lost[0] * settings.window_s, max(int(backup.snapshot.now) + 1, (lost[-1] + 1) * settings.window_s)
        if start < head.done:
            unkept, start = Outage(min(start, unkept.start if unkept else start), head.done), head.done
        start = min([start, *(since for since, until in outages if until >= start)])
        outages = (*(each for each in outages if each[1] < start), (start, end))
    kept = page.openings if backup.has_messages or backup.has_aliases else Openings()
    spans = (Span(span.first, min(span.last, page.closed), 0, ()) for span in kept.spans if span.first <= page.closed)
    page = replace(
        page,
        roster=0,
        standings=Standings(),
        notes=AbsenceNotes(),
        openings=Openings(tuple(spans), kept.past),
        downtime=replace(page.downtime, outages=Stretches(outages), unkept=unkept),
    )
    page = page.with_outages_filed()
    return page.with_lanes(len(placement.crews))
