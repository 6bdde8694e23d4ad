"""What the benign rules have decided about one group, as its record keeps it. No I/O.

Each decision only adds to it, so decisions may be merged in any order, and twice.
"""

from typing import NamedTuple

import msgspec

from shoal.refresh.result import is_long

MOST_ADDED_LINKS = 16


class Noticed(NamedTuple):
    """When something was seen: in the range that has this `end`, by a result that read records up to `read_through`."""

    read_through: int = 0
    end: int = 0


class HiddenRange(NamedTuple):
    end: int = 0
    version: int = 0
    rule: str = ""


class SeriesStanding(NamedTuple):
    """In one series of versions.

    `hidden` is the group's last range that a rule hid. `kept_in` is the newest version in which it kept to a rule, and
    `escaped_in` the newest in which it departed from one that had hidden it.
    """

    hidden: HiddenRange = HiddenRange()
    kept_in: int = 0
    escaped_in: int = 0

    def merged(self, other: "SeriesStanding") -> "SeriesStanding":
        hidden = max(self.hidden, other.hidden)
        return SeriesStanding(hidden, max(self.kept_in, other.kept_in), max(self.escaped_in, other.escaped_in))


class RuleStanding(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`escaped` is its last escape that its row must show. `added` has the links that its members added, newest first.

    An escape in a long result counts for the periods only if it was with such a link. `added_in_long` is that version.
    """

    periods: SeriesStanding = SeriesStanding()
    long: SeriesStanding = SeriesStanding()
    added_in_long: int = 0
    escaped: Noticed = Noticed()
    added: tuple[tuple[Noticed, str], ...] = ()

    @property
    def added_links(self) -> list[str]:
        return [link for _, link in self.added]

    def series_of(self, version: int) -> SeriesStanding:
        return self.long if is_long(version) else self.periods


NO_STANDING = RuleStanding()


def merged(one: RuleStanding | None, other: RuleStanding | None) -> RuleStanding | None:
    if not (one and other):
        return one or other
    first_seen = {link: when for when, link in sorted((*one.added, *other.added), reverse=True)}
    return RuleStanding(
        one.periods.merged(other.periods),
        one.long.merged(other.long),
        max(one.added_in_long, other.added_in_long),
        max(one.escaped, other.escaped),
        tuple(sorted(((when, link) for link, when in first_seen.items()), reverse=True)[:MOST_ADDED_LINKS]),
    )
