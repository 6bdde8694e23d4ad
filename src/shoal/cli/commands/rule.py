"""`shoal rule`: adds, lists and removes benign rules, and shows what one has hidden."""

import argparse
from collections.abc import Iterator

import msgspec

from shoal.casework.rules.rule import BenignRule
from shoal.casework.rules.service import AddedRule, NewRule, RuleRecord
from shoal.cli import orders
from shoal.cli.render import print_json
from shoal.runtime.terminal import harmless, moment, some, table


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = orders.add_actions(
        parser,
        add="raise no alert for crowds that post only this link or script, in these rooms",
        list="list the rules, also those that have ended",
        show="list the groups that a rule has hidden",
        remove="end a rule, and show its groups again",
    ).add_argument
    add("--link", dest="links", action="append", default=[], metavar="URL", help="a harmless link; may be repeated")
    add("--script", dest="scripts", action="append", default=[], metavar="TEXT", help="a harmless text; the same")
    add("--like", metavar="GROUP", help="take the links and words of this group")
    add("--rooms", nargs="+", action="extend", default=[], metavar="ROOM", help="where (default: that group's rooms)")


def run(arguments: argparse.Namespace) -> int:
    action, answer = arguments.action, orders.answer_to(arguments, "/v1/rules", NewRule)
    if arguments.json:
        print_json(msgspec.Raw(answer))
    elif action == "add":
        added = msgspec.json.decode(answer, type=AddedRule)
        print(*_described(added), *map(harmless, added.notes or ()), sep="\n")
    elif action == "show":
        record = msgspec.json.decode(answer, type=RuleRecord)
        print(*_described(record), "", _hidden(record), sep="\n")
    else:
        print(_table(msgspec.json.decode(answer, type=list[BenignRule])))
    return 0


def _described(rule: BenignRule) -> Iterator[str]:
    yield orders.heading(rule) + (" (removed)" if rule.is_removed else "")
    parts = {"Links": rule.links, "Script": rule.script, "Also ruled benign": rule.usual_words, "Rooms": rule.rooms}
    yield from (harmless(f"{label}: {' '.join(items)}") for label, items in parts.items() if items)
    if not (rule.script or rule.usual_words):
        yield "It knows no words, so a group with three beside the link escapes it. Give --script or --like for those."


def _hidden(record: RuleRecord) -> str:
    rows: list[list[str | int]] = [
        [each.id, each.size, moment(each.first_seen), moment(each.last_seen), str(each.version)] for each in record.hid
    ]
    return (
        table(["GROUP", "SIZE", "FIRST HIDDEN", "LAST HIDDEN", "VERSION"], rows) if rows else "It has hidden no group."
    )


def _table(rules: list[BenignRule]) -> str:
    def row(rule: BenignRule) -> list[str]:
        until = "removed" if rule.is_removed else moment(rule.until)
        return [rule.id, until, rule.by, some([*rule.links, *rule.script], 5), some(rule.rooms, 3), rule.reason]

    header = ["ID", "UNTIL", "BY", "VOUCHES FOR", "ROOMS", "REASON"]
    return table(header, list(map(row, rules))) if rules else "There is no rule."
