"""`shoal generate`: the synthetic network, to files with their truth, or live into a cluster."""

import argparse
import os
from dataclasses import fields, replace
from pathlib import Path
from typing import Any

from shoal.cli import options
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import counted, moment, progress
from shoal.traffic.days.chat import DaysOfChat
from shoal.traffic.days.town import DAY, TownPlan
from shoal.traffic.files import write_days, write_files, write_truth
from shoal.traffic.network import Network
from shoal.traffic.scenario import DEFAULT_START, OUTAGES, PRESETS, Scenario
from shoal.traffic.styles import KINDS, PERIOD_S
from shoal.traffic.truth import Truth, truth

NOT_WITH_DAYS = (
    "cluster truth seen_by kinds sizes outages own_times event event_seconds raiders rises relay seconds backfill "
    "report wall_clock"
)
USERS_A_STORYLINE, RELAYS_WITH_DAYS = 200, 8


def relay_range(text: str) -> range:
    first, dash, last = text.partition("-")
    if not first.isdecimal() or (dash and not (last.isdecimal() and int(first) <= int(last))):
        raise argparse.ArgumentTypeError(f"{text!r} is not a relay's number, or a range such as 0-49")
    return range(int(first), int(last or first) + 1)


def kinds(text: str) -> tuple[str, ...]:
    return tuple(text.split(","))


def sizes(text: str) -> tuple[int, ...]:
    return tuple(map(options.positive, text.split(",")))


def second(text: str) -> int:
    return int(options.epoch(text))


def add_arguments(parser: argparse.ArgumentParser) -> None:
    target = parser.add_mutually_exclusive_group(required=True).add_argument
    target("--out", type=Path, metavar="DIR", help="write relay-NNN.jsonl and truth.json here")
    target("--cluster", type=Path, metavar="D", help="send to the cluster whose cluster.json is here")
    target("--truth", type=Path, metavar="FILE", help="write only the truth, making no text")

    add = parser.add_argument_group("the network (each flag overrides the preset)").add_argument
    add("--preset", choices=PRESETS, default="default", help="a ready-made network")
    add("--users", type=options.positive, metavar="N", help=f"default: {Scenario.users}")
    add("--relays", type=options.positive, metavar="N", help=f"default: {Scenario.relays}")
    add("--seen-by", type=float, metavar="SHARE", help=f"the relays that see each user (default: {Scenario.seen_by})")
    add("--rooms", type=options.positive, metavar="N", help="default: one for every 50 users")
    add("--seed", type=int, metavar="N", help="default: 0")
    add("--messages", type=float, metavar="N", help=f"a user's mean in 15 minutes (default: {Scenario.messages})")
    add("--groups", type=int, metavar="N", help="planted groups (default: one for every 100 users, up to 36)")
    add("--kinds", type=kinds, metavar="A,B", help=f"their kinds, taken in turn: {', '.join(KINDS)}")
    add("--sizes", type=sizes, metavar="N,N", help="their sizes, taken in turn")
    add("--decoys", action=argparse.BooleanOptionalAction, help="innocent crowds (default: yes)")
    add("--outages", choices=OUTAGES, help="netsplits, renames and silenced relays (default: usual)")
    add(
        "--own-times",
        action=argparse.BooleanOptionalAction,
        help="each relay stamps its own time on its copies, and a few clocks are wrong (default: no)",
    )
    add("--event", type=second, metavar="EPOCH", help="a live event begins then (default with live-event: --start)")
    add("--event-seconds", type=options.positive, metavar="S", help=f"its length (default: {Scenario.event_seconds})")
    add("--raiders", type=options.positive, metavar="N", help="its great raid's size (default: one for every 20 users)")
    add(
        "--rises",
        type=lambda text: tuple(map(second, text.split(","))),
        metavar="EPOCH,EPOCH",
        help="at each of these times, ordinary chat grows by half of its first rate",
    )

    add(
        "--days",
        type=options.positive,
        metavar="N",
        help=f"instead of a preset, so many days with slow campaigns, by default among {TownPlan.users} users who each "
        f"send {TownPlan.pace} messages a day; needs --out",
    )

    add = parser.add_argument_group("the part to make").add_argument
    add("--relay", type=relay_range, metavar="I[-J]", help="only these relays, J included (default: all)")
    add("--start", type=options.epoch, metavar="EPOCH", help=f"default: {DEFAULT_START}, or the cluster's time")
    add("--seconds", type=options.positive, metavar="S", help="default: the preset's 900, or endless when live")
    add(
        "--workers",
        type=options.positive,
        default=min(8, os.cpu_count() or 1),
        metavar="N",
        help="cores for large files and their truth (default: %(default)s)",
    )

    add = parser.add_argument_group("with --cluster").add_argument
    add("--backfill", type=options.positive, default=0, metavar="S", help="first send the S seconds before the start")
    add("--report", type=Path, metavar="FILE", help="keep counts, acknowledgement times and the backlog here, as JSON")
    add("--wall-clock", action="store_true", help="follow the wall clock without asking for the cluster's status")


def run(arguments: argparse.Namespace) -> int:
    preset = PRESETS[arguments.preset]
    given = {field.name: value for field in fields(Scenario) if (value := getattr(arguments, field.name)) is not None}
    try:
        if arguments.days:
            _print_summary(_write_days(arguments))
            return 0
        scenario = replace(preset.scenario, **given | _event_start(preset.scenario, arguments))
        relays = arguments.relay or range(scenario.relays)
        if arguments.cluster:
            return _feed(Network(scenario), relays, preset.seconds, arguments)
        _write(scenario, relays, arguments.seconds or preset.seconds, arguments)
    except ValueError as error:
        raise CommandError(str(error)) from None
    return 0


def _event_start(preset: Scenario, arguments: argparse.Namespace) -> dict[str, Any]:
    """A preset's event begins with the traffic."""
    if arguments.event is not None:
        return {}
    if preset.event is None:
        if arguments.event_seconds or arguments.raiders:
            raise CommandError("--event-seconds and --raiders need --event, or --preset live-event")
        return {}
    if arguments.start is None and arguments.cluster:
        raise CommandError("give --event or --start, so that every relay knows when the event begins")
    return {} if arguments.start is None else {"event": int(arguments.start)}


def _feed(network: Network, relays: range, replay_s: int, arguments: argparse.Namespace) -> int:
    from shoal.traffic.feeding import FeedOptions, feed_cluster  # files need no HTTP client, which is slow to import

    given = FeedOptions(**{field.name: getattr(arguments, field.name) for field in fields(FeedOptions)})
    report = feed_cluster(network, relays, replay_s, given)
    print(
        f"{moment(report.start)} to {moment(report.end)}: {report.sent:,} sightings sent ({report.late:,} late, "
        f"{report.rejected:,} rejected); acknowledged in {report.ack_s(0.5)} s at the median, "
        f"{report.ack_s(0.99)} s at the 99th percentile and {report.ack_s(1)} s at worst"
    )
    if not report.complete:
        raise CommandError(f"stopped with {report.backlog:,} sightings unacknowledged")
    return int(report.rejected > 0)


def _write(scenario: Scenario, relays: range, seconds: int, arguments: argparse.Namespace) -> None:
    if arguments.backfill or arguments.report or arguments.wall_clock:
        raise CommandError("--backfill, --report and --wall-clock need --cluster")
    start = DEFAULT_START if arguments.start is None else int(arguments.start)
    if arguments.truth:
        facts = truth(Network(scenario), start, start + seconds, arguments.workers)
        write_truth(arguments.truth, facts)
    else:
        with progress("generating", seconds, " s of traffic") as bar:
            facts = write_files(
                scenario, arguments.out, start, seconds, relays=relays, workers=arguments.workers, progress=bar.update
            )
    _print_summary(facts)


def _write_days(arguments: argparse.Namespace) -> Truth:
    odd = [name for name in NOT_WITH_DAYS.split() if getattr(arguments, name)] + ["preset"] * (
        arguments.preset != "default"
    )
    if odd:
        raise CommandError(f"--days takes no --{odd[0].replace('_', '-')}: it writes files to --out, for `shoal send`")
    users = arguments.users or TownPlan.users
    pace = TownPlan.pace if arguments.messages is None else arguments.messages * DAY / PERIOD_S
    plan = TownPlan(users, arguments.days, pace, arguments.rooms or max(TownPlan.rooms, users // 25))
    storylines = -(-users // USERS_A_STORYLINE)
    campaigns = storylines if arguments.groups is None else arguments.groups
    start = DEFAULT_START if arguments.start is None else int(arguments.start)
    chat = DaysOfChat.drawn(plan, arguments.seed or 0, campaigns, storylines * (arguments.decoys is not False), start)
    return write_days(chat, arguments.out, arguments.relays or RELAYS_WITH_DAYS)


def _print_summary(facts: Truth) -> None:
    print(
        f"{moment(facts.start)} to {moment(facts.end)}: {counted(facts.unique_messages, 'message')} from "
        f"{counted(facts.users, 'user')}, with {counted(len(facts.groups), 'planted group')}"
    )
