"""One person's part in the cases that were kept with their verdicts, to answer an appeal with. No I/O."""

from typing import TYPE_CHECKING

import msgspec

from shoal.casework.case import CaseFile, KeptCase
from shoal.casework.evidence_answer import Said
from shoal.casework.member_list import Lineup
from shoal.casework.verdicts.answers import PersonStanding

if TYPE_CHECKING:
    from shoal.casework.verdicts.people import NamedPerson


class OwnCase(msgspec.Struct):
    """A kept `case` that has the person as a `member`, and why its group was reported.

    Their `messages` are null if those had expired before the verdict. Unless it `is_whole`, the case has only some.
    """

    case: KeptCase
    member: str
    reasons: list[str]
    messages: list[Said] | None
    is_whole: bool


class PersonEvidence(msgspec.Struct):
    """It has no other member's name or messages."""

    person: PersonStanding
    cases: list[OwnCase]


def own_part(case: CaseFile, person: "NamedPerson") -> list[OwnCase]:
    (group,), found = case.report.groups, list[OwnCase]()
    for member in sorted(Lineup.in_result(case.report, group).names_of(person.as_shown)):
        messages = None if case.messages is None else [each for each in case.messages if each.user == member]
        found.append(OwnCase(KeptCase.of(case), member, list(group.reasons), messages, not case.messages_omitted))
    return found
