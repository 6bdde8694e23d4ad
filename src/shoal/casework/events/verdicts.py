"""Makes the event of a change of verdict, with the people whom the verdict covers."""

import asyncio
import time

import msgspec

from shoal.casework.decisions import Decisions, Ruling, VerdictChange, Verdicts
from shoal.casework.events.bodies import Overruled, RuledGroup, VerdictEvent
from shoal.casework.events.log import Logged
from shoal.casework.member_list import MemberList
from shoal.casework.member_lists import MemberLists
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import or_none

CASE_AWAITED_S = 3600  # a verdict whose member list could not be stored goes by its case, which is made afterwards


async def verdict_event(logged: Logged, decisions: Decisions, member_lists: MemberLists) -> VerdictEvent:
    change = msgspec.json.decode(logged.content, type=VerdictChange)
    verdicts = await decisions.verdicts_on(logged.subject)
    find = await member_lists.finder([logged.subject])
    ruling, id, overruled = _as_now(change.ruling, verdicts), verdicts.current_id, None
    try:
        covered = await find(id, ruling)
    except RetryLater as error:
        raise RetryLater(f"the list of whom the verdict on {id} covers cannot be read") from error
    if covered is None and ruling == verdicts.standing and time.time() < ruling.at + CASE_AWAITED_S:
        raise RetryLater(f"it is not known yet whom the verdict on {id} covers")
    if change.overruled:
        before = await or_none(find(id, _as_now(change.overruled, verdicts)))
        overruled = Overruled(change.overruled.verdict, before.covered if before else None)
    source = f"version={ruling.basis.version}" if ruling.basis and ruling.basis.version else "kept=true"
    return VerdictEvent(
        event=logged.kind,
        id=logged.id,
        url=f"/#/group?group={logged.subject}&{source}",
        sequence=change.sequence,
        group=await asyncio.to_thread(_group, logged.subject, change.other_ids, ruling, covered),
        verdict=ruling.verdict,
        reason=ruling.reason,
        by=change.by,
        at=change.at,
        overruled=overruled,
    )


def _as_now(ruling: Ruling, verdicts: Verdicts) -> Ruling:
    """With any basis that has been found for it since."""
    same = (each for each in verdicts.rulings if (each.at, each.verdict) == (ruling.at, ruling.verdict))
    return ruling if ruling.basis else msgspec.structs.replace(ruling, basis=next(same, ruling).basis)


def _group(id: str, other_ids: list[str], ruling: Ruling, covered: MemberList | None) -> RuledGroup:
    other_names = dict[str, list[str]]()
    for person in covered.people if covered else ():
        first, *later = person.names
        if later and not person.is_excepted:
            other_names[first] = later
    return RuledGroup(
        id=id,
        other_ids=other_ids,
        members=covered.covered if covered else [],
        other_names=other_names,
        excepted=covered.excepted if covered else [],
        is_known=covered is not None,
        keywords=ruling.basis.keywords if ruling.basis else (),
    )
