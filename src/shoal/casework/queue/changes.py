"""How a group has changed since its verdict. No I/O."""

from msgspec.structs import replace

from shoal.casework.basis import Basis
from shoal.casework.decisions import Ruling
from shoal.casework.member_list import Lineup, MemberList
from shoal.casework.queue.allowlisted import Allowlisted
from shoal.detector.findings import Group
from shoal.refresh.archive.tracking import Appearance, Known
from shoal.refresh.groups.keys import is_reworded, keys_of
from shoal.refresh.groups.record import GroupRecord, GroupSaying, RulingSummary


class SinceVerdict:
    """A change lasts until the next verdict, though the group may stop it and its record may drop that range."""

    def __init__(self, ruling: Ruling, member_list: MemberList | None, allowlisted: Allowlisted) -> None:
        self._ruling, self._member_list, self._allowlisted = ruling, member_list, allowlisted

    def compared(self, given: RulingSummary, record: GroupRecord) -> RulingSummary:
        known, last = record.known, max(record.known.appearances)
        given = replace(given, unseen=len(self._unseen(known, last)))
        if not (basis := self._ruling.basis):
            return given
        now = self._changes(basis, GroupSaying(*last, tuple(known.keywords), len(known.roster(last))))
        before = record.summary.ruling
        lasting = dict(before.lasting) if before and before.is_same_verdict(given) else {}
        # A long result also has all that the periods showed before the verdict.
        side = min(record.sides, key=lambda each: each.known.is_long)
        return replace(
            given,
            is_outdated="outdated" in now,
            has_new_link="new_link" in now,
            has_new_script="new_script" in now,
            lasting=tuple(sorted(self._lasting(basis, side, lasting).items())),
        )

    def _lasting(self, basis: Basis, record: GroupRecord, noted: dict[str, int]) -> dict[str, int]:
        """The ranges that the record still has are judged anew, since a reissue or the allowlist may change them."""
        known, place = record.known, (basis.end, basis.version or 0)
        since = [each for each in record.sayings if each[:2] > place and (basis.version or each.end > basis.end)]
        appearances = sorted(set(known.appearances).intersection(Appearance(*each[:2]) for each in since), reverse=True)
        lasting = {change: end for change, end in noted.items() if all(each.end != end for each in appearances)}
        lasting |= {change: each.end for each in since for change in self._changes(basis, each)}
        looked_at = set[str]()
        for each in appearances if self._member_list else ():
            if not (roster := known.roster(each)) <= looked_at and self._unseen(known, each):
                return lasting | {"grown": each.end}
            looked_at |= roster
        return lasting

    def _unseen(self, known: Known, appearance: Appearance) -> set[str]:
        """As in a report, nobody counts as shown if it is not known who was."""
        cover = self._member_list.cover(Lineup.remembered(known, appearance)) if self._member_list else None
        unseen = set(cover.unruled).difference(cover.excepted) if cover else known.roster(appearance)
        return unseen and unseen - self._allowlisted.among(known, appearance)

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
