"""`shoal demo`: the whole job on this machine, from generated traffic to groups."""

import argparse
import contextlib
import time
from collections.abc import Callable, Iterator
from functools import partial

from shoal.central.run import central_result
from shoal.cli import options, render
from shoal.cli.commands.up import watch
from shoal.client.rejects import Rejects
from shoal.client.sender import CHUNK_BYTES, send_chunks
from shoal.deploy.local import cluster as local
from shoal.deploy.local.replay import drive, whole_result
from shoal.detector.agreement import compare
from shoal.records.readers.files import chunks
from shoal.refresh.result import Result
from shoal.runtime.errors import CommandError
from shoal.runtime.signals import Stopped, stop_on_signals
from shoal.runtime.terminal import counted, progress, some, table
from shoal.traffic.files import relay_file, write_files
from shoal.traffic.scenario import DEFAULT_START, Scenario
from shoal.traffic.score import LEAST_F1, score
from shoal.traffic.truth import Truth

NODES = 6
USERS = 10_000

say: Callable[[str], None] = partial(print, flush=True)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--keep", action="store_true", help="leave the cluster up for the console, until Ctrl-C")
    parser.add_argument("--nodes", type=options.node_count, default=NODES, metavar="N", help=f"default: {NODES}")
    parser.add_argument("--users", type=options.positive, default=USERS, metavar="N", help=f"default: {USERS}")
    parser.add_argument("--seed", type=int, default=0, metavar="N", help="which network to generate (default: 0)")


def run(arguments: argparse.Namespace) -> int:
    stop_on_signals()
    try:
        scenario = Scenario(users=arguments.users, seed=arguments.seed)
    except ValueError as error:
        raise CommandError(str(error)) from None
    with contextlib.ExitStack() as stack:
        with _step(f"Starting {counted(arguments.nodes, 'node')}, each a process with its own disk"):
            cluster = stack.enter_context(local.temporary(arguments.nodes, clock=float(DEFAULT_START)))
        agrees = _demonstrate(cluster, scenario)
        if arguments.keep:
            _keep(cluster)
    return int(not agrees)


def _demonstrate(cluster: local.LocalCluster, scenario: Scenario) -> bool:
    """Says whether the cluster's result matched the central run's."""
    folder = cluster.directory / "traffic"
    paths = [str(relay_file(folder, relay)) for relay in range(scenario.relays)]
    with (
        _step(f"Generating 15 minutes of chat by {scenario.users:,} users, as {scenario.relays} relays see it"),
        progress("generating", cluster.settings.horizon_s, " s") as bar,
    ):
        truth = write_files(scenario, folder, progress=bar.update)
    with _step(f"Sending every relay's copies of {truth.unique_messages:,} messages"):
        every_chunk = (chunk for path in paths for chunk in chunks(path, CHUNK_BYTES))
        drive(cluster, partial(send_chunks, chunks=every_chunk, complete_to=truth.end))
    with _step("Ending the period: the nodes seal their windows, merge their summaries and publish"):
        result = drive(cluster, partial(whole_result, settings=cluster.settings, start=truth.start, end=truth.end))
    with _step("Pooling the same traffic for a central run"), progress("pooling", unit="B") as bar:
        central = central_result(paths, Rejects().report, bar.update)

    say(f"\n{render.headline(result)}\n\n{_beside_planted(result, truth)}\n")
    say("\n".join(render.coverage_lines(result.coverage)))
    say(f"Counted: {result.messages:,} of the {truth.unique_messages:,} messages that were generated.")
    agreement = compare(result.groups, result.fit, central.groups, central.fit)
    agrees = agreement.agrees and result.messages == central.messages
    say(f"Central run: {'MATCH' if agrees else 'NO MATCH'}. {agreement.summary}.")
    return agrees


@contextlib.contextmanager
def _step(doing: str) -> Iterator[None]:
    say(f"{doing} ...")
    started = time.monotonic()
    yield
    say(f"    {time.monotonic() - started:.1f} s")


def _beside_planted(result: Result, truth: Truth) -> str:
    scored = score(truth, [group.members for group in result.groups])
    rows: list[list[str | int | float]] = []
    for match in sorted(scored.matches, key=lambda match: (match.planted.kind, -len(match.planted.members))):
        row: list[str | int | float] = [match.planted.kind, len(match.planted.members), match.planted.difficulty]
        if match.reported is None or match.f1 < LEAST_F1:
            rows.append([*row, "not found", "", "", ""])
        else:
            group = result.groups[match.reported]
            rows.append([*row, group.id, len(group.members), match.f1, some(group.keywords, 4)])
    found = sum(match.f1 >= LEAST_F1 for match in scored.matches)
    for false in scored.false_groups:
        group = result.groups[false.reported]
        rows.append(["not planted", "", "", group.id, false.size, "", some(group.keywords, 4)])
    return (
        table(["PLANTED", "SIZE", "LEVEL", "FOUND", "SIZE", "MEMBER F1", "KEYWORDS"], rows)
        + f"\n\nFound: {found} of {counted(len(scored.matches), 'planted group')}, "
        f"with {counted(len(scored.false_groups), 'false group')}."
    )


def _keep(cluster: local.LocalCluster) -> None:
    with contextlib.suppress(Stopped):
        say(f"\nConsole: {cluster.urls[0]}/#token={cluster.tokens['analyst']}")
        say(f"As an admin, who may also search: {cluster.urls[0]}/#/search?token={cluster.tokens['admin']}")
        say(f"Also try: shoal groups --cluster {cluster.directory} --full")
        say("Ctrl-C stops the cluster and removes its data.")
        watch(cluster)
