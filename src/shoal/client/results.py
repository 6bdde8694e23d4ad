"""Getting a result from a cluster, waiting where it is not ready yet."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import partial
from http import HTTPStatus
from typing import Any, Literal

import msgspec

from shoal.casework.decisions import Allowlist, Verdicts
from shoal.casework.member_list import MemberList
from shoal.casework.report import Report, report_of, with_covers
from shoal.client.cluster import PATIENCE_S, Cluster, Refused
from shoal.records.folding import stable_hash
from shoal.refresh.progress import OnQueryProgress, QueryProgress
from shoal.refresh.result import Result
from shoal.runtime.terminal import progress

POLL_S = 0.05
LONGEST_POLL_S = 2.0
GROUPS_A_CALL = 1000  # their ids go in the URL

Which = int | Literal["long"] | None
"""A version's number, or the newest long result, or else the latest of a period."""


async def published(cluster: Cluster, version: Which, wait_s: float) -> bytes:
    """As JSON."""
    ask = partial(cluster.request, "GET", f"/v1/results/{version or 'latest'}", patience_s=max(PATIENCE_S, wait_s))
    return await when_ready(ask, HTTPStatus.NOT_FOUND, wait_s)


async def queried(
    cluster: Cluster, query: Mapping[str, Any], wait_s: float, on_progress: OnQueryProgress | None = None
) -> bytes:
    """The answer to a query, as JSON. A long one's progress goes to `on_progress`, or else to the terminal."""
    steps = list[QueryProgress]()
    cluster.on_progress, node, patience_s = (
        on_progress or steps.append,
        node_for(query["from"]),
        max(PATIENCE_S, wait_s),
    )
    ask = partial(cluster.request, "POST", "/v1/queries", json=query, prefer=node, patience_s=patience_s)
    return await when_ready(ask, HTTPStatus.CONFLICT, wait_s, steps)


def node_for(start: float) -> int:
    """Calls about one range go to one node first, since it keeps a long query's answer."""
    return stable_hash(str(start // 1.0))


async def reported(cluster: Cluster, encoded: bytes) -> bytes:
    """A result less the allowlist, and with its groups' verdicts, as JSON."""
    result = msgspec.json.decode(encoded, type=Result)
    ids = [each.id for each in result.groups]
    asked = {"group": ids} if len(ids) <= GROUPS_A_CALL else None
    verdicts = await cluster.get("/v1/verdicts", list[Verdicts], asked) if ids else []
    report = report_of(result, await cluster.get("/v1/allowlist", Allowlist), verdicts)
    rules = await cluster.get("/v1/rules", list[msgspec.Raw])
    if report.version and rules:
        judged = await cluster.get("/v1/report", Report, {"version": report.version})
        report.by_rule, report.added_links = judged.by_rule, judged.added_links
    return msgspec.json.encode(with_covers(report, await _member_lists(cluster, list(report.verdicts or ()))))


async def _member_lists(cluster: Cluster, groups: list[str]) -> list[MemberList]:
    """A report says of each verdict without one that it is not known whom it covers."""
    member_lists = list[MemberList]()
    for first in range(0, len(groups), GROUPS_A_CALL):
        asked = {"group": groups[first : first + GROUPS_A_CALL], "allow_missing": "true"}
        member_lists += await cluster.get("/v1/member-lists", list[MemberList], asked)
    return member_lists


async def when_ready(
    ask: Callable[[], Awaitable[bytes]], not_yet: HTTPStatus, wait_s: float, steps: Sequence[QueryProgress] = ()
) -> bytes:
    started = time.monotonic()
    ticker = asyncio.create_task(_show_waiting(steps))
    try:
        while True:
            try:
                return await ask()
            except Refused as refusal:
                waited_s = time.monotonic() - started
                if refusal.status != not_yet or waited_s >= wait_s:
                    raise
                # Polling ever more slowly adds at most a twentieth to any wait.
                await asyncio.sleep(min(max(POLL_S, waited_s / 20), LONGEST_POLL_S))
    finally:
        ticker.cancel()
        await asyncio.wait([ticker])


async def _show_waiting(steps: Sequence[QueryProgress]) -> None:
    await asyncio.sleep(0.5)
    with progress("waiting for the result") as bar:
        while True:
            await asyncio.sleep(0.5)
            if steps:
                step, done, of, waiting = msgspec.structs.astuple(steps[-1])
                said = f"waiting for its turn, among {waiting:,}" if waiting else f"{step}, {done:,} of {of:,}"
                bar.set_description_str(said, refresh=False)
            bar.update()
