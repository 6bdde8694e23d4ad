"""The verdicts that were withdrawn before their case was stored. A case that was forgotten is not to be made again."""

from collections.abc import Callable, Container

import msgspec

from shoal.ledger.interface import Ledger

UNKEPT = "unkept"

Unkept = dict[str, int]
"""For each group, when the first such verdict was given."""


class UnkeptCases:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger

    async def read(self) -> Unkept:
        return (await self._read())[0]

    async def add(self, group: str, at: int) -> None:
        await self._change(lambda old: old | {group: min(at, old.get(group, at))})

    async def remove(self, groups: Container[str]) -> None:
        await self._change(lambda old: {group: at for group, at in old.items() if group not in groups})

    async def _change(self, change: Callable[[Unkept], Unkept]) -> None:
        while True:
            old, revision = await self._read()
            if (new := change(old)) == old or await self._ledger.swap(UNKEPT, revision, msgspec.json.encode(new)):
                return

    async def _read(self) -> tuple[Unkept, int]:
        entry = await self._ledger.get(UNKEPT)
        return (msgspec.json.decode(entry.value, type=Unkept), entry.revision) if entry else ({}, 0)
