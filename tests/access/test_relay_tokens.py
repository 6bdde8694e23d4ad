"""What one relay's token can say of another relay."""

import pytest

from shoal.client.cluster import Cluster
from shoal.client.watermarks import Voucher
from shoal.records.watermark import Watermark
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


def test_a_token_cannot_vouch_for_a_relay_that_sends_with_another(cluster):
    own = shoal_json("token", "add", "r2", "--role", "relay", "--cluster", cluster.directory)["token"]
    lines = json_lines([sighting("first", START + 1) | {"relay": "r2"}]).encode()
    call(cluster.url("n0"), "POST", "/v1/records", token=own, body=lines)
    cluster.call("POST", "/v1/watermarks", {"watermarks": [{"relay": "r2", "before": END}]}, role="relay")
    cluster.close_through(END)
    states = {each["relay"]: each["state"] for each in cluster.query(START, END)["coverage"]["delivery"]}
    assert states["r2"] != "complete"


@known("Both relays show the same token.")
def test_a_relay_cannot_vouch_for_another_that_shares_its_token(cluster):
    said = {"watermarks": [{"relay": "r4", "before": END}]}
    assert cluster.call("POST", "/v1/watermarks", said, role="relay").status == 403


def test_a_token_sees_no_source_of_a_relay_that_has_its_own(cluster):
    def post(token, **body):
        return call(cluster.url("n0"), "POST", "/v1/watermarks", token=token, body={"watermarks": []} | body)

    own = shoal_json("token", "add", "R3", "--role", "relay", "--cluster", cluster.directory)["token"]
    marks = [{"relay": "r3", "source": "secret.log", "since": END + at, "before": END + at + 9} for at in (0, 50)]
    tokens = own, cluster.local.tokens["admin"], cluster.local.tokens["relay"]
    assert [post(each, watermarks=marks).status for each in tokens] == [200, 200, 403]
    assert [b"secret.log" in post(each, wants_gaps=True).body for each in tokens] == [True, True, False]


async def test_a_sender_says_once_that_its_token_cannot_vouch(cluster, capsys):
    shoal_json("token", "add", "r5", "--role", "relay", "--cluster", cluster.directory)
    async with Cluster.connect(cluster.local.urls, cluster.local.tokens["relay"]) as client:
        voucher = Voucher(client)
        assert [await voucher.say([Watermark("r5", END)]) for _ in range(2)] == [False, False]
    assert capsys.readouterr().err.count("r5 has a token of its own") == 1
