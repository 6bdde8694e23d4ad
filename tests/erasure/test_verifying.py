"""Which differences `verify` excuses in a version that somebody has been erased from."""

import pytest

from shoal import __version__
from shoal.central.check import Central, report_on
from shoal.detector.findings import Findings, Group, Rejected
from shoal.refresh.result import Coverage, Erasures, Result


def group(id, members, keywords):
    return Group(id=id, members=list(members), keywords=keywords.split(), rooms=[], score=1)


WHOLE, HALVES = group("whole", "abcdefgh", "buy now"), [group("", "abcd", "buy"), group("", "efgh", "now")]
OTHER = group("other", "uvwxyz", "free coins here")
NEAR_MISS = Rejected(size=5, keywords=["free", "coins"], rooms=[], probability=0.4, reasons=[])


@pytest.mark.parametrize(
    ("ours", "theirs", "is_ok"),
    [
        (([WHOLE, OTHER], []), ([*HALVES, OTHER], []), True),
        (([WHOLE, OTHER], []), ([WHOLE], [NEAR_MISS]), True),
        (([WHOLE], [NEAR_MISS]), ([WHOLE, OTHER], []), True),
        (([WHOLE, OTHER], [NEAR_MISS]), ([WHOLE], []), False),
        (([WHOLE], []), ([*HALVES, OTHER], []), False),
        (([WHOLE, OTHER], []), ([WHOLE, group("", "uvwxy", "free coins here")], [NEAR_MISS]), False),
    ],
    ids=["parted", "tipped-out", "tipped-in", "invented", "missed", "other-members"],
)
def test_only_parts_of_their_groups_and_near_misses_may_differ(ours, theirs, is_ok):
    counts = {"version": 1, "start": 0, "end": 900, "read_through": 900, "messages": 100, "users": 20, "fit": 0.5}
    result = Result(**counts, release=__version__, groups=ours[0], rejected=ours[1], coverage=Coverage([], []))
    central = Central(96, 19, Findings(theirs[0], 0.5, theirs[1]))
    result.erased = Erasures(4, ["whole"])
    assert report_on(result, central).ok == is_ok
