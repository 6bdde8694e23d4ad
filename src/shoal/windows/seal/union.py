"""The union of a window's batches, in memory that follows one slot's distinct records.

The window's own slot stays in memory. Late records are sorted by their slots, and go to a scratch file once they are
many. Each stretch of them is then read back alone, to become an object. Such an object may be made while the window is
open, and notes on its messages may come afterwards, so it is kept until the window is sealed.
"""

import contextlib
import itertools
import os
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import IO

import zstandard

from shoal.native import blobs
from shoal.native.copies import RecordSet
from shoal.records.sightings import united
from shoal.runtime.memory import memory_limit
from shoal.runtime.network import RetryLater
from shoal.windows.rows import by_slot
from shoal.windows.seal.contents import Packed, PackedLate, digest_of, pack, pack_late, records_in, union_of
from shoal.windows.seal.instalments import Instalment, Instalments
from shoal.windows.settings import Settings, Window

UNMERGED_BYTES = min(64 << 20, memory_limit() // 64)  # more than the usual window, which is then sorted only once
UNSPILLED_BYTES = min(48 << 20, memory_limit() // 64)
SMALL_PART_BYTES = 1 << 20  # a period's slots share an object up to this size, or a trickle would leave many files
MOST_PARTS = 1024  # a seal stays under 80 kB
_SPILL_LEVEL = -1


class Distinct:
    """Gathers blobs, and merges their copies whenever they have doubled. `least_bytes` are known to be distinct."""

    def __init__(self, window_s: int) -> None:
        self.least_bytes = self._bytes = 0
        self._window_s = window_s
        self._blobs: list[bytes] = []

    def add(self, blob: bytes) -> None:
        self._blobs.append(blob)
        self._bytes += len(blob)
        if self._bytes > max(2 * self.least_bytes, UNMERGED_BYTES):
            self._blobs = list(union_of(self.taken(), self._window_s))
            self.least_bytes = self._bytes = sum(map(len, self._blobs))

    @property
    def nbytes(self) -> int:
        return self._bytes

    def taken(self) -> Iterator[bytes]:
        """Gives up the blobs, so that each is freed once its taker is done with it."""
        self.least_bytes = self._bytes = 0
        while self._blobs:
            yield self._blobs.pop()

    def ordered(self) -> bytes:
        """Gives up the records, each once and in byte order. Notes that lack their messages are left out."""
        return union_of(self.taken(), self._window_s)[0]


class Union:
    """Its methods may run in a thread, one at a time."""

    def __init__(self, window: Window, settings: Settings, scratch: Callable[[], IO[bytes]]) -> None:
        self._window, self._settings, self._scratch = window, settings, scratch
        self._own, self._late_bytes = Distinct(settings.window_s), Counter[int]()
        self._held, self._held_bytes = defaultdict[int, list[bytes]](list), 0
        self._spilled = defaultdict[int, list[tuple[int, int]]](list)  # places and sizes in the file
        self._packed, self._packed_bytes = list[tuple[set[int], bytes | tuple[int, int]]](), 0  # each with its slots
        self._unpacked_bytes, self.has_failed = 0, False
        self._file: IO[bytes] | None = None
        self.instalments, self._is_all_cut = Instalments(settings.window_s), False

    def add(self, batches: Iterable[bytes], known: frozenset[str]) -> frozenset[str]:
        """Takes the batches whose digests are not `known`, and returns those digests."""
        new = {key: batch for batch in batches if (key := digest_of(batch)) not in known}
        self._sort(b"".join(map(blobs.unlisted, new.values())))
        if self._held_bytes > UNSPILLED_BYTES:
            self._spill()
        return frozenset(new)

    def _sort(self, records: bytes) -> None:
        for slot, blob in by_slot(records, self._settings.window_s).items():
            if slot >= self._window.slot:
                self._own.add(united(blob, self._settings.window_s))  # now, so that little is left for the close
            else:
                self._held[slot].append(blob)
                self._late_bytes[slot] += len(blob)
                self._held_bytes += len(blob)
                self._unpacked_bytes += len(blob)

    @property
    def late_bytes(self) -> int:
        """Of the late records that have not been packed."""
        return self._unpacked_bytes

    def late_stretches(self, most: int = MOST_PARTS) -> list[list[int]]:
        """The slots of each late object, in order. Only if there would be too many does one span several periods."""
        window_s = self._settings.window_s
        period = self._settings.at((self._window.slot + 1) * window_s).every_s // window_s
        for widening in itertools.count():
            span = period << widening
            stretches, size = list[list[int]](), 0
            for slot, more in sorted(self._late_bytes.items()):
                is_near = stretches and slot // span == stretches[-1][0] // span
                if not is_near or size + more > SMALL_PART_BYTES << widening:
                    stretches.append([])
                    size = 0
                stretches[-1].append(slot)
                size += more
            if len(stretches) <= most:
                break
        return stretches

    def pack_late(self, slots: list[int]) -> PackedLate:
        records = Distinct(self._settings.window_s)
        for slot in slots:
            self._unpacked_bytes -= self._late_bytes.pop(slot)
            self._held_bytes -= sum(map(len, self._held[slot]))
            records.add(b"".join(self._held.pop(slot)))
            for span in self._spilled.pop(slot, ()):
                records.add(self._read(span, zstandard.decompress))
        ordered, notes = union_of(records.taken(), self._settings.window_s)
        if notes:
            noted, notes = self._resolved(notes, slots)
            ordered, _ = union_of([ordered, noted], self._settings.window_s)
            self._sort(notes)  # their messages may be in batches that are yet to be taken
        packed = pack_late(self._window, ordered, self._settings)
        self._own.add(packed.aliases)
        self._packed_bytes += len(packed.stored)
        is_small = self._packed_bytes <= UNSPILLED_BYTES // 8
        self._packed.append((set(packed.slots), packed.stored if is_small else self._write(packed.stored)))
        return packed

    def _resolved(self, notes: bytes, slots: list[int]) -> tuple[bytes, bytes]:
        """The packed messages that these notes are on, each with just its new sightings; and the other notes."""
        noted = list[bytes]()
        for its_slots, part in self._packed:
            if notes and not its_slots.isdisjoint(slots):
                earlier = records_in(part) if isinstance(part, bytes) else self._read(part, records_in)
                (known := RecordSet()).add(earlier)
                with_notes, notes = union_of([earlier, notes], self._settings.window_s)
                noted.append(known.lacking(with_notes))
        return b"".join(noted), notes

    @property
    def uncut_bytes(self) -> int:
        """Of the window's own records that are in no instalment."""
        return self._own.nbytes

    def cut(self) -> Instalment:
        instalment, rest = self.instalments.cut(self._own.taken())
        self._own.add(rest)
        return instalment

    def cut_last(self) -> tuple[Instalment, Packed]:
        """With all the rest of the main object. Then what `pack` will give, but for that object."""
        instalment, self._is_all_cut = self.cut(), True
        self._own.add(rest := self._own.ordered())
        packed = pack(self._window, [rest], self._settings)
        instalment = instalment._replace(records=records_in(packed.main) + instalment.records)
        return instalment, packed._replace(main=b"", records=packed.records + self.instalments.messages)

    def pack(self) -> Packed:
        """The window's own records, and all its aliases. It comes after every `pack_late`."""
        if self._is_all_cut:
            return pack(self._window, self._own.taken(), self._settings, b"".join(self.instalments.taken()))
        return pack(self._window, itertools.chain(self._own.taken(), self.instalments.taken()), self._settings)

    def close(self) -> None:
        """It lets go of its records too, since a failed sealing stays in a cycle with its error."""
        self._own, self.instalments = Distinct(self._settings.window_s), Instalments(self._settings.window_s)
        self._held.clear()
        self._packed.clear()
        if self._file:
            with contextlib.suppress(OSError):
                self._file.close()

    def _spill(self) -> None:
        compress = zstandard.ZstdCompressor(_SPILL_LEVEL, write_checksum=True).compress
        while self._held:
            slot, some = self._held.popitem()
            self._spilled[slot].append(self._write(compress(b"".join(some))))
        self._held_bytes = 0

    def _write(self, blob: bytes) -> tuple[int, int]:
        with self._opened() as file:
            return file.seek(0, os.SEEK_END), file.write(blob)

    def _read(self, span: tuple[int, int], unpack: Callable[[bytes], bytes]) -> bytes:
        with self._opened() as file:
            file.seek(span[0])
            return unpack(file.read(span[1]))

    @contextlib.contextmanager
    def _opened(self) -> Iterator[IO[bytes]]:
        try:
            self._file = self._file or self._scratch()
            yield self._file
        except (OSError, zstandard.ZstdError) as error:
            self.has_failed = True  # records may have gone with it
            raise RetryLater(f"the disk failed: {error}") from error
