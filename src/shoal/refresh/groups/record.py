"""One group's record, and the summary of it that the queue shows. No I/O."""

from collections.abc import Iterable
from typing import NamedTuple

import msgspec
from msgspec import UNSET
from msgspec.structs import replace

from shoal.detector.findings import Group
from shoal.identity.names import founding_name
from shoal.refresh.archive.continuity import maybe_former, notes_on
from shoal.refresh.archive.erasing import known_without
from shoal.refresh.archive.tracking import MOST_APPEARANCES, Appearance, Known
from shoal.refresh.groups.keys import is_reworded, keys_of
from shoal.refresh.groups.standing import RuleStanding, merged
from shoal.refresh.result import Coverage, Result, is_long
from shoal.windows.erasures import Erased

NEVER = 1 << 62  # a version
MOST_LINKS, MOST_INTERIM_SAYINGS = 16, 8
COMMON_RATE = 1e-3  # a link that is in this share of everybody else's messages says nothing of a crew


class RulingSummary(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A standing verdict, and how the group in version `as_of` differs from the one that was ruled on.

    `end` is that of the range that was ruled on, and `inputs` a hash of all else that the comparison went by.
    The `lasting` changes are those of any range since the verdict, each with the end of the last that had it.
    That number is negative for a long result. It `is_capped` once it has taken in as many newcomers as it may.
    """

    verdict: str
    by: str
    at: int
    end: int
    as_of: int
    inputs: int
    is_outdated: bool = False
    unseen: int = 0
    has_new_link: bool = False
    has_new_script: bool = False
    lasting: tuple[tuple[str, int], ...] = ()
    needs_review: bool = False
    is_capped: bool = False

    @property
    def has_changes(self) -> bool:
        """Of the kinds that call for a new verdict."""
        if self.verdict == "benign":
            return self.is_outdated or "outdated" in dict(self.lasting)
        return bool(self.unseen or self.has_new_link or self.has_new_script or self.lasting)

    def is_same_verdict(self, other: "RulingSummary") -> bool:
        return (self.verdict, self.by, self.at, self.end) == (other.verdict, other.by, other.at, other.end)


class GroupSaying(NamedTuple):
    """A group's keywords and size in the newest version of one range."""

    end: int
    version: int
    keywords: tuple[str, ...]
    size: int


class GroupSummary(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A group as its last range shows it, which is from `start` to `last_seen`. It names no member.

    `version` is 0 if only a query has found it. The four times are the ends of the last ranges in which it came back,
    gained members, posted a new link and changed its script. `links` are its last few rare ones, of any range.
    `newest_version` is always a period's. For a long result it is the one that it expires with, which is `as_of`.
    Only a pool has `parts`, and members `outside_parts`. If it shows a period, `long_version` is any long result
    that has members, links or words under this id which its periods lack.

    Late records bring news of old ranges. So `noticed` has, for each kind of change, the time up to which records had
    been read by the last result that showed one. `standing` is what the benign rules have decided about the group.
    """

    id: str
    first_seen: int = 0
    last_seen: int = 0
    version: int = 0
    newest_version: int = 0
    size: int = 0
    keywords: tuple[str, ...] = ()
    script: tuple[int, ...] = ()
    links: tuple[str, ...] = ()
    sites: tuple[str, ...] = ()
    start: int = 0
    score: float = 0.0
    pattern: str = ""
    rooms: tuple[str, ...] = ()
    returned_at: int = 0
    grown_at: int = 0
    linked_at: int = 0
    reworded_at: int = 0
    was_ruled_on: bool = False
    ruling: RulingSummary | None = None
    as_of: int = 0
    parts: tuple[str, ...] = ()
    outside_parts: int = 0
    is_in_both_series: bool = False
    long_version: int = 0
    noticed: tuple[tuple[str, int], ...] = ()
    standing: RuleStanding | None = None
    probability: float | None = None

    @property
    def added_links(self) -> list[str]:
        return self.standing.added_links if self.standing else []

    @property
    def said(self) -> tuple[str, ...]:
        return *self.keywords, *self.links, *self.added_links

    @property
    def verdict(self) -> str | None:
        return self.ruling.verdict if self.ruling and not self.ruling.is_outdated else None

    def version_from(self, oldest_version: int) -> int | None:
        return self.version if (self.as_of if is_long(self.version) else self.version) >= oldest_version else None

    def is_retained(self, oldest_version: int) -> bool:
        return self.was_ruled_on or self.newest_version >= oldest_version

    def showing(self, group: Group, result: Result) -> "GroupSummary":
        shown = replace(self, start=result.start, score=group.score, pattern=group.pattern, rooms=tuple(group.rooms))
        shown = replace(shown, probability=group.probability)
        if result.long:
            track = result.tracking.get(group.id)
            parts, outside = (track.parts, track.outside_parts or 0) if track and track.parts else ([], 0)
            shown = replace(shown, as_of=result.long.as_of, parts=tuple(parts), outside_parts=outside)
        return shown.with_keywords(group.keywords).with_links(sorted(_rare_links(group, result)))

    def noticing(self, changes: Iterable[tuple[str, int]]) -> "GroupSummary":
        return replace(self, noticed=tuple(dict(sorted((*self.noticed, *changes))).items()))

    def with_standing(self, more: RuleStanding | None) -> "GroupSummary":
        return replace(self, standing=merged(self.standing, more)) if more else self

    def with_keywords(self, keywords: Iterable[str]) -> "GroupSummary":
        return replace(self, keywords=(said := tuple(keywords)), script=tuple(sorted(keys_of(said).script)))

    def with_links(self, newer: Iterable[str]) -> "GroupSummary":
        links = tuple(dict.fromkeys((*newer, *self.links)))[:MOST_LINKS]
        return replace(self, links=links, sites=tuple(sorted(keys_of(links).sites)))


def _rare_links(group: Group, result: Result) -> set[str]:
    """A link that is common only because other groups post it too is just what those have in common."""
    rates = {each.keyword: each.background for each in group.rates}

    def is_rare(link: str) -> bool:
        others = (each.timeline for each in result.groups if each.id != group.id and link in each.keywords)
        rate = rates.get(link, 0)
        return rate < COMMON_RATE or 2 * sum(sum(each.counts) for each in others if each) > rate * result.messages

    return set(filter(is_rare, keys_of(group.keywords).links))


class GroupRecord(msgspec.Struct, frozen=True, array_like=True):
    """One that `is_in_doubt` got its id while some of the past could not be read, so it may be an earlier group.

    A group that both periods and long results have shown has a past in each. The `other` is the one that the queue
    does not show. `sayings` are those of its last ranges but the interim ones, oldest first. Those come so often
    that `interim_sayings` has only the newest with each set of keywords. `sent_as` is as in the result
    of its last range, or None if that had none.
    """

    known: Known
    summary: GroupSummary
    is_in_doubt: bool = False
    other: "GroupRecord | None" = None
    sayings: tuple[GroupSaying, ...] = ()
    interim_sayings: tuple[GroupSaying, ...] = ()
    sent_as: dict[str, list[str]] | None = None

    @classmethod
    def of(cls, known: Known) -> "GroupRecord":
        return cls(known, GroupSummary(known.id).with_links(sorted(keys_of(known.keywords).links))).knowing(known)

    @property
    def id(self) -> str:
        return self.known.id

    @property
    def names(self) -> set[str]:
        """Every name by which a result may find it."""
        return names_in(self.known) | (self.other.names if self.other else set())

    @property
    def sides(self) -> list["GroupRecord"]:
        """A record for each series that has shown it. A verdict is on both, and so is what the rules have decided."""
        if not self.other:
            return [self]
        other = replace(self.other, known=replace(self.other.known, ruled_at=self.known.ruled_at))
        own = replace(self, other=None, summary=replace(self.summary, long_version=0))
        return [own.knowing(self.known), other.with_ruling(self.summary.ruling).with_standing(self.summary.standing)]

    def beside(self, periods: "GroupRecord") -> "GroupRecord":
        """A campaign's record with that of the periods. This chooses the appearance that an id alone means.

        A long result goes on having a group for as long as its horizon does, so it is shown only if it has news.
        """
        has_more = not self.known.roster(max(self.known.appearances)) <= periods.known.members.keys()
        has_link = keys_of(self.known.keywords).links.difference(periods.summary.links, periods.known.keywords)
        has_script = is_reworded(self.summary.script, periods.summary.script)
        has_news = has_more or has_link or has_script or self.summary.start >= periods.summary.last_seen
        is_shown = (has_news and self.summary.last_seen > periods.summary.last_seen) or not periods.summary.version
        shown, other = (self, periods) if is_shown else (periods, self)
        shown = replace(shown, summary=replace(shown.summary, parts=(), outside_parts=0, is_in_both_series=True))
        if not is_shown and (has_more or has_link or has_script):
            shown = replace(shown, summary=replace(shown.summary, long_version=self.summary.version))
        if is_shown and has_more and not self.summary.grown_at:
            shown = replace(shown, summary=replace(shown.summary, grown_at=self.summary.last_seen))
        was_new = (it for it in other.summary.noticed if it[0] == "new" and "new" not in dict(shown.summary.noticed))
        shown = replace(shown, summary=shown.summary.noticing(was_new).with_standing(other.summary.standing))
        rulings = filter(None, (self.summary.ruling, periods.summary.ruling))
        known = replace(shown.known, ruled_at=max(self.known.ruled_at, periods.known.ruled_at))
        return replace(shown, known=known, other=other).with_ruling(max(rulings, key=lambda it: it.at, default=None))

    @property
    def due(self) -> int:
        """Once this version has expired the record goes, or if it has had a verdict, all but its last members do."""
        is_final = self.summary.was_ruled_on and not any(it.known.appearances[1:] for it in (self, self.other) if it)
        return NEVER if is_final else self.summary.newest_version

    def knowing(self, known: Known) -> "GroupRecord":
        """With these appearances, and a summary that agrees with them."""
        last, others = max(known.appearances), [self.other.summary] if self.other else []
        newest = self.summary.as_of if known.is_long else max(each.version for each in known.appearances)
        summary = replace(
            self.summary.with_keywords(known.keywords),
            id=known.id,
            first_seen=min([known.first_seen, *(each.first_seen for each in others)]),
            last_seen=last.end,
            version=last.version,
            newest_version=max([newest, *(each.newest_version for each in others)]),
            size=len(known.roster(last)),
            was_ruled_on=bool(known.ruled_at or self.summary.ruling),
        )
        return replace(self, known=known, summary=summary)

    def as_result(self, exact_ids: bool) -> Result:
        """All that is left of its last range, once the version has expired."""
        known, shown = self.known, self.summary
        group = replace(
            known.as_group(max(known.appearances)), score=shown.score, pattern=shown.pattern, rooms=list(shown.rooms)
        )
        group.probability = shown.probability
        notes = {name: known.notes[name] for name in group.members if name in known.notes}
        return Result(
            version=None,
            start=shown.start,
            end=shown.last_seen,
            read_through=shown.last_seen,
            exact_ids=exact_ids,
            messages=0,
            users=0,
            fit=0,
            groups=[group],
            other_names={name: list(note.names) for name, note in notes.items() if note.names},
            sent_as=UNSET if self.sent_as is None else self.sent_as,
            held_since={name: note.since for name, note in notes.items() if note.since},
            coverage=Coverage([], []),
        )

    def with_ids(self, group: Group, result: Result) -> "GroupRecord":
        """With those of this group's members, which a verdict needs once the result has expired."""
        ids = result.sent_as
        return replace(
            self, sent_as=None if ids is UNSET else {name: ids[name] for name in group.members if name in ids}
        )

    def having_said(self, sayings: Iterable[GroupSaying]) -> "GroupRecord":
        by_end = {each.end: each for each in sorted((*self.sayings, *sayings))}
        return replace(self, sayings=tuple(by_end.values())[-MOST_APPEARANCES:])

    def having_said_meanwhile(self, said: GroupSaying) -> "GroupRecord":
        newest = {frozenset(each.keywords): each for each in sorted((*self.interim_sayings, said))}
        return replace(self, interim_sayings=tuple(sorted(newest.values())[-MOST_INTERIM_SAYINGS:]))

    def with_ruling(self, ruling: RulingSummary | None) -> "GroupRecord":
        return replace(self, summary=replace(self.summary, ruling=ruling)).knowing(self.known)

    def with_standing(self, more: RuleStanding | None) -> "GroupRecord":
        return replace(self, summary=self.summary.with_standing(more))

    def never_ruled_on(self) -> "GroupRecord":
        return replace(self, known=replace(self.known, ruled_at=0)).with_ruling(None)

    def takes(self, appearance: Appearance) -> bool:
        """Whether it is no older than what the record has, so that versions may be added in any order, and twice."""
        own = self.known.appearances
        is_too_old = len(own) >= MOST_APPEARANCES and appearance.end < min(own).end
        return not (is_too_old or any(each.end == appearance.end and each > appearance for each in own))

    def joined_by(self, other: "GroupRecord") -> "GroupRecord":
        """With the past that the same group has under another id."""
        joined = self
        for each in sorted(each for each in other.known.appearances if each.version):
            if joined.takes(each):
                joined = replace(joined, known=joined.known.seen(other.known.as_group(each), each, other.known.notes))
        older, newer = sorted((self.summary, other.summary), key=lambda each: (bool(each.version), each.last_seen))
        ruling = max(filter(None, (older.ruling, newer.ruling)), key=lambda each: each.at, default=None)
        summary = replace(newer, links=older.links, ruling=ruling).with_links(newer.links)
        summary = summary.with_standing(older.standing)
        summary = replace(summary, noticed=older.noticed).noticing(each for each in newer.noticed if each[0] != "new")
        ruled_at = max(self.known.ruled_at, other.known.ruled_at)
        sent_as = (self if newer is self.summary else other).sent_as
        record = replace(self, summary=summary, sent_as=sent_as).having_said(other.sayings)
        return record.knowing(replace(joined.known, ruled_at=ruled_at))

    def falling_back(self, found: tuple[Result, Group] | None) -> "GroupRecord | None":
        """Once the version of its last range has been dropped, it is as `found` in its newest range that is left."""
        if self.other:
            periods, campaign = sorted(self.sides, key=lambda each: each.known.is_long)
            rest = periods.falling_back(found)
            return campaign.beside(rest) if rest else campaign
        if not found or found[0].long:
            left = self.after_expiry()
            unpublished = [each._replace(version=0) for each in left.known.appearances] if left else []
            return left and left.knowing(replace(left.known, appearances=unpublished))
        result, group = found
        known = self.known.only(each for each in self.known.appearances if each.end < result.end)
        known = known.seen(group, Appearance(result.end, result.version or 0), notes_on(result))
        return replace(self, summary=self.summary.showing(group, result)).with_ids(group, result).knowing(known)

    def after_expiry(self) -> "GroupRecord | None":
        """If its last members are all guests, it is known by its earliest."""
        if not self.summary.was_ruled_on:
            return None
        if self.other:
            periods, campaign = sorted(self.sides, key=lambda each: each.known.is_long)
            return campaign._last_only().beside(periods._last_only())
        return self._last_only()

    def _last_only(self) -> "GroupRecord":
        last = self.known.last_of()
        last = last if last.members else self.known.only([min(self.known.appearances)])
        ids = self.sent_as and {name: ids for name, ids in self.sent_as.items() if name in last.members}
        return replace(self, sent_as=ids).knowing(last)

    def without(self, erased: Erased) -> "GroupRecord | None":
        """None if it has nobody left."""
        if erased and self.other:
            left = sorted(filter(None, (each.without(erased) for each in self.sides)), key=lambda it: it.known.is_long)
            return left[1].beside(left[0]) if left[1:] else next(iter(left), None)
        if not erased or (known := known_without(self.known, erased)) == self.known:
            return self
        attended = [each for each in known.appearances if known.roster(each)]
        end = self.known.last_seen
        ids = self.sent_as and {name: ids for name, ids in self.sent_as.items() if not erased.is_member(name, end)}
        known = known if attended == known.appearances else known.only(attended)
        return replace(self, sent_as=ids).knowing(known) if attended else None


def names_in(known: Known) -> set[str]:
    return with_founding_names(known.members).union(*(note.names for note in known.notes.values()))


def with_founding_names(members: Iterable[str]) -> set[str]:
    names = set(members)
    names.update(map(founding_name, maybe_former(names)))
    return names
