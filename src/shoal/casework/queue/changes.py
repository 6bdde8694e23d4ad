"""How a group has changed since its verdict. No I/O."""

from collections.abc import Sequence

from msgspec.structs import replace

from shoal.casework.basis import Basis
from shoal.casework.decisions import Ruling
from shoal.casework.member_list import Lineup, MemberList
from shoal.casework.queue.allowlisted import Allowlisted
from shoal.detector.findings import Group
from shoal.refresh.archive.tracking import MOST_APPEARANCES, Appearance, Known
from shoal.refresh.groups.keys import is_reworded, keys_of
from shoal.refresh.groups.record import GroupRecord, GroupSaying, RulingSummary
from shoal.refresh.result import is_long


class SinceVerdict:
    """A change lasts until the next verdict, though the group may stop it and its record may drop that range."""

    def __init__(self, ruling: Ruling, member_list: MemberList | None, allowlisted: Allowlisted) -> None:
        self._ruling, self._member_list, self._allowlisted = ruling, member_list, allowlisted
        self._unseen_in = dict[Appearance, set[str]]()

    def compared(self, given: RulingSummary, record: GroupRecord) -> RulingSummary:
        known, last = record.known, max(record.known.appearances)
        given = replace(given, unseen=len(self._unseen(known, last)))
        if not (basis := self._ruling.basis):
            return given
        now = self._changes(basis, GroupSaying(*last, tuple(known.keywords), len(known.roster(last))))
        before = record.summary.ruling
        noted = before.lasting if before and before.is_same_verdict(given) else ()
        in_periods, in_long = ({what: sign * end for what, end in noted if sign * end > 0} for sign in (1, -1))
        sides = {each.known.is_long: each for each in record.sides}
        if periods := sides.get(False):
            in_periods = self._in_periods(basis, periods, in_periods)
        if long := sides.get(True):
            if known.is_long and _is_after(last, basis):
                in_long |= dict.fromkeys([*now, "grown"] if given.unseen and self._member_list else now, last.end)
            in_long = self._in_long_results(basis, long, periods, in_long)
        return replace(
            given,
            is_outdated="outdated" in now,
            has_new_link="new_link" in now,
            has_new_script="new_script" in now,
            lasting=tuple(sorted([*in_periods.items(), *((change, -end) for change, end in in_long.items())])),
        )

    def _in_periods(self, basis: Basis, record: GroupRecord, noted: dict[str, int]) -> dict[str, int]:
        """The ranges that the record still has are judged anew, since a reissue or the allowlist may change them."""
        known = record.known
        since = sorted(each for each in (*record.sayings, *record.interim_sayings) if _is_after(each, basis))
        appearances = sorted((each for each in known.appearances if _is_after(each, basis)), reverse=True)
        lasting = {
            change: end
            for change, end in noted.items()
            if all(each.end != end for each in (appearances if change == "grown" else since))
        }
        lasting |= {change: each.end for each in since for change in self._changes(basis, each)}
        if not self._member_list:
            return lasting | {change: end for change, end in noted.items() if change == "grown"}
        looked_at = set[str]()
        for each in appearances:
            if not (roster := known.roster(each)) <= looked_at and self._unseen(known, each):
                return lasting | {"grown": each.end}
            looked_at |= roster
        return lasting

    def _in_long_results(
        self, basis: Basis, record: GroupRecord, periods: GroupRecord | None, noted: dict[str, int]
    ) -> dict[str, int]:
        """A long result also has what came before the verdict, so only what no earlier result had is a change."""
        known, lasting = record.known, dict(noted)
        said, members = list(basis.keywords), set(periods.known.members if periods else ())
        if periods:
            said += [*periods.summary.links, *(word for each in periods.sayings for word in each.keywords)]
        sides = [record, periods] if periods else [record]
        words_from = max(_whole_from(each.sayings) for each in sides)
        members_from = max(_whole_from(each.known.appearances) for each in sides)
        sayings, last_end = {each.end: each for each in record.sayings}, 0
        for each in sorted(known.appearances):
            saying, new = sayings.get(each.end), known.roster(each) - members
            if _is_after(each, basis) and last_end >= words_from:
                if saying and saying.keywords:
                    lasting |= dict.fromkeys(self._changes(replace(basis, keywords=tuple(said)), saying), each.end)
                if new and last_end >= members_from and self._member_list and new & self._unseen(known, each):
                    lasting["grown"] = each.end
            elif saying:
                said += saying.keywords
            members, last_end = members | new, each.end
        grown = next((each for each in known.appearances if each.end == lasting.get("grown")), None)
        if grown and not self._unseen(known, grown):  # they have been put on the allowlist
            del lasting["grown"]
        return lasting

    def _unseen(self, known: Known, appearance: Appearance) -> set[str]:
        """As in a report, nobody counts as shown if it is not known who was."""
        if appearance not in self._unseen_in:
            cover = self._member_list.cover(Lineup.remembered(known, appearance)) if self._member_list else None
            unseen = set(cover.newcomers) if cover else known.roster(appearance)
            self._unseen_in[appearance] = unseen and unseen - self._allowlisted.among(known, appearance)
        return self._unseen_in[appearance]

    def _changes(self, basis: Basis, said: GroupSaying) -> list[str]:
        now, then = keys_of(said.keywords), basis.keys
        group = Group(members=[], keywords=list(said.keywords), rooms=[], score=0)
        facts = {
            "outdated": self._ruling.verdict == "benign"
            and basis.is_departed_from(group, said.end, said.version, said.size),
            "new_link": said.end >= basis.end and basis.new_links(group),
            "new_script": said.end >= basis.end and is_reworded(now.script, then.script),
        }
        return [change for change, is_so in facts.items() if is_so]


def _whole_from(past: Sequence[Appearance | GroupSaying]) -> int:
    """A record keeps only a group's last ranges. It has dropped none that ended after this time."""
    return min(each.end for each in past) if len(past) >= MOST_APPEARANCES else 0


def _is_after(seen: Appearance | GroupSaying, basis: Basis) -> bool:
    """Whether it is a later range, or a reissue of the one that was ruled on."""
    ruled = basis.version
    is_reissue = ruled and seen.end == basis.end and seen.version > ruled and is_long(seen.version) == is_long(ruled)
    return bool(seen.version and (seen.end > basis.end or is_reissue))
