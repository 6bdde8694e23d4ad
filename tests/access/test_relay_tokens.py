"""What one relay's token can say of another relay."""

import pytest

from tests.support.cluster import call, json_lines, rig, shoal_json
from tests.support.scripted import END, START, sighting
from tests.test_known_issues import known


@pytest.fixture(scope="module")
def cluster():
    with rig(1, clock=START) as running:
        yield running


def test_only_an_admin_ends_a_source(cluster):
    said = {"watermarks": [{"relay": "r1", "before": START + 9, "source": "chat.log", "ended": True}]}
    assert [cluster.call("POST", "/v1/watermarks", said, role=role).status for role in ("relay", "admin")] == [403, 200]


@known("No token is bound to a relay.")
def test_a_token_cannot_vouch_for_a_relay_that_sends_with_another(cluster):
    own = shoal_json("token", "add", "r2", "--role", "relay", "--cluster", cluster.directory)["token"]
    lines = json_lines([sighting("first", START + 1) | {"relay": "r2"}]).encode()
    call(cluster.url("n0"), "POST", "/v1/records", token=own, body=lines)
    cluster.call("POST", "/v1/watermarks", {"watermarks": [{"relay": "r2", "before": END}]}, role="relay")
    cluster.close_through(END)
    states = {each["relay"]: each["state"] for each in cluster.query(START, END)["coverage"]["delivery"]}
    assert states["r2"] != "complete"
