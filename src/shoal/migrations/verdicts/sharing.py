"""Shares out the rulings of groups that were taken for one. No I/O."""

from collections import defaultdict
from collections.abc import Mapping, Sequence, Set
from typing import NamedTuple

from msgspec.structs import replace

from shoal.casework.decisions import Ruling
from shoal.casework.member_list import MemberList, ShownPerson


class RuledOn(NamedTuple):
    """The `people` whom a verdict was given on, and the `id` under which they were shown."""

    id: str
    people: Set[str]


def shared_out(
    rulings: Sequence[Ruling], ruled_on: Mapping[str, RuledOn], people: Mapping[str, Set[str]]
) -> dict[str, list[Ruling]]:
    """Each group's own rulings. `ruled_on` is by the ids of member lists, and `people` by those of groups.

    A verdict goes to the group that has most of its people, or else stays where it was shown. It also goes to every
    group that it mostly covers. Unless that is clearly one group, an analyst must look at it. A withdrawal was of the
    verdict before it. Its author may have meant the other groups' too, so an analyst must look at those.
    """
    pasts, last = defaultdict[str, list[Ruling]](list), set[str]()
    for ruling in rulings:
        if not ruling.verdict:
            for id, past in pasts.items():
                if past[-1].verdict:
                    past.append(ruling if id in last else replace(past.pop(), needs_review=True))
            continue
        shown = ruled_on[ruling.member_list_id]
        shared, _, owner = max((len(own & shown.people), id == shown.id, id) for id, own in people.items())
        has_most = 3 * shared >= 2 * len(shown.people) > 0
        owners = {id for id, own in people.items() if 2 * len(own & shown.people) > len(own)}
        owners = owners | {owner} if has_most else owners or {shown.id}
        if back := ruling.restored:
            for past in (pasts[id] for id in last - owners):  # it took back the verdict on another group
                earlier = [replace(each, restored=back) for each in past[-2:-1] if each.verdict]
                past += earlier or [Ruling(None, "", back.by, back.at)]
        for id in sorted(owners):
            if not back or id in last or id not in pasts:
                pasts[id].append(ruling if has_most and len(owners) == 1 else replace(ruling, needs_review=True))
        last = owners
    return dict(pasts)


def share_of(id: str, whole: MemberList, owners: Mapping[str, Set[str]]) -> MemberList:
    """One group's people in a list that several have got. The first also takes those who are in none of them."""

    def owner_of(person: ShownPerson) -> str:
        return min((each for each, own in owners.items() if not own.isdisjoint(person.names)), default=min(owners))

    return MemberList.having(id, [each for each in whole.people if owner_of(each) == id])
