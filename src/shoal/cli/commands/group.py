"""`shoal group`: the evidence for one group."""

import argparse
import asyncio
from collections.abc import Iterable, Iterator
from http import HTTPStatus

from shoal.casework.evidence_answer import MOST_WEAKEST, Evidence, Sample
from shoal.casework.made.answers import made_line
from shoal.casework.member_list import Cover
from shoal.casework.report import Report
from shoal.cli import annotations, options, render, sources
from shoal.client.cluster import Cluster, Refused
from shoal.detector.findings import Group
from shoal.runtime.terminal import counted, harmless, moment, note, some, table

MOST_MEMBERS = 20


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("group", metavar="ID", help="the group's id, as `shoal queue` or `shoal groups` shows it")
    sources.add_arguments(parser)
    parser.add_argument("--member", metavar="NAME", help="take the sample messages from this member only")
    parser.add_argument("--full", action="store_true", help=f"list every member, not only {MOST_MEMBERS}")
    options.add_json(parser)


def run(arguments: argparse.Namespace) -> int:
    report, evidence = asyncio.run(_read(arguments))
    if arguments.json:
        render.print_json({"report": report, "evidence": None if isinstance(evidence, str) else evidence})
    else:
        print("\n\n".join(_describe(report, evidence, None if arguments.full else MOST_MEMBERS)))
    return 0


async def _read(arguments: argparse.Namespace) -> tuple[Report, Evidence | str]:
    """With the evidence, or why there is none. The report itself says so if the allowlist hides the group."""
    async with Cluster.open(arguments.cluster) as cluster:
        report = await _report(cluster, arguments)
        if not sources.parameters(arguments):
            arguments.version = report.version  # a newer one may be published meanwhile
        asked = sources.parameters(arguments, group=arguments.group, member=arguments.member)
        try:
            evidence = await cluster.get("/v1/evidence", Evidence, asked) if report.groups else None
        except Refused as refusal:
            if refusal.status == HTTPStatus.FORBIDDEN:
                return report, f"The group's messages are not shown: {refusal.reason}."
            if refusal.status != HTTPStatus.GONE:
                raise
            cases = [each for each in await sources.cases_of(cluster, arguments.group) if each.messages]
            hint = f" `--kept` shows those that were kept of the range to {moment(cases[0].end)}." if cases else ""
            return report, f"The group's messages are no longer retained.{hint}"
        if evidence and arguments.kept and evidence.end != report.end:  # only an earlier case has the member
            cases = await sources.cases_of(cluster, arguments.group)
            if case := next((it for it in cases if (it.version, it.end) == (evidence.version, evidence.end)), None):
                report = await cluster.get("/v1/report", Report, sources.of_case(case))
        return report, evidence or ""


async def _report(cluster: Cluster, arguments: argparse.Namespace) -> Report:
    """A group that the latest version lacks is read from its last version, or else from its kept case."""
    try:
        return await cluster.get("/v1/report", Report, sources.parameters(arguments, group=arguments.group))
    except Refused as refusal:
        if refusal.status != HTTPStatus.NOT_FOUND or sources.parameters(arguments):
            raise
        if version := await sources.last_version_with(cluster, arguments.group):
            arguments.version = version
            return await _report(cluster, arguments)
        if not (cases := (await sources.look_up(cluster, {"group": arguments.group})).cases):
            raise
    arguments.kept = arguments.last_seen = True
    report = await _report(cluster, arguments)
    what = "how it was last seen" if report.end > cases[0].end else "the case that was kept with its verdict"
    note(f"the latest version does not have the group, so this is {what}")
    return report


def _describe(report: Report, evidence: Evidence | str, most_members: int | None) -> Iterator[str]:
    if not report.groups:
        yield from annotations.hidden_lines(report)
        return
    if isinstance(evidence, str):
        yield from (render.describe(report, full=True), evidence)
        return
    (group,) = report.groups
    place = f" in version {report.version}" if report.version else "" if report.made else " in a query"
    score = "" if report.made else f", score {group.score:,.1f}"
    lines = [
        f"{group.id}{place}, {moment(report.start)} to {moment(report.end)}",
        f"{counted(len(group.members), 'member')}{score}, {group.pattern}",
        *([harmless(made_line(report.made))] if report.made else []),
        *(["A conversation is not an accusation."] if group.pattern == "conversation" else []),
        harmless(f"Busiest rooms: {some(group.rooms, 10)}"),
        *render.reason_lines(group),
        *render.outage_lines(report.coverage.outages),
    ]
    lines += annotations.about(group, report, full=most_members is None)
    yield "\n".join([*lines, *annotations.hidden_lines(report), *_notes(evidence, report)])
    yield _keywords(group, evidence)
    yield _samples(each for each in evidence.samples if not each.is_weakest)
    if weakest := [each for each in evidence.samples if each.is_weakest]:
        yield f"The most telling message of each of the members with the least evidence:\n{_samples(weakest)}"
    yield _members(evidence, annotations.cover(group, report), most_members)


def _notes(evidence: Evidence, report: Report) -> Iterator[str]:
    if evidence.start > report.start:
        yield (
            f"PARTIAL: the messages before {moment(evidence.start)} have expired, so the evidence below is only from"
            " the rest of the range. It may lack what the group was reported for."
        )
    yield f"The members wrote {counted(evidence.messages, 'message')}, {evidence.with_keywords:,} with the keywords."
    if evidence.missing:
        own = sum(bool(window.members) for window in evidence.missing)
        yield f"MISSING: {counted(len(evidence.missing), 'window')}, {own:,} of them in its members' lanes."
    if carriers := [each.relay for each in evidence.silent if each.carries_members]:
        yield harmless(f"Relays that carry its members were silent for a time: {some(carriers, 10)}.")
    if evidence.renamed:
        yield f"{counted(evidence.renamed, 'member')} also spoke under other names, as after a netsplit."
    if shared := [f"{members:,} share tag {number}" for number, members in evidence.members_by_tag()]:
        listed = ", ".join(shared[:5]) + (", and so on" if shared[5:] else "")
        yield f"Of the members, {listed}. An investigator can read the tags in their messages."


def _keywords(group: Group, evidence: Evidence) -> str:
    others = {rate.keyword: f"{rate.background:.3%}" for rate in group.rates}
    rows: list[list[str | int]] = [
        [k.keyword, k.messages, k.members, f"{k.messages / max(evidence.messages, 1):.1%}", others.get(k.keyword, "-")]
        for k in evidence.keywords
    ]
    header = ["KEYWORD", "MESSAGES", "MEMBERS", "MEMBERS' RATE", "EVERYONE ELSE'S"]
    return table(header, rows) if rows else "The group has no keywords of its own."


def _samples(samples: Iterable[Sample]) -> str:
    rows = [
        [
            moment(each.ts),
            each.user if (shown := each.nick or each.name) == each.user else f"{each.user} (as {shown})",
            some([each.room], 1),
            some(each.relays, 3) or "not known",
            each.text if len(each.text) <= 200 else each.text[:197] + "...",
        ]
        for each in samples
    ]
    return table(["TIME", "USER", "ROOM", "RELAYS", "TEXT"], rows)


def _members(evidence: Evidence, cover: Cover | None, most: int | None) -> str:
    """The strongest first. A list that is too long loses its middle, so that the weakest are always in it."""
    members, ruled = evidence.members, set(cover.ruled if cover else ())
    if most and len(members) > most:
        members = [*members[: most - MOST_WEAKEST], *members[-MOST_WEAKEST:]]
    rows: list[list[str | int]] = [
        [m.name, m.messages, m.with_keywords, m.in_bursts, some(m.keywords, 5), some(m.other_names, 5)] for m in members
    ]
    if cover:
        rows = [[*row, "yes" if m.name in ruled else "no"] for row, m in zip(rows, members, strict=True)]
    header = ["MEMBER", "MESSAGES", "WITH KEYWORDS", "IN BURSTS", "KEYWORDS USED", "OTHER NAMES"]
    listing, rest = table([*header, "RULED ON"] if cover else header, rows), len(evidence.members) - len(rows)
    ending = f"\n... and {rest:,} more; --full lists them. The last {MOST_WEAKEST} above have the least evidence."
    return listing + ending if rest else listing
