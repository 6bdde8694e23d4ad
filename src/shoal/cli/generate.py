"""`shoal generate`: the synthetic network, to files with their truth."""

import argparse
import os
from dataclasses import fields, replace
from pathlib import Path

from tqdm import tqdm

from shoal.cli.errors import CommandError
from shoal.traffic.files import write_files
from shoal.traffic.scenario import DEFAULT_START, OUTAGES, PRESETS, Scenario


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--out", type=Path, required=True, metavar="DIR")
    parser.add_argument("--preset", choices=PRESETS, default="default")
    for name in ("users", "relays", "seed", "groups", "start", "seconds"):
        parser.add_argument(f"--{name}", type=int)
    parser.add_argument("--outages", choices=OUTAGES)
    parser.add_argument("--workers", type=int, default=min(4, os.cpu_count() or 1))


def run(arguments: argparse.Namespace) -> int:
    preset = PRESETS[arguments.preset]
    given = {field.name: value for field in fields(Scenario) if (value := vars(arguments).get(field.name)) is not None}
    start = DEFAULT_START if arguments.start is None else arguments.start
    seconds = preset.seconds if arguments.seconds is None else arguments.seconds
    try:
        scenario = replace(preset.scenario, **given)
        with tqdm(total=seconds, unit="s", disable=None, delay=1) as bar:
            facts = write_files(scenario, arguments.out, start, seconds, workers=arguments.workers, progress=bar.update)
    except ValueError as error:
        raise CommandError(str(error)) from error
    print(f"{facts.unique_messages:,} messages from {facts.users:,} users, with {len(facts.groups)} planted groups")
    return 0
