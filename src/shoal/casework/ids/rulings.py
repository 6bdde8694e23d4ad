"""Shares out the rulings of groups that were taken for one. No I/O."""

from collections import defaultdict
from collections.abc import Mapping, Sequence, Set
from typing import NamedTuple

from msgspec.structs import replace

from shoal.casework.decisions import Ruling


class RuledOn(NamedTuple):
    """The `people` whom a verdict was given on, and the `id` under which they were shown."""

    id: str
    people: Set[str]


def shared_out(
    rulings: Sequence[Ruling], ruled_on: Mapping[str, RuledOn], people: Mapping[str, Set[str]]
) -> dict[str, list[Ruling]]:
    """Each group's own rulings. `ruled_on` is by the ids of member lists, and `people` by those of groups.

    A verdict goes to the group that has most of its people. If none has, it stays where it was shown, for an analyst
    to look at. A withdrawal left nobody with a verdict, so it is every group's.
    """
    pasts, last = defaultdict[str, list[Ruling]](list), None
    for ruling in rulings:
        if not ruling.verdict:
            for past in (each for each in pasts.values() if each[-1].verdict):
                past.append(ruling)
            continue
        shown = ruled_on[ruling.member_list_id]
        shared, _, owner = max((len(own & shown.people), id == shown.id, id) for id, own in people.items())
        is_clear = 3 * shared >= 2 * len(shown.people) > 0
        owner = owner if is_clear else shown.id
        if ruling.restored and last and last != owner:  # it took back the verdict on another group
            pasts[last].append(Ruling(None, "", ruling.restored.by, ruling.restored.at))
        if not (ruling.restored and last != owner and owner in pasts):
            pasts[owner].append(ruling if is_clear else replace(ruling, needs_review=True))
        last = owner
    return dict(pasts)
