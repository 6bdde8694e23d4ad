"""Decides once, for each version, which groups the rules hide, and keeps that for as long as the version.

It is decided while the messages are there to be read, and it names nobody.
Any node may do it, and the first to write wins. Whatever cannot be read is not hidden.
"""

import asyncio
import contextlib
from collections.abc import Sequence
from functools import partial
from typing import Literal

import msgspec

from shoal.casework.decisions import Decisions
from shoal.casework.inquiry import Inquiry
from shoal.casework.orders import OrderBook, keeps_orders
from shoal.casework.rules.conduct import Conduct
from shoal.casework.rules.rule import BenignRule
from shoal.detector.findings import Group
from shoal.ledger.interface import Ledger
from shoal.refresh.archive.head import FIRST_LONG
from shoal.refresh.archive.versions import Archive
from shoal.refresh.queries import NotRetained
from shoal.refresh.result import Result
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import Once, first_done, keep_trying
from shoal.windows.calendar import Calendar

HID, DECIDED, LONG_DECIDED = "hid/", "hid", "hid-long"
MOST_HIDDEN = 10_000  # in one version, which is 400 kB of the ledger
VERSIONS_A_SCAN = 1000
VERSION_PATIENCE_S, READER_PATIENCE_S = 60.0, 3.0


class HiddenRow(msgspec.Struct, frozen=True, array_like=True, gc=False):
    rule: str
    size: int


class HiddenIn(msgspec.Struct, frozen=True):
    """The `groups` that rules hid in the version of the range that ends then."""

    end: int
    groups: dict[str, HiddenRow]
    format: Literal[1] = 1


def _key(version: int) -> str:
    return f"{HID}{version:012}"


class RuleHiding:
    """For one series of versions. `versions` is this node's copy of the decisions, as of its last `read`."""

    def __init__(
        self,
        ledger: Ledger,
        archive: Archive,
        inquiry: Inquiry,
        decisions: Decisions,
        book: OrderBook[BenignRule],
        *,
        long: bool = False,
    ) -> None:
        self._series, self._is_long = archive.long if long else archive, long
        self._decided_key, self._first = (LONG_DECIDED, FIRST_LONG) if long else (DECIDED, 0)
        self._ledger, self._archive, self._inquiry = ledger, archive, inquiry
        self._decisions, self._book = decisions, book
        self._deciding, self._reading = Once[None, int](), asyncio.Lock()
        self.versions, self._read_through, self._live = dict[int, HiddenIn](), 0, set[str]()

    @property
    def newest(self) -> int:
        return self._series.head.version

    def rule_for(self, group: str, version: int) -> str | None:
        """The rule that hides a group in a version, unless the group has had a verdict since."""
        row = self.versions[version].groups.get(group) if version in self.versions else None
        return row.rule if row and row.rule in self._live else None

    async def read(self, version: int) -> "RuleHiding":
        """Brings the copy up to date. It waits only briefly for this version to be decided."""
        rules = await self._book.read()
        self._live = {each.id for each in rules if not each.is_removed}
        if rules:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self.decide_through(version), READER_PATIENCE_S)
            await self._read_decided()
        return self

    async def _read_decided(self) -> tuple[int, int]:
        """Returns the last version that has been decided, and the revision of that number."""
        entry = await self._ledger.get(self._decided_key)
        decided, revision = (int(entry.value), entry.revision) if entry else (0, 0)
        async with self._reading:
            while (first := self._after(self._read_through)) <= decided:
                last = min(first + VERSIONS_A_SCAN, decided)
                found, oldest = await self._ledger.scan(_key(first), _key(last + 1)), self._series.head.oldest
                new = {
                    int(key.removeprefix(HID)): msgspec.json.decode(it.value, type=HiddenIn)
                    for key, it in found.items()
                }
                self.versions = {version: it for version, it in self.versions.items() if version >= oldest} | new
                self._read_through = last
        return decided, revision

    def _made_after(self, rule: BenignRule) -> int:
        return rule.after_long_version if self._is_long else rule.after_version

    def _after(self, version: int) -> int:
        return max(self._series.head.number_after(version), self._series.head.oldest)

    async def decide_through(self, version: int) -> None:
        while await self._deciding.run(None, self._decide_next) < version:
            if (await self._series.fresh_head()).version < version:
                return

    async def _decide_next(self) -> int:
        """Returns a version up to which nothing is left to decide."""
        newest = self._series.head.version
        if not (rules := [each for each in await self._book.read() if not each.is_removed]):
            return newest
        decided, revision = await self._read_decided()
        if (version := self._after(max(decided, min(self._made_after(each) for each in rules)))) > newest:
            return newest
        hidden = await self._hidden_in(version, [each for each in rules if self._made_after(each) < version])
        also = {_key(version): msgspec.json.encode(hidden)} if hidden and hidden.groups else None
        return version if await self._ledger.swap(self._decided_key, revision, b"%d" % version, also) else decided

    async def _hidden_in(self, version: int, rules: Sequence[BenignRule]) -> HiddenIn | None:
        if (result := await self._archive.result(version)) is None:
            return None
        hidden = HiddenIn(result.end, {})
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(VERSION_PATIENCE_S):
                for group, fitting in (await asyncio.to_thread(self._candidates, result, rules))[:MOST_HIDDEN]:
                    with contextlib.suppress(RetryLater, NotRetained):
                        if rule := await self._kept_to(result, group, fitting):
                            hidden.groups[group.id] = HiddenRow(rule.id, len(group.members))
        return hidden

    def _candidates(self, result: Result, rules: Sequence[BenignRule]) -> list[tuple[Group, list[BenignRule]]]:
        """A group that has once escaped a rule stays in view, or it could leave the queue by behaving for a while."""

        def fits(rule: BenignRule, group: Group) -> bool:
            last = result.tracking[group.id].compared_with or 0
            has_escaped = last > self._made_after(rule) and not (
                last in self.versions and group.id in self.versions[last].groups
            )
            return not has_escaped and rule.fits(group.keywords, group.rooms, result.end)

        return [(group, some) for group in result.groups if (some := [each for each in rules if fits(each, group)])]

    async def _kept_to(self, result: Result, group: Group, rules: Sequence[BenignRule]) -> BenignRule | None:
        if (await self._decisions.verdicts_on(group.id)).standing:
            return None
        conduct = await self.conduct_of(result, group)
        return await asyncio.to_thread(lambda: next((it for it in rules if conduct.keeps_to(it, result.end)), None))

    async def conduct_of(self, result: Result, group: Group) -> Conduct:
        return await asyncio.to_thread(Conduct, group, await self._inquiry.messages(result, group, None))

    async def keep_up(self, name: str, calendar: Calendar) -> None:
        """So that each version is decided while its messages are retained, though nobody may be asking."""
        decided, oldest = 0, self._first or 1
        while True:
            counts, head = (self._series.changed.count, calendar.changed.count), self._series.head
            if keeps_orders(name, calendar) and (head.version, head.oldest) != (decided, oldest):
                await keep_trying(partial(self._catch_up, head.version, head.oldest), "apply the benign rules")
                decided, oldest = head.version, head.oldest
            await first_done(self._series.changed.after(counts[0]), calendar.changed.after(counts[1]))

    async def _catch_up(self, newest: int, oldest: int) -> None:
        await self.decide_through(newest)
        if await self._ledger.get(self._decided_key):
            await self._ledger.delete(_key(self._first), _key(oldest))
