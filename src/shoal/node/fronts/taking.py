"""The node's judgement of what a front has gathered. A front knows no token, quota or erasure itself."""

import asyncio
import contextlib
import time
from dataclasses import replace

import numpy as np
from numpy.typing import ArrayLike, NDArray

from shoal.access.table import acts_as
from shoal.ledger.interface import LedgerWentBack
from shoal.node.fronts.messages import Gathering, GatheringTaken
from shoal.node.http.records import GIVE_UP_AFTER_S, SENDING_ROLES
from shoal.node.parts import Parts
from shoal.records.receipt import Receipt
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import PASSING
from shoal.windows.save.backlog import LIVE_FOR_S


async def take(parts: Parts, gathering: Gathering) -> GatheringTaken:
    """The requests that get no receipt will come again, so nothing of them is counted here."""
    started, saved, refusal = time.perf_counter(), [0] * len(gathering.first_lines), ""
    with contextlib.suppress(*PASSING, LedgerWentBack, OSError):
        async with asyncio.timeout(GIVE_UP_AFTER_S):
            token = await parts.access.gate.token_for(gathering.secret)
            parts.eraser.follower.require_caught_up()
            if token and not acts_as(token.role).isdisjoint(SENDING_ROLES) and not parts.keeper.view.is_aside:
                try:
                    async with parts.keeper.live_queue.saving(gathering.body_bytes, token.name):
                        counts = await _save_live(parts, gathering, token.name)
                    saved = counts if parts.access.gate.honours(token) else saved
                except RetryLater as error:
                    refusal = "" if parts.keeper.rerouting.is_cut_off() else str(error)
    parts.dispatcher.count("clients", gathering.body_bytes)
    stripped = _counts(gathering.parsed.stripped, gathering).tolist()
    receipts = [
        Receipt(all_, 0, [], without_facts=some) if all_ else None for all_, some in zip(saved, stripped, strict=True)
    ]
    for receipt, waited_s in zip(receipts, gathering.waited_s, strict=True):
        if receipt:
            parts.gauges.note_receipt(receipt, waited_s + time.perf_counter() - started)
    return GatheringTaken(gathering.number, receipts, refusal)


def _counts(lines: NDArray[np.int64], gathering: Gathering) -> NDArray[np.intp]:
    """How many of these lines, which ascend, are each request's."""
    return np.diff(np.searchsorted(lines, gathering.first_lines), append=len(lines))


async def _save_live(parts: Parts, gathering: Gathering, token: str) -> list[int]:
    """Of the requests that have only records, and none that is late or backlog."""

    def requests_of(lines: ArrayLike) -> NDArray[np.intp]:
        return np.asarray(np.searchsorted(gathering.first_lines, lines, "right") - 1)

    keeper, parsed, page = parts.keeper, gathering.parsed, parts.keeper.calendar.page
    lines, is_replay = parsed.rows["line"], page.clock is not None
    counts = _counts(lines, gathering)
    live_from = page.closed_through if is_replay else max(page.closed_through, keeper.liveness.now() - LIVE_FOR_S)
    is_plain = counts > 0
    is_plain[requests_of([each.line for each in parsed.rejected])] = False
    is_plain[requests_of(lines[parsed.ts < live_from])] = False
    if not page.is_upgrading:  # the front had yet to hear of that
        is_plain[requests_of(parsed.stripped)] = False
    if not is_plain.all():
        parsed = replace(parsed.only(np.repeat(is_plain, counts)), rejected=[])
    if is_plain.any():
        if not is_replay:
            parts.relays.note(parsed)
        receipt = await keeper.intake.take(parsed, token)
        is_plain[requests_of([each.line for each in receipt.rejected])] = False
        is_plain &= not receipt.late
    return list((counts * is_plain).tolist())
