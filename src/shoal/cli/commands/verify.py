"""`shoal verify`: runs the analysis centrally on a result's saved data, and compares."""

import argparse
import asyncio
import contextlib
import errno
import tempfile
from collections.abc import Iterator
from pathlib import Path

from shoal import __version__
from shoal.central.check import Verification, central_run, report_on
from shoal.central.pooling import saved_data
from shoal.cli import options
from shoal.cli.render import print_json
from shoal.client.cluster import Cluster
from shoal.client.results import Which
from shoal.detector.agreement import LEAST_F1, TOLERANCE, Agreement
from shoal.detector.findings import Findings, Group
from shoal.records.workers import Workers
from shoal.refresh.result import Result
from shoal.runtime.children import raise_open_file_limit, scratch_folder
from shoal.runtime.errors import CommandError
from shoal.runtime.signals import stop_on_signals
from shoal.runtime.terminal import counted, harmless, moment, some, table
from shoal.windows.settings import Settings

DISK_GB_A_MILLION = 0.45


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_cluster(parser)
    options.add_version(parser.add_argument, "the version to check (default: latest)")
    options.add_json(parser)
    parser.epilog = f"Exits 0 only if messages and users are equal, {TOLERANCE}."


def run(arguments: argparse.Namespace) -> int:
    stop_on_signals()
    raise_open_file_limit()  # each lane keeps two open
    with _explaining_a_full_disk(), scratch_folder() as folder, Workers(folder) as workers:
        result, settings, lanes = asyncio.run(_fetch(arguments.cluster, options.version_of(arguments), folder))
        central = central_run(result, settings, lanes, workers)
    report = report_on(result, central)
    if arguments.json:
        print_json(report)
    else:
        print(_text(report, result, central.findings))
    return 0 if report.ok else 1


@contextlib.contextmanager
def _explaining_a_full_disk() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT):
            raise
        raise CommandError(
            f"{tempfile.gettempdir()} has no room left. The check needs about {DISK_GB_A_MILLION} GB there for each "
            "million messages, so set TMPDIR to a folder on a larger disk"
        ) from error


async def _fetch(directory: Path, version: Which, folder: Path) -> tuple[Result, Settings, list[list[Path]]]:
    async with Cluster.open(directory) as cluster:
        return await saved_data(cluster, version, folder)


def _text(report: Verification, result: Result, central: Findings) -> str:
    sides = (("cluster", report.result), ("central", report.central))
    rows: list[list[str | int]] = [[name, t.messages, t.users, t.groups, f"{t.fit:.6f}"] for name, t in sides]
    missing = f", {report.missing_windows:,} missing and left out of both runs" if report.missing_windows else ""
    return "\n".join(
        [
            f"Version {report.version}, {moment(report.start)} to {moment(report.end)}: "
            f"{counted(report.sealed_windows, 'sealed window')}{missing}.",
            "",
            table(["", "messages", "users", "groups", "fit"], rows),
            "",
            *_differences(report.agreement, result.groups, central.groups),
            *(harmless(f"Not checked: {each}.") for each in report.not_checked),
            *_conclusion(report),
        ]
    )


def _conclusion(report: Verification) -> list[str]:
    if report.erased and report.erased_messages != 0:
        counts = "may differ by that many"
        if report.erased_messages is not None:
            users = counted(report.erased_users or 0, "user")
            counts = f"must differ by just {counted(report.erased_messages, 'message')} and {users}"
        return [
            f"Erasures have taken {counted(report.erased, 'record')} out of its windows since it was made.",
            f"So the counts {counts}.",
            "Another group may be on one side only if it is a part of those, or a near miss on the other side.",
            f"{'Within' if report.ok else 'OUTSIDE'} that tolerance: {report.agreement.summary}.",
        ]
    if report.release == __version__:
        return [
            f"Tolerance: messages and users are equal, {TOLERANCE}.",
            f"{'Within' if report.ok else 'OUTSIDE'} the tolerance: {report.agreement.summary}.",
        ]
    counts = "are equal" if report.ok else "DIFFER, as they may where ids repeat or names were freed"
    return [
        f"Release {harmless(report.release)} published this version, so its groups are not held to this release's.",
        f"Its windows match their digests, and the counts {counts}.",
    ]


def _differences(agreement: Agreement, ours: list[Group], theirs: list[Group]) -> list[str]:
    def described(group: Group) -> str:
        return harmless(f"{counted(len(group.members), 'member')} saying {some(group.keywords, 4)}")

    return [
        *(f"Only in the cluster's result: {described(ours[place])}" for place in agreement.only_in_result),
        *(f"Only in the central run: {described(theirs[place])}" for place in agreement.only_in_central),
        *(f"Member F1 {p.f1:.3f}: {described(ours[p.result])}" for p in agreement.pairs if p.f1 < LEAST_F1),
    ]
