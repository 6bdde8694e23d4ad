"""Whom an analyst means a verdict to be on. No I/O."""

from collections.abc import Iterable, Sequence

from shoal.casework.decisions import Allowlist, BadDecision
from shoal.casework.report import Report, report_of
from shoal.detector.findings import Group
from shoal.identity.names import as_shown
from shoal.refresh.result import Result


def members_shown(result: Result, group: Group, allowlist: Allowlist) -> list[str]:
    """A kept case shows whom it showed then. A verdict on a group that the allowlist hides altogether is on all."""
    shown = [] if isinstance(result, Report) else report_of(result, allowlist, (), group.id).groups
    return shown[0].members if shown else group.members


def excepted_among(shown: Sequence[str], names: Iterable[str], result: Result, group: Group) -> set[str]:
    """Raises BadDecision for a name that is not one member's, since a slip would put the verdict on the one meant."""
    members, by_other_name = set(group.members), dict[str, list[str]]()
    for member in group.members:
        for name in result.other_names.get(member, ()):
            by_other_name.setdefault(name, []).append(member)

    def member_called(name: str) -> str:
        meant = [folded] if (folded := as_shown(name)) in members else by_other_name.get(folded, [])
        if len(meant) != 1:
            why = f"has been the name of {' and '.join(meant)}" if meant else f"is no member of {group.id} there"
            raise BadDecision(f'nothing was changed: "{name}" {why}')
        return meant[0]

    excepted = set(map(member_called, names)).intersection(shown)
    if len(excepted) == len(shown):
        raise BadDecision("nothing was changed: the verdict would cover nobody")
    return excepted
