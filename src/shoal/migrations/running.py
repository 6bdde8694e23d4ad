"""Raises a cluster's format level, and runs the steps that this makes due."""

import asyncio
import logging
import ssl
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from shoal.compat import NEWEST_LEVEL
from shoal.migrations import plain_names, stopped
from shoal.migrations.kinds import AtStart, Cluster, OnCluster, Starting
from shoal.migrations.steps import STEPS
from shoal.runtime.duties import NAMED_AFTER, streak_of
from shoal.runtime.tasks import PASSING, first_done, keep_trying
from shoal.windows.calendar import Calendar, Page

STUCK_AFTER_S = 30.0

log = logging.getLogger(__name__)


async def start(node: Starting, tls: ssl.SSLContext | None, wait_for: Callable[[str], None]) -> None:
    """Returns once the node may serve. `wait_for` is told what is in the way.

    A cluster that is too old for a rolling upgrade has no way back to keep, so its level is raised at once.
    """
    if stopped.is_required(node.calendar.page.level):
        await stopped.until_all_are(node.calendar, node.ledger, tls, wait_for)
        await plain_names.note_history(node)
        await node.calendar.update(lambda page: _raised(page) if stopped.is_required(page.level) else page)
    for step in STEPS:
        if isinstance(step, AtStart):
            await step.run(node)


async def raise_level(calendar: Calendar) -> None:
    """Every node must be known to run this release."""
    await calendar.update(_raised)


def finishing_upgrade(page: Page) -> Page:
    """For a recovery. The nodes of a cluster that is too old for a rolling upgrade raise its level as they start."""
    return page if stopped.is_required(page.level) else _raised(page)


def _raised(page: Page) -> Page:
    """One write raises the level and lists the steps, so no node sees the first without the second."""
    if page.level >= NEWEST_LEVEL:
        return page
    return replace(page, level=NEWEST_LEVEL, migrations=tuple(_on_cluster()))


def _on_cluster() -> dict[str, OnCluster]:
    return {step.name: step for step in STEPS if isinstance(step, OnCluster)}


async def keep_migrating(cluster: Cluster) -> None:
    """Every node's duty. The first of lane 0's crew runs the listed steps, so another takes over if it goes away."""
    calendar = cluster.keeper.calendar

    def is_ours(page: Page) -> bool:
        return bool(page.migrations) and calendar.placement().crews[0][0] == cluster.keeper.name

    while True:
        await calendar.until(is_ours)
        step = _on_cluster()[calendar.page.migrations[0]]
        await first_done(_complete(step, cluster), calendar.until(lambda page: not is_ours(page)))


async def _complete(step: OnCluster, cluster: Cluster) -> None:
    def done(page: Page) -> Page:
        return replace(page, migrations=tuple(name for name in page.migrations if name != step.name))

    async def attempt() -> None:
        try:
            await step.run(cluster)
        except PASSING as error:
            if loop.time() >= stuck_at:  # so that status says what it waits for
                streak.count, streak.reason = NAMED_AFTER, str(error)
            raise

    what, stuck_at = f"run the migration {step.name}", (loop := asyncio.get_running_loop()).time() + STUCK_AFTER_S
    with streak_of(what) as streak:
        await keep_trying(attempt, what)
    await keep_trying(partial(cluster.keeper.calendar.update, done), "note a migration's end")
    log.info("The migration %s is done.", step.name)
