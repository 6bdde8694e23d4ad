"""`shoal recover`: goes on from one etcd member and the nodes that are left, after most members have been lost."""

import argparse
import asyncio
import time
from collections.abc import Iterator, Mapping
from pathlib import Path

from shoal.backup.recovered_entries import recovered
from shoal.backup.recovering import Remnant, SurvivingHost
from shoal.cli import options
from shoal.deploy.etcd_recovery import replace_ledger
from shoal.ledger.etcd.restart import Report, Waiting
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import counted, harmless, is_confirmed, moment, note, some, table

MOST_NAMED = 10


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, metavar="FOLDER", help="the folder of this host, which must be stopped")
    parser.add_argument("--yes", action="store_true", help="the lost hosts are stopped, so do not ask")
    lost_at = "a time by which the lost hosts had certainly stopped, so that fewer windows are missing (default: now)"
    parser.add_argument("--lost-at", type=options.epoch, metavar="TIME", help=lost_at)


def run(arguments: argparse.Namespace) -> int:
    asyncio.run((host := SurvivingHost(arguments.folder)).require_no_quorum())
    with host.stopped():
        reports, remnant = asyncio.run(host.require_last_hope()), asyncio.run(host.remnant())
        ledger = remnant.ledger

        def lost_at() -> float:
            now = time.time() if ledger.page.clock is None else ledger.page.clock
            return now if arguments.lost_at is None else float(arguments.lost_at)

        if lost_at() < ledger.written_at and arguments.lost_at is not None:
            raise CommandError(f"the cluster was still running at {moment(ledger.written_at)}, so --lost-at is wrong")
        if lost_at() > time.time() and ledger.page.clock is None:
            raise CommandError("--lost-at is in the future")
        if lost_at() > ledger.written_at + ledger.page.timing.retain_s and arguments.lost_at is None:
            written = f"the ledger was last written at {moment(ledger.written_at)}"
            raise CommandError(f"{written}, which is long ago by this host's clock; check that, and give --lost-at")
        print("\n".join(map(harmless, _plan(host.member.name, reports, remnant, lost_at()))), flush=True)
        if not (arguments.yes or is_confirmed("Are the lost hosts stopped, and is the cluster to go on without them?")):
            raise CommandError("nothing was changed; once the lost hosts are stopped, run this again with --yes")
        asyncio.run(host.require_last_hope())
        new = recovered(ledger, remnant.cluster_id, remnant.survivors, lost_at(), time.time())
        asyncio.run(replace_ledger(host.member, new.entries, new.recovery))
    closes_at = new.recovery.slots[1] * ledger.page.settings.window_s + ledger.page.settings.grace_s
    note(f"Recovered. The next result is version {new.next_version}. Now do this:")
    note(f"1. Start this host: shoal host {arguments.folder}")
    note("2. Rebuild or replace the lost hosts. Records are saved again as soon as two nodes run.")
    note(f"3. After {moment(closes_at)}, run `shoal salvage`, and send its lines again.")
    note("4. Repeat any revocation, erasure, verdict or other change that the ledger lacks.")
    return 0


def _plan(name: str, reports: Mapping[str, Report], remnant: Remnant, lost_at: float) -> Iterator[str]:
    ledger, page = remnant.ledger, remnant.ledger.page
    lost = [member.name for member in ledger.roster.members if member.name not in remnant.survivors]
    slots, window_s, since = ledger.unproven(lost_at), page.settings.window_s, moment(ledger.written_at)
    results = f"results up to version {ledger.head.latest}" if ledger.head.latest else "no result yet"
    yield "What survives"
    yield f"  The ledger of {name}, as of {since}. It has {results}."
    yield f"  {counted(len(remnant.survivors), 'node')}: {some(remnant.survivors, MOST_NAMED) or 'none'}."
    yield "  Every sealed window of which one of them has a copy, and these tokens, which go on working:"
    tokens: list[list[str | int | float]] = [[each.name, each.role, each.by or "-"] for each in ledger.access.tokens]
    yield from (f"    {line}" for line in table(["TOKEN", "ROLE", "ADDED BY"], tokens).splitlines())
    yield "What may be lost"
    yield f"  {counted(len(lost), 'node')}: {some(lost, MOST_NAMED) or 'none'}."
    yield from (f"  The etcd member {other}, which {_state(report)}." for other, report in reports.items())
    span = f"from {moment(slots[0] * window_s)} to {moment((slots[-1] + 1) * window_s)}"
    yield f"  The unsealed windows {span}. They will be listed as missing, and you can salvage what is left."
    yield f"  Any revocation, erasure, verdict or other change after {since}. Those need repeating."
    if remnant.lacks_erasure:
        yield "  WARNING: this host's node has followed an erasure that the ledger lacks. That destroyed the key to the"
        yield "  ledger's verdicts, rules and allowlist, and rewrote some windows. Restoring a backup may lose less."
    yield "What this does"
    yield f"  It makes {name} the only member of a new ledger, and sets the old one aside. The others then join it."
    yield "  Version numbers jump, so that none is used twice. Webhooks are told that the ban list is in doubt."
    yield "  A lost host that comes back sets its data aside, and joins the recovered cluster."
    if page.is_upgrading:
        yield "  It finishes the upgrade, so every host needs this release."


def _state(report: Report) -> str:
    if isinstance(report, Waiting):
        return "has lost its disk" if report.blank or report.failures else "has a ledger that is no newer"
    return "does not answer" if report == "silent" else "runs without a quorum"
