"""`shoal feeds`: lists the logs and listeners that relays' coverage waits for, or ends some."""

import argparse

import msgspec

from shoal.cli import options
from shoal.cli.render import print_json
from shoal.cli.sources import ask
from shoal.records.watermark import NEVER, Watermark, Watermarks, WatermarksTaken
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import moment, note, table


class Feed(msgspec.Struct, frozen=True, order=True):
    relay: str
    source: str
    watermark: float


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("relay", nargs="?", metavar="RELAY", help="only this relay's")
    end = "stop waiting for these sources of the relay, which will have no more lines"
    parser.add_argument("--end", nargs="+", default=[], metavar="SOURCE", help=end)
    options.add_cluster(parser)
    options.add_json(parser)


def run(arguments: argparse.Namespace) -> int:
    def post(watermarks: list[Watermark]) -> list[Feed]:
        answer = ask(arguments.cluster, "POST", "/v1/watermarks", json=Watermarks(watermarks, wants_gaps=True))
        gaps = msgspec.json.decode(answer, type=WatermarksTaken).gaps
        awaited = (gap for gap in gaps if gap.source and gap.before == NEVER and arguments.relay in (None, gap.relay))
        return sorted(Feed(gap.relay, gap.source, max(gap.since, gap.watermark)) for gap in awaited)

    if arguments.end and not arguments.relay:
        raise CommandError("name the relay before --end")
    feeds = post([])
    if unknown := sorted({*arguments.end} - {each.source for each in feeds}):
        raise CommandError(f"relay {arguments.relay} waits for no source {unknown[0]}; `shoal feeds` lists them")
    if ending := [each for each in feeds if each.source in arguments.end]:
        feeds = post([Watermark(each.relay, each.watermark, each.watermark, each.source, True) for each in ending])
        note("Ended. A source counts again if its feed sends a later line.")
    if arguments.json:
        print_json(feeds)
    else:
        rows = [[each.relay, each.source, moment(each.watermark)] for each in feeds]
        print(table(["RELAY", "SOURCE", "DELIVERED TO"], rows) if rows else "No feed is awaited.")
    return 0
