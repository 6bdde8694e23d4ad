"""Known issues that cost time or memory. Each test says what should happen, and fails."""

import pytest

from tests.node.test_bounds import node_with
from tests.refresh.test_churn import NODES, OTHER, begin_refresh, folder  # noqa: F401
from tests.support.cluster import rig
from tests.support.scripted import START
from tests.test_known_issues import known


def scene(play):
    """A scene that cannot be set is no expected failure."""
    try:
        return play()
    except AssertionError as error:
        pytest.fail(str(error))


@known("No seat's work can be handed to a mate, so each kill of a seat begins the analysis again.")
def test_an_attempt_outlasts_a_killed_seat(folder):  # noqa: F811
    def attempts():
        with rig(NODES, clock=START) as cluster:
            begin_refresh(cluster, folder)
            cluster.kill(OTHER)
            (folder / "go").touch()
            return cluster.latest(node=min(set(cluster.names) - {OTHER}))["cost"]["attempts"]

    assert scene(attempts) == 1


@known("The room is looked at before each batch, and not for each alias.")
def test_one_batch_of_aliases_cannot_pass_the_quota(tmp_path, monkeypatch):
    def saved():
        no_room = "import shoal.windows.save.quota as quota; quota.ALIAS_SHARE = 0"
        with node_with(no_room, tmp_path, monkeypatch, lanes=1) as (cluster, _):
            return cluster.save([{"ts": START, "user": f"g{n}", "same_as": f"u{n}"} for n in range(5000)])["saved"]

    assert scene(saved) < 1000
