"""`shoal surges`: a version's bursts of arrivals."""

import argparse

import msgspec

from shoal.casework.surge_answers import ShownSurge, SurgeList
from shoal.cli import options
from shoal.cli.render import print_json
from shoal.cli.sources import ask
from shoal.runtime.terminal import counted, harmless, moment, some, table

_DID = {"arrivals": "came to", "cohort": "acted alike in", "lone": "sent one lure to many rooms, such as"}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--version", type=options.positive, metavar="N", help="this version (default: the latest)")
    options.add_cluster(parser)
    options.add_json(parser)


def run(arguments: argparse.Namespace) -> int:
    answer = ask(arguments.cluster, "GET", "/v1/surges", {"version": arguments.version} if arguments.version else None)
    if arguments.json:
        print_json(msgspec.Raw(answer))
        return 0
    listed = msgspec.json.decode(answer, type=SurgeList)
    span = f"{moment(listed.start)} to {moment(listed.end)}"
    print(f"Version {listed.version}, {span}: {counted(len(listed.surges), 'surge')}")
    for surge in listed.surges:
        print(f"\n{_described(surge)}")
    if listed.surges:
        print(f"\nA surge may be harmless. To act on one: shoal make --version {listed.version} --surge ID")
    return 0


def _described(surge: ShownSurge) -> str:
    when = f"from {moment(surge.start)} to {moment(surge.end)}"
    lines = [f"{surge.id}: {counted(surge.size, 'account')} {_DID[surge.kind]} {some(surge.rooms, 3)}, {when}"]
    lines += [*(f"- {each}" for each in surge.reasons), f"Members: {some(surge.members, 8)}"]
    lines += [f"Keywords: {some(surge.keywords, 8)}"] * bool(surge.keywords)
    if surge.samples:
        samples = table(["TIME", "USER", "TEXT"], [[moment(it.ts), it.user, it.text[:200]] for it in surge.samples])
    elif surge.samples is msgspec.UNSET:
        samples = "An investigator can read its lines."
    else:
        samples = "Its lines cannot be read." if surge.samples is None else "Those who were sampled said nothing."
    return "\n".join([*map(harmless, lines), samples])
