"""Makes one verdict of those that a group got under several ids, and tells the webhooks."""

from shoal.casework.decisions import Decisions, MemberListSize, Ruling, Verdicts
from shoal.casework.member_list import MemberList
from shoal.casework.member_lists import MemberLists
from shoal.casework.scope import carried_over
from shoal.runtime.tasks import or_none


async def join_verdicts(decisions: Decisions, member_lists: MemberLists) -> None:
    """One whose member lists cannot be read is left for the next call."""
    for verdicts, rivals in await decisions.with_rivals() if member_lists.can_store else ():
        await or_none(_join(verdicts, rivals, decisions, member_lists))


async def _join(verdicts: Verdicts, rivals: list[Ruling], decisions: Decisions, member_lists: MemberLists) -> None:
    """The newest stands, as if it had been given after the others under one id."""
    standing, id = verdicts.rulings[-1], verdicts.current_id
    find, size = await member_lists.finder([id]), standing.member_list
    if standing.basis and (own := await find(id, standing)):
        people = {each.identity: each for each in own.people}
        for rival in rivals:
            carried = carried_over(await find(id, rival), is_same_verdict=rival.verdict == standing.verdict)
            people |= {each.identity: each for each in carried if each.is_excepted or each.identity not in people}
        if (whole := MemberList.having(id, list(people.values()))).people != own.people:
            await member_lists.copy_to(id, whole, standing.basis)
            excepted, earlier = sum(each.is_excepted for each in whole.people), len(people) - len(own.people)
            size = MemberListSize(whole.id, len(people) - excepted, excepted, earlier + (size.earlier if size else 0))
    await decisions.restate(verdicts, size, rivals[-1])
