"""Holds a history against each promise, and sums up what it exercised."""

import gc
from collections import Counter
from typing import NamedTuple

from tests.promises import access, counting, gaps, load, long_results, results
from tests.promises.history import has_gaps
from tests.promises.oracle import Oracle

PROMISES = {
    1: [counting.receipts_add_up, counting.acknowledged_messages_are_kept, counting.everything_is_read_back],
    2: [
        counting.messages_are_listed_once,
        counting.holders_of_a_name_are_told_apart,
        counting.counts_are_exact,
        counting.twins_are_not_capped,
        counting.every_message_is_in_a_newest_version,
        counting.no_window_is_missing,
        results.seals_never_change,
        gaps.a_failure_claims_nothing_new,
        gaps.no_range_fails,
    ],
    3: [
        results.every_window_is_listed_once,
        results.relays_are_listed_truly,
        results.a_version_never_changes,
        results.versions_only_move_forward,
        results.a_reissue_keeps_every_window,
        results.interim_versions_say_so,
        gaps.outages_are_shown,
        gaps.no_outage_is_invented,
    ],
    4: [results.groups_match_the_central_run],
    5: [
        results.unsealed_ranges_are_refused,
        counting.queries_count_what_was_acknowledged,
        results.refusals_are_the_stated_ones,
    ],
    "under load": [load.no_running_node_is_down, load.no_node_runs_out_of_memory, load.newest_versions_are_verified],
    "of long results": [long_results.long_results_are_exact, long_results.long_results_only_move_forward],
    "of access": [
        access.revoked_tokens_stop,
        access.wrong_tokens_are_refused,
        access.the_erased_are_in_no_answer,
        access.new_groups_are_posted,
    ],
}
ONLY_FOR_SINGLE_FAULTS = [counting.no_window_is_missing]


class Violation(NamedTuple):
    promise: int | str
    check: str
    evidence: str


def violations(history, single_faults=False):
    """With `single_faults`, only one node failed at a time, so no window may be missing."""
    gc.disable()  # the checks make millions of small objects, and no cycles
    try:
        oracle = Oracle(history)
        return [
            Violation(promise, check.__name__, evidence)
            for promise, checks in PROMISES.items()
            for check in checks
            if single_faults or check not in ONLY_FOR_SINGLE_FAULTS
            for evidence in check(history, oracle)
        ]
    finally:
        gc.enable()


def figures(history):
    """The waits are upper bounds: they include the recorder's own fail-over and polling."""
    receipts = [call["answer"] for call in history.receipts()]
    versions = [call for call in history.versions() if call["answer"]["to"] > history.header["origin"]]
    published = [call["answer"] for call in versions]
    first_seen = {}
    for call in versions:
        end = call["answer"]["to"]
        first_seen[end] = min(call["ended"], first_seen.get(end, call["ended"]))
    closest = max(history.of("waited"), key=lambda wait: wait["share"], default={"share": 0, "what": "none"})
    return {
        "acknowledged": sum(receipt["saved"] for receipt in receipts),
        "late": sum(receipt["late"] for receipt in receipts),
        "rejected": sum(len(receipt["rejected"]) for receipt in receipts),
        "straddling": sum(result["coverage"].get("counted_earlier", 0) for result in published),
        "calls": len(history.of(*results.ANSWERS)),
        "versions": len(versions),
        "with_missing": sum(has_gaps(result) for result in published),
        "with_groups": sum(bool(result["groups"]) for result in published),
        "verified": sum(audit["exit"] == 0 for audit in history.of("verify")),
        "queries_answered": len(history.answered("query", "messages")),
        "queries_refused": sum(call["status"] == 409 for call in history.of("query", "messages")),
        "longest_ack_s": round(max(_acknowledgement_waits(history), default=0), 2),
        "longest_refresh_s": round(max((seen - end for end, seen in first_seen.items()), default=0), 2),
        "patience_used": closest["share"],
        "closest_wait": closest["what"],
    }


def _acknowledgement_waits(history):
    began, acknowledged = {}, {}
    for call in history.of("send"):
        began[call["request"]] = min(call["began"], began.get(call["request"], call["began"]))
        if call["status"] == 200:
            acknowledged.setdefault(call["request"], call["ended"])
    return [ended - began[batch] for batch, ended in acknowledged.items()]


def report(history, found, examples=3):
    lines = [f"{event['at']:.2f} {event['what']}" for event in history.of("fault")]
    lines.append(", ".join(f"{name} {value}" for name, value in figures(history).items()))
    for promise in PROMISES:
        broken = Counter(violation.check for violation in found if violation.promise == promise)
        lines.append(f"promise {promise}: {'BROKEN' if broken else 'held'}")
        for check, count in broken.items():
            lines.append(f"  {check}: {count}")
            lines += [f"    {violation.evidence[:700]}" for violation in found if violation.check == check][:examples]
    return "\n".join(lines)
