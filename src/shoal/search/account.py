"""What is known of one person: a search of all their retained messages, and a look-up in the retained versions."""

from shoal.casework.history import AFTER_EVERY_LONG, Match
from shoal.casework.names import Person
from shoal.casework.search import Term
from shoal.casework.service import Casework
from shoal.identity.names import MOST_NICKS
from shoal.runtime.network import RetryLater
from shoal.search.answers import Account, AccountGroup
from shoal.search.service import MessageSearch, SearchAsked
from shoal.search.tally import busiest

RECENT = 50
HOUR_S = 3600


async def account(search: MessageSearch, casework: Casework, name: str, allow_missing: bool) -> Account:
    """If several people have gone by the name, it is of the one who spoke last."""
    asked = SearchAsked(allow_missing=allow_missing, older=RECENT)
    found = await search.find_by(name, asked)
    person = found.older[0].user if found.older else found.users[0]
    if others := [each for each in found.users if each != person]:
        found = await search.find(asked._replace(people={person}))
    first, last = (found.newer[0].ts, found.older[0].ts) if found.total else (None, None)
    groups, unreadable = await _groups_of(casework, person, allow_missing)
    return Account(
        start=found.start,
        end=found.end,
        coverage=found.coverage,
        name=person,
        others=others,
        first_seen=first,
        last_seen=last,
        messages=found.total,
        pace=round(found.total / max(((last or 0) - (first or 0)) / HOUR_S, 1), 2),
        timeline=found.timeline,
        rooms=busiest(found.tally.rooms, len(found.tally.rooms)),
        names=found.names,
        nicks=list(busiest(found.tally.nicks, MOST_NICKS)),
        groups=groups,
        unreadable=unreadable,
        recent=found.older,
    )


async def _groups_of(casework: Casework, person: str, allow_missing: bool) -> tuple[list[AccountGroup], list[int]]:
    """Newest first, with the versions that could not be searched. An old one may mean somebody else by the name."""
    try:
        who = await casework.names.person_called(person)
    except RetryLater:
        if not allow_missing:
            raise
        who = Person(person, person)
    seen, unreadable, pages = dict[str, list[Match]](), list[int](), [None, AFTER_EVERY_LONG]
    while pages:
        page = await casework.history.look_up(Term("user", person), pages.pop(), people={who})
        for match in page.matches:
            if who.is_member(match.member, match.result.end):
                seen.setdefault(match.current_id, []).append(match)
        unreadable += page.unreadable
        pages += filter(None, [page.next])
    verdicts = {each.group: each.standing for each in await casework.decisions.verdicts_of(sorted(seen))}

    async def group(id_: str, matches: list[Match]) -> AccountGroup:
        last = max(matches, key=lambda each: (each.result.end, each.result.version))
        span, ruling = (min(each.result.start for each in matches), last.result.end), verdicts.get(id_)
        ruled = await casework.ruled(last) if ruling else "no"
        verdict = ruling.verdict if ruling and ruled == "yes" else None
        return AccountGroup(id_, last.result.version, last.size, list(last.keywords), *span, verdict, ruled)

    return sorted([await group(*each) for each in seen.items()], key=lambda each: -each.last_seen), unreadable
