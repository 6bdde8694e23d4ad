"""Notes when each person whom a decision names sent the ruled messages. No I/O.

A range calls a person by the name that they had at its end, as far as it knew. A rename that arrives later may show
that the name had passed on by then. No rename can change who it was that spoke. See journal/late-renames.md.
"""

from collections import defaultdict
from collections.abc import Mapping
from statistics import median_low

from msgspec.structs import replace

from shoal.casework.case import CaseFile
from shoal.casework.member_list import Lineup
from shoal.casework.verdicts.log import Appending
from shoal.casework.verdicts.people import TableDraft
from shoal.casework.verdicts.store import Writing
from shoal.detector.findings import Group
from shoal.refresh.result import Result
from shoal.windows.erasures import Stretch


def speaking_times(case: CaseFile) -> dict[str, float]:
    """For each member, the middle one of their messages under that name, and near the keywords if any are.

    The name may have had two holders in the range, and this is the one whose posts made it a member's.
    """
    if not (evidence := case.evidence):
        return {}
    keyword_bins = {each.name: each.keyword_bins for each in evidence.members}
    telling, others = defaultdict[str, list[float]](list), defaultdict[str, list[float]](list)
    for said in (each for each in case.messages or () if each.name == each.user):
        is_telling = (said.ts - evidence.start) // evidence.bin_s in keyword_bins.get(said.user, ())
        (telling if is_telling else others)[said.user].append(said.ts)
    return {name: median_low(times) for name, times in (others | telling).items()}


def in_first_tenures(times: Mapping[str, float], retaken: Mapping[str, Stretch]) -> dict[str, float]:
    """Results go by somebody's first tenure of a name, even if they have `retaken` it, so their time is in that."""
    return {**times, **{name: max(until - 0.001, (since + until) / 2) for name, (since, until) in retaken.items()}}


def with_speaking_times(result: Result, group: Group, times: Mapping[str, float], writing: Writing) -> Appending[None]:
    """Somebody keeps the time that they have for as long as they keep their name."""
    draft = TableDraft(writing.book.people)
    lineup = Lineup.in_result(result, group)
    for name, numbers in sorted(writing.book.identify(lineup).items()):
        if name in times and not writing.erased.is_member(name, lineup.end):
            for person in map(draft.__getitem__, numbers):
                if person.spoke_at <= lineup.labels[name].since:
                    draft.put(replace(person, spoke_at=times[name]))
    return writing.appending(None, None, draft) if draft.changed else Appending(None)
