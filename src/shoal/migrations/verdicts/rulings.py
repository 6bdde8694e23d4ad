"""The ledger's entries in which releases up to 0.6.0 kept each group's last rulings, and their unsent events."""

from collections.abc import Iterable, Mapping
from typing import Literal

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from shoal.casework.basis import Basis
from shoal.casework.decisions import MOST_RULINGS, Ruling, Verdicts
from shoal.casework.events.log import Logged, LoggedKind
from shoal.ledger.interface import Entry, Ledger
from shoal.refresh.archive.restored import SameGroups
from shoal.windows.erasures import Erased

VERDICTS, BASES, UNFILED = "verdict/", "basis/", "unfiled/"


class StoredRulings(msgspec.Struct):
    """`sequence` is that of the group's last event. `calls` are the keys of the last calls that changed it."""

    group: str
    rulings: list[Ruling]
    format: Literal[1] = 1
    sequence: int | UnsetType = UNSET
    calls: list[str] | UnsetType = UNSET


class _LaterBasis(msgspec.Struct):
    """Found afterwards for the ruling that was given `at` this time."""

    at: int
    basis: Basis


class VerdictChange(msgspec.Struct):
    """What the event log kept when a `ruling` was given or withdrawn. `other_ids` are the group's stop-gaps."""

    sequence: int
    ruling: Ruling
    overruled: Ruling | None
    by: str
    at: int
    other_ids: list[str]

    def logged(self, kind: LoggedKind, group: str) -> Logged:
        return Logged(f"{group}/verdict/{self.sequence}", kind, group, msgspec.Raw(msgspec.json.encode(self)))


decode_rulings = msgspec.json.Decoder(StoredRulings).decode


def change_in(event: Logged) -> VerdictChange | None:
    """None unless an earlier release logged it, and for a verdict."""
    is_earlier = event.kind.startswith("verdict.") and "ruling" in msgspec.json.decode(event.content)
    return msgspec.json.decode(event.content, type=VerdictChange) if is_earlier else None


def event_without(event: Logged, erased: Erased) -> Logged:
    if not (old := change_in(event)):
        return event
    new = replace(old, ruling=old.ruling.without(erased), overruled=old.overruled and old.overruled.without(erased))
    return replace(event, content=msgspec.Raw(msgspec.json.encode(new)))


async def read_entries(ledger: Ledger) -> dict[str, Entry]:
    return await ledger.scan(VERDICTS, VERDICTS + "~") | await ledger.scan(BASES, BASES + "~")


def stored_under(ids: Iterable[str], entries: Mapping[str, Entry]) -> list[StoredRulings]:
    return [decode_rulings(entries[VERDICTS + id].value) for id in ids if VERDICTS + id in entries]


def merged(group: str, same: SameGroups, entries: Mapping[str, Entry]) -> Verdicts:
    """One past from those of a group's ids, with the newest standing verdict last."""
    ids, rulings = same.ids_of(group), list[Ruling]()
    pasts = [each.rulings for each in stored_under(ids, entries)]
    for past in sorted(pasts, key=lambda past: (bool(past[-1].verdict), (past[-1].restored or past[-1]).at, len(past))):
        rulings = [ruling for ruling in rulings if ruling not in past] + past
    found = (msgspec.json.decode(entries[BASES + id].value, type=_LaterBasis) for id in ids if BASES + id in entries)
    bases = {each.at: each.basis for each in found}
    rulings = [_with_later(each, bases.get(each.at)) for each in rulings]
    revision = sum(entries[VERDICTS + id].revision for id in ids if VERDICTS + id in entries)
    return Verdicts(group, rulings[-MOST_RULINGS:], revision=revision, current_id=same.current(group))


def _with_later(ruling: Ruling, basis: Basis | None) -> Ruling:
    """With a basis that was found afterwards, if it has none or that one only adds links."""
    is_its = basis and ruling.verdict and (not ruling.basis or ruling.basis == replace(basis, also_links=UNSET))
    return replace(ruling, basis=basis) if is_its else ruling
