"""The oracle's names and aliases, against the rules in docs/records.md."""

import pytest

from tests.promises.oracle import Sighting, _expected, fold, resolve, standing


def test_names_compare_after_nfkc_and_case_folding():
    assert fold("Ｓｔｒａße") == fold("STRASSE") == "strasse"
    assert fold(41) == "41"


@pytest.mark.parametrize(
    ("aliases", "person"),
    [
        pytest.param({}, "g", id="no alias"),
        pytest.param({"g": [(10, "a")]}, "a", id="from its ts on"),
        pytest.param({"g": [(11, "a")]}, "g", id="not before"),
        pytest.param({"g": [(2, "a")]}, "g", id="expired"),
        pytest.param({"g": [(7, "a"), (9, "b")]}, "b", id="the latest"),
        pytest.param({"g": [(9, "b"), (9, "a")]}, "a", id="a tie"),
        pytest.param({"g": [(7, "a"), (9, "g")]}, "g", id="names itself"),
        pytest.param({"g": [(9, "a")], "a": [(8, "b")]}, "b", id="a chain"),
        pytest.param({"g": [(8, "a")], "a": [(9, "b")]}, "a", id="a chain is read at the alias's ts"),
        pytest.param({"g": [(9, "y")], "y": [(9, "x")], "x": [(9, "y")]}, "x", id="into a loop"),
        pytest.param({"g": [(9, "a")], "a": [(8, "g")]}, "g", id="back to an earlier self"),
        pytest.param({"g": [(11, "g")]}, "g (until 1970-01-01T00:00:11Z)", id="freed later"),
        pytest.param({"g": [(9, "a")], "a": [(9, "a")]}, "a (until 1970-01-01T00:00:09Z)", id="freed by the rename"),
    ],
)
def test_resolving_a_name(aliases, person):
    assert resolve("g", 10, aliases, life_s=8) == person


@pytest.mark.parametrize(
    ("people", "certain", "bounds"),
    [
        pytest.param({"a"}, True, (0, 0), id="saved"),
        pytest.param({"a"}, False, (0, 1), id="in flight"),
        pytest.param({"a", "b"}, True, (0, 1), id="perhaps another's"),
        pytest.param({"b"}, True, (1, 1), id="another's"),
    ],
)
def test_a_copy_before_the_range_excuses_only_its_own_persons(people, certain, bounds):
    earlier, inside = (Sighting("m", ts, "a", "r0", (ts, "#docks", "hello"), None) for ts in (9, 10))
    expected = _expected([(earlier, people, certain), (inside, {"a"}, True)], start=10)
    assert (expected.least, expected.most) == bounds
    assert expected.choices <= {("a", inside.content)}


@pytest.mark.parametrize(
    ("reports", "times"),
    [
        pytest.param([(10, "a", "r0"), (15, "a", "r1")], [10], id="one giving"),
        pytest.param([(10, "a", "r0"), (15, "a", "r0")], [10, 15], id="one relay twice"),
        pytest.param([(10, "a", "r0"), (12, "g", "r0"), (15, "a", "r1")], [10, 12, 15], id="freed between"),
        pytest.param([(10, "g", "r0"), (10.5, "g", "r1")], [10.5], id="a whole second"),
    ],
)
def test_several_relays_reports_of_an_alias(reports, times):
    known = standing(Sighting("x", ts, "g", relay, None, to) for ts, to, relay in reports)
    assert [ts for ts, _ in known["g"]] == times
