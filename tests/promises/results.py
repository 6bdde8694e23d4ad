"""Promises 3 to 5: coverage, versions, the central run and unsealed ranges. Each check yields its violations."""

import bisect
import itertools
import math
from collections import Counter, defaultdict

from shoal import __version__
from tests.promises.counting import describe
from tests.promises.history import is_interim, missing_windows

ANSWERS = {  # every status that the API allows a well-formed call
    "send": {200, 422, 503},
    "latest": {200, 404, 503},
    "version": {200, 404, 503},
    "long": {200, 404, 503},
    "query": {200, 409, 410, 422, 503},
    "messages": {200, 409, 410, 503},
    "token": {200, 401, 503},
}
LISTED_IN_FULL_S = 3600  # after its range; from then on a result lists only the windows that it needs
RESULTS_OUTLIVE_MESSAGES = 7


def _sealed(result):
    windows = result["coverage"]["windows"]
    return {(window["lane"], window["start"]): window for window in windows if window["state"] == "sealed"}


def _slots(start, end, window_s):
    return range(int(start // window_s) * window_s, int(-(-end // 1)), window_s)


def _was_down(window):
    return window["state"] == "down" and window["records"] == 0


def _layout(history):
    """A function from slots to their windows. A cluster that grows has more lanes from some slot on."""
    known = [history.settings, *(call["answer"]["settings"] for call in history.answered("status"))]
    settings = max(known, key=lambda settings: settings["lanes"])

    def lanes_in(slot):
        earlier = (each["lanes"] for each in settings.get("earlier_lanes", ()) if slot < each["before"])
        return next(earlier, settings["lanes"])

    return lambda slots: ((lane, slot) for slot in slots for lane in range(lanes_in(slot)))


def every_window_is_listed_once(history, oracle):
    window_s, windows_in = history.settings["window_s"], _layout(history)
    for call in history.results():
        result = call["answer"]
        in_full = min(result["read_through"], result["to"] + LISTED_IN_FULL_S)
        windows = result["coverage"]["windows"]
        listed = Counter((window["lane"], window["start"]) for window in windows)
        later = {start for _, start in listed if in_full <= start < result["read_through"]}
        owed = Counter(windows_in(_slots(result["from"], in_full, window_s)))
        owed.update(window for window in windows_in(later) if window in listed)
        if listed != owed or result["read_through"] < result["to"]:
            yield f"{describe(call)} omits {list(owed - listed)} and adds {list(listed - owed)}"
        if call["kind"] == "query" and any(result[edge] != call["request"][edge] for edge in ("from", "to")):
            yield f"{describe(call)} answers for {result['from']} to {result['to']}"
        for window in windows:
            kept = window["state"] == "sealed" and window["digest"] and len(set(window["holders"])) >= 2
            if not kept and window["state"] != "missing" and not _was_down(window):
                yield f"{describe(call)} lists {window}, which is neither missing nor sealed on two nodes"


def seals_never_change(history, oracle):
    """But by an erasure."""
    first = {}
    for call in history.results():
        if (erasures := history.erasures_before(call)) is None:
            continue
        for key, window in _sealed(call["answer"]).items():
            seal = (window["digest"], window["records"])
            if (earlier := first.setdefault((key, erasures), seal)) != seal:
                yield f"{describe(call)} has {seal} for window {key}, which was {earlier}"


def relays_are_listed_truly(history, oracle):
    window_s = history.settings["window_s"]
    renames = defaultdict(set)
    for alias in oracle.aliases.values():
        renames[alias.ts // window_s * window_s].add(alias.relay)
    for call in history.results():
        result = call["answer"]
        listed = {entry["start"]: entry for entry in result["coverage"]["relays"]}
        known = set()
        for slot in _slots(result["from"], result["to"], window_s):
            if slot not in listed:
                yield f"{describe(call)} lists no relays for {slot}"
                continue
            heard, silent = set(listed[slot]["heard"]), set(listed[slot]["silent"])
            sightings = oracle.between(slot, slot + window_s)
            sent = [sighting for sighting in sightings if sighting.sent <= call["ended"]]
            possible = renames[slot].union(*(sighting.copied_by or [sighting.relay] for sighting in sent))
            saved = [sighting for sighting in sightings if oracle.saved_by(sighting, result["read_through"])]
            certain = {sighting.relay for sighting in saved if not sighting.copied_by}
            invented = heard - possible if slot >= history.header["alone_since"] else set()
            forgotten = set() if missing_windows(result) else certain - heard
            if wrong := invented | forgotten | (heard & silent) | (known - heard - silent):
                yield f"{describe(call)} is wrong about {sorted(wrong)}: {listed[slot]}"
            known |= heard


def a_version_never_changes(history, oracle):
    """But by an erasure."""
    first = {}
    for call in history.answered("latest", "version"):
        version, erasures = call["answer"]["version"], history.erasures_before(call)
        if (
            erasures is not None
            and call["answer"] != (earlier := first.setdefault((version, erasures), call))["answer"]
        ):
            yield f"{describe(call)} differs from {describe(earlier)}"
        if call["kind"] == "version" and call["request"] != version:
            yield f"{describe(call)} was asked for version {call['request']}"


def versions_only_move_forward(history, oracle):
    """Whatever any node has shown, every call that begins later sees too."""
    shown = sorted(history.answered("latest", "version"), key=lambda call: call["ended"])
    times = [call["ended"] for call in shown]
    newest = list(itertools.accumulate((_rank(call["answer"]) for call in shown), max))
    highest = list(itertools.accumulate((call["answer"]["version"] for call in shown), max))
    ends = {call["answer"]["version"]: call["answer"]["to"] for call in shown}
    kept_s = RESULTS_OUTLIVE_MESSAGES * history.settings["retain_s"] - oracle.clock_lead_s
    for call in history.of("latest", "version"):
        has_expired = ends.get(call["request"], math.inf) + kept_s < call["ended"]
        if has_expired or not (earlier := bisect.bisect_left(times, call["began"])):
            continue
        if call["status"] == 404 and (call["kind"] == "latest" or call["request"] <= highest[earlier - 1]):
            yield f"{describe(call)} is 404, after version {highest[earlier - 1]} was shown"
        if call["status"] == 200 and call["kind"] == "latest":
            end, version = newest[earlier - 1]
            if _rank(call["answer"]) < (end, version) or call["answer"]["version"] < version:
                yield f"latest is {describe(call)}, after version {version} was shown"


def _rank(result):
    return result["to"], result["version"]


def a_reissue_keeps_every_window(history, oracle):
    previous = {}
    for call in history.versions():
        result = call["answer"]
        span = result["from"], result["to"]
        if span in previous and (dropped := _sealed(previous[span]).keys() - _sealed(result).keys()):
            yield f"{describe(call)} drops {sorted(dropped)}, which version {previous[span]['version']} counted"
        previous[span] = result


def interim_versions_say_so(history, oracle):
    """They are those between the tiles, and none is reissued."""
    ends = set()
    for call in history.versions():
        end, says_so = call["answer"]["to"], call["answer"].get("interim", False)
        if says_so != is_interim(history.settings, end):
            yield f"{describe(call)} ends at {end}, and has interim {says_so}"
        if says_so and end in ends:
            yield f"{describe(call)} reissues an interim range"
        ends.add(end)


def groups_match_the_central_run(history, oracle):
    """Holds `shoal verify` to the stated tolerance, and to the result that clients got."""
    published = {call["answer"]["version"]: call["answer"] for call in history.versions(["latest", "version", "long"])}
    rewritten = {call["request"] for call in history.answered("version") if call["answer"].get("erased")}
    for audit in history.of("verify"):
        report, result = audit["answer"], published[audit["version"]]
        if isinstance(report, str) and oracle.may_have_expired(result["from"], audit["at"]) and "retained" in report:
            continue
        if audit["exit"] != 0:
            yield f"verify of version {audit['version']} exited with {audit['exit']}: {report}"
            continue
        if audit["version"] in rewritten:  # it keeps the counts and the fit that it had with the person
            continue
        central = report["central"]
        groups_agree = (
            len(result["groups"]) == central["groups"]
            and abs(result["fit"] - central["fit"]) <= 1e-4 * central["fit"]
            and report["agreement"]["worst_f1"] >= 0.99
        )
        had_another_detector = bool(history.of("upgraded")) and result.get("release") != __version__
        counts = (result["messages"], result["users"])
        if counts != (central["messages"], central["users"]) or not (groups_agree or had_another_detector):
            yield f"version {audit['version']} has {counts}, {len(result['groups'])}, {result['fit']}, against {report}"
    if oracle.messages and not any(audit["exit"] == 0 for audit in history.of("verify")):
        yield "no version was verified"


def unsealed_ranges_are_refused(history, oracle):
    """No window of an answered range is still open, takes a record later, or is missing without leave."""
    for call in history.answered("query", "messages"):
        question = call["request"]
        if question["to"] > call["ended"] + oracle.clock_lead_s:
            yield f"{describe(call)} was answered before its range had ended"
        for sighting in oracle.between(question["from"], question["to"]):
            if sighting.on_time and sighting.sent > call["ended"]:
                yield f"{describe(call)} was answered, and then its window took {sighting}"
                break
        if call["kind"] == "query" and not question.get("allow_missing") and missing_windows(call["answer"]):
            yield f"{describe(call)} was answered with missing windows"


def refusals_are_the_stated_ones(history, oracle):
    for call in history.of(*ANSWERS):
        if call["status"] is None:
            continue
        asks_to_wait = call["status"] == 409 or (call["kind"], call["status"]) == ("send", 503)
        if call["status"] not in ANSWERS[call["kind"]] or (asks_to_wait and not call["retry_after"]):
            yield f"{describe(call)} got {call['status']} with Retry-After {call['retry_after']}: {call['answer']}"
        if call["status"] == 410 and not oracle.may_have_expired(call["request"]["from"], call["ended"]):
            yield f"{describe(call)} is refused as expired, within the time that messages are kept"
