"""What one version passes on to the next, stored beside it so that it survives a change of lead."""

import msgspec

from shoal.refresh.result import CoveredRelays, Result
from shoal.windows.settings import Settings


class Memory(msgspec.Struct, frozen=True):
    """`relays` has the start of the last slot in which each known relay was heard."""

    relays: dict[str, int] = {}

    def mark_silent(self, result: Result) -> None:
        """Adds the relays that the cluster knows of, but that the result's own range never heard."""
        result.coverage.relays = [
            CoveredRelays(slot.start, slot.heard, sorted({*slot.silent, *self.relays}.difference(slot.heard)))
            for slot in result.coverage.relays
        ]

    def after(self, result: Result, settings: Settings) -> "Memory":
        """Completes a result that is about to be published, and returns what to pass on."""
        self.mark_silent(result)
        relays = {relay: start for relay, start in self.relays.items() if start >= result.end - settings.retain_s}
        for slot in result.coverage.relays:
            relays |= {relay: max(slot.start, relays.get(relay, 0)) for relay in slot.heard}
        return Memory(relays)
