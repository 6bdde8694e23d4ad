"""Shows a version's surges, with a few of their lines for those who may read a conversation."""

import contextlib
from collections.abc import Sequence

from msgspec.structs import asdict

from shoal.casework.decisions import BadDecision
from shoal.casework.evidence_answer import Said
from shoal.casework.inquiry import Inquiry
from shoal.casework.surge_answers import ShownSurge, SurgeList
from shoal.detector.findings import Group, Surge
from shoal.refresh.queries import NotRetained
from shoal.refresh.result import Result
from shoal.runtime.network import RetryLater

MOST_SAMPLES, MOST_ASKED = 5, 15  # of one surge. Some members only joined
MOST_FIRST_LINES = 1000


class Surges:
    def __init__(self, inquiry: Inquiry) -> None:
        self._inquiry = inquiry

    async def listed(self, report: Result, *, with_samples: bool) -> SurgeList:
        surges = [ShownSurge(**asdict(each)) for each in report.surges]
        if with_samples and surges:
            for surge, lines in zip(surges, await self._lines(report, surges, MOST_ASKED), strict=True):
                surge.samples = lines and lines[:MOST_SAMPLES]
        return SurgeList(version=report.version, start=report.start, end=report.end, surges=surges)

    def one_of(self, result: Result, id: str) -> Surge:
        if surge := next((each for each in result.surges if each.id == id), None):
            return surge
        raise BadDecision(f"version {result.version} has no surge {id}")

    async def first_lines(self, result: Result, id: str) -> dict[str, Said]:
        (lines,) = await self._lines(result, [self.one_of(result, id)], MOST_FIRST_LINES)
        return {each.user: each for each in lines or ()}

    async def _lines(self, result: Result, surges: Sequence[Surge], most: int) -> Sequence[list[Said] | None]:
        """For each, what up to so many members first said in its rooms. None if that cannot be read."""
        chosen = [set(each.members[:: -(-len(each.members) // most)]) for each in surges]
        everybody = Group(members=sorted(set[str]().union(*chosen)), keywords=[], rooms=[], score=0)
        with contextlib.suppress(NotRetained, RetryLater):
            said = await self._inquiry.messages(
                result, everybody, tuple(sorted({room for each in surges for room in each.rooms}))
            )
            return [_firsts(said, surge, members) for surge, members in zip(surges, chosen, strict=True)]
        return [None] * len(surges)


def _firsts(said: Sequence[Said], surge: Surge, members: set[str]) -> list[Said]:
    firsts = dict[str, Said]()
    for each in said:
        if each.user in members and each.room in surge.rooms and each.ts >= surge.start:
            firsts.setdefault(each.user, each)
    return list(firsts.values())
