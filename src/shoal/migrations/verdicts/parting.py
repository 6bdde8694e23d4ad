"""Parts the groups whose ids release 0.5.0 joined only because a long result had pooled them. See journal/pools.md."""

import logging
import time
from collections import defaultdict
from collections.abc import Mapping, Sequence, Set

import msgspec
from msgspec.structs import replace

from shoal.casework.decisions import MOST_RULINGS, MemberListSize, Ruling
from shoal.casework.events.log import entries_for
from shoal.casework.history import AFTER_EVERY_LONG, History
from shoal.casework.term import Term
from shoal.ledger.interface import Entry, Ledger
from shoal.migrations.verdicts.lists import StoredLists
from shoal.migrations.verdicts.rulings import (
    VERDICTS,
    StoredRulings,
    VerdictChange,
    merged,
    read_entries,
    stored_under,
)
from shoal.migrations.verdicts.sharing import RuledOn, share_of, shared_out
from shoal.refresh.archive.restored import Join, SameGroups, parting_entry
from shoal.refresh.archive.tracking import Known
from shoal.refresh.groups.folding import Unfiled
from shoal.refresh.result import Result, is_long
from shoal.refresh.service import Results
from shoal.runtime.network import RetryLater

MOST_READ = 16  # of one id's versions in a series, to make its record anew

log = logging.getLogger(__name__)


class Parting:
    """Each step may be repeated, so another node can take over. It raises RetryLater rather than judge by a part."""

    def __init__(self, ledger: Ledger, results: Results, history: History, member_lists: StoredLists) -> None:
        self._archive, self._filing, self._restored = results.archive, results.filing, results.archive.restored
        self._ledger, self._history, self._member_lists = ledger, history, member_lists

    async def part_all(self) -> None:
        await self._refile()
        if not (unchecked := await self._restored.unchecked()).entries:
            return
        families, same = defaultdict[str, list[Join]](list), await self._restored.read()
        for join in unchecked.joins:
            families[same.current(join.id)].append(join)
        for id, joins in families.items():
            if not all(each.is_checked for each in joins):
                await self._part(id, joins)
                await self._refile()
        await self._restored.mark_checked(unchecked)

    async def _part(self, group: str, joins: Sequence[Join]) -> None:
        """The ids, the verdicts and the events change in one write."""
        newest_first = sorted(joins, key=lambda each: -each.version)
        own_until = {id: each.version for each in newest_first for id in (each.id, each.onto)}
        versions, lists = await self._versions_of(group), await self._member_lists.with_places(group)
        if newest_first[-1].version >= self._archive.head.oldest and not any(
            is_long(it[-1]) for it in versions.values()
        ):
            return  # no long result has had it
        people = {id: await self._people(id, versions[id], until) for id, until in own_until.items()}
        of_periods = {id for id, some in people.items() if some}
        for kept, member_list in lists:
            if (kept.version or 0) <= own_until.get(kept.group, -1):
                people[kept.group] |= member_list.names
                of_periods.add(kept.group)
        for id in people.keys() - of_periods:
            people[id] = await self._people(id, list(filter(is_long, versions[id])), AFTER_EVERY_LONG)

        def holds(join: Join) -> bool:
            ours, theirs = people[join.id], people[join.onto]
            return join.is_checked or not (ours and theirs) or _are_alike(ours, theirs, join.onto not in of_periods)

        if not (parted := [each.id for each in joins if not holds(each)]):
            return
        same, own = SameGroups({each.id: each.onto for each in joins if holds(each)}), defaultdict[str, set[str]](set)
        for id, some in people.items():
            own[same.current(id)] |= some
        entries, joined = await read_entries(self._ledger), await self._restored.read()
        verdicts, stored = merged(group, joined, entries), await self._member_lists.of_group(group)
        given = {it.member_list_id: await self._member_lists.find(it, stored) for it in verdicts.rulings if it.verdict}
        shown_as = {member_list.id: same.current(kept.group) for kept, member_list in lists}
        ruled_on = {
            key: RuledOn(shown_as.get(it.id, group), {*it.covered, *it.excepted}) if it else RuledOn(group, set())
            for key, it in given.items()
        }
        pasts = shared_out(verdicts.rulings, ruled_on, own)
        keys = {id: {each.member_list_id for each in past} for id, past in pasts.items()}
        for id, past in pasts.items():
            for place, ruling in enumerate(past):
                if not (ruling.basis and (found := given.get(key := ruling.member_list_id))):
                    continue
                if len(owners := {each: own[each] for each in keys if key in keys[each]}) > 1:
                    await self._member_lists.copy_to(id, share := share_of(id, found, owners), ruling.basis)
                    size = MemberListSize(share.id, len(share.covered), len(share.excepted))
                    past[place] = replace(ruling, member_list=size)
                elif ruled_on[key].id != id:
                    await self._member_lists.copy_to(id, replace(found, id=key), ruling.basis)
        newest = max((await self._archive.fresh_head()).version, newest_first[0].version)
        own_entries = {key: entries[key] for id in joined.ids_of(group) if (key := VERDICTS + id) in entries}
        writes = _writes_for(pasts, verdicts.standing, group, same, own_entries) if own_entries else {}
        ((key, value),) = parting_entry(newest, parted, own_until).items()
        if not await self._ledger.swap(key, 0, value, writes, {key: it.revision for key, it in own_entries.items()}):
            raise RetryLater("another node is parting the same groups")
        log.info("Parted %d groups from %s, with which a long result had pooled them.", len(parted), group)

    async def _as_ruled_on(self, groups: Sequence[str]) -> list[Known]:
        entries, same, found = await read_entries(self._ledger), await self._restored.read(), list[Known]()
        for id in (each for each in groups if each == same.current(each)):
            last = next((each for each in reversed(merged(id, same, entries).rulings) if each.verdict), None)
            listed = last and await self._member_lists.find(last, await self._member_lists.of_group(id))
            if last and last.basis and listed:
                found.append(listed.as_known(id, last.basis))
        return found

    async def _refile(self) -> None:
        for key, own_until in (await self._restored.to_refile()).items():
            before, results = await self._archive.groups.storage.fresh(), list[Result]()
            for id, until in own_until.items():
                results += await self._own_results(id, (await self._versions_of(id))[id], until)
            ruled = await self._as_ruled_on(list(own_until))
            await self._filing.refile(list(map(Unfiled, results)), ruled, before)
            await self._restored.mark_refiled(key)

    async def _own_results(self, id: str, versions: Sequence[int], until: int) -> list[Result]:
        """Some of those that have the id, but for any after version `until` that gave it to strangers or a pool."""
        long = list(filter(is_long, versions))
        periods = versions[: len(versions) - len(long)]
        early, late = [each for each in periods if each <= until], [each for each in periods if each > until]
        lists = await self._member_lists.with_places(id)
        people = {name for kept, it in lists if kept.group == id and (kept.version or 0) <= until for name in it.names}
        is_campaign, own = not (early or people), list[Result]()
        for some in (long, late) if is_campaign else (early, late, long):
            for version in _some_of(some):
                if result := await self._with_only(id, version):
                    members, is_across = set(result.groups[0].members), is_long(version) != is_campaign
                    if version <= until or not people or _are_alike(people, members, is_across):
                        people |= members
                        own.append(result)
        return own

    async def _versions_of(self, group: str) -> defaultdict[str, list[int]]:
        """For each of the group's ids, the retained versions that have that very one, in order."""
        versions = defaultdict[str, list[int]](list)
        for first in (AFTER_EVERY_LONG, 0):
            before: int | None = first
            while before is not None:
                found = await self._history.look_up(Term("group", group), before)
                if found.unreadable:
                    raise RetryLater(f"version {found.unreadable[0]} cannot be searched")
                for match in found.matches:
                    versions[match.group].insert(0, match.result.version)
                before = found.next
        return versions

    async def _people(self, id: str, versions: Sequence[int], until: int) -> set[str]:
        """Its first members, and its last up to that version."""
        early = [each for each in versions if each <= until]
        results = [await self._with_only(id, version) for version in {*early[:1], *early[-1:]}]
        return {name for result in results if result for name in result.groups[0].members}

    async def _with_only(self, id: str, version: int) -> Result | None:
        """None once it has expired."""
        if not await self._archive.read(version) or not (result := await self._archive.result(version)):
            return None
        coverage = replace(result.coverage, windows=[], relays=[])
        return replace(result, groups=[each for each in result.groups if each.id == id], coverage=coverage)


def _writes_for(
    pasts: Mapping[str, list[Ruling]], standing: Ruling | None, group: str, same: SameGroups, old: Mapping[str, Entry]
) -> dict[str, bytes]:
    """Each part's entries, and the events that tell a ban tool whose verdict is whose."""
    ids, now = [key.removeprefix(VERDICTS) for key in old], time.time()
    sequence = max([int(1000 * now), *((each.sequence or 0) + 1 for each in stored_under(ids, old))])
    told_of, none, writes = (
        set(map(same.current, (group, *ids))),
        Ruling(None, "", "shoal", int(now)),
        dict[str, bytes](),
    )
    for id in sorted({*pasts, *told_of}):
        past, others = pasts.get(id, [none])[-MOST_RULINGS:], [each for each in same.ids_of(id) if each != id]
        first, *rest = [each for each in same.ids_of(id) if each in ids] or [id]
        for each, rulings in ({first: past} | dict.fromkeys(rest, past[-1:])).items():
            writes[VERDICTS + each] = msgspec.json.encode(StoredRulings(each, rulings, sequence=sequence))
        if (last := past[-1]).verdict:
            writes |= entries_for(
                [VerdictChange(sequence, last, None, last.by, last.at, others).logged("verdict.given", id)]
            )
        elif standing and id in told_of:
            change = VerdictChange(sequence, standing, None, none.by, none.at, others)
            writes |= entries_for([change.logged("verdict.withdrawn", id)])
    return writes


def _are_alike(ours: Set[str], theirs: Set[str], are_of_two_series: bool) -> bool:
    shared, sizes = len(ours & theirs), (len(ours), len(theirs))
    return 3 * shared >= 2 * max(sizes) if are_of_two_series else 2 * shared >= min(sizes)


def _some_of(versions: Sequence[int]) -> Sequence[int]:
    """They are evenly spaced, and end with the last."""
    return versions[:: -(len(versions) // MOST_READ + 1)][::-1]
