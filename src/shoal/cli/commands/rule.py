"""`shoal rule`: adds, lists and removes benign rules, and shows what one has hidden."""

import argparse
from collections.abc import Iterator

import msgspec

from shoal.casework.rules.rule import AddedRule, BenignRule, FittingGroup, NewRule, RuleDryRun, RuleRecord
from shoal.cli import orders
from shoal.cli.render import print_json
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import counted, harmless, moment, note, some, table


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = orders.add_actions(
        parser,
        needs_reason=False,
        add="raise no alert for crowds that post only this link or script, in these rooms",
        list="list the rules, also those that have ended",
        show="list the groups that a rule has hidden",
        remove="end a rule, and show its groups again",
    ).add_argument
    add("--link", dest="links", action="append", default=[], metavar="URL", help="a harmless link; may be repeated")
    add("--script", dest="scripts", action="append", default=[], metavar="TEXT", help="a harmless text; the same")
    add("--like", metavar="GROUP", help="take the links and words of this group")
    add("--rooms", nargs="+", action="extend", default=[], metavar="ROOM", help="where (default: that group's rooms)")
    add("--all-rooms", action="store_true", default=None, help="everywhere, as for a friendly raid")
    add("--dry-run", action="store_true", help="show which retained groups it would have hidden, and save nothing")


def run(arguments: argparse.Namespace) -> int:
    action, is_dry = arguments.action, arguments.action == "add" and arguments.dry_run
    if action == "add" and not (is_dry or arguments.reason):
        raise CommandError("a rule needs a --reason, unless this is a --dry-run")
    answer = orders.answer_to(arguments, "/v1/rules" + "/preview" * is_dry, NewRule)
    if arguments.json:
        print_json(msgspec.Raw(answer))
    elif is_dry:
        _print_dry_run(msgspec.json.decode(answer, type=RuleDryRun))
    elif action == "add":
        added = msgspec.json.decode(answer, type=AddedRule)
        print(*_described(added), *map(harmless, added.notes or ()), sep="\n")
    elif action == "show":
        record = msgspec.json.decode(answer, type=RuleRecord)
        print(*_described(record), "", _hidden(record), sep="\n")
    else:
        print(_table(msgspec.json.decode(answer, type=list[BenignRule])))
    return 0


def _print_dry_run(tried: RuleDryRun) -> None:
    def row(group: FittingGroup) -> list[str | int]:
        basis = "messages" if group.is_read else "keywords"
        return [group.id, group.size, moment(group.last_seen), group.verdict or "", basis, some(group.rooms, 3)]

    rows = list(map(row, tried.hidden))
    print(*_vouched(tried.rule), *map(harmless, tried.notes), sep="\n")
    print(f"\nIt would have hidden {len(rows):,} of {counted(tried.tried, 'group')}. Nothing was saved.")
    if rows:
        print(table(["GROUP", "SIZE", "LAST SEEN", "VERDICT", "GOING BY", "ROOMS"], rows))
    if tried.escaping:
        print(f"These fit it, but their messages would have escaped it: {some([it.id for it in tried.escaping], 20)}.")
    for warning in tried.warnings:
        note(f"warning: {warning}")


def _described(rule: BenignRule) -> Iterator[str]:
    yield orders.heading(rule) + (" (removed)" if rule.is_removed else "")
    yield from _vouched(rule)


def _vouched(rule: BenignRule) -> Iterator[str]:
    parts = {"Links": rule.links, "Script": rule.script, "Also ruled benign": rule.usual_words, "Rooms": rule.rooms}
    yield from (harmless(f"{label}: {' '.join(items)}") for label, items in parts.items() if items)
    if rule.all_rooms:
        yield "It holds in all rooms."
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
        rooms = "(all)" if rule.all_rooms else some(rule.rooms, 3)
        return [rule.id, until, rule.by, some([*rule.links, *rule.script], 5), rooms, rule.reason]

    header = ["ID", "UNTIL", "BY", "VOUCHES FOR", "ROOMS", "REASON"]
    return table(header, list(map(row, rules))) if rules else "There is no rule."
