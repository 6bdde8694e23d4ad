"""Questions about the group records and the index. The crew that keeps them answers, so only the answers travel."""

import asyncio
from collections.abc import Iterable, Sequence
from functools import partial
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.long import LongSeries
from shoal.refresh.groups.files import Filed, GroupFiles
from shoal.refresh.groups.hashes import ShortHashes, are_among, hashes_of, shortened
from shoal.refresh.groups.index import BLOCK_VERSIONS, HAS_SITES, bit_of, place_of_case
from shoal.refresh.groups.record import NEVER, GroupRecord, GroupSummary
from shoal.refresh.groups.storage import GroupStorage
from shoal.refresh.groups.volume import bodies_in, summaries_in, unpacked
from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.tasks import first_answer, or_none, together

T = TypeVar("T")

PATIENCE_S = 0.25
BLOCKS_AT_ONCE = 8
KEEP_SUMMARIES_S = 120.0


class FindRecords(Call[tuple[Filed, list[bytes]]]):
    """The records that have one of the ids, or may have a member with one of the short hashes."""

    traffic = "casework"
    hashes: bytes
    ids: list[str]


class ListSummaries(Call[tuple[Filed, list[tuple[str, bytes]]]]):
    """Each volume's digest, with its summaries unless the caller is `having` them."""

    traffic = "casework"
    having: list[str]


class RuleOutVersions(Call[list[int]]):
    """For each of these blocks, the bits of the versions that are known to hold none of the short hashes."""

    traffic = "casework"
    hashes: bytes
    blocks: list[int]


class WhichAreHeld(Call[bytes]):
    """A byte for each short hash: whether a record or the index has it, or else a version `before` this."""

    traffic = "casework"
    hashes: bytes
    before: int | None


class KeepReplaced(Call[bool]):
    """Asks a node to keep the records' objects for a while, even if they are replaced."""


class GroupStore:
    """Every answer is by the ledger's entry as it is at the time. It lacks the versions that are not filed yet."""

    def __init__(self, network: Messenger, storage: GroupStorage, long: LongSeries) -> None:
        self.storage, self._network, self._long = storage, network, long
        self.handlers: Handlers = {
            FindRecords: self._find,
            ListSummaries: self._list,
            RuleOutVersions: self._rule_out,
            KeepReplaced: self._keep_replaced,
            WhichAreHeld: self._which_are_held,
        }
        self._summaries, self._reading = dict[str, list[GroupSummary]](), asyncio.Lock()  # by the volume's digest
        self._dropping: asyncio.TimerHandle | None = None

    async def is_in_use(self) -> bool:
        """Until it is, each version passes the groups on to the next, and no node may be asked about records."""
        return bool(self.storage.files or await self.storage.fresh())

    async def find(self, names: Iterable[str], ids: Iterable[str]) -> tuple[Filed, list[GroupRecord]]:
        hashes = await asyncio.to_thread(hashes_of, names)
        filed, bodies = await self._ask(FindRecords(hashes.tobytes(), sorted(ids)))
        return filed, await asyncio.to_thread(lambda: list(map(unpacked, bodies)))

    async def summaries(self) -> tuple[Filed, dict[str, GroupSummary]]:
        async with self._reading:
            filed, volumes = await self._ask(ListSummaries(list(having := self._summaries)))
            self._summaries = lists = {
                digest: having.get(digest) or await asyncio.to_thread(summaries_in, section)
                for digest, section in volumes
            }
        if self._dropping:
            self._dropping.cancel()
        self._dropping = asyncio.get_running_loop().call_later(KEEP_SUMMARIES_S, setattr, self, "_summaries", {})
        return filed, await asyncio.to_thread(lambda: {each.id: each for some in lists.values() for each in some})

    async def versions_naming(self, head: Head, hashes: Iterable[int]) -> list[int]:
        """The retained versions of either series whose objects may have a name with one of these stable hashes."""
        return await self.versions_with([*head.versions, *(await self._long.fresh_head()).versions], hashes)

    async def cases_naming(self, last_number: int, hashes: Iterable[int]) -> set[int]:
        """The same for the numbers of kept cases and member lists. The text of reasons and messages does not count."""
        numbers = {place_of_case(number): number for number in range(1, last_number + 1)}
        return {numbers[place] for place in await self.versions_with(list(numbers), hashes)}

    async def versions_with(
        self, versions: Sequence[int], hashes: Iterable[int], *, is_link: bool = False
    ) -> list[int]:
        """Those of the versions that may hold any of these terms. Without the index, they all may."""
        blocks = sorted({version // BLOCK_VERSIONS for version in versions})
        calls = [RuleOutVersions(shortened(each).tobytes(), blocks) for each in (hashes, *[[HAS_SITES]] * is_link)]
        if not (blocks and await self.is_in_use() and (answers := await or_none(together(map(self._ask, calls))))):
            return list(versions)
        lacking_sites = answers[1] if is_link else [0] * len(blocks)
        ruled_out = {block: bits & ~old for block, bits, old in zip(blocks, answers[0], lacking_sites, strict=True)}
        return [version for version in versions if not ruled_out[version // BLOCK_VERSIONS] & bit_of(version)]

    async def are_held(self, hashes: Iterable[int], before: int | None = None) -> NDArray[np.bool_]:
        """Whether a record or the index may have each name. With `before`, only earlier versions count."""
        return np.frombuffer(await self._ask(WhichAreHeld(shortened(hashes).tobytes(), before)), np.bool_)

    async def keep_for_a_backup(self) -> None:
        keepers = [name for name in self.storage.keepers if not self._network.is_down(name)]
        if await self.is_in_use():
            await together(or_none(self._network.call(name, KeepReplaced())) for name in keepers)

    async def _keep_replaced(self, _: KeepReplaced) -> bool:
        await self.storage.keep_replaced()
        return True

    async def _ask(self, call: Call[T]) -> T:
        keepers = sorted(self.storage.keepers, key=self._network.is_down)
        try:
            return await first_answer((partial(self._network.call, name, call) for name in keepers), PATIENCE_S)
        except RetryLater:
            if await self.storage.fresh() and set(self.storage.keepers) - set(keepers):  # others have stood in
                return await self._ask(call)
            raise

    async def _files(self) -> GroupFiles:
        if (files := await self.storage.fresh()) is None:
            raise RetryLater("there are no group records yet")
        return files

    async def _find(self, call: FindRecords) -> tuple[Filed, list[bytes]]:
        volumes = await self.storage.volumes(files := await self._files())
        return files.filed, await asyncio.to_thread(bodies_in, volumes, np.frombuffer(call.hashes, np.uint32), call.ids)

    async def _list(self, call: ListSummaries) -> tuple[Filed, list[tuple[str, bytes]]]:
        volumes = await self.storage.volumes(files := await self._files())
        pairs = zip((each.digest for each in files.volumes), volumes, strict=True)
        return files.filed, [(digest, b"" if digest in call.having else each.summaries) for digest, each in pairs]

    async def _rule_out(self, call: RuleOutVersions) -> list[int]:
        return await self.ruled_out(await self._files(), np.frombuffer(call.hashes, np.uint32), call.blocks)

    async def _which_are_held(self, call: WhichAreHeld) -> bytes:
        files, hashes = await self._files(), np.frombuffer(call.hashes, np.uint32)
        are_held = np.zeros(len(hashes), np.bool_)
        for number in (each for each in files.blocks if each >= 0 or not call.before):
            terms = (await self.storage.block(files, number)).terms_before(call.before or NEVER)
            are_held |= await asyncio.to_thread(are_among, hashes, terms)
        for volume in () if call.before else await self.storage.volumes(files):
            are_held |= await asyncio.to_thread(are_among, hashes, np.frombuffer(volume.hashes, np.uint32))
        return are_held.tobytes()

    async def ruled_out(self, files: GroupFiles, hashes: ShortHashes, blocks: Iterable[int]) -> list[int]:
        room = asyncio.Semaphore(BLOCKS_AT_ONCE)

        async def in_block(number: int) -> int:
            async with room:
                block = await or_none(self.storage.block(files, number)) if number in files.blocks else None
                return files.blocks[number].indexed & ~block.holding(hashes) if block else 0

        return await together(map(in_block, blocks))
