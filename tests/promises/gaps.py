"""Where the cluster has no answer, it says so: outages, and ranges that could not be analysed."""

import contextlib
import itertools
import json
import math

from tests.promises.counting import describe

DOWN_AFTER_S = 10  # a slot that closes this late had nobody to close it


def _covers(outages, start, end):
    return any(outage["from"] <= start and end <= outage["to"] for outage in outages)


def _took_a_record(history, start, end):
    """Whether one that is dated in this stretch, and was not late, was sent and acknowledged in it."""
    batches = {batch["number"]: batch["lines"] for batch in history.of("batch")}
    for call in history.answered("send"):
        if start <= call["began"] and call["ended"] < end:
            dated = 0
            for line in batches[call["request"]]:
                with contextlib.suppress(ValueError, TypeError, KeyError):
                    dated += start <= json.loads(line)["ts"] < end
            if dated > call["answer"]["late"] + len(call["answer"]["rejected"]):
                return True
    return False


def outages_are_shown(history, oracle):
    """In status, and in every answer about a slot that began and ended while no node ran."""
    window_s = oracle.window_s
    for outage in history.of("outage"):
        if outage["to"] - outage["from"] < window_s + history.settings["grace_s"] + DOWN_AFTER_S:
            continue
        slots = range(int(outage["from"] // window_s + 1) * window_s, int(outage["to"] - window_s) + 1, window_s)
        status = history.answered("status")[-1]
        if not _covers(status["answer"].get("outages", ()), slots[0], slots[-1] + window_s):
            yield f"{describe(status)} lists no outage from {slots[0]} to {slots[-1] + window_s}"
        for call in history.results():
            result, coverage = call["answer"], call["answer"]["coverage"]
            for slot in slots:
                start, end = max(slot, result["from"]), min(slot + window_s, result["to"])
                if start < end and not _covers(coverage.get("outages", ()), start, end):
                    yield f"{describe(call)} lists no outage from {start} to {end}"
            quiet = [each for each in coverage["windows"] if each["state"] == "sealed" and not each["records"]]
            if hidden := sorted({each["start"] for each in quiet if each["start"] in slots}):
                yield f"{describe(call)} has the slots {hidden} as sealed and empty, though no node ran"


def no_outage_is_invented(history, oracle):
    """A window is down only in an outage, and an outage has a stretch in which nothing was acknowledged.

    An outage may begin or end in the middle of a slot. That slot is down only if it never opened, and so took nothing.
    In a trial that was cut short, a result may be newer than the last status, which speaks only for its closed slots.
    The outage of any later slot began after those, or is a listed one that went on. So acknowledgements stopped there.
    """
    statuses = history.answered("status")
    outages = statuses[-1]["answer"].get("outages", ()) if statuses else ()
    is_cut_short = statuses and not history.of("settled")
    known_to = statuses[-1]["answer"].get("closed_through", math.inf) if is_cut_short else math.inf
    acknowledged = sorted(call["ended"] for call in history.answered("send"))

    def had_no_pause(start, end):
        times = [start, *(at for at in acknowledged if start < at < end), end]
        return max(later - earlier for earlier, later in itertools.pairwise(times)) < DOWN_AFTER_S / 2

    for outage in outages:
        if had_no_pause(outage["from"], outage["to"]):
            yield f"{outage} is listed as an outage, and records were acknowledged all through it"
    for call in history.results():
        windows = call["answer"]["coverage"]["windows"]
        for slot in {each["start"] for each in windows if each["state"] == "down"}:
            end = slot + oracle.window_s
            if slot >= known_to:
                if had_no_pause(min([known_to, *(it["from"] for it in outages if it["to"] > known_to)]), call["ended"]):
                    yield f"{describe(call)} has the slot {slot} as down, and records were acknowledged all the time"
            elif not any(outage["from"] < end and slot < outage["to"] for outage in outages):
                yield f"{describe(call)} has the slot {slot} as down, outside every outage"
            elif not _covers(outages, slot, end) and any(each["records"] for each in windows if each["start"] == slot):
                yield f"{describe(call)} has the slot {slot} as down, though it took records beside the outage"
            elif (began := min(each["from"] for each in outages if slot < each["to"])) > slot and _took_a_record(
                history, slot, began
            ):
                yield f"{describe(call)} has the slot {slot} as down, though it acknowledged a record before the outage"


def a_failure_claims_nothing_new(history, oracle):
    """A failed reissue publishes nothing. A failed first version counts nothing, and has every window missing."""
    sound = set()
    for call in history.versions():
        result = call["answer"]
        span = result["from"], result["to"]
        if not result.get("failure"):
            sound.add(span)
            continue
        if span in sound:
            yield f"{describe(call)} failed, and replaces a sound version"
        if any(result[field] for field in ("messages", "users", "groups")):
            yield f"{describe(call)} failed, and still counts something"
        if (states := {window["state"] for window in result["coverage"]["windows"]}) != {"missing"}:
            yield f"{describe(call)} failed, and lists windows as {sorted(states)}"


def no_range_fails(history, oracle):
    """No scenario makes an analysis fail, and the deaths of nodes, however many, fail nothing."""
    for call in history.versions():
        if failure := call["answer"].get("failure"):
            yield f"{describe(call)} failed: {failure}"
    for call in history.of("query"):
        if call["status"] == 422:
            yield f"{describe(call)} failed: {call['answer']}"
