"""The words for what is known about a result's groups beyond the result: their past, verdicts and the allowlist."""

from collections.abc import Iterator, Sequence
from itertools import groupby

from shoal.casework.decisions import Ruling
from shoal.casework.member_list import Cover
from shoal.casework.report import Report
from shoal.casework.verdicts.answers import PassedOver
from shoal.detector.findings import Group
from shoal.refresh.result import Result
from shoal.runtime.terminal import counted, harmless, moment, some


def history(group: str, result: Result) -> str:
    """Such as "continuing +3 -1"."""
    if (track := result.tracking.get(group)) is None:
        return ""
    changes = [f"{sign}{len(names)}" for sign, names in (("+", track.joined), ("-", track.left)) if names]
    return " ".join([track.status, *changes])


def ruling(group: str, result: Result) -> Ruling | None:
    return (result.verdicts or {}).get(group) if isinstance(result, Report) else None


def outdated(group: str, result: Result) -> Ruling | None:
    return (result.outdated or {}).get(group) if isinstance(result, Report) else None


def rule(group: str, result: Result) -> str | None:
    return (result.by_rule or {}).get(group) if isinstance(result, Report) else None


def cover(group: Group, result: Result) -> Cover | None:
    """None if the group has no verdict."""
    return result.cover_of(group) if isinstance(result, Report) and ruling(group.id, result) else None


def verdict(group: Group, result: Result) -> str:
    """Such as "coordinated (16 of 56)"."""
    if not ((standing := ruling(group.id, result)) and (covered := cover(group, result))):
        return "was benign" if outdated(group.id, result) else "by rule" if rule(group.id, result) else ""
    share = f"{len(covered.ruled):,} of {len(group.members):,}" if covered.is_known else "on whom is unknown"
    return f"{standing.verdict} ({share})" if covered.unruled else f"{standing.verdict}"


def _cover_lines(covered: Cover, most_names: int) -> Iterator[str]:
    if not covered.is_known:
        yield "It cannot be read just now, or was never kept, whom the verdict covers. So nobody counts as ruled on."
        return
    unseen = sorted(set(covered.unruled) - set(covered.excepted))
    for names, why in ((covered.excepted, "it left them out"), (unseen, "they were not shown when it was given")):
        if names:
            yield harmless(f"It does not cover {counted(len(names), 'member')}, since {why}: {some(names, most_names)}")


def about(group: Group, result: Result, *, full: bool = False) -> Iterator[str]:
    if track := result.tracking.get(group.id):
        yield f"{track.status.capitalize()}; first seen in the range that ends at {moment(track.first_seen)}."
        if track.parts:
            yield f"It pools {some(track.parts, 10)}. Each keeps its own verdict."
        earlier = f"version {track.compared_with}" if track.compared_with else "its verdict"
        for verb, names in (("joined", track.joined), ("left", track.left)):
            if names:
                yield harmless(f"{len(names):,} {verb} since {earlier}: {some(names, 10)}")
    if (standing := ruling(group.id, result)) and (covered := cover(group, result)):
        yield harmless(f"Verdict: {standing.verdict} ({standing.reason})")
        yield from _cover_lines(covered, len(group.members) if full else 10)
    if id := rule(group.id, result):
        yield f"It raises no alert, because of the benign rule {id}."
    if old := outdated(group.id, result):
        change = "says something else or has doubled"
        yield harmless(f"It was ruled benign ({old.reason}), but now {change}, and needs a new verdict.")


def hidden_lines(result: Result) -> Iterator[str]:
    """What the result leaves out."""
    if empty := [room for room, messages in (result.rooms or {}).items() if not messages]:
        yield harmless(f"No such room in this range: {some(empty, 10)}.")
    if isinstance(result, Report) and result.filter:
        yield f"The filter left out {counted(result.filter.left_out, 'group')}."
        if result.filter.busiest_rooms_only:
            yield "The messages have expired, so only each group's busiest rooms were searched."
    for hidden in (result.hidden or ()) if isinstance(result, Report) else ():
        what = "all" if hidden.whole else counted(len(hidden.members), "member")
        yield harmless(f"The allowlist hid {what} of {hidden.group}: {some(hidden.members, 10)}")


def passed_over_lines(passed_over: Sequence[PassedOver]) -> list[str]:
    """One for each decision that keeps members out of a verdict."""
    lines = []
    for _, alike in groupby(sorted(passed_over, key=lambda it: it.decision.sequence), lambda it: it.decision.sequence):
        people = list(alike)
        names, why = [each.name for each in people], people[0].decision
        deed = f"left out of the verdict on {why.group}" if why.kind == "exception" else "released"
        lines.append(f"It passes over {', '.join(names)}: {deed} by {why.by} at {moment(why.at)} ({why.reason}).")
    return list(map(harmless, lines))
