"""The checker passes an honest history, written out by hand, and catches each way of doctoring it."""

import copy
import json

import pytest

from tests.promises.checker import PROMISES, violations
from tests.promises.history import FORMAT, History

SETTINGS = {"lanes": 2, "window_s": 10, "every_s": 20, "horizon_s": 20, "retain_s": 1000}
PERIOD = {"from": 100, "to": 120}


def line(id, ts, user, relay="r0", room="#a", text="hi"):
    return json.dumps({"id": id, "ts": ts, "relay": relay, "room": room, "user": user, "text": text})


def call(kind, at, request, answer, status=200):
    times = {"began": at, "ended": at + 0.1}
    retry_after = "1" if status in (409, 503) else None
    return {"kind": kind, "node": "n0", **times, "request": request, "status": status, "answer": answer} | {
        "retry_after": retry_after
    }


def result(version, read_through, messages, users):
    windows = [
        {"lane": lane, "start": start, "state": "sealed", "holders": ["n0", "n1"], "records": 1, "digest": f"{start}"}
        for start in range(100, read_through, 10)
        for lane in (0, 1)
    ]
    relays = [{"start": 100, "heard": ["r0", "r1"], "silent": []}, {"start": 110, "heard": ["r0"], "silent": ["r1"]}]
    counts = {"messages": messages, "users": users, "fit": 0.5, "groups": [{"members": ["alice", "bob"]}]}
    coverage = {"windows": windows, "relays": relays, "alias_gaps": []}
    return {"version": version, **PERIOD, "read_through": read_through, **counts, "coverage": coverage}


def listed(id, ts, user):
    return {"id": id, "ts": ts, "user": user, "room": "#a", "text": "hi"}


def honest():
    """Alice speaks under two names, Bob's copies disagree, Carol is late, and Dan's batch is never answered."""
    alias = json.dumps({"ts": 101, "relay": "r0", "user": "Guest", "same_as": "ALICE", "id": "a"})
    first = [alias, line(1, 102, "Alice"), line("1", 102, "guest", relay="r1"), "{"]
    second = [line(2, 112.5, "bob"), line(2, 112, "Bob"), line(3, 113, "alice")]
    messages = [
        listed("1", 102, "alice"),
        listed("2", 112, "bob"),
        listed("3", 113, "alice"),
        listed("4", 105, "carol"),
    ]
    central = {"messages": 4, "users": 3, "groups": 1, "fit": 0.5}
    return {
        "header": {"kind": "header", "format": FORMAT, "settings": SETTINGS, "origin": 100, "alone_since": 0},
        **{
            f"batch {number}": {"kind": "batch", "number": number, "lines": lines}
            for number, lines in enumerate([first, second, [line(4, 105, "carol")], [line(5, 115, "dan")]])
        },
        "first": call("send", 103, 0, {"saved": 3, "late": 0, "rejected": [{"line": 4}]}),
        "second": call("send", 114, 1, {"saved": 3, "late": 0, "rejected": []}),
        "unknown": call("send", 116, 3, "busy", status=503),
        "none yet": call("latest", 117, None, "none", status=404),
        "too soon": call("query", 118, PERIOD, "unsealed", status=409),
        "v1": call("latest", 123, None, result(1, 120, 3, 2)),
        "rooms": call("query", 124, PERIOD | {"rooms": ["#b"]}, result(None, 120, 0, 0) | {"groups": []}),
        "late": call("send", 125, 2, {"saved": 1, "late": 1, "rejected": []}),
        "v2": call("latest", 143, None, result(2, 140, 4, 3)),
        "settled": {"kind": "settled", "at": 150, "problem": None},
        "v1 again": call("version", 151, 1, result(1, 120, 3, 2)),
        "v2 again": call("latest", 152, None, result(2, 140, 4, 3)),
        "query": call("query", 153, dict(PERIOD), result(None, 150, 4, 3)),
        "messages": call("messages", 154, dict(PERIOD), messages),
        "verify": {
            "kind": "verify",
            "version": 2,
            "exit": 0,
            "answer": {"central": central, "agreement": {"worst_f1": 1}},
        },
    }


def caught(events, single_faults=False):
    return {violation.check for violation in violations(History(list(events.values())), single_faults)}


def answer(events, name):
    return events[name]["answer"]


def windows(events, name):
    return answer(events, name)["coverage"]["windows"]


def relays(events, slot):
    return answer(events, "query")["coverage"]["relays"][slot]


def lose_window(events, *names, **counts):
    for name in names:
        windows(events, name)[0].update(state="missing", digest=None)
        answer(events, name).update(counts)


def never_reissue(events):
    for name in ("v2", "v2 again", "verify"):
        del events[name]


DOCTORINGS = {
    "receipts_add_up": [
        lambda e: answer(e, "second").update(saved=2),
        lambda e: answer(e, "first").update(saved=4, rejected=[]),
    ],
    "acknowledged_messages_are_kept": [
        lambda e: answer(e, "messages").pop(0),
        lambda e: answer(e, "messages").pop(),
        lambda e: e.update(unsettled=call("messages", 145, PERIOD, answer(e, "messages")[:-1])),
        lambda e: e["unknown"].update(status=200, answer={"saved": 1, "late": 0, "rejected": []}),
    ],
    "everything_is_read_back": [
        lambda e: e["settled"].update(problem="gave up"),
        lambda e: e.pop("settled"),
        lambda e: e["messages"].update(status=503),
    ],
    "messages_are_listed_once": [
        lambda e: answer(e, "messages").append(listed("3", 113, "alice")),
        lambda e: answer(e, "messages").append(listed("1", 102, "guest")),
        lambda e: answer(e, "messages").append(listed("9", 102, "alice")),
        lambda e: answer(e, "messages")[1].update(room="#b"),
        lambda e: answer(e, "messages")[0].update(user="guest"),
    ],
    "counts_are_exact": [
        lambda e: answer(e, "v1").update(messages=2),
        lambda e: answer(e, "v1").update(messages=5),
        lambda e: answer(e, "v1").update(users=4),
        lambda e: answer(e, "v2").update(messages=3),
        lambda e: answer(e, "rooms").update(messages=1),
        lambda e: answer(e, "query")["groups"][0]["members"].append("guest"),
        lambda e: lose_window(e, "v1", "v1 again", messages=1),
    ],
    "every_period_ends_complete": [never_reissue, lambda e: lose_window(e, "v2", "v2 again")],
    "no_window_is_missing": [
        lambda e: lose_window(e, "v1", "v1 again"),
        lambda e: answer(e, "query")["coverage"]["alias_gaps"].append({"lane": 0, "start": 90}),
    ],
    "seals_never_change": [
        lambda e: windows(e, "query")[0].update(digest="rival"),
        lambda e: windows(e, "query")[0].update(records=0),
    ],
    "every_window_is_listed_once": [
        lambda e: windows(e, "query").pop(),
        lambda e: windows(e, "query").append(windows(e, "query")[0]),
        lambda e: windows(e, "query")[0].update(state="open"),
        lambda e: windows(e, "query")[0].update(holders=["n0", "n0"]),
        lambda e: e["query"]["request"].update(to=110),
    ],
    "relays_are_listed_truly": [
        lambda e: relays(e, 1).update(heard=["r0", "r1"], silent=[]),
        lambda e: relays(e, 0).update(heard=["r0"], silent=["r1"]),
        lambda e: relays(e, 1).update(silent=[]),
        lambda e: answer(e, "query")["coverage"]["relays"].pop(),
    ],
    "a_version_never_changes": [
        lambda e: answer(e, "v1 again").update(fit=0.4),
        lambda e: e["v1 again"].update(request=2),
    ],
    "versions_only_move_forward": [
        lambda e: e["v2 again"].update(answer=answer(e, "v1")),
        lambda e: e["v2 again"].update(status=404),
        lambda e: e["v1 again"].update(status=404),
    ],
    "a_reissue_keeps_every_window": [lambda e: lose_window(e, "v2", "v2 again")],
    "groups_match_the_central_run": [
        lambda e: e["verify"].update(exit=1),
        lambda e: answer(e, "verify")["central"].update(groups=2),
        lambda e: answer(e, "verify")["central"].update(fit=0.5001),
        lambda e: answer(e, "verify")["agreement"].update(worst_f1=0.98),
        lambda e: e.pop("verify"),
    ],
    "unsealed_ranges_are_refused": [
        lambda e: e["too soon"].update(status=200, answer=result(None, 120, 3, 2)),
        lambda e: answer(e, "late").update(late=0),
        lambda e: lose_window(e, "query"),
    ],
    "refusals_are_the_stated_ones": [
        lambda e: e["too soon"].update(retry_after=None),
        lambda e: e["unknown"].update(status=500),
    ],
}


def test_an_honest_history_passes():
    assert caught(honest(), single_faults=True) == set()


def test_an_unanswered_batch_may_count():
    events = honest()
    answer(events, "messages").append(listed("5", 115, "dan"))
    answer(events, "query").update(messages=5, users=4)
    assert caught(events) == set()


def test_a_listed_missing_window_excuses_its_own_messages():
    events = honest()
    lose_window(events, "v1", "v1 again", messages=2)
    assert caught(events) == set()


def test_overlapping_calls_may_see_either_version():
    events = honest()
    events["slow"] = copy.deepcopy(events["v1"]) | {"began": 142, "ended": 149}
    assert caught(events) == set()


@pytest.mark.parametrize(
    ("check", "way"), [(check, way) for check in DOCTORINGS for way in range(len(DOCTORINGS[check]))]
)
def test_a_doctored_history_is_caught(check, way):
    events = honest()
    DOCTORINGS[check][way](events)
    assert check in caught(events, single_faults=True)


def test_every_check_is_tried_on_a_doctored_history():
    assert {check.__name__ for checks in PROMISES.values() for check in checks} == set(DOCTORINGS)
