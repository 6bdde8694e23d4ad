"""Which differences `verify` excuses in a version that somebody has been erased from."""

import asyncio
from types import SimpleNamespace

import pytest

from shoal import __version__
from shoal.casework.speakers import Utterance
from shoal.central.check import Central, report_on
from shoal.detector.findings import Findings, Group, Rejected
from shoal.erasure.counting import VersionCounter
from shoal.refresh.result import Coverage, Erasures, Result
from tests.support.cluster import rig, shoal, shoal_json, wait_for
from tests.support.scripted import END, START, sighting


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


@pytest.mark.parametrize(
    ("taken", "counts", "fit", "is_ok"),
    [
        ((3, 1), (97, 19), 0.4, True),
        ((3, 1), (96, 19), 0.4, False),
        ((3, 1), (97, 20), 0.4, False),
        ((0, 0), (100, 20), 0.5, True),
        ((0, 0), (100, 20), 0.4, False),
    ],
)
def test_the_counts_must_differ_by_just_what_was_erased(taken, counts, fit, is_ok):
    totals = {"version": 1, "start": 0, "end": 900, "read_through": 900, "messages": 100, "users": 20, "fit": 0.5}
    result = Result(**totals, release=__version__, groups=[], rejected=[], coverage=Coverage([], []))
    result.erased = Erasures(9, [], *taken)
    assert report_on(result, Central(*counts, Findings([], fit, []))).ok == is_ok


def test_a_version_says_how_many_of_its_messages_and_users_were_erased():
    """Ann has copies, two names, one of which bob had, a copy across the periods' edge and a late message."""
    records = [sighting("1", START + 1, "ann", relay=relay) for relay in ("r0", "r1")]
    records += [sighting("bob's", START + 2, "guest"), {"ts": START + 99, "user": "guest", "same_as": "ann"}]
    records += [sighting("2", START + 200, "guest"), sighting("cy's", START + 3, "cy")]
    records += [sighting("3", END + at, "ann", relay=f"r{at + 1}") for at in (-1, 1)]
    with rig(3, clock=START) as cluster:
        cluster.save([*records, sighting("bob's next", END + 5, "bob")])
        cluster.close_through(END + 900)
        cluster.latest(lambda result: result["to"] == END + 900)
        cluster.save([sighting("4", START + 300, "ann")])
        cluster.close_through(END + 1800)
        wait_for(lambda: cluster.call("GET", "/v1/results/4").status == 200, "the reissue")
        for name in ("ann", "cy"):
            shoal("erase", name, "--cluster", cluster.directory)
        checks = [shoal_json("verify", "--version", each, "--cluster", cluster.directory) for each in range(1, 5)]
    taken = sorted((each["from"], each["erased_messages"], each["erased_users"]) for each in checks)
    assert taken == [(START, 4, 2), (START, 5, 2), (END, 0, 0), (END + 900, 0, 0)]


@pytest.mark.parametrize(
    ("taken", "unchecked"),
    [
        ((0, 0), []),
        ((3, 1), ["the fit", "group whole"]),
        ((None, None), ["the exact counts", "the fit", "group whole"]),
    ],
)
def test_it_says_what_an_erasure_has_left_it_unable_to_check(taken, unchecked):
    """Two different inputs can leave the same messages behind, so no fit can be shown wrong."""
    totals = {"version": 1, "start": 0, "end": 900, "read_through": 900, "messages": 100, "users": 20, "fit": 0.9}
    result = Result(**totals, release=__version__, groups=[WHOLE], rejected=[], coverage=Coverage([], []))
    result.erased = Erasures(3, ["whole"], *taken)
    report = report_on(result, Central(*((97, 19) if unchecked else (100, 20)), Findings([WHOLE], 0.5, [])))
    assert (report.ok, [each.partition(",")[0] for each in report.not_checked]) == (bool(unchecked), unchecked)


async def test_versions_are_counted_for_longer_than_a_few_seconds():
    class Slow(VersionCounter):
        async def _in(self, pointer):
            return await asyncio.sleep(0.1, (1, 1))

    async def pointers(versions):
        return [SimpleNamespace(version=each, start=START, end=END, failure=None) for each in versions]

    archive = SimpleNamespace(head=SimpleNamespace(runs=[range(45)]), pointers=pointers)
    counter = Slow(archive, None, None, {"ann"}, [Utterance("ann", START, "", "m")])
    assert await counter.by_version(0) == dict.fromkeys(range(45), (1, 1))
