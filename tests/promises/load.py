"""Load is never taken for failure. These checks hold in drills, which note every time that a node is away."""

import math

from tests.promises.counting import describe

RELINKS_IN_S = 10  # from a node's first answer after an absence until the others have found it again


def _running(history):
    """A function that says whether a node was there for the whole of a call."""
    answers, absences = history.answered("send", "status", "latest"), []
    for away in history.of("away"):
        for node in away["nodes"]:
            answered = (call["ended"] for call in answers if call["node"] == node and call["began"] > away["to"])
            absences.append((node, away["from"], min(answered, default=math.inf) + RELINKS_IN_S))
    return lambda name, call: (
        not any(node == name and start < call["ended"] and call["began"] < end for node, start, end in absences)
    )


def no_running_node_is_down(history, oracle):
    for drill in history.of("drill"):
        is_running = _running(history)
        for call in history.answered("status"):
            if call["began"] > drill["at"] and is_running(call["node"], call):
                down = [node["name"] for node in call["answer"]["nodes"] if node["state"] == "down"]
                if wronged := [name for name in down if is_running(name, call)]:
                    yield f"{describe(call)} lists {wronged} as down"


def no_node_runs_out_of_memory(history, oracle):
    for kill in history.of("out_of_memory"):
        yield f"{kill['node']} was killed at {kill['at']:.2f}, when it held {kill['bytes'] >> 20} MiB"


def newest_versions_are_verified(history, oracle):
    """`groups_match_the_central_run` judges each audit. This makes sure that no range goes without one."""
    if history.of("drill"):
        settled_at = history.settled_at()
        newest = {call["answer"]["to"]: call["answer"] for call in history.versions() if call["ended"] < settled_at}
        ends = {call["answer"]["version"]: call["answer"]["to"] for call in history.versions()}
        audited = {ends[version]: version for version in sorted(each["version"] for each in history.of("verify"))}
        for end, result in newest.items():
            if result["messages"] and audited.get(end, 0) < result["version"]:
                yield f"version {result['version']} is the newest of its range, and was not verified"
