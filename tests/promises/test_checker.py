"""The checker passes an honest history, written out by hand, and catches each way of doctoring it."""

import copy
import json

import pytest

from tests.promises.checker import PROMISES, violations
from tests.promises.history import FORMAT, History
from tests.promises.out_of_time import CUT_OFF, NO_ANSWER, only_ran_out_of_time

SETTINGS = {"lanes": 2, "window_s": 10, "every_s": 20, "horizon_s": 20, "grace_s": 2, "retain_s": 1000}
PERIOD = {"from": 100, "to": 120}
LONG = 100_000_000_001
FEWER_LANES = {"before": 140, "lanes": 2}


def line(id, ts, user, relay="r0", room="#a", text="hi", **truth):
    return json.dumps({"id": id, "ts": ts, "relay": relay, "room": room, "user": user, "text": text, "truth": truth})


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
    counts = {"messages": messages, "users": users, "fit": 0.5, "groups": [{"id": "g", "members": ["alice", "bob"]}]}
    coverage = {"windows": windows, "relays": relays, "alias_gaps": []}
    return {"version": version, **PERIOD, "read_through": read_through, **counts, "coverage": coverage}


def listed(id, ts, user):
    return {"id": id, "ts": ts, "user": user, "room": "#a", "text": "hi"}


def honest():
    """Alice speaks under two names, Bob's copies disagree, Carol is late, and Dan's batch is never answered."""
    alias = json.dumps({"ts": 101, "relay": "r0", "user": "Guest", "same_as": "ALICE", "id": "a"})
    as_guest = line("1", 102, "guest", relay="r1", person="alice", told_by=["a"], perhaps=["guest", "alice"])
    first = [alias, line(1, 102, "Alice"), as_guest, "{"]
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
        "at once": call("query", 126, dict(PERIOD), result(None, 120, 4, 3)),
        "v2": call("latest", 143, None, result(2, 140, 4, 3)),
        "long": call("long", 124, None, result(LONG, 120, 3, 2)),
        "next long": call("long", 144, None, result(LONG + 1, 140, 4, 3)),
        "next long again": call("long", 145, None, result(LONG + 1, 140, 4, 3)),
        "settled": {"kind": "settled", "at": 150, "problem": None},
        "v1 again": call("version", 151, 1, result(1, 120, 3, 2)),
        "v2 again": call("latest", 152, None, result(2, 140, 4, 3)),
        "query": call("query", 153, dict(PERIOD), result(None, 150, 4, 3)),
        "messages": call("messages", 154, dict(PERIOD), messages),
        "status": call("status", 154, None, {"now": 154, "settings": SETTINGS, "outages": []}),
        "revoked": {"kind": "revoked", "at": 130},
        "in time": call("token", 131, None, {}),
        "too late": call("token", 136, None, "revoked", status=401),
        "mistyped": call("wrong_token", 137, None, "send a valid token", status=401),
        "webhook": {"kind": "webhook", "at": 99, "through": 2},
        "posted": {"kind": "posted", "at": 124, "status": 200, "key": "g", "group": "g"},
        "verify": {
            "kind": "verify",
            "at": 155,
            "version": 2,
            "exit": 0,
            "answer": {"central": central, "agreement": {"worst_f1": 1}},
        },
    }


def n1_answers(at):
    return call("latest", at, None, result(1, 120, 3, 2)) | {"node": "n1"}


def add_drill(events):
    """In the end n1 is listed as down. It was away, and has not answered since."""
    events["drill"] = {"kind": "drill", "at": 100}
    events["away"] = {"kind": "away", "nodes": ["n1"], "from": 130, "to": 140}
    answer(events, "status")["nodes"] = [{"name": "n0", "state": "up"}, {"name": "n1", "state": "down"}]
    return events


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


def add_backlog(events):
    events["old batch"] = {"kind": "batch", "number": 4, "lines": [line(6, 45, "erin")]}
    events["old"] = call("send", 127, 4, {"saved": 1, "late": 1, "rejected": []})


def add_outage(events):
    """No node ran in the slot from 130, which every answer shows."""
    events["outage"] = {"kind": "outage", "from": 127, "to": 149}
    answer(events, "status")["outages"] = [{"from": 130, "to": 149}]
    for name in ("v2", "v2 again", "query"):
        for window in windows(events, name)[6:8]:
            window.update(state="down", records=0)
    return events


def begin_outage_in_a_slot(events):
    """The slot from 130 never opened, and the last node stopped 3 s into it."""
    add_outage(events)["outage"]["from"] = answer(events, "status")["outages"][0]["from"] = 133
    return events


def acknowledge_before_the_outage(events, ts=131, at=131, late=0):
    begin_outage_in_a_slot(events)["last batch"] = {"kind": "batch", "number": 4, "lines": [line(6, ts, "erin")]}
    events["last"] = call("send", at, 4, {"saved": 1, "late": late, "rejected": []})
    return events


def fail_first_version(events):
    for name in ("v1", "v1 again"):
        answer(events, name).update(failure="out of memory", messages=0, users=0, groups=[])
        for window in windows(events, name):
            window.update(state="missing", digest=None)
    return events


def acknowledge_all_through(events):
    answer(events, "status")["outages"] = [{"from": 111, "to": 118}]


def free_bobs_name(events):
    """After he has spoken, so he is a former holder in every answer."""
    freeing = json.dumps({"ts": 113, "relay": "r0", "user": "bob", "same_as": "bob", "id": "f"})
    events["freeing"] = {"kind": "batch", "number": 4, "lines": [freeing]}
    events["freed"] = call("send", 114, 4, {"saved": 1, "late": 0, "rejected": []})
    answer(events, "messages")[1]["user"] = former = "bob (until 1970-01-01T00:01:53Z)"
    for event in events.values():
        if event["kind"] in ("latest", "version", "query", "long") and event["status"] == 200:
            for group in event["answer"]["groups"]:
                group["members"] = ["alice", former]
    return events


DOCTORINGS = {
    "receipts_add_up": [
        lambda e: answer(e, "second").update(saved=2),
        lambda e: answer(e, "first").update(saved=4, rejected=[]),
        lambda e: answer(e, "second").update(saved=2, rejected=[{"line": 1}]),
        lambda e: e["second"].update(status=422),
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
    "holders_of_a_name_are_told_apart": [
        lambda e: answer(e, "messages")[1].update(user="bob (until 1970-01-01T00:01:53Z)"),
        lambda e: answer(free_bobs_name(e), "messages")[1].update(user="bob"),
        lambda e: answer(free_bobs_name(e), "messages")[1].update(user="bob (until 1970-01-01T00:01:54Z)"),
    ],
    "twins_are_not_capped": [lambda e: answer(e, "query")["coverage"].update(clocks_capped=True)],
    "counts_are_exact": [
        lambda e: answer(free_bobs_name(e), "query")["groups"][0].update(members=["alice", "bob"]),
        lambda e: answer(e, "v1").update(messages=2),
        lambda e: answer(e, "v1").update(messages=5),
        lambda e: answer(e, "v1").update(users=4),
        lambda e: answer(e, "v2").update(messages=3),
        lambda e: answer(e, "rooms").update(messages=1),
        lambda e: answer(e, "query")["groups"][0]["members"].append("guest"),
        lambda e: lose_window(e, "v1", "v1 again", messages=1),
    ],
    "every_message_is_in_a_newest_version": [
        never_reissue,
        add_backlog,
        lambda e: lose_window(e, "v2", "v2 again"),
        lambda e: answer(e, "v2").update(failure="out of memory"),
        lambda e: (never_reissue(e), e.pop("settled")),
    ],
    "queries_count_what_was_acknowledged": [
        lambda e: answer(e, "at once").update(messages=3, users=2),
        lambda e: e.update(early=call("messages", 126, PERIOD, answer(e, "messages")[:-1])),
    ],
    "a_failure_claims_nothing_new": [
        lambda e: answer(e, "v2").update(failure="out of memory"),
        lambda e: windows(fail_first_version(e), "v1")[0].update(state="sealed"),
    ],
    "no_range_fails": [fail_first_version, lambda e: e["too soon"].update(status=422)],
    "outages_are_shown": [
        lambda e: answer(add_outage(e), "status").update(outages=[]),
        lambda e: windows(add_outage(e), "query")[6].update(state="sealed"),
        lambda e: (
            add_outage(e)["outage"].update({"from": 105}),
            answer(e, "status")["outages"][0].update({"from": 110}),
        ),
    ],
    "no_outage_is_invented": [
        acknowledge_all_through,
        acknowledge_before_the_outage,
        lambda e: windows(e, "query")[0].update(state="down", records=0),
        lambda e: windows(begin_outage_in_a_slot(e), "query")[7].update(state="sealed", records=1),
    ],
    "no_running_node_is_down": [
        lambda e: add_drill(e).pop("away"),
        lambda e: add_drill(e).update(again=n1_answers(142)),
    ],
    "no_node_runs_out_of_memory": [
        lambda e: e.update(kill={"kind": "out_of_memory", "at": 130, "node": "n0", "bytes": 1 << 30})
    ],
    "newest_versions_are_verified": [lambda e: add_drill(e)["verify"].update(version=1)],
    "the_erased_are_in_no_answer": [
        lambda e: e.update(erased={"kind": "erased", "user": "carol", "from": 144, "to": 145})
    ],
    "long_results_are_exact": [
        lambda e: answer(e, "next long").update(messages=3),
        lambda e: answer(e, "long").update(users=4),
        lambda e: lose_window(e, "long"),
    ],
    "long_results_only_move_forward": [
        lambda e: e["next long again"].update(answer=answer(e, "long")),
        lambda e: e["next long again"].update(status=404, answer="none"),
        lambda e: answer(e, "next long again").update(fit=0.6),
    ],
    "revoked_tokens_stop": [lambda e: e["too late"].update(status=200)],
    "wrong_tokens_are_refused": [lambda e: e["mistyped"].update(status=200)],
    "new_groups_are_posted": [
        lambda e: e["posted"].update(status=500),
        lambda e: e["posted"].update(key="another"),
    ],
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
        lambda e: windows(e, "query")[0].update(state="down"),
        lambda e: answer(e, "status").update(settings=SETTINGS | {"lanes": 3, "earlier_lanes": [FEWER_LANES]}),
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
    "interim_versions_say_so": [
        lambda e: answer(e, "v1").update(interim=True),
        lambda e: e["header"].update(settings=SETTINGS | {"every_s": 10, "horizon_s": 100}),
    ],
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
        lambda e: answer(e, "at once")["coverage"].update(open_windows=[{"lane": 0, "start": 120, "state": "missing"}]),
    ],
    "refusals_are_the_stated_ones": [
        lambda e: e["too soon"].update(retry_after=None),
        lambda e: e["unknown"].update(status=500),
        lambda e: e["too soon"].update(status=410),
    ],
}


def test_an_honest_history_passes():
    assert caught(honest(), single_faults=True) == set()
    assert caught(free_bobs_name(honest()), single_faults=True) == set()


def test_an_unanswered_batch_may_count():
    events = honest()
    answer(events, "messages").append(listed("5", 115, "dan"))
    answer(events, "query").update(messages=5, users=4)
    assert caught(events) == set()


def test_a_listed_missing_window_excuses_its_own_messages():
    events = honest()
    lose_window(events, "v1", "v1 again", messages=2)
    assert caught(events) == set()


def test_an_outage_and_a_failure_may_be_shown_as_such():
    assert caught(add_outage(honest())) == set()
    assert caught(fail_first_version(add_outage(honest()))) == {"no_range_fails"}


@pytest.mark.parametrize(("closed_through", "is_settled"), [(130, False), (140, False), (130, True)])
def test_only_a_trial_that_was_cut_short_may_have_a_window_down_after_its_last_status(closed_through, is_settled):
    answer(events := add_outage(honest()), "status").update(outages=[], closed_through=closed_through)
    if not is_settled:
        del events["settled"]
    assert ("no_outage_is_invented" in caught(events)) == (is_settled or closed_through > 130)


def test_not_even_then_if_records_were_acknowledged_all_the_time():
    answer(events := add_outage(honest()), "status").update(outages=[], closed_through=130)
    del events["settled"]
    events |= {at: call("send", at, 2, {"saved": 1, "late": 1, "rejected": []}) for at in range(131, 154, 3)}
    assert "no_outage_is_invented" in caught(events)


def test_an_outage_may_begin_in_the_middle_of_a_slot_that_never_opened():
    assert caught(begin_outage_in_a_slot(honest())) == set()


@pytest.mark.parametrize("record", [{"late": 1}, {"ts": 129.9}, {"at": 149}])
def test_a_record_that_is_late_or_of_another_time_opens_no_slot(record):
    assert "no_outage_is_invented" not in caught(acknowledge_before_the_outage(honest(), **record))


def run_out_of_time(events):
    """Before the reissue came."""
    for name in ("v2", "v2 again", "verify", "settled", "query"):
        del events[name]
    events["messages"]["began"] = 127
    return events


@pytest.mark.parametrize(
    ("spoil", "trouble", "is_only_late"),
    [
        (lambda e: None, "TimeoutError: gave up waiting for n0 to call the cluster healthy", True),
        (lambda e: None, CUT_OFF, True),
        (lambda e: None, "AssertionError: the disk is no mount", False),
        (lambda e: answer(e, "messages").pop(0), CUT_OFF, False),
        (lambda e: [answer(e, name).update(messages=2) for name in ("v1", "v1 again")], CUT_OFF, False),
        (lambda e: answer(e, "at once").update(messages=3), CUT_OFF, False),
        (lambda e: lose_window(e, "v1", "v1 again", messages=2), CUT_OFF, False),
        (fail_first_version, CUT_OFF, False),
        (
            lambda e: [e[name].update(status=None, answer="TimeoutError") for name in ("first", "second", "late")],
            CUT_OFF,
            False,
        ),
        (lambda e: [e.pop(name) for name in ("v1", "v1 again", "webhook", "posted")], CUT_OFF, False),
        (lambda e: e.update(exit={"kind": "exited", "at": 130, "node": "n1"}), CUT_OFF, False),
        (lambda e: e.update(settled=honest()["settled"]), CUT_OFF, False),
    ],
)
def test_running_out_of_time_excuses_no_loss_and_no_wrong_answer(spoil, trouble, is_only_late):
    spoil(events := run_out_of_time(honest()))
    history = History(list(events.values()))
    assert only_ran_out_of_time(history, violations(history, single_faults=True), trouble) == is_only_late


def refuse(events, *spans):
    events["messages"]["ended"] = 128
    for at, (start, end) in enumerate(spans, 130):
        events[at] = call("query", at, {"from": start, "to": end}, "1 window is missing", status=409)


def read_back_unsettled(events, *failures, status=None):
    events["settled"] = {"kind": "settled", "at": 150, "problem": "gave up"}
    for at, failure in enumerate(failures, 151):
        events[at] = call("messages", at, dict(PERIOD), failure, status=status)


def answer_after_refusals(events):
    refuse(events, (100, 110), (105, 120))
    events["messages"].update(began=140, ended=141)


NO_WORD_OF_THE_DISK = "TimeoutError: gave up waiting for the status to say that n0 is out of disk space"


@pytest.mark.parametrize(
    ("spoil", "trouble", "is_only_late"),
    [
        (lambda e: refuse(e, (100, 110), (105, 120)), CUT_OFF, False),
        (lambda e: refuse(e, (100, 110), (110, 120)), CUT_OFF, True),
        (answer_after_refusals, CUT_OFF, True),
        (lambda e: read_back_unsettled(e, *["ClientPayloadError()"] * 3), CUT_OFF, False),
        (lambda e: read_back_unsettled(e, *["ClientPayloadError()"] * 3), "", False),
        (lambda e: read_back_unsettled(e, "ClientPayloadError()", "abandoned"), CUT_OFF, True),
        (lambda e: read_back_unsettled(e, *["TimeoutError()"] * 3), CUT_OFF, True),
        (lambda e: read_back_unsettled(e, *["n2 has no copy of 38"] * 3, status=503), CUT_OFF, False),
        (lambda e: read_back_unsettled(e, *["short of CPU"] * 3, status=503), CUT_OFF, True),
        (lambda e: answer(e, "status").update(healthy=True), NO_WORD_OF_THE_DISK, False),
        (lambda e: answer(e, "status").update(healthy=False), NO_WORD_OF_THE_DISK, True),
    ],
)
def test_a_run_that_never_settled_is_not_excused_for_what_keeps_going_wrong(spoil, trouble, is_only_late):
    spoil(events := run_out_of_time(honest()))
    history = History(list(events.values()))
    assert only_ran_out_of_time(history, violations(history, single_faults=True), trouble) == is_only_late


def lose_a_window_for_good(events):
    """After its result was published, so the run never settles."""
    events["settled"]["problem"] = "gave up"
    del events["verify"]
    for name in ("query", "messages"):
        events[name].update(status=409, answer="1 window is missing", retry_after="1")


@pytest.mark.parametrize(
    ("spoil", "is_only_late"),
    [
        (lambda e: e["messages"].update(status=503, answer="short of CPU"), True),
        (lambda e: e["messages"].update(status=503, answer="n2 has no copy of 38"), False),
        (lambda e: e["messages"].update(status=409, answer="a window is missing"), False),
        (lambda e: e["messages"].update(status=None, answer="TimeoutError()"), True),
        (lambda e: e["messages"].update(status=None, answer="ClientPayloadError()"), False),
        (lambda e: e["verify"].update(exit=1, answer=f"{NO_ANSWER} 20 s; the last was: n2 has no copy of 38"), False),
        (lose_a_window_for_good, False),
        (lambda e: e.pop("messages"), False),
        (lambda e: answer(e, "messages").pop(0), False),
        (lambda e: e["verify"].update(exit=1, answer=f"shoal verify: {NO_ANSWER} 20 s"), True),
        (lambda e: e["verify"].update(exit=1, answer="shoal verify: lane 0 does not match its digest"), False),
        (lambda e: e["verify"].update(exit=1), False),
        (lambda e: e.pop("verify"), False),
        (lambda e: None, False),
    ],
)
def test_a_settled_run_is_excused_only_what_was_put_off_every_time(spoil, is_only_late):
    spoil(events := honest())
    history = History(list(events.values()))
    assert only_ran_out_of_time(history, violations(history, single_faults=True), "") == is_only_late


def test_a_node_that_is_away_may_be_listed_as_down():
    assert caught(add_drill(honest())) == set()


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
