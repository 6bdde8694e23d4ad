"""What is known of one person: a search of all their retained messages, and a look-up in the retained versions."""

import math

from msgspec.structs import replace

from shoal.casework.history import AFTER_EVERY_LONG
from shoal.casework.names import Person
from shoal.casework.service import Casework
from shoal.casework.term import Term
from shoal.casework.versions import Match
from shoal.identity.spellings import MOST_NICKS
from shoal.refresh.archive.continuity import NameNote
from shoal.runtime.tasks import or_none
from shoal.search.answers import Account, AccountGroup
from shoal.search.service import MessageSearch, SearchAsked, SearchOutcome
from shoal.search.tally import busiest
from shoal.search.typed import Meanings

RECENT = 50
HOUR_S, SHORTEST_PACED_S = 3600, 60


async def account(
    search: MessageSearch, casework: Casework, name: str, allow_missing: bool, at: float | None = None
) -> Account:
    """Of the person whom results call so, or a range that ends `at` that time. Or else of its last user who spoke."""
    asked, meanings = SearchAsked(allow_missing=allow_missing, older=RECENT, is_prompt=True), Meanings(search)

    async def of(name: str) -> SearchOutcome:
        then = at and await search.person_called(casework.settings.as_shown(name), at, allow_missing)
        return await search.find_by(then.shown if then else name, asked)

    found = await of(name)
    if not found.total and (meant := await meanings.name(name)) != name:
        if await casework.has_nothing_on(Term.of_user(name, casework.settings)):
            found = await of(meant)
        else:  # somebody of just that name is known, although their messages have expired
            meanings.notes.clear()
    person = found.older[0].user if found.older else found.users[0]
    if others := [each for each in found.users if each != person]:
        found = await search.find(asked._replace(people={person}))
    first, last = (found.newer[0].ts, found.older[0].ts) if found.total else (None, None)
    who = await search.person_called(person, None, allow_missing)
    groups, unreadable = await _groups_of(casework, person, who)
    notes = {person: NameNote(max(who.since, 0.0), tuple(found.names))}
    hours = max(last - first, SHORTEST_PACED_S) / HOUR_S if first and last and found.total > 1 else 1

    def while_seen(group: AccountGroup) -> AccountGroup:
        """Unless the messages of its first range have begun to expire."""
        if not (first and last) or not first < group.last_seen or last < group.first_seen:
            return group
        since = max(group.first_seen, math.floor(first)) if group.first_seen >= found.start else group.first_seen
        return replace(group, first_seen=since, last_seen=min(group.last_seen, math.ceil(last)))

    return Account(
        notes=meanings.notes,
        start=found.start,
        end=found.end,
        coverage=found.coverage,
        name=person,
        others=others,
        first_seen=first,
        last_seen=last,
        messages=found.total,
        pace=round(found.total / hours, 2),
        timeline=found.timeline,
        rooms=busiest(found.tally.rooms, len(found.tally.rooms)),
        names=found.names,
        nicks=list(busiest(found.tally.nicks, MOST_NICKS)),
        groups=list(map(while_seen, groups)),
        unreadable=unreadable,
        recent=found.older,
        standing=await casework.verdicts.standings(await casework.names.lineup_of(notes, math.ceil(found.end))),
        made_groups=await or_none(casework.made.with_member(who)),
    )


async def _groups_of(casework: Casework, person: str, who: Person) -> tuple[list[AccountGroup], list[int]]:
    """Newest first, with the versions that could not be searched. An old one may mean somebody else by the name."""
    seen, unreadable, pages = dict[str, list[Match]](), list[int](), [None, AFTER_EVERY_LONG]
    while pages:
        page = await casework.history.look_up(Term.of_user(person, casework.settings), pages.pop(), people={who})
        for match in page.matches:
            if who.is_member(match.member, match.result.end):
                seen.setdefault(match.current_id, []).append(match)
        unreadable += page.unreadable
        pages += filter(None, [page.next])
    verdicts = {each.group: each.standing for each in await casework.verdicts.verdicts_of(sorted(seen))}

    async def group(id_: str, matches: list[Match]) -> AccountGroup:
        last = max(matches, key=lambda each: (each.result.end, each.result.version))
        span, ruling = (min(each.result.start for each in matches), last.result.end), verdicts.get(id_)
        ruled = await casework.ruled(last) if ruling else "no"
        verdict = ruling.verdict if ruling and ruled == "yes" else None
        return AccountGroup(id_, last.result.version, last.size, list(last.keywords), *span, verdict, ruled)

    return sorted([await group(*each) for each in seen.items()], key=lambda each: -each.last_seen), unreadable
