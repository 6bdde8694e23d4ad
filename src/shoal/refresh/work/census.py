"""What seats tell the root of their reading and counting. Only the result needs it, so it travels last."""

from collections.abc import Sequence
from typing import TypeVar

import msgspec
import numpy as np
import xxhash

from shoal.collectives.team import Team
from shoal.detector.findings import Capped
from shoal.detector.index import loud
from shoal.identity.clock_table import is_capped
from shoal.identity.clocks import errors_in
from shoal.identity.doubts import Doubts
from shoal.identity.nearby import Nearby
from shoal.identity.people import Counted
from shoal.identity.twinned import united
from shoal.records.marks import mark_for
from shoal.records.question import Question
from shoal.records.record import stable_hashes
from shoal.refresh.result import AliasGap, Coverage, CoveredWindow
from shoal.refresh.short_coverage import WindowSums
from shoal.refresh.work.hearing import Relays
from shoal.windows.settings import Settings

T = TypeVar("T")

MOST_SPELT_SLOTS = 1024  # of a range whose signature goes by each slot's list of relays, as every release's has


def slot_starts(question: Question, settings: Settings) -> list[int]:
    return [slot * settings.window_s for slot in settings.slots(question.start, question.end)]


class Census(msgspec.Struct, array_like=True):
    """Of one seat, or of several. `in_rooms` is the messages in each room that was asked for.

    For the short form of coverage, most windows are in the `sums`.
    """

    messages: int
    users: int
    counted_earlier: int
    fingerprint: int
    in_rooms: list[int]
    windows: list[CoveredWindow]
    alias_gaps: list[AliasGap]
    relays: Relays
    capped: Capped
    taken_over: int
    doubts: Doubts
    sums: WindowSums | None
    twinned: bytes

    @classmethod
    def of(
        cls,
        people: Counted,
        windows: Sequence[CoveredWindow],
        alias_gaps: Sequence[AliasGap],
        relays: Relays,
        rooms: Sequence[str],
        runs_until: int,
    ) -> "Census":
        said_in, wanted = np.sort(people.table.room if rooms else people.table.room[:0]), stable_hashes(rooms)
        in_rooms = (np.searchsorted(said_in, wanted, "right") - np.searchsorted(said_in, wanted)).tolist()
        counts = people.messages, people.users, people.counted_earlier, people.fingerprint
        sums = WindowSums() if runs_until else None
        read = sums.take(windows, runs_until) if sums else list(windows), list(alias_gaps), relays
        return cls(
            *counts,
            in_rooms,
            *read,
            loud.capped_in(people.table),
            people.taken_over,
            people.doubts,
            sums,
            united([people.twinned]),
        )

    @classmethod
    def merged(cls, parts: Sequence["Census"]) -> "Census":
        return cls(
            sum(part.messages for part in parts),
            sum(part.users for part in parts),
            sum(part.counted_earlier for part in parts),
            sum(part.fingerprint for part in parts) % 2**64,
            [sum(counts) for counts in zip(*(part.in_rooms for part in parts), strict=True)],
            [window for part in parts for window in part.windows],
            [gap for part in parts for gap in part.alias_gaps],
            Relays.merged([part.relays for part in parts]),
            loud.merged([part.capped for part in parts]),
            sum(part.taken_over for part in parts),
            Doubts.summed([part.doubts for part in parts]),
            WindowSums.merged(sums) if (sums := [part.sums for part in parts if part.sums]) else None,
            united(part.twinned for part in parts),
        )

    def collected(self, team: Team, *along: T) -> "tuple[Census, list[T]] | None":
        """The whole team's, on the root, with all that the seats sent along."""

        def merge(parts: list[tuple[bytes, list[T]]]) -> tuple[bytes, list[T]]:
            whole = Census.merged([_decode(census) for census, _ in parts])
            return _encode(whole), [each for _, some in parts for each in some]

        whole = team.collect((_encode(self), list(along)), merge)
        return whole and (_decode(whole[0]), whole[1])

    def coverage(self, question: Question, settings: Settings, nearby: Nearby, people: Counted) -> Coverage:
        """Any seat's `people` have what the team knows of clocks."""
        heard, compared = {relay: mark_for(relay) for relay in self.relays.slots}, set(people.word.compared.tolist())
        slots = settings.slots(question.start, question.end)
        return Coverage(
            sorted(self.windows, key=lambda window: (window.start, window.lane)),
            [] if self.sums else self.relays.covered(slot_starts(question, settings)),
            sorted(set(self.alias_gaps)),
            nearby.since,
            self.counted_earlier,
            relays_capped=self.relays.capped,
            wrong_clocks=errors_in(people.clocks, question.start, question.end, compared.union(heard.values())),
            copies_elsewhere=nearby.elsewhere,
            clock_findings=people.clocks,
            clocks_capped=is_capped(people.clocks, question.start, question.end),
            taken_over=self.taken_over,
            doubts=self.doubts,
            unmeasured=sorted(relay for relay, mark in heard.items() if mark not in compared),
            twinned=self.twinned or msgspec.UNSET,
            awaits_until=nearby.awaits_until or msgspec.UNSET,
            short=self.sums.short(self.relays.slots, slots, settings) if self.sums else msgspec.UNSET,
        )

    def signed_part(self) -> "Census":
        """Only what the signature needs. Replicas may differ in the rest, such as who holds each window."""
        missing = [CoveredWindow(lane, start, "missing", None, [], 0, None) for lane, start in self._missing()]
        gaps = sorted(set(self.alias_gaps))
        return Census(
            0, 0, 0, self.fingerprint, [], missing, gaps, self.relays, Capped(), 0, Doubts(), None, self.twinned
        )

    def _missing(self) -> list[tuple[int, int]]:
        in_order = sorted((each.start, each.lane) for each in self.windows if each.state == "missing")
        return [(lane, start) for start, lane in in_order]

    def signature(self, starts: Sequence[int]) -> str:
        """The same for either form of coverage."""
        is_long = len(starts) > MOST_SPELT_SLOTS
        heard = sorted(self.relays.slots.items()) if is_long else [slot.heard for slot in self.relays.covered(starts)]
        parts = self.fingerprint, heard, self._missing(), sorted(set(self.alias_gaps)), *filter(None, [self.twinned])
        return xxhash.xxh3_64_hexdigest(msgspec.json.encode(parts))


_encode, _decode = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder(Census).decode
