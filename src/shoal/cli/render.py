"""Results, for people and for programs."""

import argparse
import math
import re
import sys
import textwrap
from collections.abc import Iterable, Iterator

import msgspec

from shoal.casework.made.answers import made_line
from shoal.casework.report import Report
from shoal.cli import annotations, options
from shoal.detector.findings import Capped, Group, Rejected
from shoal.records.keywords import keyword_hash
from shoal.records.typed_terms import typed_keywords
from shoal.refresh.result import Coverage, Result
from shoal.runtime.terminal import counted, harmless, moment, some, table
from shoal.windows.outage import Outage

CAPPED_SHOWN = 3
# JSON leaves DEL and the C1 controls as they are, and terminals obey them.
_RAW_CONTROLS = re.compile(rb"\x7f|\xc2[\x80-\x9f]")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_json(parser)
    parser.add_argument("--full", action="store_true", help="list every member, keyword, room and reason of each group")
    parser.add_argument(
        "--why-not",
        nargs="?",
        const="",
        metavar="WORD",
        help="list the candidates that were taken for crowds, and why; with WORD, those with that keyword or room",
    )


def print_json(value: object) -> None:
    """A Raw value is printed as the cluster sent it."""
    encoded = _RAW_CONTROLS.sub(lambda match: b"\\u%04x" % match[0][-1], msgspec.json.encode(value))
    sys.stdout.flush()
    sys.stdout.buffer.write(encoded + b"\n")
    sys.stdout.buffer.flush()


def print_result(encoded: bytes, arguments: argparse.Namespace) -> None:
    if arguments.json:
        print_json(msgspec.Raw(encoded))
    elif arguments.why_not is not None:
        print(_why_not(msgspec.json.decode(encoded, type=Report), arguments.why_not))
    else:
        print(describe(msgspec.json.decode(encoded, type=Report), full=arguments.full))


def _why_not(result: Result, word: str) -> str:
    asked = set(map(keyword_hash, typed_keywords(word)))

    def is_meant(one: Group | Rejected) -> bool:
        return not word or word in one.rooms or not asked.isdisjoint(map(keyword_hash, one.keywords))

    paragraphs = [f"{group.id} has it, and is reported." for group in result.groups if word and is_meant(group)]
    for number, one in (each for each in enumerate(result.rejected, 1) if is_meant(each[1])):
        words = some(one.keywords, 8) or "no keywords"
        title = f"{number}. {counted(one.size, 'account')} in {some(one.rooms, 3)}: {words}"
        paragraphs.append("\n".join([harmless(title), *(f"  {line}" for line in reason_lines(one))]))
    nothing = (
        "No rejected candidate that the result keeps has it." if word else "The result keeps no rejected candidate."
    )
    return "\n\n".join([headline(result), *(paragraphs or [nothing])])


def reason_lines(one: Group | Rejected) -> list[str]:
    if one.probability is None:
        return ["Why:", *(f"- {reason}" for reason in one.reasons)] if one.reasons else []
    why = "Why" if isinstance(one, Group) else "Why not"
    chance = min(max(one.probability, 0.01), 0.99)
    return [f"{chance:.0%} likely to be a campaign. {why}:", *(f"- {reason}" for reason in one.reasons)]


def describe(result: Result, *, full: bool = False) -> str:
    if result.failure and not result.messages:
        return f"{headline(result)}\n\n{_failure(result)}"
    if not result.groups:
        body = "No coordinated groups." if result.messages else "No data: no message of this range was read."
    elif full:
        body = "\n\n".join(_in_full(group, result) for group in result.groups)
    else:
        body = _groups_table(result)
    if result.failure:
        body = f"{_failure(result)} This is what its last version found.\n\n{body}"
    notes = [*annotations.hidden_lines(result), *_capped_lines(result.capped, full), *coverage_lines(result.coverage)]
    notes += (each.reason for each in result.skipped)
    if result.surges:
        body += f"\n\nSurges, which may be harmless:\n{_surges_table(result, full)}"
    if result.interim:
        notes.append("This is an interim version. It will not be reissued, and is kept for an hour.")
    if result.long and result.long.shortened:
        notes.append("The range is shorter than the long horizon, because a node has no memory for more.")
    return "\n".join([headline(result), "", body, "", *notes])


def _surges_table(result: Result, full: bool) -> str:
    rows: list[list[str | int]] = [
        [it.id, it.kind, it.size, moment(it.start), some(it.rooms, 2), some(it.members, it.size if full else 3)]
        for it in result.surges
    ]
    return table(["SURGE", "KIND", "SIZE", "FROM", "ROOMS", "MEMBERS"], rows)


def _capped_lines(capped: Capped, full: bool) -> Iterator[str]:
    if not capped.users:
        return
    left_out = f"; {counted(capped.left_out, 'message')} counted but not analysed" if capped.left_out else ""
    yield f"Capped: {counted(capped.users, 'loud user')}{left_out}."
    for one in capped.loudest[: None if full else CAPPED_SHOWN]:
        cut = f", {one.shortened:,} cut short" if one.shortened else ""
        yield harmless(f"  {one.user}: {one.analyzed:,} of {counted(one.messages, 'message')} analysed{cut}")


def _failure(result: Result) -> str:
    return harmless(f"FAILED: this range could not be analysed ({result.failure}).")


def outage_lines(outages: Iterable[Outage]) -> Iterator[str]:
    return (f"The cluster was DOWN from {moment(each.start)} to {moment(each.end)}." for each in outages)


def headline(result: Result) -> str:
    if result.made:
        return harmless(f"{moment(result.start)} to {moment(result.end)}. {made_line(result.made)}")
    if result.groups and not result.messages and not result.coverage.window_count:  # as a group's row has it
        return f"{moment(result.start)} to {moment(result.end)}: {counted(len(result.groups), 'group')}"
    version = "" if result.version is None else f"{'Long result' if result.long else 'Version'} {result.version}, "
    return (
        f"{version}{moment(result.start)} to {moment(result.end)}: {counted(len(result.groups), 'group')} "
        f"in {counted(result.messages, 'message')} from {counted(result.users, 'user')} (fit {result.fit:.4f})"
    )


def coverage_lines(coverage: Coverage) -> Iterator[str]:
    yield f"Coverage: {coverage.sealed:,} of {counted(coverage.window_count, 'window')} sealed."
    yield from (f"  {line}" for line in outage_lines(coverage.outages))
    if late := sum(window.records for window in coverage.open_windows):
        yield f"  {counted(late, 'late record')} read from windows that are still open."
    missing = coverage.missing
    for start in sorted({start for _, start in missing}):
        lanes = [str(lane) for lane, its_start in missing if its_start == start]
        yield f"  MISSING at {moment(start)}: lanes {some(lanes, 16)}"
    if silent := list(coverage.silences):
        yield harmless(f"  {counted(len(silent), 'relay')} silent in at least one slot: {some(silent, 10)}")
    yield from map(harmless, _delivery_lines(coverage))
    if coverage.relays_capped:
        yield "  Too many relays were named to list them all. Their messages are counted."
    for relay, errors in coverage.wrong_clocks.items():
        worst = max(errors, key=abs)
        yield harmless(f"  The clock of relay {relay} is {abs(worst):,} s {'fast' if worst > 0 else 'slow'}.")
    if joined := coverage.doubts.joined:
        yield f"  {counted(joined, 'message')} took in a cut or restyled text, which may have been an edit."
    if repeated := coverage.doubts.repeated:
        yield f"  {counted(repeated, 'message')} came from one relay at two times, and counted once."
    if coverage.alias_gaps:
        gaps = counted(len(coverage.alias_gaps), "earlier window")
        yield f"  {gaps} could not be read, and may hold aliases or earlier copies."


def _delivery_lines(coverage: Coverage) -> Iterator[str]:
    complete, behind, unknown = map(coverage.relays_that_are, ("complete", "behind", "unknown"))
    if coverage.delivery:
        yield f"  Relays delivered: {len(complete):,} complete, {len(behind):,} behind, {len(unknown):,} unknown."
    if behind:
        worst_first = sorted(behind, key=lambda each: -each.lacking_s)
        lacking = [f"{each.relay} ({math.ceil(each.lacking_s):,} s)" for each in worst_first]
        yield f"  Behind, so this may lack some of their records: {some(lacking, 10)}"
    if coverage.over_quota:
        most_first = sorted((each for each in coverage.delivery if each.over_quota), key=lambda each: -each.over_quota)
        whose = f": {some([f'{each.relay} ({each.over_quota:,})' for each in most_first], 10)}" if most_first else "."
        yield f"  {counted(coverage.over_quota, 'line')} REJECTED for want of room{whose}"
    if unknown and (complete or behind):
        yield f"  No sender has said how far these have come: {some([each.relay for each in unknown], 10)}"


def _groups_table(result: Result) -> str:
    """A column that would be empty is left out."""
    rows: list[list[str | int | float]] = [
        [
            group.id,
            group.score,
            len(group.members),
            annotations.history(group.id, result),
            annotations.verdict(group, result),
            some(group.keywords, 5),
            some(group.rooms, 2),
            some(group.members, 3),
        ]
        for group in result.groups
    ]
    header = ["GROUP", "SCORE", "SIZE", "HISTORY", "VERDICT", "KEYWORDS", "ROOMS", "MEMBERS"]
    used = [column for column in range(len(header)) if any(row[column] != "" for row in rows)]
    return table([header[column] for column in used], [[row[column] for column in used] for row in rows])


def _in_full(group: Group, result: Result) -> str:
    other_names = result.other_names
    members = [
        f"{name} (also {', '.join(other_names[name])})" if name in other_names else name for name in group.members
    ]
    lines = [f"{group.id}: {counted(len(members), 'member')}, score {group.score:,.2f}"]
    lines += (f"  {line}" for line in [*reason_lines(group), *annotations.about(group, result, full=True)])
    for label, items in (("keywords", group.keywords), ("rooms", group.rooms), ("members", members)):
        lines += textwrap.wrap(
            harmless(", ".join(items)),
            width=120,
            initial_indent=f"  {label:<10}",
            subsequent_indent=" " * 12,
            break_long_words=False,
            break_on_hyphens=False,
        )
    return "\n".join(lines)
