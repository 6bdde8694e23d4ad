"""Tells a trial that only ran out of time from one whose record shows a loss or a wrong answer."""

import itertools
import math
from collections import defaultdict

CUT_OFF = "the trial was cut off"
NO_ANSWER = "no node could answer within"
NO_COPY = "has no copy"
LEAST_BROKEN = 3  # a starved node breaks off a listing now and then


def only_ran_out_of_time(history, found, trouble):
    """`trouble` is the end of the trial's log if it did not end well.

    What is excused is only what was never asked or never came: the read-back, the audit, and the reissues that were
    still due. A listing that was only ever put off with 503 or not answered never came, nor did an audit that gave up
    waiting for an answer. Each answer that was given, and each version as of the windows that it read, is checked as
    usual. The cluster must have been at work: it acknowledged records and published versions, no node exited, no
    window is lost, no listing keeps breaking off, and status did not call it healthy when a fault was waited for.
    """
    last_words = trouble.strip().rpartition("\n")[2]
    is_cut_off, is_unsettled = last_words == CUT_OFF, history.settled_at() == math.inf
    gave_up = last_words.startswith("TimeoutError: gave up waiting for")
    if not (is_cut_off or gave_up or (history.of("settled") and not trouble and found)):
        return False
    is_any_saved = any(call["answer"]["saved"] for call in history.receipts())
    is_any_published = any(call["answer"]["to"] > history.header["origin"] for call in history.versions())
    if not is_any_saved or not is_any_published or history.of("exited") or _has_lost_a_window(history):
        return False
    if _has_broken_listing(history) or ("the status to say" in last_words and _ended_healthy(history)):
        return False

    put_off = _listings_put_off(history)
    audits = history.of("verify")
    unanswered = [each for each in audits if _gave_up(each["answer"])]

    def is_unfinished(violation):
        match violation.check:
            case "everything_is_read_back":
                return is_unsettled or is_cut_off or any(violation.evidence.endswith(span) for span in put_off)
            case "every_message_is_in_a_newest_version":
                return is_unsettled
            case "groups_match_the_central_run" if violation.evidence == "no version was verified":
                return is_unsettled or is_cut_off or 0 < len(unanswered) == len(audits)
            case "groups_match_the_central_run":
                return any(violation.evidence.endswith(f": {each['answer']}") for each in unanswered)
        return False

    return all(map(is_unfinished, found))


def _span(call):
    return "from {from} to {to}".format_map(call["request"])


def _gave_up(answer):
    """A client that looks for a lost object gives up in the same words."""
    return isinstance(answer, str) and NO_ANSWER in answer and NO_COPY not in answer


def _lacks_an_object(call):
    return call["status"] == 503 and NO_COPY in str(call["answer"])


def _ended_healthy(history):
    return any(call["answer"]["healthy"] for call in history.answered("status")[-1:])


def _listings_since(history, moment):
    tries = defaultdict(list)
    for call in history.of("messages"):
        if call["began"] >= moment:
            tries[_span(call)].append(call)
    return tries


def _has_broken_listing(history):
    """Whether the read-back never got some range, mostly for broken bodies or always for a lost object.

    It runs even if nothing has settled.
    """

    def is_broken(calls):
        if len(calls) >= LEAST_BROKEN and all(map(_lacks_an_object, calls)):
            return True
        broken = sum("ClientPayloadError" in str(call["answer"]) for call in calls if call["status"] is None)
        return all(call["status"] != 200 for call in calls) and broken >= max(LEAST_BROKEN, len(calls) / 2)

    return any(any(map(is_broken, _listings_since(history, each["at"]).values())) for each in history.of("settled"))


def _listings_put_off(history):
    """The ranges that were asked for after the cluster had settled, and only ever got 503 or no answer.

    A starved node breaks off a listing that it cannot audit in time, but a range for which most are broken is not late.
    """

    def is_put_off(calls):
        waits = sum(call["status"] == 503 or "TimeoutError" in str(call["answer"]) for call in calls)
        is_unanswered = all(call["status"] in (503, None) for call in calls)
        return is_unanswered and 2 * waits > len(calls) and not all(map(_lacks_an_object, calls))

    return [span for span, calls in _listings_since(history, history.settled_at()).items() if is_put_off(calls)]


def _has_lost_a_window(history):
    """Whether two ranges that overlap were refused for a missing window, and no later answer covered either."""
    refused = []
    for call in sorted(history.of("query", "messages"), key=lambda call: call["ended"]):
        start, end = call["request"]["from"], call["request"]["to"]
        if call["status"] == 409 and "missing" in str(call["answer"]):
            refused.append((start, end))
        elif call["status"] == 200 and not call["request"].get("allow_missing"):
            refused = [span for span in refused if not start <= span[0] < span[1] <= end]
    return any(later[0] < earlier[1] for earlier, later in itertools.pairwise(sorted(refused)))
