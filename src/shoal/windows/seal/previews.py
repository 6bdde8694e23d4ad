"""What a sealer shows a window's reader before the window is stored: its instalments, and at last a provisional draft.

That draft lists the records exactly, but its main object does not exist yet, so its digest only names the series.
"""

import secrets
from collections.abc import Callable

import msgspec

from shoal.runtime.network import Call, RetryLater
from shoal.runtime.tasks import Signal
from shoal.windows.seal.instalments import Instalment
from shoal.windows.seal.seals import Seal
from shoal.windows.settings import Window


class PreviewPart(msgspec.Struct, array_like=True):
    """The last one has the `draft`, and those of its other `objects` that are yet to be stored, by digest."""

    series: str
    instalment: Instalment
    draft: Seal | None = None
    objects: dict[str, bytes] = {}


class Preview(Call[PreviewPart]):
    """Answered once there is a part with this number. The first call begins a series, and later ones name it."""

    traffic = "sealing"
    window: Window
    number: int = 0
    series: str = ""


class AsStored(Call[Seal]):
    """The true draft of the records that a series has shown."""

    series: str


class PreviewSeries:
    """The parts of one sealing. Once it `has_ended` no more will come, whether or not it is whole."""

    def __init__(self) -> None:
        self.name, self.has_ended = secrets.token_hex(8), False
        self._parts, self._changed = list[PreviewPart](), Signal()
        self._stored: Seal | None = None

    def add(self, instalment: Instalment, draft: Seal | None = None, objects: dict[str, bytes] | None = None) -> None:
        self._parts.append(PreviewPart(self.name, instalment, draft, objects or {}))
        self._changed.fire()

    def end(self, stored: Seal | None = None) -> None:
        if not self.has_ended:
            self.has_ended, self._stored, self._parts = True, stored, self._parts if stored else []
            self._changed.fire()

    async def part(self, number: int) -> PreviewPart:
        await self._until(lambda: number < len(self._parts))
        return self._parts[number]

    async def as_stored(self) -> Seal:
        await self._until(lambda: self._stored is not None)
        assert self._stored
        return self._stored

    async def _until(self, has_come: Callable[[], bool]) -> None:
        while not has_come():
            if self.has_ended:
                raise RetryLater("the preview was given up")
            await self._changed.after(self._changed.count)
