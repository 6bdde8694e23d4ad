"""A cluster in the middle of an upgrade: which release each node runs, and when the upgrade can be finished."""

import secrets
from collections.abc import Sequence
from typing import Literal

import msgspec
from aiohttp import web

from shoal.compat import NEWEST_LEVEL
from shoal.migrations.stopped import LEVEL_HEADER
from shoal.node.status import NodeStatus
from shoal.runtime.terminal import some
from shoal.windows.calendar import Calendar

RUN_HEADER, RUN = "Shoal-Run", secrets.token_hex(8)  # tells this process from another of its name
MOST_NAMED = 5


class NodeRelease(msgspec.Struct):
    """`level` is the newest format level that the node can write. A node that is down has neither it nor `release`."""

    name: str
    release: str | None
    level: int | None
    zone: str = ""


class Upgrade(msgspec.Struct):
    """The cluster writes the formats of `level`. While `unfinished`, it can go back to the release before.

    That ends once the level has been raised. It is then `unfinished` only until no `migrations` are left.
    """

    level: int
    state: Literal["finished", "unfinished"]
    summary: str
    nodes: list[NodeRelease]
    migrations: tuple[str, ...] = ()


def level_for_all(nodes: Sequence[NodeStatus]) -> int:
    """The newest level that every node can write. Raises ValueError with the reason if the nodes are not ready."""
    if down := [node.name for node in nodes if node.level is None]:
        raise ValueError(
            f"the release of {some(down, MOST_NAMED)} is not known; start or drain the nodes that are down"
        )
    newest = max(node.level or 0 for node in nodes)
    if behind := [node.name for node in nodes if node.level != newest]:
        raise ValueError(f"the new release is not yet on {some(behind, MOST_NAMED)}")
    return newest


def is_raised(level: int, nodes: Sequence[NodeStatus]) -> bool:
    """Whether no node that is up could write a newer level."""
    return all((node.level or level) == level for node in nodes)


def described(calendar: Calendar, nodes: Sequence[NodeStatus]) -> Upgrade:
    page, zones = calendar.page, {member.name: member.zone for member in calendar.roster.members}
    level, listed = page.level, [NodeRelease(it.name, it.release, it.level, zones.get(it.name, "")) for it in nodes]
    if page.migrations:
        summary = f"The cluster writes format level {level}, and is migrating what was stored before. It needs no help."
        return Upgrade(level, "unfinished", summary, listed, page.migrations)
    if is_raised(level, nodes):
        return Upgrade(
            level, "finished", f"The cluster writes format level {level}. Nothing is left to finish.", listed
        )
    try:
        step = f"Run `shoal upgrade --finish` to raise it to {level_for_all(nodes)}."
    except ValueError as reason:
        step = f"It cannot be finished yet: {reason}."
    summary = f"The cluster still writes format level {level}, so it can go back to the last release. {step}"
    return Upgrade(level, "unfinished", summary, listed)


async def tell_level(request: web.Request, response: web.StreamResponse) -> None:
    if request.path == "/healthz":
        response.headers.update({LEVEL_HEADER: str(NEWEST_LEVEL), RUN_HEADER: RUN})
