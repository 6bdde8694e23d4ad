"""Decides once, for each version, which groups the rules hide, and keeps that for as long as the version.

It is decided while the messages are there to be read, and it names nobody.
Any node may do it, and the first to write wins. Whatever cannot be read is not hidden, but has not escaped.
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
from shoal.refresh.archive.head import FIRST_LONG, is_long
from shoal.refresh.archive.restored import SameGroups
from shoal.refresh.archive.tracking import MOST_APPEARANCES, Appearance, Known
from shoal.refresh.archive.versions import Archive
from shoal.refresh.groups.record import GroupRecord
from shoal.refresh.queries import NotRetained
from shoal.refresh.result import Result
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import Once, first_done, keep_trying
from shoal.windows.calendar import Calendar

HID, DECIDED, LONG_DECIDED = "hid/", "hid", "hid-long"
MOST_HIDDEN = 10_000  # in one version, which is 400 kB of the ledger
VERSIONS_A_SCAN = 1000
PAUSES_S = 0, 0.5, 2.0  # before each try at a group's messages, since a node may be stopping just then
VERSION_PATIENCE_S, READER_PATIENCE_S = 60.0, 3.0
RECORDS_PATIENCE_S = 2.0

Candidates = list[tuple[Group, list[BenignRule]]]


class HiddenRow(msgspec.Struct, frozen=True, array_like=True, gc=False):
    rule: str
    size: int


class HiddenIn(msgspec.Struct, frozen=True):
    """The `groups` that rules hid in the version of the range that ends then.

    Those that `escaped` in it had been hidden until then. The `excused` were shown though they were not seen to depart
    from a rule: it had run out, or they had a verdict, or their messages could not be read. A version that `is_unread`
    is decided once it can be read.
    """

    end: int
    groups: dict[str, HiddenRow]
    format: Literal[1] = 1
    escaped: frozenset[str] = frozenset()
    excused: frozenset[str] = frozenset()
    is_unread: bool = False

    def has_no_fault_with(self, ids: Sequence[str]) -> bool:
        return self.is_unread or any(id in self.groups or id in self.excused for id in ids)


_decode = msgspec.json.Decoder(HiddenIn).decode
_encode = msgspec.json.Encoder(order="deterministic").encode


def _key(version: int) -> str:
    return f"{HID}{version:012}"


def _began_under(rule: BenignRule, past: Known) -> bool:
    made_after = rule.after_long_version if past.is_long else rule.after_version
    return len(past.appearances) < MOST_APPEARANCES and min(past.appearances).version > made_after


def _has_shown_more(record: GroupRecord, long: Appearance, rule: BenignRule) -> bool:
    """Whether a departure in a long result is in its keywords, or has opened the group's row.

    In a whole day, three members of any crowd link to one site. That alone must not end its rule in periods.
    """
    sides = {each.known.is_long: each for each in record.sides}
    said = (each.keywords for each in sides[True].sayings if each.version > rule.after_long_version)
    was_row = record.known.is_long or (record.summary.long_version and long.end not in record.known.ends)
    return bool(was_row) or not all(rule.may_fit(each, rule.rooms) for each in said)


async def conduct_of(inquiry: Inquiry, result: Result, group: Group) -> Conduct:
    messages = await inquiry.posts(result, group)
    return await asyncio.to_thread(Conduct, group, messages, is_long=bool(result.long))


class RuleHiding:
    """For one series of versions. `versions` is this node's copy of the decisions, as of its last `read`.

    That of the long results is given that of the `periods`, since an escape in either series counts in both.
    """

    def __init__(
        self,
        ledger: Ledger,
        archive: Archive,
        inquiry: Inquiry,
        decisions: Decisions,
        book: OrderBook[BenignRule],
        *,
        periods: "RuleHiding | None" = None,
    ) -> None:
        self._periods, long = periods, periods is not None
        self._other = periods or self  # until that of the long results is made
        self._other._other = self
        self._series, self._is_long = archive.long if long else archive, long
        self._decided_key, self._first = (LONG_DECIDED, FIRST_LONG) if long else (DECIDED, 0)
        self._ledger, self._archive, self._inquiry = ledger, archive, inquiry
        self._decisions, self._book = decisions, book
        self._deciding, self._reading = Once[None, int](), asyncio.Lock()
        self.versions, self._read_through, self._live = dict[int, HiddenIn](), 0, set[str]()
        self._last_hidden, self._last_escape = dict[str, int](), dict[str, int]()  # versions, by the groups' ids
        self._unread, self._retrying = set[int](), Once[None, None]()

    @property
    def newest(self) -> int:
        return self._series.head.version

    def rule_for(self, group: str, version: int) -> str | None:
        """The rule that hides a group in a version, unless the group has had a verdict since."""
        row = self.versions[version].groups.get(group) if version in self.versions else None
        return row.rule if row and row.rule in self._live else None

    def last_hiding(self, ids: Sequence[str]) -> int:
        """The newest retained version in which a rule hid the group, or 0."""
        last = max(self._last_hidden.get(id, 0) for id in ids)
        return last if last >= self._series.head.oldest else 0

    def has_escaped_after(self, ids: Sequence[str], version: int) -> bool:
        return any(self._last_escape.get(id, 0) > version for id in ids)

    def _has_escaped_from(self, rule: BenignRule, ids: Sequence[str]) -> bool:
        return self.has_escaped_after(ids, self._made_after(rule))

    def escaped_in(self, version: int) -> frozenset[str]:
        return self.versions[version].escaped if version in self.versions else frozenset()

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
                found = await self._ledger.scan(_key(first), _key(last + 1))
                self._learn({int(key.removeprefix(HID)): _decode(it.value) for key, it in found.items()})
                self._read_through = last
        return decided, revision

    def _learn(self, new: dict[int, HiddenIn]) -> None:
        """Threads may be reading the old dictionaries, so it makes new ones."""
        oldest = self._series.head.oldest
        hidden, escaped = (
            {id: at for id, at in it.items() if at >= oldest} for it in (self._last_hidden, self._last_escape)
        )
        for version, each in new.items():
            hidden |= {id: max(version, hidden.get(id, 0)) for id in each.groups}
            escaped |= {id: max(version, escaped.get(id, 0)) for id in each.escaped}
        self.versions = {version: it for version, it in self.versions.items() if version >= oldest} | new
        self._last_hidden, self._last_escape = hidden, escaped
        self._unread = {version for version, it in self.versions.items() if it.is_unread}

    def _made_after(self, rule: BenignRule) -> int:
        return rule.after_long_version if self._is_long else rule.after_version

    def _after(self, version: int) -> int:
        return max(self._series.head.number_after(version), self._series.head.oldest)

    async def decide_through(self, version: int) -> None:
        while await self._deciding.run(None, self._decide_next) < version:
            if (await self._series.fresh_head()).version < version:
                return
        if await self._book.read():
            await self._read_decided()
            await self._retrying.run(None, self._decide_unread)

    async def _decide_unread(self) -> None:
        for version in sorted(await self._archive.held(sorted(self._unread))) if self._unread else ():
            if (entry := await self._ledger.get(_key(version))) and _decode(entry.value).is_unread:
                if not (hidden := await self._hidden_in(version)).is_unread:
                    await self._ledger.swap(_key(version), entry.revision, _encode(hidden))
                entry = await self._ledger.get(_key(version))
            if entry:
                self._learn({version: _decode(entry.value)})

    async def _decide_next(self) -> int:
        """Returns a version up to which nothing is left to decide."""
        newest = self._series.head.version
        if not (rules := [each for each in await self._book.read() if not each.is_removed]):
            return newest
        decided, revision = await self._read_decided()
        if (version := self._after(max(decided, min(self._made_after(each) for each in rules)))) > newest:
            return newest
        await self._retrying.run(None, self._decide_unread)
        hidden = await self._hidden_in(version)
        also = None if hidden == HiddenIn(hidden.end, {}) else {_key(version): _encode(hidden)}
        return version if await self._ledger.swap(self._decided_key, revision, b"%d" % version, also) else decided

    async def _hidden_in(self, version: int) -> HiddenIn:
        if (result := await self._archive.result(version)) is None:
            return HiddenIn(0, {}, is_unread=await self._archive.pointer(version) is not None)
        rules = [each for each in await self._book.read() if not each.is_removed and self._made_after(each) < version]
        if self._periods:
            await self._periods.decide_through(self._periods.newest)
        await self._other._read_decided()
        same, hidden, departing = await self._archive.restored.read(), dict[str, HiddenRow](), set[str]()
        candidates = await self._less_faulted(await asyncio.to_thread(self._candidates, result, rules, same), same)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(VERSION_PATIENCE_S):
                for group, fitting in candidates[:MOST_HIDDEN]:
                    if (kept := await self._kept_to(result, group, fitting)) == []:
                        departing.add(group.id)
                    rule = next((each for each in kept or () if result.end <= each.until), None)
                    if rule and not (await self._decisions.verdicts_on(group.id)).standing:
                        hidden[group.id] = HiddenRow(rule.id, len(group.members))
        blameless = {group.id for group, _ in candidates} - departing
        live = {each.id for each in rules}
        escaped = (
            it.id for it in result.groups if it.id not in blameless and self._is_hidden(same.ids_of(it.id), live)
        )
        excused = sorted(blameless - hidden.keys())[:MOST_HIDDEN]
        return HiddenIn(result.end, hidden, escaped=frozenset(escaped), excused=frozenset(excused))

    def _is_hidden(self, ids: Sequence[str], rules: set[str]) -> bool:
        """Whether one of these rules was the last to hide the group, and it has not escaped since."""
        last, id = max((self._last_hidden.get(id, 0), id) for id in ids)
        row = self.versions[last].groups.get(id) if last in self.versions else None
        return bool(row and row.rule in rules) and not self.has_escaped_after(ids, last)

    def _candidates(self, result: Result, rules: Sequence[BenignRule], same: SameGroups) -> Candidates:
        """A group that has once escaped a rule stays in view, or it could leave the queue by behaving for a while."""

        def fits(rule: BenignRule, group: Group) -> bool:
            last = result.tracking[group.id].compared_with or 0
            return rule.may_fit(group.keywords, group.rooms) and not self._has_escaped(
                rule, same.ids_of(group.id), last
            )

        return [(group, some) for group in result.groups if (some := [each for each in rules if fits(each, group)])]

    def _has_escaped(self, rule: BenignRule, ids: Sequence[str], last: int) -> bool:
        """`last` is the group's last version."""
        series = filter(None, (self, self._periods))
        return any(each._has_escaped_from(rule, ids) for each in series) or self._faults(rule, ids, last)

    def _faults(self, rule: BenignRule, ids: Sequence[str], version: int) -> bool:
        """For a version that has the group. Most groups fit no rule, so it lists those that it has no fault with."""
        is_judged = is_long(version) == self._is_long and version >= self._after(self._made_after(rule))
        return is_judged and not (version in self.versions and self.versions[version].has_no_fault_with(ids))

    async def _less_faulted(self, candidates: Candidates, same: SameGroups) -> Candidates:
        """Less the rules that each has departed from in the other series. Its record says which version to ask."""
        records, other = dict[str, GroupRecord](), self._other
        if candidates and other._read_through:
            with contextlib.suppress(RetryLater, TimeoutError):
                finding = self._archive.groups.find((), {same.current(group.id) for group, _ in candidates})
                records = {each.id: each for each in (await asyncio.wait_for(finding, RECORDS_PATIENCE_S))[1]}

        def is_faulted(rule: BenignRule, id: str) -> bool:
            if not ((record := records.get(same.current(id))) and (ids := same.ids_of(id))):
                return False
            pasts = [each.known for each in record.sides]
            theirs = (each for past in pasts if past.is_long != self._is_long for each in past.appearances)
            if not (last := max((each for each in theirs if each.version <= other._read_through), default=None)):
                return False
            if self._is_long:
                return other._faults(rule, ids, last.version)
            # A long result may have what the group did before there was a rule.
            is_since = other._has_escaped_from(rule, ids) or all(_began_under(rule, each) for each in pasts)
            return is_since and other._faults(rule, ids, last.version) and _has_shown_more(record, last, rule)

        left = ((group, [each for each in rules if not is_faulted(each, group.id)]) for group, rules in candidates)
        return await asyncio.to_thread(lambda: [each for each in left if each[1]])

    async def _kept_to(self, result: Result, group: Group, rules: Sequence[BenignRule]) -> list[BenignRule] | None:
        """Whether or not they have run out. None if the group's messages cannot be read."""
        for pause_s in PAUSES_S:
            await asyncio.sleep(pause_s)
            try:
                conduct = await conduct_of(self._inquiry, result, group)
            except NotRetained:
                break
            except RetryLater:
                continue
            return await asyncio.to_thread(conduct.kept_to, rules) if conduct.is_read else None
        return None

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
