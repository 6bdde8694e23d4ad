"""Whom an analyst means a verdict to be on. No I/O."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from shoal.casework.decisions import Allowlist, BadDecision, NewVerdict
from shoal.casework.member_list import Lineup, MemberList, ShownPerson
from shoal.casework.report import Report, report_of
from shoal.detector.findings import Group
from shoal.identity.names import as_shown
from shoal.refresh.result import Result


class KeptOut(NamedTuple):
    """The `names` of a group's members whom other verdicts keep out of its own.

    `by` has the keys of the verdicts on its kin that leave each member out, even if an analyst has overridden them.
    """

    names: set[str]
    by: dict[str, set[str]]

    def noted_in(self, people: Iterable[ShownPerson], result: Result, group: Group) -> list[ShownPerson]:
        """Whoever is covered in spite of those verdicts has been included by name, now or earlier."""
        lineup = Lineup.in_result(result, group)

        def noted(person: ShownPerson) -> ShownPerson:
            keys = {key for name in lineup.names_of(person) for key in self.by.get(name, ())}
            return replace(person, included_over=tuple(sorted(keys))) if keys else person

        return [replace(each, included_over=()) if each.is_excepted else noted(each) for each in people]


def members_shown(result: Result, group: Group, allowlist: Allowlist) -> list[str]:
    """A kept case shows whom it showed then. A verdict on a group that the allowlist hides altogether is on all."""
    shown = [] if isinstance(result, Report) else report_of(result, allowlist, (), group.id).groups
    return shown[0].members if shown else group.members


def carried_over(earlier: MemberList | None, *, is_same_verdict: bool) -> list[ShownPerson]:
    """Whoever was left out by name stays out, and giving the standing verdict again releases nobody."""
    return [each for each in earlier.people if is_same_verdict or each.is_excepted] if earlier else []


def leaving_out(carried: Iterable[ShownPerson], members: Lineup, others: Iterable[ShownPerson]) -> list[ShownPerson]:
    """With exceptions for these `members` and `others`, each of whom it then has once."""
    people = {each.identity: each for each in (*carried, *others)}.values()
    new = sorted(set(members.labels).difference(*map(members.names_of, people)))
    known = (replace(each, is_excepted=True) if members.names_of(each) else each for each in people)
    return [*known, *(ShownPerson((members.labels[name],), is_excepted=True) for name in new)]


def people_meant(
    verdict: NewVerdict, shown: Sequence[str], result: Result, group: Group, carried: Sequence[ShownPerson]
) -> list[ShownPerson]:
    """Those who are `carried` over and those who were `shown`, each once, with the verdict's exceptions."""
    lineup = Lineup.in_result(result, group)
    people, places = list(carried), defaultdict[str, list[int]](list)  # by the name that the analyst knows each by
    other_names = {name: set(result.other_names.get(name, ())) for name in group.members}
    for place, person in enumerate(carried):
        for name in lineup.names_of(person):
            places[name].append(place)
    absent = set(range(len(carried))).difference(*places.values())
    for name in shown:
        for place in places[name]:
            people[place] = people[place].shown_again(lineup.labels[name])
        if not places[name]:
            places[name].append(len(people))
            people.append(ShownPerson((lineup.labels[name],)))
    for place in absent:
        if (name := people[place].name) not in lineup.labels:
            places[name].append(place)
            other_names[name] = set(people[place].names)

    excepted, included = (_called(names, other_names, group.id) for names in (verdict.excepted, verdict.include))
    if both := excepted & included:
        raise BadDecision(f'nothing was changed: "{min(both)}" cannot be both left out and included')
    people += [ShownPerson((lineup.labels[name],), is_excepted=True) for name in sorted(excepted) if not places[name]]
    for name in sorted(excepted | included):
        for place in places[name]:
            people[place] = replace(people[place], is_excepted=name in excepted)
    unshown = {at for name in included.difference(shown) for at in places[name] if carried[at].is_excepted}
    people = [each for place, each in enumerate(people) if place not in unshown]
    if not shown or all(each.is_excepted for each in people):
        raise BadDecision("nothing was changed: the verdict would cover nobody")
    return people


def _called(names: Iterable[str], other_names: dict[str, set[str]], group: str) -> set[str]:
    """Raises BadDecision for a name that is not one person's, since a slip would put the verdict on the one meant."""
    by_other_name = defaultdict[str, list[str]](list)
    for member, others in other_names.items():
        for name in others:
            by_other_name[name].append(member)

    def member_called(name: str) -> str:
        meant = [folded] if (folded := as_shown(name)) in other_names else by_other_name[folded]
        if len(meant) != 1:
            why = f"has been the name of {' and '.join(meant)}" if meant else f"is no member of {group} there"
            raise BadDecision(f'nothing was changed: "{name}" {why}')
        return meant[0]

    return set(map(member_called, names))
