"""An erasure takes people out of member lists, so ban tools are sent the rest of each such list."""

from functools import partial

from msgspec.structs import replace

from shoal.casework.decisions import Conflict, Decisions
from shoal.casework.events.webhooks import Webhooks
from shoal.casework.member_lists import MemberLists
from shoal.casework.orders import keeps_orders
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import keep_trying
from shoal.windows.calendar import Calendar

LONGEST_PAUSE_S = 60.0


async def tell_of_erasures(
    name: str, calendar: Calendar, webhooks: Webhooks, decisions: Decisions, member_lists: MemberLists
) -> None:
    told = 0
    while True:
        count, page = calendar.changed.count, calendar.page
        if page.erasure_step > told and not page.is_erasing and keeps_orders(name, calendar):
            await keep_trying(partial(_tell, webhooks, decisions, member_lists), "tell of an erasure", LONGEST_PAUSE_S)
            told = page.erasure_step
        await calendar.changed.after(count)


async def _tell(webhooks: Webhooks, decisions: Decisions, member_lists: MemberLists) -> None:
    """A ruling counts those whom its last event had, so it shows which lists have shrunk since."""
    if not any("verdict.given" in each.events for each in await webhooks.listed()):
        return
    member_lists.forget()
    every, trouble = await decisions.verdicts(), None
    find = await member_lists.finder()
    for verdicts in (each for each in every if each.group == each.current_id):
        if (ruling := verdicts.standing) and (size := ruling.member_list):
            try:
                found = await find(verdicts.group, ruling)
                if found and (left := sum(not each.is_excepted for each in found.people)) < size.members:
                    await decisions.restate(verdicts, replace(size, members=left))
            except (RetryLater, Conflict) as error:
                trouble = error
    if trouble:
        raise RetryLater(str(trouble))
