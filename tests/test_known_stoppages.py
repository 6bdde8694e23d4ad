"""Known issues that cost time or memory. Each test says what should happen, and fails."""

import pytest

from tests.node.test_bounds import node_with
from tests.support.scripted import START
from tests.test_known_issues import known


def scene(play):
    """A scene that cannot be set is no expected failure."""
    try:
        return play()
    except AssertionError as error:
        pytest.fail(str(error))


@known("The room is looked at before each batch, and not for each alias.")
def test_one_batch_of_aliases_cannot_pass_the_quota(tmp_path, monkeypatch):
    def saved():
        no_room = "import shoal.windows.save.quota as quota; quota.ALIAS_SHARE = 0"
        with node_with(no_room, tmp_path, monkeypatch, lanes=1) as (cluster, _):
            return cluster.save([{"ts": START, "user": f"g{n}", "same_as": f"u{n}"} for n in range(5000)])["saved"]

    assert scene(saved) < 1000
