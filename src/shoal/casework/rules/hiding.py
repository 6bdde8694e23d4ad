"""Judges each version against the rules once, while its messages are there to be read.

Any node may do it, and the first to write wins. Whatever cannot be read is not hidden, but has not escaped.
A judgment stays in the ledger for as long as its version, for reports and alerts. It is also filed in the groups'
records, and those alone say what the queue hides and who has escaped before. So no expiry changes that.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import partial

import msgspec
from msgspec.structs import replace

from shoal.casework.evidence_answer import Said
from shoal.casework.inquiry import Inquiry
from shoal.casework.order_book import OrderBook, keeps_orders
from shoal.casework.rules.conduct import Conduct
from shoal.casework.rules.judgment import HiddenRow, Judgment, began_under, hiding_rule, rule_of_row, stays_in_view
from shoal.casework.rules.rule import BenignRule
from shoal.casework.verdicts.store import VerdictStore
from shoal.detector.findings import Group
from shoal.ledger.interface import Ledger
from shoal.refresh.archive.restored import SameGroups
from shoal.refresh.archive.tracking import Known
from shoal.refresh.groups.files import Filed, GroupFiles
from shoal.refresh.groups.record import GroupRecord, GroupSummary
from shoal.refresh.groups.standing import NO_STANDING, RuleStanding, merged
from shoal.refresh.queries import NotRetained
from shoal.refresh.result import FIRST_LONG, Result, is_long
from shoal.refresh.service import Results
from shoal.refresh.work.tables import TooLarge
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import Once, first_done, keep_trying, together
from shoal.windows.calendar import Calendar

HID = "hid/"
JUDGED = {0: "hid", FIRST_LONG: "hid-long"}  # the key of the last version judged, by the start of each series
MOST_HIDDEN = 10_000  # in one version, which is 400 kB of the ledger
MOST_ADDED_BYTES = 100_000  # of links in one version
VERSIONS_A_SCAN = 1000
PEOPLE_AT_ONCE = 2000  # of small groups, whose messages are read together
PAUSES_S = 0, 0.5, 2.0  # before each try at a group's messages, since a node may be stopping just then
RECORDS_PAUSES_S = *PAUSES_S, 8.0  # longer, since a new crowd that is judged without the records stays in view
VERSION_PATIENCE_S, READER_PATIENCE_S = 60.0, 3.0

_decode = msgspec.json.Decoder(Judgment).decode
_encode = msgspec.json.Encoder(order="deterministic").encode


def _key(version: int) -> str:
    return f"{HID}{version:012}"


def _series(version: int) -> int:
    return FIRST_LONG if is_long(version) else 0


async def conduct_of(inquiry: Inquiry, result: Result, group: Group, posts: Sequence[Said] = ()) -> Conduct:
    messages = posts or await inquiry.posts(result, group)
    return await asyncio.to_thread(Conduct, group, messages, is_long=bool(result.long))


class RuleHiding:
    """`versions` is this node's copy of the judgments of both series, as of its last `read`."""

    def __init__(
        self, ledger: Ledger, results: Results, inquiry: Inquiry, verdicts: VerdictStore, book: OrderBook[BenignRule]
    ) -> None:
        self._archive, self._recall, self._filing = results.archive, results.recall, results.filing
        self._ledger, self._inquiry, self._verdicts, self._book = ledger, inquiry, verdicts, book
        self._judging, self._retrying, self._reading = Once[int, int](), Once[int, None](), asyncio.Lock()
        self.versions, self._read_through = dict[int, Judgment](), dict.fromkeys(JUDGED, 0)
        self._live = dict[str, BenignRule]()

    def judgment_of(self, version: int) -> Judgment:
        return self.versions.get(version) or Judgment(0, {})

    def rule_for(self, group: str, version: int) -> str | None:
        """The rule that hides a group in a version, unless the group has had a verdict since."""
        row = self.judgment_of(version).groups.get(group)
        return row.rule if row and row.rule in self._live else None

    def rows(
        self, summaries: Mapping[str, GroupSummary], before: GroupFiles | None, same: SameGroups
    ) -> tuple[dict[str, GroupSummary], dict[str, str]]:
        """The summaries with every judgment, and the rule that hides each. They were read after the entry `before`."""
        news = self._standings(self._unfiled(before), same)
        rows = {**summaries, **{id: summaries[id].with_standing(news[id]) for id in news.keys() & summaries.keys()}}
        return rows, {id: rule for id, it in rows.items() if not it.ruling and (rule := rule_of_row(it, self._live))}

    async def read(self, version: int) -> "RuleHiding":
        """Brings the copy of this version's series up to date. It waits only briefly for the version to be judged."""
        if await self._read_book():
            with contextlib.suppress(TimeoutError, RetryLater):
                await asyncio.wait_for(self.judge_through(version), READER_PATIENCE_S)
            await self._read_judged(_series(version))
        return self

    async def read_newest(self) -> None:
        """The same for the heads that this node knows."""
        await together(map(self.read, (self._archive.head.version, max(self._archive.long.head.version, FIRST_LONG))))

    async def judge_through(self, version: int) -> None:
        """For long results, it raises RetryLater while the groups' records cannot be read."""
        series = _series(version)
        while await self._judging.run(series, partial(self._judge_next, series)) < version:
            if (await self._archive.series_of(series).fresh_head()).version < version:
                return
        if await self._book.read():
            await self._read_judged(series)
            await self._retrying.run(series, partial(self._judge_unread, series))

    async def keep_up(self, name: str, calendar: Calendar, series: int) -> None:
        """So that each version is judged while its messages are retained, though nobody may be asking."""
        archive, done = self._archive.series_of(series), (0, series or 1)
        while True:
            counts, head = (archive.changed.count, calendar.changed.count), archive.head
            if keeps_orders(name, calendar) and (head.version, head.oldest) != done:
                done = head.version, head.oldest
                await keep_trying(partial(self._catch_up, series, *done), "apply the benign rules")
            await first_done(archive.changed.after(counts[0]), calendar.changed.after(counts[1]))

    async def _catch_up(self, series: int, newest: int, oldest: int) -> None:
        await self.judge_through(max(newest, series))
        if await self._ledger.get(JUDGED[series]):
            await together(map(self._read_judged, JUDGED))
            await self._file()
            await self._ledger.delete(_key(series), _key(oldest))

    async def _file(self) -> None:
        """Adds the judgments to the records that have their versions. The newest may have to wait for the next."""
        files, same = await asyncio.gather(self._archive.groups.storage.fresh(), self._archive.restored.read())
        if not files:
            return
        filed, unread, (periods, long) = files.filed, self._unread(), self._read_through.values()
        judged = Filed(min(filed.through, periods), tuple(sorted({*filed.unread, *unread})), min(filed.long, long))
        if news := self._standings((each for each in self._unfiled(files) if not judged.lacks(each)), same):
            by_id = {id: news[current] for current in news for id in same.ids_of(current)}
            await self._filing.file_standings(by_id, judged, files)

    def _unfiled(self, files: GroupFiles | None) -> list[int]:
        return [each for each in self.versions if not files or files.judged.lacks(each)]

    def _standings(self, versions: Iterable[int], same: SameGroups) -> dict[str, RuleStanding | None]:
        """What these versions' judgments add to the records, by current id."""
        news = dict[str, RuleStanding | None]()
        for version in versions:
            for id, standing in self.judgment_of(version).standings(version):
                news[same.current(id)] = merged(news.get(same.current(id)), standing)
        return news

    async def _read_book(self) -> list[BenignRule]:
        rules = await self._book.read()
        self._live = {each.id: each for each in rules if not each.is_removed}
        return rules

    async def _rules_for(self, version: int) -> list[BenignRule]:
        return [each for each in await self._read_book() if not each.is_removed and each.made_after(version) < version]

    def _unread(self) -> list[int]:
        oldest = self._archive.oldest
        return sorted(at for at, each in self.versions.items() if each.is_unread and at >= oldest[is_long(at)])

    async def _read_judged(self, series: int) -> tuple[int, int]:
        """Returns the last version that has been judged, and the revision of that number."""
        entry = await self._ledger.get(JUDGED[series])
        judged, revision = (int(entry.value), entry.revision) if entry else (0, 0)
        async with self._reading:
            while (done := self._read_through[series]) < judged:
                last = min(self._after(series, done) + VERSIONS_A_SCAN, judged)
                found = await self._ledger.scan(_key(max(done + 1, series)), _key(last + 1))
                self._learn({int(key.removeprefix(HID)): _decode(it.value) for key, it in found.items()})
                self._read_through[series] = last
        return judged, revision

    def _learn(self, new: dict[int, Judgment]) -> None:
        """Threads may be reading the old dictionary, so it makes a new one."""
        unfiled, oldest = set(self._unfiled(self._archive.groups.storage.files)), self._archive.oldest
        kept = {at: it for at, it in self.versions.items() if at >= oldest[is_long(at)] or at in unfiled}
        self.versions = kept | new

    def _after(self, series: int, version: int) -> int:
        head = self._archive.series_of(series).head
        return max(head.number_after(version), head.oldest)

    async def _judge_unread(self, series: int) -> None:
        unread = [each for each in self._unread() if _series(each) == series]
        for version in sorted(await self._archive.held(unread)) if unread else ():
            if (entry := await self._ledger.get(_key(version))) and _decode(entry.value).is_unread:
                if not (judgment := await self._judged(version)).is_unread:
                    await self._ledger.swap(_key(version), entry.revision, _encode(judgment))
                entry = await self._ledger.get(_key(version))
            if entry:
                self._learn({version: _decode(entry.value)})

    async def _judge_next(self, series: int) -> int:
        """Returns a version up to which nothing is left to judge."""
        newest = self._archive.series_of(series).head.version
        if not (rules := await self._rules_for(max(newest, series))):
            return newest
        judged, revision = await self._read_judged(series)
        if (version := self._after(series, max(judged, min(each.made_after(series) for each in rules)))) > newest:
            return newest
        await self._retrying.run(series, partial(self._judge_unread, series))
        judgment = await self._judged(version)
        also = None if judgment.is_empty else {_key(version): _encode(judgment)}
        return version if await self._ledger.swap(JUDGED[series], revision, b"%d" % version, also) else judged

    async def _judged(self, version: int) -> Judgment:
        if (result := await self._archive.result(version)) is None:
            return Judgment(0, {}, is_unread=await self._archive.pointer(version) is not None)
        if is_long(version):
            await self.judge_through(self._archive.head.version)
        rules, (records, are_whole) = await self._rules_for(version), await self._pasts_of(result)
        fitting, open_to = await asyncio.to_thread(self._candidates, result, rules, records)
        open_to = {id: some for id, some in open_to.items() if are_whole or id in records}
        hidden, added, blameless = dict[str, HiddenRow](), dict[str, list[str]](), set(open_to)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(VERSION_PATIENCE_S) as patience:
                first = sorted(fitting, key=lambda each: each[0].id not in open_to)[:MOST_HIDDEN]
                now, posts = asyncio.get_running_loop().time, dict[str, list[Said]]()
                for at, (group, some) in enumerate(first):
                    began = now()
                    if group.id not in posts:
                        posts = await self._posts_of_next(result, (each for each, _ in first[at:]))
                    if (conduct := await self._conduct(result, group, posts[group.id])) is None:
                        continue
                    kept_to, added[group.id] = await asyncio.to_thread(conduct.judged_by, some)
                    if not (kept_to := [each for each in kept_to if each.id in open_to.get(group.id, ())]):
                        blameless.discard(group.id)
                    rule = next((each for each in kept_to if result.end <= each.until), None)
                    if rule and not (await self._verdicts.verdicts_on(group.id)).standing:
                        hidden[group.id] = HiddenRow(rule.id, len(group.members))
                    if not patience.expired():  # only groups that cannot be read use it up
                        patience.reschedule((patience.when() or began) + now() - began)
        by_id, shown = {each.id: each for each in rules}, sorted(records.keys() - blameless)
        escaped = [id for id in shown if _was_hidden(records[id], version, by_id, bool(added.get(id)))]
        if not is_long(version):
            added |= {id: added.get(id) or records[id].summary.added_links for id in escaped}
        judgment = Judgment(result.end, hidden, added_links=_within_room(added), read_through=result.read_through)
        excused = sorted(blameless - hidden.keys())[:MOST_HIDDEN]
        return replace(judgment, escaped=frozenset(escaped), excused=frozenset(excused))

    async def _pasts_of(self, result: Result) -> tuple[dict[str, GroupRecord], bool]:
        """Its groups' records, and whether they could be read. If not, the retained judgments stand in for them.

        Those have the whole past only of a group that they hid, so no other can be hidden.
        """
        for pause_s in RECORDS_PAUSES_S:
            await asyncio.sleep(pause_s)
            try:
                return await self._records_of(result.groups), True
            except RetryLater:
                if result.long:
                    raise
        await together(map(self._read_judged, JUDGED))
        standings = self._standings(self.versions, same := await self._archive.restored.read())
        found = ((each.id, standings.get(same.current(each.id))) for each in result.groups)
        hidden = ((id, each) for id, each in found if each and each.periods.hidden.rule)
        return {id: GroupRecord(Known(id, 0), GroupSummary(id, standing=each)) for id, each in hidden}, False

    async def _records_of(self, groups: Sequence[Group]) -> dict[str, GroupRecord]:
        """By the groups' own ids, and with every judgment so far."""
        if not groups:
            return {}
        await asyncio.gather(self._filing.has_begun(), *map(self._read_judged, JUDGED))
        before, head = await asyncio.gather(self._archive.groups.storage.fresh(), self._archive.fresh_head())
        records = await self._recall.records(head, (), [each.id for each in groups])
        news = self._standings(self._unfiled(before), same := await self._archive.restored.read())
        found = ((each.id, records.get(same.current(each.id))) for each in groups)
        return {id: record.with_standing(news.get(record.id)) for id, record in found if record}

    def _candidates(
        self, result: Result, rules: Sequence[BenignRule], records: Mapping[str, GroupRecord]
    ) -> tuple[list[tuple[Group, list[BenignRule]]], dict[str, set[str]]]:
        """The groups whose messages must be read, each with its rules. By group, the ids of those that may hide it.

        One that cannot be hidden is still read for the links that it has added, so that its row can show them.
        """
        version = result.version or 0

        def is_judged(other: int) -> bool:
            is_earlier = other < version if is_long(other) == is_long(version) else True
            return is_earlier and other <= self._read_through[_series(other)] and not self.judgment_of(other).is_unread

        fitting, open_to = list[tuple[Group, list[BenignRule]]](), dict[str, set[str]]()
        for group in result.groups:
            record = records.get(group.id)
            last = ((record and record.summary.standing) or NO_STANDING).series_of(version).hidden.rule
            if some := [each for each in rules if each.id == last or each.fits_but_for_links(group)]:
                fitting.append((group, some))
            for rule in (each for each in some if each.may_fit(group.keywords, group.rooms)):
                if not (record and stays_in_view(record, rule, version, is_judged)):
                    open_to.setdefault(group.id, set()).add(rule.id)
        return fitting, open_to

    async def _posts_of_next(self, result: Result, groups: Iterable[Group]) -> dict[str, list[Said]]:
        """For the first of these and as many more as one reading can take. A group with none must be read alone."""
        batch, people, by_person = list[Group](), set[str](), defaultdict[str, list[Said]](list)
        for group in groups:
            if batch and len(people) + len(group.members) > PEOPLE_AT_ONCE:
                break
            batch.append(group)
            people.update(group.members)
        if batch[1:]:
            with contextlib.suppress(NotRetained, RetryLater, TooLarge):
                for each in await self._inquiry.posts(result, replace(batch[0], members=sorted(people))):
                    by_person[each.user].append(each)
        return {group.id: [each for name in group.members for each in by_person[name]] for group in batch}

    async def _conduct(self, result: Result, group: Group, posts: list[Said]) -> Conduct | None:
        """None if the group's messages cannot be read. They are read unless its `posts` are known."""
        for pause_s in PAUSES_S:
            await asyncio.sleep(pause_s)
            try:
                conduct = await conduct_of(self._inquiry, result, group, posts)
            except (NotRetained, TooLarge):
                break
            except RetryLater:
                continue
            return conduct if conduct.is_read else None
        return None


def _was_hidden(record: GroupRecord, version: int, rules: Mapping[str, BenignRule], has_added_links: bool) -> bool:
    """A link that only a long result shows also ends the hiding of a group that only periods have had.

    Its next period is an escape all the same, since most webhooks hear only of periods.
    """
    standing = record.summary.standing or NO_STANDING
    if not is_long(version):
        return bool(hiding_rule(replace(standing, added_in_long=0), version, rules))
    in_periods = hiding_rule(standing, 0, rules) if has_added_links else None
    return bool(hiding_rule(standing, version, rules) or (in_periods and began_under(record, in_periods)))


def _within_room(added: Mapping[str, list[str]]) -> dict[str, list[str]]:
    room, kept = MOST_ADDED_BYTES, dict[str, list[str]]()
    for id, links in added.items():
        if links and (room := room - len(_encode([id, links]))) >= 0:
            kept[id] = links
    return kept
