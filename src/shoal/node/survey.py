"""Gathers the cluster's status over the grid, from every node."""

import asyncio
import contextlib
import sys
import time
from typing import NamedTuple

import msgspec

from shoal import __version__
from shoal.compat import NEWEST_LEVEL
from shoal.erasure.leftovers import read_leftovers
from shoal.ledger.interface import Ledger
from shoal.node.comparisons import Marks
from shoal.node.health import (
    Signs,
    lately_stopped,
    silent_since,
    summary,
    troubles,
    unclosed_since,
    without_ledger,
    zones_caution,
)
from shoal.node.overdue import overdue_stores
from shoal.node.parts import Parts
from shoal.node.rejoining import set_aside_in
from shoal.node.relays import LastHeard, last_heard, silent
from shoal.node.status import Behind, FailedRange, LongStatus, NodeStatus, Slot, Status
from shoal.refresh.archive.entries import Head, LongHead
from shoal.refresh.everyone import Route, ask_the_rest
from shoal.refresh.lead import schedule
from shoal.refresh.long.schedule import next_end
from shoal.runtime.duties import failing_duties
from shoal.runtime.errors import LedgerFull, LedgerUnavailable
from shoal.runtime.network import Call, Handlers, RetryLater
from shoal.runtime.tasks import PASSING, spawn, together
from shoal.runtime.terminal import counted
from shoal.windows.calendar import Calendar, Page
from shoal.windows.keeper import Lack
from shoal.windows.settings import Window

MOST_SLOTS = 24
DECISIONS_PATIENCE_S = 1.0


class _Answer(msgspec.Struct, array_like=True):
    node: NodeStatus
    sealed: list[Window]
    relays: dict[str, LastHeard]  # the first answer has them all, so that a relay is not listed for every node


class AskStatus(Call[list[_Answer]]):
    """The status of the route's nodes that answer, and which of their windows in these slots are sealed."""

    route: Route
    first_slot: int
    stop_slot: int
    marks: Marks = Marks()


async def own_lack(parts: Parts, marks: Marks) -> Lack:
    keeper, archive = parts.keeper, parts.refresher.archive

    async def compare(marks: Marks) -> Lack:
        page = keeper.calendar.require(lambda _: keeper.calendar.revision >= marks.calendar, "the ledger is behind")
        await (asyncio.gather(page, archive.fresh_head()) if archive.head.version < marks.version else page)
        parts.casework.catalog.expect(marks.case)
        lack, has_key = await asyncio.gather(keeper.lack(), parts.eraser.keyring.is_on_disk())
        if await parts.eraser.keyring.unreadable():
            return lack._replace(
                doing="without the key to the verdicts and the allowlist (put back a disk, or restore)"
            )
        return lack if has_key or lack.doing else lack._replace(doing="fetching the ledger's key")

    return _last_lack(parts) if parts.access.gate.is_cut_off else await parts.comparisons.lack(marks, compare)


def _last_lack(parts: Parts) -> Lack:
    """Without the ledger, there is nothing to compare the disk with."""
    return Lack(parts.keeper.storage.repair.copies_short, None)


def own_status(parts: Parts, lack: Lack) -> NodeStatus:
    keeper, gauges = parts.keeper, parts.gauges
    return NodeStatus(
        name=keeper.name,
        url=keeper.me.url,
        state="draining" if keeper.name in keeper.calendar.placement().roster.draining else "up",
        release=__version__,
        level=NEWEST_LEVEL,
        refresh_failure=parts.refresher.lead.setback,
        disk_full=keeper.disk.is_full(),
        stuck_lanes=keeper.rerouting.stuck_lanes(),
        shedding=keeper.load.is_shedding or keeper.backlog_queue.is_slowing,
        slow=parts.self_check.reason if parts.self_check.is_set_aside else None,
        has_data_aside=bool(set_aside_in(parts.folder)),
        copies_short=lack.copies,
        catching_up=lack.doing,
        oldest_read_s=keeper.storage.scrubber.oldest_read_s,
        backlog=keeper.backlog,
        saving_s=gauges.saving_s(),
        saved=gauges.saved,
        late=gauges.late,
        rejected=gauges.rejections.total(),
        rejections=dict(gauges.rejections),
        untimely_relays=gauges.untimely_relays(),
        rejected_senders=gauges.rejecting.lines_by_sender(),
        listeners=parts.listeners.recent(),
        failing_webhooks=sorted(parts.webhooks.failing),
        failing_duties=failing_duties(),
        bytes_received=dict(parts.dispatcher.received),
        messages_received=dict(parts.dispatcher.messages_received),
        cpu_s=parts.refresher.pool.cpu_s,
        memory_bytes=parts.refresher.pool.peak_bytes,
    )


def handlers(parts: Parts) -> Handlers:
    async def answer(call: AskStatus) -> list[_Answer]:
        keeper, slots = parts.keeper, (call.first_slot, call.stop_slot)
        away = () if keeper.view.is_aside else keeper.calendar.page.away  # those on its own side are listed as away
        rest = ask_the_rest(keeper.network, call.route, lambda route: AskStatus(route, *slots, call.marks), away)
        lack, others = await asyncio.gather(own_lack(parts, call.marks), rest)
        sealed = list(filter(keeper.seals.is_sealed, keeper.calendar.crewed_by(keeper.name, *slots)))
        relays = last_heard([parts.relays.heard, *(each.relays for each in others)])
        own = _Answer(own_status(parts, lack), sealed, relays)
        return [own, *(_Answer(each.node, each.sealed, {}) for each in others)]

    return {AskStatus: answer}


async def missing_windows(parts: Parts) -> set[Window]:
    archive = parts.refresher.archive
    if not (gapped := set(archive.head.gapped)):
        return set()
    newest = await archive.newest_versions(min(gapped), max(gapped))
    pointers = await together(archive.pointer(version) for end, version in newest.items() if end in gapped)
    return {window for pointer in pointers if pointer for window in await archive.missing(pointer)}


async def _unpublished(parts: Parts, head: Head, now: float) -> list[int]:
    """The overdue ranges that wait among the reissues for their first version, as one that was passed over does."""
    if not (ends := {end for end in (*head.stale, *head.deferred) if now > end + schedule.OVERDUE_AFTER_S}):
        return []
    return sorted(ends.difference(await parts.refresher.archive.newest_versions(min(ends), max(ends))))


def _behind(head: Head, signs: Signs, nodes: list[NodeStatus], now: float) -> Behind:
    """No range falls due while the windows do not close, so that counts too."""
    result_s = max(signs.overdue_s, now - (signs.unclosed_since or now))
    reissues = {*head.stale, *head.deferred}.difference(signs.unpublished)
    return Behind(int(result_s), len(signs.unpublished), len(reissues), int(max(node.saving_s for node in nodes)))


def _crowded_windows(calendar: Calendar, slots: range, sealed: set[Window]) -> int:
    """Those that were opened while a zone was away. Repair spreads them once they are sealed."""
    page = calendar.page
    crowded = 0
    for slot in page.opened_in(min(slots.start, page.closed + 1), sys.maxsize):
        if (span := page.openings.span(slot)) and (span.away or span.roster != page.roster):
            if page.is_written_off(slot) or page.is_unproven(slot):
                continue
            lanes = (lane for lane in page.settings.lanes_in(slot).all if (lane, slot) not in sealed)
            crowded += sum(map(calendar.placement(slot).is_crowded, lanes))
    return crowded


async def _is_full(ledger: Ledger) -> bool:
    """By a swap that cannot win, since its key never exists. A full ledger refuses it before it compares."""
    try:
        await ledger.swap("room", 1, b"")
    except LedgerUnavailable as error:
        return isinstance(error, LedgerFull)
    return False


def _long_status(long: LongHead, page: Page) -> LongStatus:
    end, following = long.done if long.latest else None, next_end(long, page)
    return LongStatus(long.latest or None, end, following, long.failure if following else None)


async def _decisions(parts: Parts) -> tuple[int | None, int | None]:
    """Status does not wait for a node that is still reading the log."""
    reading = spawn(parts.casework.verdicts.read(lambda book, _: (book.standing.sequence, len(book.undecided))))
    with contextlib.suppress(RetryLater, TimeoutError):
        return await asyncio.wait_for(asyncio.shield(reading), DECISIONS_PATIENCE_S)
    return None, None


class Surveyed(NamedTuple):
    status: Status
    heard: dict[str, LastHeard]


async def cluster_status(parts: Parts) -> Status:
    """As the ledger and the nodes have it now."""
    return (await _survey_all(parts)).status


async def survey(parts: Parts) -> Surveyed:
    """The same, or else what this node knows by itself if it has lost the ledger."""
    gate = parts.access.gate
    try:
        if not gate.is_cut_off:
            return await _survey_all(parts)
    except PASSING:
        if not gate.is_cut_off:
            raise
    return Surveyed(await _status_alone(parts), {})


async def _status_alone(parts: Parts) -> Status:
    """It asks no other node, since their links last only half a minute without the ledger."""
    keeper, archive = parts.keeper, parts.refresher.archive
    page, head, now = keeper.calendar.page, archive.head, keeper.liveness.now()
    since = int(time.time() - parts.access.gate.unconfirmed_s)
    own, members = own_status(parts, _last_lack(parts)), keeper.calendar.roster.members
    nodes = [own if it.name == own.name else NodeStatus(name=it.name, url=it.url, state="unknown") for it in members]
    wrong = [without_ledger(keeper.name, since)]
    return Status(
        healthy=False,
        summary=summary(nodes, wrong),
        troubles=wrong,
        now=now,
        closed_through=page.closed_through,
        latest_version=None if head.is_latest_in_doubt else head.latest or None,
        next_refresh=schedule.due(head.done, page) or page.settings.end_after(page.closed_through),
        missing_windows=parts.gauges.missing_windows,
        outages=list(page.outages),
        ledger_members=await keeper.ledger.members(),
        ledger_unavailable_since=since,
        long=_long_status(archive.long.head, page),
        slots=[],
        settings=page.settings,
        nodes=nodes,
    )


async def _survey_all(parts: Parts) -> Surveyed:
    keeper = parts.keeper
    page, head, long_head, last_case, ledger_full, ledger_members = await asyncio.gather(
        keeper.calendar.refresh(),
        parts.refresher.archive.fresh_head(),
        parts.refresher.archive.long.fresh_head(),
        parts.casework.catalog.last_number(),
        _is_full(keeper.ledger),
        keeper.ledger.members(),
    )
    settings, now = page.settings, keeper.liveness.now()
    closed_through = page.closed_through
    stop = max(settings.slot(now), page.closed + 1) + 1
    slots = range(max(settings.slot(head.done), page.first, stop - MOST_SLOTS), stop)
    route = Route.from_node(keeper.name, keeper.calendar)
    marks = Marks(keeper.calendar.revision, head.version, last_case, (page.roster, page.epoch))
    answers = await keeper.network.call(keeper.name, AskStatus(route, slots.start, slots.stop, marks))
    heard, sealed = {each.node.name: each.node for each in answers}, {w for each in answers for w in each.sealed}
    members = keeper.calendar.placement().roster.members
    nodes = [heard.get(member.name) or NodeStatus(name=member.name, url=member.url, state="down") for member in members]

    def described(slot: int) -> Slot:
        lanes = settings.lanes_in(slot).all if slot <= page.closed and page.openings.span(slot) else ()
        return Slot(slot * settings.window_s, slot > page.closed, [n for n in lanes if (n, slot) not in sealed])

    awaited = len(await keeper.seals.awaited(windows := await missing_windows(parts)))
    missing = parts.gauges.missing_windows = len(windows)
    failed = [FailedRange(failure.end, failure.reason) for failure in head.failed]
    silent_relays = silent(answers[0].relays, now)
    caution = zones_caution(keeper.calendar.roster)
    long = _long_status(long_head, page)
    signs = Signs(
        long_failure=long.failure,
        aside=keeper.name if keeper.view.is_aside else None,
        unwritable=page.standings.full,
        leap_s=keeper.liveness.clock.read().leap_s,
        calendar_ahead_s=keeper.liveness.clock.calendar_ahead_s(),
        crowded_windows=0 if caution else _crowded_windows(keeper.calendar, slots, sealed),
        members_down=[url for url, is_up in ledger_members.items() if not is_up],
        stopped_relays=lately_stopped(silent_relays, now),
        far_clocks=head.far_clocks(page.timing.horizon_s),
        failed=failed,
        leftovers=await read_leftovers(keeper.ledger, keeper.calendar),
        overdue_stores=await overdue_stores(parts.refresher.archive, keeper.calendar.page),
        missing_windows=awaited,
        written_off=missing - awaited,
        overdue_s=parts.refresher.lead.overdue_s,
        unpublished=await _unpublished(parts, head, now),
        ledger_full=ledger_full,
        unclosed_since=unclosed_since(page, now),
        silent_since=silent_since(page, now),
    )
    wrong = troubles(nodes, keeper.rerouting.live_crews(settings.slot(now)), signs)
    decisions, undecided = await _decisions(parts)
    waiting = (
        f"{counted(undecided, 'banned account')} had also been left out; see `shoal bans --undecided`"
        if undecided
        else None
    )
    caution = ", and ".join(filter(None, [caution, waiting])) or None
    lacked = await parts.lacked.names(keeper.ledger, head, page)
    status = Status(
        healthy=not wrong,
        summary=summary(nodes, wrong, silent_relays, caution, lacked, signs.written_off),
        troubles=wrong,
        now=now,
        closed_through=closed_through,
        latest_version=None if head.is_latest_in_doubt else head.latest or None,
        next_refresh=schedule.due(head.done, page) or settings.end_after(closed_through),
        missing_windows=missing,
        behind=_behind(head, signs, nodes, now),
        failed=failed,
        outages=list(page.outages),
        ledger_members=ledger_members,
        silent_relays=silent_relays,
        long=long,
        decisions=decisions,
        undecided_people=undecided,
        slots=list(map(described, slots)),
        settings=settings,
        nodes=nodes,
    )
    return Surveyed(status, answers[0].relays)
