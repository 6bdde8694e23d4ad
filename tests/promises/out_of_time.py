"""Tells a trial that only ran out of time from one whose record shows a loss or a wrong answer."""

import math
from collections import defaultdict

CUT_OFF = "the trial was cut off"
NO_ANSWER = "no node could answer within"


def only_ran_out_of_time(history, found, trouble):
    """`trouble` is the end of the trial's log if it did not end well.

    What is excused is only what was never asked or never came: the read-back, the audit, and the reissues that were
    still due. A listing that was only ever put off with 503 or not answered never came, nor did an audit that gave up
    waiting for an answer. Each answer that was given, and each version as of the windows that it read, is checked as
    usual.
    The cluster must have been at work: it acknowledged records and published versions, and no node exited.
    """
    last_words = trouble.strip().rpartition("\n")[2]
    is_cut_off, is_unsettled = last_words == CUT_OFF, history.settled_at() == math.inf
    gave_up = last_words.startswith("TimeoutError: gave up waiting for")
    if not (is_cut_off or gave_up or (history.of("settled") and not trouble and found)):
        return False
    is_any_saved = any(call["answer"]["saved"] for call in history.receipts())
    is_any_published = any(call["answer"]["to"] > history.header["origin"] for call in history.versions())
    if not is_any_saved or not is_any_published or history.of("exited"):
        return False

    put_off = _listings_put_off(history)
    audits = history.of("verify")
    unanswered = [each for each in audits if isinstance(each["answer"], str) and NO_ANSWER in each["answer"]]

    def is_unfinished(violation):
        match violation.check:
            case "everything_is_read_back":
                return is_unsettled or is_cut_off or any(violation.evidence.endswith(span) for span in put_off)
            case "every_message_is_in_a_newest_version":
                return is_unsettled
            case "groups_match_the_central_run" if violation.evidence == "no version was verified":
                return is_unsettled or is_cut_off or 0 < len(unanswered) == len(audits)
            case "groups_match_the_central_run":
                return any(
                    violation.evidence.startswith(f"verify of version {each['version']} ") for each in unanswered
                )
        return False

    return all(map(is_unfinished, found))


def _listings_put_off(history):
    """The ranges that were asked for after the cluster had settled, and got 503 or no answer every time."""
    statuses = defaultdict(set)
    for call in history.of("messages"):
        if call["began"] >= history.settled_at():
            statuses["from {from} to {to}".format_map(call["request"])].add(call["status"])
    return [span for span, seen in statuses.items() if seen <= {503, None}]
