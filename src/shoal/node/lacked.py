"""Names, for status, what a restored cluster has lost for good because its backup lacked it."""

import asyncio
import math
from collections import defaultdict

from shoal.access.audit_parts import Part
from shoal.casework.case_store import CasePointer
from shoal.ledger.interface import Ledger
from shoal.node.snapshot import entries_but_seals, stored_in
from shoal.refresh.archive.entries import Head, Pointer
from shoal.refresh.result import is_long
from shoal.runtime.tasks import Once, or_none
from shoal.runtime.terminal import moment
from shoal.windows.calendar import Page
from shoal.windows.restores import RESTORES, Restore, restores_in
from shoal.windows.seal.seals import Stored
from shoal.windows.store.interface import LOST

READ_EVERY_S = 60.0


class Lacked:
    """The list only shrinks, as things expire or are forgotten, so the ledger is not read again once it is empty."""

    def __init__(self) -> None:
        self._names, self._restores = dict[str, list[str]](), list[Restore]()
        self._read_again_at, self._reading = -math.inf, Once[None, None]()

    async def names(self, ledger: Ledger, head: Head, page: Page) -> dict[str, list[str]]:
        """By the kind of thing."""
        if head.skipped and asyncio.get_running_loop().time() >= self._read_again_at:  # only a restore skips versions
            await or_none(self._reading.run(None, lambda: self._read(ledger)))
        window_s, spans = page.settings.window_s, {each.lacked_slots for each in self._restores if each.lacked_slots}
        retained = sorted((max(first, page.alias_floor), last + 1) for first, last in spans if last >= page.alias_floor)
        times = [f"{moment(first * window_s)} to {moment(stop * window_s)}" for first, stop in retained]
        return ({"windows": times} if times else {}) | self._names

    async def _read(self, ledger: Ledger) -> None:
        entries, names = await entries_but_seals(ledger), defaultdict[str, dict[str, None]](dict)
        for item in await stored_in(entries):
            if any(copy.digest == LOST for copy in item.copies):
                kind, name = _described(item)
                names[kind][name] = None
        self._names = {kind: list(names[kind]) for kind in sorted(names)}
        self._restores = restores_in(entries.get(RESTORES))
        self._read_again_at = asyncio.get_running_loop().time() + READ_EVERY_S if names else math.inf


def _described(item: Stored) -> tuple[str, str]:
    if isinstance(item, CasePointer) and item.is_segment:
        return "decisions about people", "their bans and exceptions are void"
    if isinstance(item, CasePointer) and item.case:
        return "member lists" if item.member_list else "kept cases", item.case.group
    if isinstance(item, Pointer):
        return "long results" if is_long(item.version) else "results", f"version {item.version}"
    if isinstance(item, Part):
        return "audit events", f"{moment(item.first)} to {moment(item.last)}"
    return "group records", "in part"
