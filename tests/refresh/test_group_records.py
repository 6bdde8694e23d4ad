"""Volumes, the index and the folding of versions, against plain models."""

import random

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from shoal.detector.findings import Group
from shoal.refresh.archive import tracking
from shoal.refresh.archive.memory import Memory
from shoal.refresh.archive.restored import SameGroups
from shoal.refresh.archive.tracking import Appearance, Known
from shoal.refresh.groups import volume
from shoal.refresh.groups.folding import Folding, Unfiled, sought_by
from shoal.refresh.groups.hashes import hashes_of
from shoal.refresh.groups.index import IndexBlock, bit_of, terms_in
from shoal.refresh.groups.record import GroupRecord
from shoal.refresh.groups.volume import Volume, bodies_in, rewritten, summaries_in, unpacked
from shoal.refresh.result import Coverage, Result, Track
from shoal.windows.settings import Settings
from tests.refresh.test_tracking import people

SETTINGS, NONE_RESTORED = Settings(lanes=1), SameGroups({})


def result_of(version, period, rosters, **more):
    groups = [
        Group(id=f"g-{version}x{at}", members=each, keywords=["a"], rooms=[], score=1)
        for at, each in enumerate(rosters)
    ]
    span = {"start": 900 * (period - 1), "end": 900 * period, "read_through": 900 * period}
    return Result(version=version, messages=1, users=1, fit=0, groups=groups, coverage=Coverage([], []), **span, **more)


class Records:
    """Publishes and files results. A lead is given only the records that its result's names lead to."""

    def __init__(self):
        self.volumes, self.unfiled, self.version = [], [], 0

    def _folded(self, *more):
        names, ids = sought_by([*(each.result for each in self.unfiled), *more], (), NONE_RESTORED)
        folding = Folding(map(unpacked, bodies_in(self.volumes, hashes_of(names), ids)), NONE_RESTORED)
        folding.add(self.unfiled, (), 1, self.version)
        return folding.records.values()

    def publish(self, period, *rosters):
        self.version += 1
        result = result_of(self.version, period, rosters)
        self.read = [each.known for each in self._folded(result)]
        assert Memory(groups=self.read).after(result, SETTINGS, with_groups=False).groups == []
        self.unfiled.append(Unfiled(result))
        return result.tracking

    def file(self):
        self.volumes, self.unfiled = rewritten(self.volumes, self._folded(), set(), self.version), []


@pytest.mark.parametrize("seed", range(10))
def test_records_give_the_ids_that_a_whole_memory_would_however_far_filing_is_behind(seed):
    """Groups drift, rest, overlap and split, and some ranges are reissued."""
    draw, records, memory, period = random.Random(seed), Records(), Memory(), 0
    firsts = [draw.randrange(80) for _ in range(8)]
    for version in range(1, 80):
        firsts = [first + draw.choice((0, 0, 1, 4)) for first in firsts]
        rosters = [people(first, first + draw.choice((6, 10, 10, 20))) for first in firsts if draw.random() < 0.7]
        period += (is_new := version < 4 or draw.random() < 0.8)
        result = result_of(version, period if is_new else period - draw.randrange(3), rosters)
        memory = memory.after(result, SETTINGS)
        assert records.publish(result.end // 900, *rosters) == result.tracking
        if draw.random() < 0.5:
            records.file()


def test_no_group_is_forgotten_for_its_size_or_for_the_number_of_others_and_a_lead_reads_only_its_own():
    records, large = Records(), [f"bot{number}" for number in range(tracking.MOST_NAMES + 1)]
    ids = list(records.publish(1, large, people(0, 5)))
    records.file()
    records.publish(2, *(people(5 * each, 5 * each + 5) for each in range(1, tracking.MOST_DORMANT + 2)))
    records.publish(3)
    records.file()
    assert records.publish(4, large, people(0, 5)) == dict.fromkeys(ids, Track("returning", 900, 1, [], []))
    assert [each.id for each in records.read] == ids


def record_of(id, members, version=1):
    group = Group(members=members, keywords=[], rooms=[], score=1)
    return GroupRecord.of(Known(id, 900).seen(group, Appearance(900, version)))


@pytest.mark.parametrize("seed", range(5))
def test_volumes_hold_each_groups_last_record_and_nothing_of_a_purged_one(seed, monkeypatch):
    monkeypatch.setattr(volume, "MOST_BYTES", 4000)
    monkeypatch.setattr(volume, "LEAST_BYTES", 1000)
    draw, volumes, model = random.Random(seed), [], {}
    for generation in range(1, 150):
        ids = {f"g-{draw.randrange(2 * generation)}" for _ in range(draw.randrange(8))}
        changed = {id: record_of(id, draw.sample(people(0, 200), 4), generation) for id in sorted(ids)}
        purged = {id for id in model if draw.random() < 0.003}
        model = {id: each for id, each in model.items() if id not in purged} | changed
        encoded = map(msgspec.msgpack.encode, rewritten(volumes, changed.values(), purged, generation))
        volumes = [msgspec.msgpack.decode(each, type=Volume) for each in encoded]

        assert all(sum(id in each.ids for each in volumes) == (id in changed) for id in purged)
        summaries = {summary.id: summary for each in volumes for summary in summaries_in(each.summaries)}
        assert summaries == {id: each.summary for id, each in model.items()}
        found = list(map(unpacked, bodies_in(volumes, hashes_of([name := draw.choice(people(0, 200))]), ())))
        assert all(each == model[each.id] for each in found)
        assert {each.id for each in found} >= {id for id, each in model.items() if name in each.names}
    assert len(volumes) < 16 and sum(len(each.ids) for each in volumes) < 2 * len(model)


TERMS = st.dictionaries(st.integers(64, 127), st.sets(st.sampled_from([0, 1, 2, 3, 2**32 - 1])), max_size=6)


@given(TERMS, TERMS, st.sets(st.integers(64, 127)), st.sets(st.sampled_from([0, 1, 5, 2**32 - 1])), st.integers(0, 200))
def test_a_block_says_which_versions_hold_a_term(first, second, dropped, wanted, before):
    def arrays(terms):
        return {version: np.array(sorted(some), np.uint32) for version, some in terms.items()}

    kept = {version: some for version, some in first.items() if version not in {*dropped, *second}}
    block = IndexBlock(number=1).updated(1, 0, arrays(first)).updated(2, sum(map(bit_of, kept)), arrays(second))
    holding = sum(bit_of(version) for version, some in (kept | second).items() if some & wanted)
    assert block.holding(np.array(sorted(wanted), np.uint32)) == holding
    earlier = {term for version, some in (kept | second).items() if version < before for term in some}
    assert block.terms_before(before).tolist() == sorted(earlier)


def test_the_index_has_every_name_in_a_versions_object():
    former, track = "bo (until 1970-01-01T00:10:00Z)", Track("continuing", 0, 1, [], ["leaver"])
    names = {"other_names": {"ann": ["guest"]}, "nicks": {"ann": ["Annie"]}, "tracking": {"g-1x0": track}}
    terms = terms_in(result_of(1, 1, [["ann", former]], **names), Memory(groups=[record_of("g-0", ["dormant"]).known]))
    assert np.isin(hashes_of(["ann", former, "bo", "guest", "annie", "leaver", "dormant", "g-1x0"]), terms).all()
