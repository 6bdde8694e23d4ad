"""Known issues that cost time or memory. Each test says what should happen, and fails."""

import pytest

from tests.node.test_bounds import node_with
from tests.refresh.test_churn import NODES, OTHER, begin_refresh, folder  # noqa: F401
from tests.support.cluster import rig
from tests.support.scripted import START, sighting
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


@known("Any message may change the measurement that decides whose a renamed user's line is.")
def test_a_search_for_a_renamed_users_line_starts_no_analysis_beside_a_relay_that_lags():
    def payloads():
        with rig(3, clock=START) as cluster:
            cluster.save([sighting(1, START + 400, "bob_away", "okapi")])
            cluster.save([sighting(2, START + ts, relay=relay) for relay, ts in (("a", 10), ("b", 20))])
            cluster.save([{"ts": START + 300, "user": "bob_away", "same_as": "bob"}])
            cluster.close_through(START + 600)
            assert cluster.when_sealed("GET", "/v1/search?q=okapi").json()["people"] == {"bob": 1}
            return sum(node["messages_received"].get("analysis", 0) for node in cluster.status()["nodes"])

    assert scene(payloads) == 0


@known("The room is looked at before each batch, and not for each alias.")
def test_one_batch_of_aliases_cannot_pass_the_quota(tmp_path, monkeypatch):
    def saved():
        no_room = "import shoal.windows.save.quota as quota; quota.ALIAS_SHARE = 0"
        with node_with(no_room, tmp_path, monkeypatch, lanes=1) as (cluster, _):
            return cluster.save([{"ts": START, "user": f"g{n}", "same_as": f"u{n}"} for n in range(5000)])["saved"]

    assert scene(saved) < 1000
