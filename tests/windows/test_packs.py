"""Packs on a real disk."""

import asyncio
import errno
import os
import random
import threading
from functools import partial

import pytest
import zstandard

from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import or_none
from shoal.windows.seal.contents import digest_of
from shoal.windows.store.files import ObjectFiles
from shoal.windows.store.interface import MANY_BYTES, Copy
from shoal.windows.store.objects import Holds, Objects
from shoal.windows.store.packing import Packer
from shoal.windows.store.scrubbing import Scrubber

SLOTS = range(100, 124)
BLOBS = {slot: zstandard.compress(b"the text of slot %d" % slot) for slot in SLOTS}
COPIES = [Copy("messages", 7, slot, digest_of(BLOBS[slot])) for slot in reversed(SLOTS)]
DIGESTS = [copy.digest for copy in COPIES]


@pytest.fixture
async def disk(tmp_path):
    disk = ObjectFiles(tmp_path)
    await asyncio.gather(*(disk.put(copy, BLOBS[copy.serial]) for copy in COPIES))
    await Packer(disk).repack(7, SLOTS, COPIES)
    return disk


def only_file(folder):
    (path,) = (folder / "objects").iterdir()
    return path


async def held(folder):
    """The slots that a node which starts on this folder can read, and those whose bytes are anywhere in it."""
    blobs, content = await ObjectFiles(folder).get_many(DIGESTS), only_file(folder).read_bytes()
    return [{slot for slot, blob in BLOBS.items() if blob in found} for found in (blobs, content)]


def no_space(*_, **__):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


async def test_packed_objects_are_one_file_that_zstd_can_read(disk, tmp_path):
    assert await held(tmp_path) == [set(SLOTS)] * 2
    with zstandard.ZstdDecompressor().stream_reader(only_file(tmp_path).read_bytes(), read_across_frames=True) as plain:
        assert plain.read() == b"".join(b"the text of slot %d" % slot for slot in reversed(SLOTS))


async def test_expiry_needs_no_room(disk, tmp_path, monkeypatch):
    monkeypatch.setattr("tempfile.mkstemp", no_space)
    await Packer(disk).repack(7, SLOTS, COPIES[:10])
    assert await held(tmp_path) == [set(SLOTS[-10:])] * 2
    assert list(filter(disk.has, DIGESTS)) == DIGESTS[:10]


async def test_an_object_is_taken_out_of_the_middle_even_if_a_crash_has_left_the_old_pack(disk, tmp_path):
    old, kept = only_file(tmp_path), [copy for copy in COPIES if copy.serial != 111]
    content = old.read_bytes()
    await Packer(disk).repack(7, SLOTS, kept)
    assert await held(tmp_path) == [set(SLOTS) - {111}] * 2
    old.write_bytes(content)
    await Packer(ObjectFiles(tmp_path)).repack(7, SLOTS, kept)
    assert await held(tmp_path) == [set(SLOTS) - {111}] * 2


async def test_a_pack_that_cannot_be_rewritten_loses_nothing(disk, tmp_path, monkeypatch):
    monkeypatch.setattr("tempfile.mkstemp", no_space)
    with pytest.raises(RetryLater, match="No space"):
        await Packer(disk).repack(7, SLOTS, COPIES[1:])
    assert await held(tmp_path) == [set(SLOTS)] * 2


@pytest.mark.parametrize(
    ("spoil", "left"),
    [
        (lambda content: content.replace(b"slot 111", b"slot 999"), set(SLOTS) - {111}),
        (lambda content: content[:-1], set(SLOTS[1:])),
        (lambda content: content[: -len(BLOBS[100])], set(SLOTS[1:])),
        (lambda content: content + b"more", set(SLOTS)),
        (lambda content: content[:20] + b"\xff" + content[21:], set(SLOTS[:-1])),
        (lambda content: content[:5] + b"\xff" + content[6:], set(SLOTS)),
        (lambda content: b"", set()),
    ],
)
async def test_damage_costs_only_what_it_touched(disk, tmp_path, spoil, left):
    only_file(tmp_path).write_bytes(spoil(only_file(tmp_path).read_bytes()))
    objects = Objects("n0", None, None, disk)
    await Scrubber(disk, objects).begin_round()
    assert {copy.serial for copy in COPIES if disk.has(copy.digest)} == left
    assert all([await objects.read(digest_of(BLOBS[slot])) == BLOBS[slot] for slot in left])


async def test_the_objects_of_a_pack_that_is_away_are_unknown_until_it_is_back(disk, tmp_path):
    objects = Objects("n0", None, None, disk)
    (tmp_path / "objects").rename(tmp_path / "away")
    for failing in (objects.read(DIGESTS[0]), objects.handlers[Holds](Holds(DIGESTS[5:6]))):
        with pytest.raises(RetryLater):
            await failing
    await Packer(disk).repack(7, SLOTS, COPIES)
    (tmp_path / "away").rename(tmp_path / "objects")
    await Scrubber(disk, objects).read_some()
    assert await objects.handlers[Holds](Holds(DIGESTS)) == DIGESTS


async def test_an_object_can_be_read_all_the_while_that_it_is_moved(disk):
    async def move():
        for first in range(1, 20):
            await Packer(disk).repack(7, SLOTS, COPIES[first:])

    moving = asyncio.ensure_future(move())
    while not moving.done():
        assert set(await asyncio.gather(*(disk.get(DIGESTS[-1]) for _ in range(20)))) == {BLOBS[100]}
    await moving
    assert not disk.copies().unreadable


async def test_large_objects_make_several_packs_which_are_then_left_alone(tmp_path):
    disk, blobs = ObjectFiles(tmp_path), [random.Random(slot).randbytes(MANY_BYTES // 4) for slot in range(10)]
    copies = [Copy("messages", 0, slot, digest_of(blob)) for slot, blob in enumerate(blobs)]
    await asyncio.gather(*map(disk.put, copies, blobs))
    await Packer(disk).repack(0, range(10), copies)
    files = {path: path.stat().st_ino for path in (tmp_path / "objects").iterdir()}
    await Packer(disk).repack(0, range(10), copies)
    assert len(files) == 3 and files == {path: path.stat().st_ino for path in (tmp_path / "objects").iterdir()}
    assert [await disk.get(copy.digest) for copy in copies] == blobs


@pytest.mark.parametrize("kept", [COPIES[:10], COPIES[1:]], ids=["expiry", "erasure"])
@pytest.mark.parametrize("step", ["members", "truncate", "put"])
async def test_a_read_that_fails_in_the_middle_of_packing_loses_nothing(disk, tmp_path, monkeypatch, kept, step):
    async def and_doubt(*arguments, real=getattr(disk, step)):  # noqa: B008
        answer = await real(*arguments)
        for digest in disk.copies():
            disk.copies().doubt(digest)
        return answer

    monkeypatch.setattr(disk, step, and_doubt)
    await Packer(disk).repack(7, SLOTS, kept)
    assert await held(tmp_path) == [{copy.serial for copy in kept}] * 2


async def test_asking_for_an_object_that_is_being_cut_off_casts_no_doubt_on_its_pack(disk, monkeypatch):
    is_cut, was_read, read = threading.Event(), threading.Event(), disk._read
    monkeypatch.setattr(os, "fsync", lambda _: (is_cut.set(), was_read.wait()))
    loop, cutting = asyncio.get_running_loop(), asyncio.ensure_future(Packer(disk).repack(7, SLOTS, COPIES[:10]))
    await asyncio.to_thread(is_cut.wait)
    release = partial(loop.call_soon_threadsafe, loop.call_later, 0.1, was_read.set)
    monkeypatch.setattr(disk, "_read", lambda *asked: (read(*asked), release())[0])
    assert await disk.get_many(DIGESTS[-1:]) == [None]
    await cutting
    assert list(filter(disk.has, DIGESTS)) == DIGESTS[:10]


async def test_packing_keeps_what_is_sound_under_a_damaged_table(disk, tmp_path):
    only_file(tmp_path).write_bytes(b"rot" + only_file(tmp_path).read_bytes()[3:])
    (tmp_path / "unfinished").rmdir()
    for _ in range(2):
        await or_none(Packer(disk).repack(7, SLOTS, COPIES[:10]))
    assert await held(tmp_path) == [set(SLOTS[-10:])] * 2


async def test_an_object_whose_slot_has_rotted_in_the_table_still_expires(disk, tmp_path):
    await Packer(disk).repack(7, SLOTS, COPIES[:1])
    blob = bytearray(only_file(tmp_path).read_bytes())
    blob[blob.index(COPIES[0].serial.to_bytes(8, "little")) + 6] ^= 1
    only_file(tmp_path).write_bytes(blob)
    await or_none(Packer(disk).repack(7, SLOTS, COPIES[:1]))
    assert disk.has(COPIES[0].digest)
    await Packer(disk).repack(7, SLOTS, [])
    assert not disk.has(COPIES[0].digest)
