"""A result as analysts see it now: less the allowlist, and with their verdicts. The stored version never changes."""

from collections.abc import Callable, Iterable
from typing import TypeVar

import msgspec
import xxhash
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from shoal.casework.decisions import Allowlist, Ruling, Verdicts
from shoal.casework.filters import Filtered
from shoal.casework.member_list import Cover, Lineup, MemberList
from shoal.detector.findings import Group
from shoal.refresh.result import Result

T = TypeVar("T")

FEWEST_SHOWN = 2
_BY_GROUP = "verdicts", "covers", "ids", "outdated", "by_rule", "added_links"


def shows_messages(pattern: str) -> bool:
    """Whether analysts may read such a group's messages. Anybody can be in the others, so that would be a search."""
    return pattern not in ("conversation", "made")


class PublishedGroup(msgspec.Struct):
    """So many `members` of a query's group are in this one, as that `version` shows it."""

    id: str
    version: int
    members: int


class Hidden(msgspec.Struct):
    """The allowlisted members of one group. With fewer than two others left, the `whole` group is hidden."""

    group: str
    members: list[str]
    keywords: list[str]
    whole: bool


class Report(Result, kw_only=True):
    """A result, less what `hidden` lists, with each group's standing verdict. These and `filter` may be absent.

    A verdict is only on the members whom `covers` lists as `ruled`. Nobody in a group without one has been ruled on.
    For each group and ruled member, `ids` has those under which the ruled messages were sent.
    A benign verdict is in `outdated`, and not in `verdicts`, if the group now says something else or has doubled.
    `by_rule` has the groups with no verdict that a benign rule keeps from raising alerts, and that rule's id.
    `added_links` has those that several of a group's members added to what a rule vouches for.
    For a query's groups, `published` has the groups of retained versions that some of their members are in.
    A group's score, rates and timeline are as the detector found them, with any hidden members.
    """

    hidden: list[Hidden] | UnsetType = UNSET
    verdicts: dict[str, Ruling] | UnsetType = UNSET
    covers: dict[str, Cover] | UnsetType = UNSET
    ids: dict[str, dict[str, list[str]]] | UnsetType = UNSET
    outdated: dict[str, Ruling] | UnsetType = UNSET
    by_rule: dict[str, str] | UnsetType = UNSET
    added_links: dict[str, list[str]] | UnsetType = UNSET
    published: dict[str, list[PublishedGroup]] | UnsetType = UNSET
    filter: Filtered | UnsetType = UNSET

    def of_only(self, groups: list[Group]) -> "Report":
        """With nothing about its other groups."""
        ids = {group.id for group in groups}

        def theirs(by_group: dict[str, T] | UnsetType) -> dict[str, T]:
            return {id: each for id, each in (by_group or {}).items() if id in ids}

        optional = {name: theirs(getattr(self, name)) or UNSET for name in _BY_GROUP}
        return replace(self, groups=groups, tracking=theirs(self.tracking), **optional)

    @property
    def needing_attention(self) -> list[Group]:
        return [each for each in self.groups if each.id not in (self.by_rule or {})]

    def cover_of(self, group: Group) -> Cover:
        """Without a cover, it is not known whom a verdict covers."""
        has_verdict = group.id in (self.verdicts or {})
        return (self.covers or {}).get(group.id) or Cover([], group.members, is_known=not has_verdict)


def report_of(result: Result, allowlist: Allowlist, verdicts: Iterable[Verdicts], only: str | None = None) -> Report:
    """Of every group, or `only` the one with that id, and then it says nothing of other users."""
    groups, hidden, tracking = list[Group](), list[Hidden](), {}
    hides = allowlist.hidden_in(result).__contains__
    for group in (group for group in result.groups if only in (None, group.id)):
        shown = [name for name in group.members if not hides(name)]
        if len(shown) < len(group.members):
            names = [name for name in group.members if hides(name)]
            hidden.append(Hidden(group.id, names, group.keywords, whole=len(shown) < FEWEST_SHOWN))
            if hidden[-1].whole:
                continue
        groups.append(replace(group, members=shown))
        if track := result.tracking.get(group.id):
            joined, left = ([name for name in names if not hides(name)] for names in (track.joined, track.left))
            tracking[group.id] = replace(track, joined=joined, left=left)
    surges = [] if only else [each.only(lambda name: not hides(name)) for each in result.surges]
    surges = [each for each in surges if len(each.members) >= (1 if each.kind == "lone" else FEWEST_SHOWN)]
    members = replace(result, groups=groups, surges=surges).members
    other_names = {name: others for name, others in result.other_names.items() if name in members}
    nicks = {name: shown for name, shown in result.nicks.items() if name in members}
    both = {name: some for name, some in (result.names_among_nicks or {}).items() if name in members}
    named = members.union(*(each.members for each in hidden))
    held_since = {name: since for name, since in result.held_since.items() if name in named}
    shown_of = replace(
        result,
        groups=groups,
        surges=surges,
        tracking=tracking,
        other_names=other_names,
        nicks=nicks,
        names_among_nicks=both or UNSET,
        sent_as=result.sent_as and {name: ids for name, ids in result.sent_as.items() if name in named},
        held_since=held_since,
    )
    if only:
        loudest = [each for each in result.capped.loudest if each.user in members]
        shown_of = replace(shown_of, rejected=[], capped=replace(result.capped, loudest=loudest))
    report = Report(**{name: getattr(shown_of, name) for name in Result.__struct_fields__}, hidden=hidden or UNSET)
    return with_verdicts(report, verdicts)


def with_verdicts(report: Report, verdicts: Iterable[Verdicts]) -> Report:
    """A verdict's basis counts a group's hidden members, so they are counted here too."""
    hidden = {each.group: each.members for each in report.hidden or ()}
    groups = {each.id: replace(each, members=[*each.members, *hidden.get(each.id, ())]) for each in report.groups}
    standing, outdated = dict[str, Ruling](), dict[str, Ruling]()
    for each in verdicts:
        if (ruling := each.standing) and (each.group in groups or each.group in hidden):
            is_outdated = each.group in groups and not ruling.covers(groups[each.group], report)
            (outdated if is_outdated else standing)[each.group] = ruling
    return replace(report, verdicts=standing or UNSET, outdated=outdated or UNSET)


def with_rules(report: Report, rule_for: Callable[[str, int], str | None], added: dict[str, list[str]]) -> Report:
    report = replace(report, added_links={it.id: added[it.id] for it in report.groups if it.id in added} or UNSET)
    ruled_on = {*(report.verdicts or ()), *(report.outdated or ())}
    ids = (each.id for each in report.groups if each.id not in ruled_on)
    return replace(report, by_rule={id: rule for id in ids if (rule := rule_for(id, report.version or 0))} or UNSET)


def with_covers(report: Report, member_lists: Iterable[MemberList]) -> Report:
    """A verdict whose member list is not among these covers nobody."""
    by_id = {(each.group, each.id): each for each in member_lists}
    covers, ids = dict[str, Cover](), dict[str, dict[str, list[str]]]()
    for group in report.groups:
        if not (ruling := (report.verdicts or {}).get(group.id)):
            continue
        if member_list := by_id.get((group.id, ruling.member_list_id)):
            covers[group.id], ids[group.id] = member_list.cover_with_ids(Lineup.in_result(report, group))
        else:
            covers[group.id] = Cover([], group.members, is_known=False)
    return replace(report, covers=covers or UNSET, ids=ids or UNSET)


def fingerprint(report: Report) -> str:
    """It changes with the groups that a report shows, their members, and who is ruled what.

    A query's also changes with its counts and its gaps. A version's are fixed.
    """
    verdicts = {id: (each.verdict, each.reason) for id, each in (report.verdicts or {}).items()}
    shown = sorted(
        (each.id, each.members, verdicts.get(each.id), report.cover_of(each).ruled) for each in report.groups
    )
    read = [] if report.version else [report.messages, report.users, report.coverage.unread]
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode([*shown, *read]))
