"""Tells a trial that only ran out of time from one whose record shows a loss or a wrong answer."""

import math

CUT_OFF = "the trial was cut off"


def only_ran_out_of_time(history, found, trouble):
    """`trouble` is the end of the trial's log if it did not end well.

    What is excused is only what was never asked or never came: the read-back, the audit, and the reissues that were
    still due. Each answer that was given, and each version as of the windows that it read, is checked as usual.
    The cluster must have been at work: it acknowledged records and published versions, and no node exited.
    """
    last_words = trouble.strip().rpartition("\n")[2]
    is_cut_off, is_unsettled = last_words == CUT_OFF, history.settled_at() == math.inf
    gave_up = last_words.startswith("TimeoutError: gave up waiting for")
    if not (is_cut_off or gave_up or (is_unsettled and history.of("settled") and not trouble)):
        return False
    is_any_saved = any(call["answer"]["saved"] for call in history.receipts())
    is_any_published = any(call["answer"]["to"] > history.header["origin"] for call in history.versions())
    if not is_any_saved or not is_any_published or history.of("exited"):
        return False

    def is_unfinished(violation):
        match violation.check:
            case "everything_is_read_back":
                return is_unsettled or is_cut_off
            case "every_message_is_in_a_newest_version":
                return is_unsettled
            case "groups_match_the_central_run":
                return violation.evidence == "no version was verified" and (is_unsettled or is_cut_off)
        return False

    return all(map(is_unfinished, found))
