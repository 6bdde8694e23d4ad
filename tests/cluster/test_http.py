"""What one request gets from a real cluster: bad lines, limits and roles."""

import itertools
import json

import pytest

from tests.support.cluster import call, json_lines, rig
from tests.support.scripted import END, START, sighting


@pytest.fixture(scope="module")
def idle():
    """Its clock never moves, so tests can share it."""
    with rig(3, clock=START) as cluster:
        yield cluster


def test_a_malformed_line_is_rejected_by_number_and_the_others_are_saved():
    good = [json.dumps(sighting(f"m{index}", START + index)).encode() for index in range(3)]
    no_user = json.dumps({"id": "x", "ts": START, "room": "#a", "text": "hi"}).encode()
    too_old = json.dumps(sighting("old", START - 86_401)).encode()
    body = b"\n".join([good[0], b"{not json", b"", no_user, good[1], b"\xff\xfe", b"[" * 100_000, too_old, good[2]])
    with rig(3, clock=START) as cluster:
        receipt = cluster.call("POST", "/v1/records", body, role="relay").json()
        assert (receipt["saved"], receipt["late"]) == (3, 0)
        assert [each["line"] for each in receipt["rejected"]] == [2, 4, 6, 7, 8]
        assert "JSON" in receipt["rejected"][0]["reason"] and "user" in receipt["rejected"][1]["reason"]
        cluster.close_through(END)
        assert sorted(message["id"] for message in cluster.messages(START, END)) == ["m0", "m1", "m2"]


def test_a_body_at_the_limit_is_taken_and_one_past_it_is_refused(idle):
    at_limit = json_lines([sighting("big", START)]).encode().ljust(16 << 20, b"\n")
    assert idle.call("POST", "/v1/records", at_limit).json()["saved"] == 1
    answer = idle.call("POST", "/v1/records", at_limit + b"\n")
    assert answer.status == 413 and "16" in answer.json()["error"]


@pytest.mark.parametrize(
    ("method", "path", "body"),
    [
        ("POST", "/v1/queries", b"{"),
        ("POST", "/v1/queries", {"from": START}),
        ("POST", "/v1/queries", {"from": END, "to": START}),
        ("POST", "/v1/queries", {"from": "soon", "to": END}),
        ("POST", "/v1/queries", {"from": START, "to": END, "rooms": "#docks"}),
        ("POST", "/v1/queries", {"from": 0, "to": 1e300}),
        ("GET", f"/v1/report?from={END}&to={START}", None),
        ("GET", f"/v1/evidence?group=g-1&from={END}&to={START}", None),
        ("GET", "/v1/messages", None),
        ("GET", "/v1/messages?from=nan&to=inf", None),
        ("GET", "/v1/results/newest", None),
        ("GET", f"/v1/results/{'9' * 40}", None),
        ("POST", "/v1/clock", {}),
        ("POST", "/v1/clock", {"now": 1e300}),
        ("POST", "/v1/nodes", {"name": "n9"}),
        ("DELETE", "/v1/nodes/nobody", None),
        ("GET", "/v1/nothing", None),
    ],
)
def test_a_bad_request_gets_a_clear_refusal(idle, method, path, body):
    answer = idle.call(method, path, body)
    assert 400 <= answer.status < 500 and answer.json()["error"]
    assert idle.status()["now"] == START


def test_there_is_no_result_before_the_first_period_ends(idle):
    assert [idle.call("GET", f"/v1/results/{which}").status for which in ("latest", 1)] == [404, 404]


def test_an_open_range_is_refused_with_a_time_to_try_again(idle):
    query = {"from": START, "to": END, "allow_missing": True}
    for answer in (idle.call("POST", "/v1/queries", query), idle.call("GET", f"/v1/messages?from={START}&to={END}")):
        assert answer.status == 409 and int(answer.headers["Retry-After"]) >= 0


CALLS = [
    ("POST", "/v1/records", b"", {"relay", "admin"}),
    ("GET", "/v1/results/latest", None, {"analyst", "admin"}),
    ("POST", "/v1/queries", {"from": START, "to": END}, {"analyst", "admin"}),
    ("GET", f"/v1/messages?from={START}&to={END}", None, {"admin"}),
    ("GET", f"/v1/seals?from={START}&to={END}", None, {"admin"}),
    ("POST", "/v1/clock", {"now": START}, {"admin"}),
    ("DELETE", "/v1/nodes/nobody", None, {"admin"}),
]


def test_each_role_may_do_only_its_own_work(idle):
    for (method, path, body, allowed), role in itertools.product(CALLS, ("relay", "analyst", "admin")):
        status = idle.call(method, path, body, role=role).status
        assert status not in (401, 403) if role in allowed else status == 403, (path, role, status)


def test_only_readiness_needs_no_token(idle):
    assert call(idle.url("n0"), "GET", "/healthz").status == 200
    for (method, path, body, _), token in itertools.product(CALLS, (None, "wrong", "é")):
        assert call(idle.url("n0"), method, path, token=token, body=body).status == 401, path


def test_metrics_are_in_the_prometheus_format(idle):
    answer = idle.call("GET", "/metrics")
    assert answer.status == 200 and b"# TYPE shoal_" in answer.body


def test_a_query_takes_an_integer_room_and_refuses_a_misspelt_field():
    with rig(1, clock=START) as cluster:
        cluster.save([sighting("a", START) | {"room": 5}, sighting("b", START)])
        cluster.close_through(END)
        assert cluster.query(START, END, rooms=[5])["messages"] == 1
        answer = cluster.call("POST", "/v1/queries", {"from": START, "to": END, "room": ["5"]})
        assert answer.status == 400 and "room" in answer.json()["error"]
