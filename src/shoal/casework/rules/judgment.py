"""What the rules decided in one version, and what a group's record says of the next decision. No I/O."""

from collections.abc import Callable, Iterator, Mapping
from typing import Literal

import msgspec

from shoal.casework.rules.rule import BenignRule
from shoal.refresh.archive.tracking import MOST_APPEARANCES, Appearance
from shoal.refresh.groups.record import GroupRecord, GroupSummary
from shoal.refresh.groups.standing import NO_STANDING, HiddenRange, Noticed, RuleStanding, SeriesStanding
from shoal.refresh.result import is_long


class HiddenRow(msgspec.Struct, frozen=True, array_like=True, gc=False):
    rule: str
    size: int


class Judgment(msgspec.Struct, frozen=True):
    """What the rules made of the version whose range has this `end`. Most groups fit no rule, and are not listed.

    Rules hid the `groups`. Those that `escaped` had been hidden until then. The `excused` were shown though they were
    not seen to depart from a rule: it had run out, or they had a verdict, or their messages could not be read.
    `added_links` has what several members of a group added to that which a rule vouches for.
    A version that `is_unread` is judged once it can be read.
    """

    end: int
    groups: dict[str, HiddenRow]
    format: Literal[1] = 1
    escaped: frozenset[str] = frozenset()
    excused: frozenset[str] = frozenset()
    is_unread: bool = False
    added_links: dict[str, list[str]] = {}
    read_through: int = 0

    @property
    def is_empty(self) -> bool:
        return not (self.groups or self.escaped or self.excused or self.is_unread or self.added_links)

    def standings(self, version: int) -> Iterator[tuple[str, RuleStanding]]:
        """What it adds to each group's record."""
        now = Noticed(max(self.read_through, self.end), self.end)
        for id in {*self.groups, *self.escaped, *self.excused, *self.added_links}:
            row, has_escaped, links = self.groups.get(id), id in self.escaped, self.added_links.get(id, ())
            hidden = HiddenRange(self.end, version, row.rule) if row else HiddenRange()
            own = SeriesStanding(hidden, version if row or id in self.excused else 0, version * has_escaped)
            escaped, added = now if has_escaped else Noticed(), tuple((now, link) for link in links)
            if not is_long(version):
                yield id, RuleStanding(periods=own, escaped=escaped, added=added)
            elif has_escaped and links:
                yield id, RuleStanding(long=own, added_in_long=version, escaped=escaped, added=added)
            else:
                yield id, RuleStanding(long=own, added=added)


def hiding_rule(standing: RuleStanding | None, version: int, rules: Mapping[str, BenignRule]) -> BenignRule | None:
    """The rule that last hid a group in this version's series, if it is one of these and the group has not escaped."""
    rule = rules.get(standing.series_of(version).hidden.rule) if standing else None
    return rule if standing and rule and not _has_escaped(standing, rule, version) else None


def rule_of_row(row: GroupSummary, rules: Mapping[str, BenignRule]) -> str | None:
    """The rule that hides a row of the queue. A range that was not judged, or not hidden, shows it."""
    if not (row.standing and (rule := hiding_rule(row.standing, row.version, rules))):
        return None
    hidden = row.standing.series_of(row.version).hidden
    return rule.id if (hidden.end, hidden.version) >= (row.last_seen, row.version) else None


def stays_in_view(record: GroupRecord, rule: BenignRule, version: int, is_judged: Callable[[int], bool]) -> bool:
    """Whether a group has departed from a rule before. Otherwise it could leave the queue by behaving for a while."""
    standing = record.summary.standing or NO_STANDING
    departures = [
        each
        for side in record.sides
        for each in side.known.appearances
        if each.version > max(rule.made_after(each.version), standing.series_of(each.version).kept_in)
        and is_judged(each.version)
    ]
    long = [each for each in departures if is_long(each.version)]
    if _has_escaped(standing, rule, version) or len(long) < len(departures):
        return True
    return bool(long) and (is_long(version) or _counts_in_periods(record, max(long), rule))


def began_under(record: GroupRecord, rule: BenignRule) -> bool:
    """If it did not, a long result may have what the group did before there was a rule."""
    pasts = [each.known.appearances for each in record.sides]
    is_whole = all(len(each) < MOST_APPEARANCES for each in pasts)
    return is_whole and all(first.version > rule.made_after(first.version) for first in map(min, pasts))


def _has_escaped(standing: RuleStanding, rule: BenignRule, version: int) -> bool:
    in_long = standing.long.escaped_in if is_long(version) else standing.added_in_long
    return standing.periods.escaped_in > rule.after_version or in_long > rule.after_long_version


def _counts_in_periods(record: GroupRecord, long: Appearance, rule: BenignRule) -> bool:
    """A departure in a long result does if it is in that result's keywords, or has opened the group's row.

    In a whole day, three members of any crowd link to one site. That alone must not end its rule in periods.
    """
    has_escaped = (record.summary.standing or NO_STANDING).long.escaped_in > rule.after_long_version
    sayings = (each for side in record.sides for each in side.sayings if is_long(each.version))
    said = (each.keywords for each in sayings if each.version > rule.after_long_version)
    was_row = record.known.is_long or (record.summary.long_version and long.end not in record.known.ends)
    is_shown = bool(was_row) or not all(rule.may_fit(each, rule.rooms) for each in said)
    return is_shown and (has_escaped or began_under(record, rule))
