"""Keeps verdicts right while ids change. It runs on the node that files versions, after it has done so."""

import asyncio
import logging

from shoal.casework.decisions import BadDecision, Conflict, Decisions
from shoal.casework.history import History
from shoal.casework.ids.joining import join_verdicts
from shoal.casework.ids.parting import Parting
from shoal.casework.member_lists import MemberLists
from shoal.refresh.service import Results
from shoal.runtime.tasks import PASSING

PAUSE_S = 1.0

log = logging.getLogger(__name__)


async def keep_up_with_ids(results: Results, history: History, decisions: Decisions, member_lists: MemberLists) -> None:
    """Verdicts are joined only once it is certain that their ids are one group's."""
    parting, seen = Parting(results, history, decisions, member_lists), 0
    while True:
        await results.filing.caught_up.after(seen)
        seen = results.filing.caught_up.count
        try:
            await parting.part_all()
            await join_verdicts(decisions, member_lists)
        except (*PASSING, Conflict, BadDecision) as error:
            log.warning("Cannot sort out the verdicts of groups with several ids yet: %s", error)
        await asyncio.sleep(PAUSE_S)
