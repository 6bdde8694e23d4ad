import pytest

from tests.identity.plain_names import resolve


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
