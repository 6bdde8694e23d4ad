"""A report as CSV or GraphML. Both spell out control characters, so only ids can always be had back exactly."""

import csv
import io
import json
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import UTC, datetime
from xml.etree import ElementTree

import msgspec

from shoal.casework.report import Report
from shoal.detector.findings import Group
from shoal.records.record import fold
from shoal.runtime.visible import harmless

Facts = Mapping[str, str | int | float]

_GRAPHML_TYPES = {str: "string", int: "long", float: "double"}
_FORMULA_STARTS = ("=", "+", "-", "@")
_NO_GROUP = Group(members=[], keywords=[], rooms=[], score=0.0)


def as_csv(report: Report) -> bytes:
    """A row for each member of each group, with the verdict only if they were ruled on.

    With no group there is one row, for the version and its coverage.
    """
    whole = {**_of_report(report), **_unfinished(report)}
    columns = ["group", "member", "other_names", *_of_group(report, _NO_GROUP), *_of_report(report), "ruled", *whole]
    columns.append("ids")

    def rows() -> Iterator[Facts]:
        for group in report.groups:
            shared, standings = _cells({**_of_group(report, group), **whole}), _standings(report, group)
            yield from (shared | _cells({**_of_member(report, name), **standings[name]}) for name in group.members)

    return _written(columns, rows() if report.groups else [_cells(whole)])


def as_table(columns: Iterable[str], rows: Iterable[Facts]) -> bytes:
    return _written(columns, map(_cells, rows))


def _written(columns: Iterable[str], cells: Iterable[Facts]) -> bytes:
    writer = csv.DictWriter(text := io.StringIO(), list(dict.fromkeys(columns)), quoting=csv.QUOTE_NONNUMERIC)
    writer.writeheader()
    writer.writerows(cells)
    return text.getvalue().encode()


def _cells(facts: Facts) -> dict[str, str | int | float]:
    return {column: _inert(value) if isinstance(value, str) else value for column, value in facts.items()}


def _inert(text: str) -> str:
    """A spreadsheet takes whatever follows an apostrophe as text. A leading one is doubled, so one can be cut off."""
    return "'" * (text.startswith("'") or fold(text).lstrip().startswith(_FORMULA_STARTS)) + harmless(text)


def ids_cell(ids: Sequence[str]) -> str:
    """One id as it is. Several, or one that would be spelt out or be taken for several, are a JSON list."""
    is_plain = harmless(text := "".join(ids)) == text and not (ids[1:] or text.startswith('["'))
    return text if is_plain else json.dumps(ids, separators=(",", ":"))


def as_graphml(report: Report) -> bytes:
    """Groups and people are nodes, with an edge for each membership, which has the verdict if it is on that member.

    The graph carries the version and coverage.
    """
    graph, keys = ElementTree.Element("graph", edgedefault="undirected"), dict[str, ElementTree.Element]()

    def describe(element: ElementTree.Element, facts: Facts) -> None:
        for name, value in facts.items():
            if (key := f"{element.tag}_{name}") not in keys:
                declared = {"id": key, "for": element.tag, "attr.name": name, "attr.type": _GRAPHML_TYPES[type(value)]}
                keys[key] = ElementTree.Element("key", declared)
            ElementTree.SubElement(element, "data", key=key).text = harmless(str(value))

    coverage = msgspec.json.encode(report.coverage).decode()
    describe(graph, {**_of_report(report), **_unfinished(report), "coverage": coverage})
    names = sorted({name for group in report.groups for name in group.members})
    people = {name: f"u{number}" for number, name in enumerate(names)}
    for name, node in people.items():
        facts = {"kind": "user", "label": name, **_of_member(report, name)}
        describe(ElementTree.SubElement(graph, "node", id=node), facts)
    for group in report.groups:
        facts = {"kind": "group", "label": group.id, **_of_group(report, group)}
        describe(ElementTree.SubElement(graph, "node", id=group.id), facts)
        for name, standing in _standings(report, group).items():
            describe(ElementTree.SubElement(graph, "edge", source=group.id, target=people[name]), standing)
    root = ElementTree.Element("graphml", xmlns="http://graphml.graphdrawing.org/xmlns")
    root.extend([*keys.values(), graph])
    return bytes(ElementTree.tostring(root, encoding="utf-8", xml_declaration=True))


def _of_member(report: Report, name: str) -> Facts:
    return {"member": name, "other_names": " ".join(report.other_names.get(name, ()))}


def _standings(report: Report, group: Group) -> dict[str, Facts]:
    """Whether each member was ruled on, the verdict and its reason if they were, and the ids that it is on."""
    cover, whole, ids = report.cover_of(group), _of_group(report, group), (report.ids or {}).get(group.id, {})

    def standing(member: str, ruled: str) -> Facts:
        facts = {fact: whole[fact] if ruled == "yes" else "" for fact in ("verdict", "reason")}
        return {"ruled": ruled, **facts, "ids": ids_cell(ids.get(member) or report.ids_of(member))}

    return {member: standing(member, ruled) for member, ruled in cover.by_member.items()}


def _of_group(report: Report, group: Group) -> Facts:
    track, ruling = report.tracking.get(group.id), (report.verdicts or {}).get(group.id)
    return {
        "group": group.id,
        "score": float(group.score),
        "size": len(group.members),
        "pattern": group.pattern,
        "status": track.status if track else "",
        "keywords": " ".join(group.keywords),
        "rooms": " ".join(group.rooms),
        "verdict": (ruling and ruling.verdict) or "",
        "reason": ruling.reason if ruling else "",
    }


def _of_report(report: Report) -> Facts:
    missing = len(report.coverage.missing)
    return {
        "version": "query" if report.version is None else report.version,
        "from": _utc(report.start),
        "to": _utc(report.end),
        "read_through": _utc(report.read_through),
        "windows_sealed": report.coverage.sealed,
        "windows_missing": missing,
        "failure": report.failure or "",
        "relays_silent": len(report.coverage.silences),
        "users_hidden": len({name for hidden in report.hidden or () for name in hidden.members}),
        "query_rooms": " ".join(report.rooms or ()),
        "filter": msgspec.json.encode(report.filter).decode() if report.filter else "",
        "windows_down": report.coverage.down,
        "alias_gaps": len(report.coverage.alias_gaps),
        "outages": " ".join(f"{_utc(each.start)}/{_utc(each.end)}" for each in report.coverage.outages),
    }


def _unfinished(report: Report) -> Facts:
    return {
        "relays_behind": sum(each.state == "behind" for each in report.coverage.delivery),
        "interim": "yes" if report.interim else "no",
        "lines_over_quota": report.coverage.over_quota,
        "skipped": " ".join(each.bound for each in report.skipped),
    }


def _utc(epoch: int) -> str:
    return f"{datetime.fromtimestamp(epoch, UTC):%Y-%m-%dT%H:%M:%SZ}"
