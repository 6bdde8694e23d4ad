"""The cluster's health, gathered over the grid from every node."""

import resource
import sys
import time
from collections.abc import Sequence
from typing import Literal

import msgspec

from shoal.node.parts import Parts
from shoal.refresh.everyone import Route, ask_the_rest
from shoal.refresh.lead import schedule
from shoal.refresh.overload import OVERDUE_AFTER_S
from shoal.runtime.network import Call, Handlers
from shoal.runtime.tasks import together
from shoal.windows.save.waves import MOST_RECORDS
from shoal.windows.settings import Settings, Window

MOST_SLOTS = 24
MOST_NAMED = 5


class NodeStatus(msgspec.Struct, kw_only=True):
    """Counts are since the node started, and `memory_bytes` is its peak. `rejections` counts lines by reason."""

    name: str
    url: str
    state: Literal["up", "down", "draining"]
    disk_full: bool = False
    shedding: bool = False
    copies_short: int = 0
    backlog: int = 0
    saved: int = 0
    late: int = 0
    rejected: int = 0
    rejections: dict[str, int] = {}
    bytes_received: dict[str, int] = {}
    messages_received: dict[str, int] = {}
    cpu_s: float = 0
    memory_bytes: int = 0


class Slot(msgspec.Struct):
    """A slot after the latest result. Once it has closed, `unsealed` lists the lanes that are not yet sealed."""

    start: int
    open: bool
    unsealed: list[int]


class Status(msgspec.Struct, kw_only=True):
    """`missing_windows` counts those that the newest version of any retained range could not read."""

    healthy: bool
    summary: str
    now: float
    closed_through: int
    latest_version: int | None
    next_refresh: int
    missing_windows: int
    slots: list[Slot]
    settings: Settings
    nodes: list[NodeStatus]


class _Answer(msgspec.Struct, array_like=True):
    node: NodeStatus
    sealed: list[Window]


class AskStatus(Call[list[_Answer]]):
    """The status of the route's nodes that answer, and which of their windows in these slots are sealed."""

    route: Route
    first_slot: int
    stop_slot: int


def own_status(parts: Parts) -> NodeStatus:
    keeper, gauges = parts.keeper, parts.gauges
    return NodeStatus(
        name=keeper.name,
        url=keeper.me.url,
        state="draining" if keeper.name in keeper.calendar.placement().roster.draining else "up",
        disk_full=keeper.disk.is_full(),
        shedding=keeper.is_shedding,
        copies_short=keeper.repair.copies_short,
        backlog=keeper.backlog,
        saved=gauges.saved,
        late=gauges.late,
        rejected=gauges.rejections.total(),
        rejections=dict(gauges.rejections),
        bytes_received=dict(parts.dispatcher.received),
        messages_received=dict(parts.dispatcher.messages_received),
        cpu_s=time.process_time(),
        memory_bytes=resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * (1 if sys.platform == "darwin" else 1024),
    )


def handlers(parts: Parts) -> Handlers:
    async def answer(call: AskStatus) -> list[_Answer]:
        keeper, slots = parts.keeper, (call.first_slot, call.stop_slot)
        away = keeper.calendar.page.away
        others = await ask_the_rest(keeper.network, call.route, lambda route: AskStatus(route, *slots), away)
        sealed = [window for window in keeper.calendar.crewed_by(keeper.name, *slots) if window in keeper.seals.known]
        return [_Answer(own_status(parts), sealed), *others]

    return {AskStatus: answer}


async def missing_windows(parts: Parts) -> int:
    archive = parts.refresher.archive
    if not (gapped := set(archive.head.gapped)):
        return 0
    newest = await archive.newest_versions(min(gapped), max(gapped))
    pointers = await together(archive.pointer(version) for end, version in newest.items() if end in gapped)
    return len({window for pointer in pointers if pointer for window in pointer.missing})


async def cluster_status(parts: Parts) -> Status:
    keeper = parts.keeper
    page, head = await keeper.calendar.refresh(), await parts.refresher.archive.fresh_head()
    settings, now = page.settings, keeper.liveness.now()
    closed_through = (page.closed + 1) * settings.window_s
    stop = max(settings.slot(now), page.closed + 1) + 1
    slots = range(max(settings.slot(head.done), page.first, stop - MOST_SLOTS), stop)
    answers = await keeper.network.call(keeper.name, AskStatus(Route.everywhere(keeper), slots.start, slots.stop))
    heard, sealed = {each.node.name: each.node for each in answers}, {w for each in answers for w in each.sealed}
    members = keeper.calendar.placement().roster.members
    nodes = [heard.get(member.name) or NodeStatus(name=member.name, url=member.url, state="down") for member in members]

    def described(slot: int) -> Slot:
        lanes = range(settings.lanes if slot <= page.closed and page.span(slot) else 0)
        return Slot(slot * settings.window_s, slot > page.closed, [n for n in lanes if (n, slot) not in sealed])

    missing = await missing_windows(parts)
    wrong = troubles(nodes, keeper.calendar.placement().crews, missing, parts.refresher.overload.overdue_s)
    return Status(
        healthy=not wrong,
        summary=summary(nodes, wrong),
        now=now,
        closed_through=closed_through,
        latest_version=head.latest or None,
        next_refresh=schedule.due(head.done, page) or (closed_through // settings.every_s + 1) * settings.every_s,
        missing_windows=missing,
        slots=list(map(described, slots)),
        settings=settings,
        nodes=nodes,
    )


def troubles(nodes: list[NodeStatus], crews: Sequence[Sequence[str]], missing: int, late_s: float) -> list[str]:
    """A clause for each thing that is wrong, causes before their effects."""
    clauses = []
    if down := [node.name for node in nodes if node.state == "down"]:
        clauses.append(f"{len(down)} of {len(nodes)} nodes {_is(len(down))} down ({_some(down)})")
    if full := [node.name for node in nodes if node.disk_full]:
        clauses.append(f"{_some(full)} {_is(len(full))} out of disk space")
    unable = {*down, *full}
    if stuck := sum(len(unable.intersection(crew)) > 1 for crew in crews):
        clauses.append(f"{_count(stuck, 'lane', 'lanes')} short of the two nodes that saving needs")
    if behind := [node.name for node in nodes if node.backlog > MOST_RECORDS // 2]:
        clauses.append(f"{_some(behind)} {_is(len(behind))} falling behind on saving")
    if late_s > OVERDUE_AFTER_S:
        clauses.append(f"the refresh is {late_s:,.0f} s overdue")
    if missing:
        clauses.append(f"{_count(missing, 'window', 'windows')} missing from published results")
    if short := sum(node.copies_short for node in nodes):
        clauses.append(f"{_count(short, 'copy', 'copies')} waiting for repair")
    return clauses


def summary(nodes: list[NodeStatus], wrong: list[str]) -> str:
    if wrong:
        sentence = f"{', '.join(wrong[:-1])}, and {wrong[-1]}." if wrong[1:] else f"{wrong[0]}."
        return "T" + sentence[1:] if sentence.startswith("the ") else sentence
    doings = {
        "draining": [node.name for node in nodes if node.state == "draining"],
        "shedding work for want of CPU": [node.name for node in nodes if node.shedding],
    }
    aside = "".join(f" ({_some(names)} {_is(len(names))} {doing})" for doing, names in doings.items() if names)
    up = f"All {len(nodes)} nodes are up" if nodes[1:] else "The node is up"
    return f"{up}{aside}, and nothing is missing."


def _is(count: int) -> str:
    return "is" if count == 1 else "are"


def _count(count: int, one: str, several: str) -> str:
    return f"{count:,} {one if count == 1 else several} {_is(count)}"


def _some(names: list[str]) -> str:
    more = f" and {len(names) - MOST_NAMED} more" if len(names) > MOST_NAMED else ""
    return ", ".join(names[:MOST_NAMED]) + more
