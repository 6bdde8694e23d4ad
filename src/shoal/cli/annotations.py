"""The words for what is known about a result's groups beyond the result: their past, verdicts and the allowlist."""

from collections.abc import Iterator

from shoal.casework.decisions import Ruling
from shoal.casework.report import Report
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


def verdict(group: str, result: Result) -> str:
    standing = ruling(group, result)
    return (standing and standing.verdict) or ("was benign" if outdated(group, result) else "")


def about(group: str, result: Result) -> Iterator[str]:
    if track := result.tracking.get(group):
        yield f"{track.status.capitalize()}; first seen in the range that ends at {moment(track.first_seen)}."
        earlier = f"version {track.compared_with}" if track.compared_with else "its verdict"
        for verb, names in (("joined", track.joined), ("left", track.left)):
            if names:
                yield harmless(f"{len(names):,} {verb} since {earlier}: {some(names, 10)}")
    if standing := ruling(group, result):
        yield harmless(f"Verdict: {standing.verdict} ({standing.reason})")
    if old := outdated(group, result):
        change = "says something else or has doubled"
        yield harmless(f"It was ruled benign ({old.reason}), but now {change}, and needs a new verdict.")


def hidden_lines(result: Result) -> Iterator[str]:
    """What the result leaves out."""
    if empty := [room for room, messages in (result.rooms or {}).items() if not messages]:
        yield harmless(f"No such room in this range: {some(empty, 10)}. Names are exact, with their case and any #.")
    if isinstance(result, Report) and result.filter:
        yield f"The filter left out {counted(result.filter.left_out, 'group')}."
        if result.filter.busiest_rooms_only:
            yield "The messages have expired, so only each group's busiest rooms were searched."
    for hidden in (result.hidden or ()) if isinstance(result, Report) else ():
        what = "all" if hidden.whole else counted(len(hidden.members), "member")
        yield harmless(f"The allowlist hid {what} of {hidden.group}: {some(hidden.members, 10)}")
