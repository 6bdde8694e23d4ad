"""What is acknowledged is kept, and counted once. Each check yields a sentence per violation."""

import math
from collections import Counter, defaultdict

from tests.promises.history import has_gaps, missing_windows
from tests.promises.oracle import called, count_bounds, holder, message_key, parsed


def describe(call):
    answer = call["answer"] if isinstance(call["answer"], dict) else {}
    what = f"version {answer['version']}" if answer.get("version") else f"{call['kind']} {call['request']}"
    return f"{what} from {call['node']} at {call['ended']:.2f}"


def receipts_add_up(history, oracle):
    batches = {batch["number"]: list(map(parsed, batch["lines"])) for batch in history.of("batch")}
    for call in history.receipts():
        receipt, sent = call["answer"], batches[call["request"]]
        rejected = {entry["line"] for entry in receipt["rejected"]}
        bad = {number for number, record in enumerate(sent, 1) if not record}
        wronged = {line for line in rejected - bad if not oracle.may_have_expired(sent[line - 1]["ts"], call["ended"])}
        if receipt["saved"] + len(rejected) != len(sent) or receipt["late"] > receipt["saved"] or bad - rejected:
            yield f"{describe(call)}: {len(sent)} lines, of which {sorted(bad)} are bad, got {receipt}"
        if wronged:
            yield f"{describe(call)} rejects the good lines {sorted(wronged)}: {receipt}"
        if (call["status"] == 200) != (receipt["saved"] > 0) and call["began"] > history.upgraded_at():
            yield f"{describe(call)} got {call['status']} for {receipt}"


def _reaches(history):
    """Each answer from /v1/messages, with its range and how far it has read: as far as any earlier answer did."""
    settled_at, results = history.settled_at(), history.results()
    for call in history.answered("messages"):
        start, end = call["request"]["from"], call["request"]["to"]
        if start >= history.header["alone_since"]:
            earlier = [result["answer"]["read_through"] for result in results if result["ended"] < call["began"]]
            yield call, start, end, math.inf if call["began"] >= settled_at else max([end, *earlier])


def _content(message):
    return message["ts"], message["room"], message["text"]


def _listings(history, oracle, when_asked=False):
    """Each answer from /v1/messages, with what is expected of it."""
    for call, start, end, read_through in _reaches(history):
        listed = defaultdict(list)
        for message in call["answer"]:
            listed[message_key(message["id"], content := _content(message))].append((called(message["user"]), content))
        asked = call["began"] if when_asked else -math.inf
        yield call, listed, oracle.expect(start, end, call["ended"], read_through, asked=asked)


def _omissions(call, listed, expected):
    for id, message in expected.items():
        people = {person for person, _ in listed.get(id, ())}
        if len(people) < message.least or set(map(called, message.certain_people)) - people:
            yield f"{describe(call)} lists {listed.get(id, 'nothing')} for {message.copies}"


def acknowledged_messages_are_kept(history, oracle):
    for listing in _listings(history, oracle):
        yield from _omissions(*listing)


def everything_is_read_back(history, oracle):
    settled_at = history.settled_at()
    if settled_at == math.inf:
        yield f"the cluster did not settle: {[event['problem'] for event in history.of('settled')]}"
        return
    read = [
        call["request"]
        for call in history.of("messages")
        if call["began"] >= settled_at and call["status"] in (200, 410)
    ]
    for start, end in oracle.periods():
        if {"from": start, "to": end} not in read:
            yield f"no node listed the messages from {start} to {end}"


def messages_are_listed_once(history, oracle):
    for call, listed, expected in _listings(history, oracle):
        for id, entries in listed.items():
            if id not in expected:
                yield f"{describe(call)} lists id {id}, which nobody sent for that range: {entries}"
            elif len(entries) > expected[id].most or max(Counter(person for person, _ in entries).values()) > 1:
                yield f"{describe(call)} lists id {id} too often: {entries} for {expected[id].copies}"
            elif not {(called(person), content) for person, content in expected[id].choices}.issuperset(entries):
                yield f"{describe(call)} lists {entries} for id {id}, not one of {expected[id].choices}"


def holders_of_a_name_are_told_apart(history, oracle):
    for call, start, end, read_through in _reaches(history):
        expected = oracle.expect(start, end, call["ended"], read_through)
        for message in call["answer"]:
            if said := expected.get(message_key(message["id"], _content(message))):
                right = set().union(*(oracle.holders(person, end, read_through) for person, _ in said.choices))
                if holder(message["user"]) not in right:
                    yield f"{describe(call)} gives id {message['id']} to {message['user']}, not to one of {right}"


def twins_are_not_capped(history, oracle):
    """No trial comes near a cap, so in the end only an answer whose twins may have expired may say that it is."""
    settled_at = history.settled_at()
    for call in history.answered("query"):
        is_capped = call["answer"]["coverage"].get("clocks_capped")
        if is_capped and call["began"] >= settled_at and not oracle.has_expired_any(call["ended"]):
            yield f"{describe(call)} says clocks_capped"


def _sizes(history):
    """How many records each window turned out to hold."""
    return {
        (window["lane"], window["start"]): window["records"]
        for call in history.results()
        for window in call["answer"]["coverage"]["windows"]
        if window["state"] != "missing"
    }


def counts_are_exact(history, oracle):
    sizes, settled_at = _sizes(history), history.settled_at()
    for call in history.results():
        final = call["kind"] == "query" and call["began"] >= settled_at
        yield from miscounts(history, oracle, call, math.inf if final else call["answer"]["read_through"], sizes)


def queries_count_what_was_acknowledged(history, oracle):
    """Also the late records that wait in an open window. The release before this one did not."""
    sizes, upgraded_at = _sizes(history), history.upgraded_at()
    for call in history.answered("query"):
        if call["began"] > upgraded_at:
            yield from miscounts(history, oracle, call, call["answer"]["read_through"], sizes, call["began"])
    for call, *listing in _listings(history, oracle, when_asked=True):
        if call["began"] > upgraded_at:
            yield from _omissions(call, *listing)


def every_message_is_in_a_newest_version(history, oracle):
    """In the end, however late it came, and whether or not it has expired since."""
    newest = {(call["answer"]["from"], call["answer"]["to"]): call for call in history.versions()}
    for period in oracle.periods():
        if period not in newest:
            owed = sum(message.acknowledged < math.inf for message in oracle.between(*period))
            yield f"no result was published for {period}, which holds {owed} acknowledged sightings"
        elif has_gaps(result := newest[period]["answer"]) or result.get("failure"):
            yield f"{describe(newest[period])} has missing windows or failed, and was not reissued"
        else:
            yield from miscounts(history, oracle, newest[period], math.inf, {})


def no_window_is_missing(history, oracle):
    """Holds only while one node fails at a time."""
    for call in history.results():
        if has_gaps(result := call["answer"]):
            missing = [(window["lane"], window["start"]) for window in missing_windows(result)]
            yield f"{describe(call)} lacks {missing}, and for aliases {result['coverage']['alias_gaps']}"


def miscounts(history, oracle, call, read_through, sizes, asked=-math.inf):
    """A missing window excuses as many messages as it turned out to hold."""
    result = call["answer"]
    if result["from"] < history.header["alone_since"]:
        return
    missing = [sizes.get((window["lane"], window["start"]), math.inf) for window in missing_windows(result)]
    expected = oracle.expect(result["from"], result["to"], call["ended"], read_through, has_gaps(result), asked)
    rooms = call["request"].get("rooms") if call["kind"] == "query" else None
    for name, (least, most) in zip(("messages", "users"), count_bounds(expected, rooms), strict=True):
        if not least - sum(missing) <= result[name] <= most:
            yield f"{describe(call)} counts {result[name]} {name}, not {least - sum(missing)} to {most}"
    people = {person for message in expected.values() for person, _ in message.choices}
    spoke = set().union(*(oracle.holders(each, result["to"], read_through, has_gaps(result), asked) for each in people))
    if strangers := {holder(member) for group in result["groups"] for member in group["members"]} - spoke:
        yield f"{describe(call)} has members who did not speak: {sorted(strangers)}"
