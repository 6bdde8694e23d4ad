"""Which of several versions of a group is reported."""

import numpy as np

from shoal.detector.confirm.choose import accepted_among, best_first, distinct_groups
from shoal.detector.confirm.verdict import Verdict
from shoal.detector.index.tokens import word_of
from shoal.detector.judge.features import NAMES
from shoal.records.keywords import keyword_hash


def verdicts_on(*versions):
    """Each version is its members, and the fields in which it is not ordinary."""
    verdicts = []
    for number, (members, given) in enumerate(versions):
        common = np.array([len(set(members) & set(others)) for others, _ in versions])
        fields = {"pattern": "steady", "probability": 0.99, "divisible": False, "words": np.array([number], np.uint64)}
        fields |= {"candidate": number, "size": len(members), "strength": len(members), "anchor": 1, "repeats": 1}
        fields |= {"features": np.zeros(len(NAMES)), "said": np.ones((2, 1))}
        fields |= {"others": np.flatnonzero(common), "common": common[common > 0]}
        fields |= {"borrowed": np.zeros(np.count_nonzero(common)), "confined": common[common > 0] > 0}
        fields |= {"share": len(members) / 1000}
        verdicts.append(Verdict(*(given.get(name, fields.get(name)) for name in Verdict._fields)))
    return verdicts


def chosen(*versions):
    return sorted(verdict.candidate for verdict in distinct_groups(best_first(verdicts_on(*versions))))


def test_a_doubtful_slice_of_a_sure_crowd_is_no_group():
    def stands(probability, crowd=0.05, size=40, borrowed=0.9):
        own = {"probability": probability, "borrowed": np.array([1, borrowed])}
        return bool(accepted_among(verdicts_on((range(10), own), (range(size), {"probability": crowd})), 0.7))

    assert not stands(0.8)
    assert stands(0.95) and stands(0.8, crowd=0.4) and stands(0.8, size=15) and stands(0.8, borrowed=0.3)


def test_the_whole_stands_for_its_parts():
    assert chosen((range(30), {}), (range(100), {}), (range(30, 60), {})) == [1]


def test_groups_that_only_overlap_both_stay():
    assert chosen((range(30), {}), (range(15, 45), {})) == [0, 1]


def test_one_whose_acts_are_mostly_a_better_groups_accuses_nobody_else():
    assert chosen((range(100), {}), (range(87, 106), {"borrowed": np.array([0.7, 1])})) == [0]
    assert chosen((range(100), {}), (range(87, 106), {"borrowed": np.array([0, 1])})) == [0, 1]


def test_a_doubtful_blend_gives_way_to_its_parts():
    assert chosen((range(50), {}), (range(100), {"probability": 0.8}), (range(50, 100), {})) == [0, 2]


def test_one_that_would_come_apart_gives_way_to_its_parts():
    assert chosen((range(50), {}), (range(100), {"divisible": True}), (range(50, 100), {})) == [0, 2]


def test_a_whole_that_only_adds_people_without_the_name_gives_way():
    assert chosen((range(80), {}), (range(100), {"anchor": 0.8}), (range(80, 100), {})) == [0, 2]


def test_a_whole_that_adds_its_peoples_other_texts_stands():
    assert chosen((range(80), {}), (range(100), {"anchor": 0.2, "repeats": 5})) == [1]


def test_two_adverts_that_share_a_word_but_not_a_link_stand_for_themselves():
    def saying(text):
        words = word_of(np.array([keyword_hash(word) for word in text.split()], np.uint64))
        features = np.where(np.array(NAMES) == "shared_words", len(words), 0)
        return {"words": words, "said": np.ones((2, len(words))), "features": features}

    loans, casino = saying("instant loans loans.example"), saying("instant payouts casino.example")
    assert chosen((range(60), loans), (range(100), saying("instant")), (range(60, 100), casino)) == [0, 2]


def test_words_explain_a_group_before_moments_do():
    assert chosen((range(100), {"pattern": "timing"}), (range(90), {})) == [1]
