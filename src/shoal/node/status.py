"""The cluster's health, gathered over the grid from every node."""

import resource
import sys
import time
from itertools import chain
from typing import Literal

import msgspec

from shoal.node.parts import Parts
from shoal.refresh import schedule
from shoal.refresh.plan import branches
from shoal.windows.ports import Call, Handlers, Unavailable
from shoal.windows.settings import Settings
from shoal.windows.tasks import together

OVERDUE_AFTER_S = 30


class NodeStatus(msgspec.Struct, kw_only=True):
    """Counts are since the node started, and `memory_bytes` is its peak."""

    name: str
    url: str
    state: Literal["up", "down", "draining"]
    copies_short: int = 0
    backlog: int = 0
    saved: int = 0
    late: int = 0
    rejected: int = 0
    recent_rejections: list[str] = []
    bytes_received: dict[str, int] = {}
    messages_received: dict[str, int] = {}
    cpu_s: float = 0
    memory_bytes: int = 0


class Status(msgspec.Struct, kw_only=True):
    healthy: bool
    summary: str
    now: float
    closed_through: int
    latest_version: int | None
    next_refresh: int
    settings: Settings
    nodes: list[NodeStatus]


class Report(Call[list[NodeStatus]]):
    """The status of these seats' members that answer. The first is the one being asked."""

    names: list[str]
    root: int
    seats: list[int]


def own_status(parts: Parts) -> NodeStatus:
    keeper, gauges = parts.keeper, parts.gauges
    return NodeStatus(
        name=keeper.name,
        url=keeper.me.url,
        state="draining" if keeper.name in keeper.calendar.layout().roster.draining else "up",
        copies_short=keeper.repair.copies_short,
        backlog=keeper.backlog,
        saved=gauges.saved,
        late=gauges.late,
        rejected=gauges.rejected,
        recent_rejections=list(gauges.recent_rejections),
        bytes_received=dict(parts.switchboard.received),
        messages_received=dict(parts.switchboard.messages_received),
        cpu_s=time.process_time(),
        memory_bytes=resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * (1 if sys.platform == "darwin" else 1024),
    )


def handlers(parts: Parts) -> Handlers:
    async def report(call: Report) -> list[NodeStatus]:
        async def ask(seats: list[int]) -> list[NodeStatus]:
            try:
                return await parts.keeper.network.call(call.names[seats[0]], Report(call.names, call.root, seats))
            except Unavailable:
                return list(chain.from_iterable(await together(ask([seat]) for seat in seats[1:])))

        others = await together(map(ask, branches(len(call.names), call.root, call.seats)))
        return [own_status(parts), *chain.from_iterable(others)]

    return {Report: report}


async def cluster_status(parts: Parts) -> Status:
    keeper = parts.keeper
    page, head = await keeper.calendar.refresh(), await parts.refresher.archive.fresh_head()
    settings, layout, now = page.settings, keeper.calendar.layout(), keeper.steward.now()
    root = layout.seats.get(keeper.name, 0)
    seats = [root, *(seat for seat in range(len(layout.names)) if seat != root)]
    answers = {node.name: node for node in await keeper.network.call(keeper.name, Report(layout.names, root, seats))}
    nodes = [answers.get(m.name) or NodeStatus(name=m.name, url=m.url, state="down") for m in layout.roster.members]

    troubles = []
    if down := [node.name for node in nodes if node.state == "down"]:
        troubles.append(
            f"{len(down)} of {len(nodes)} nodes are down ({', '.join(down[:8])}{', ...' * (len(down) > 8)})"
        )
    if head.gapped:
        troubles.append(f"{len(head.gapped)} results have missing windows")
    if short := sum(node.copies_short for node in nodes):
        troubles.append(f"{short} copies are still to be repaired")
    if (due := schedule.due(head.done, page)) and settings.clock is None and now - due > OVERDUE_AFTER_S:
        troubles.append(f"the refresh is {now - due:.0f} s overdue")
    return Status(
        healthy=not troubles,
        summary=f"{'; '.join(troubles)}." if troubles else f"All {len(nodes)} nodes are up, and nothing is missing.",
        now=now,
        closed_through=(page.closed + 1) * settings.window_s,
        latest_version=head.latest or None,
        next_refresh=due or (int(now - settings.grace_s) // settings.every_s + 1) * settings.every_s,
        settings=settings,
        nodes=nodes,
    )
