"""Derived files: whatever happens to one, a reader gets the right sections or none."""

import asyncio
from types import SimpleNamespace

import pytest

from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import Signal
from shoal.windows.derived import DerivedFiles, DerivedKind, DerivedName

NAME, SECTIONS = DerivedName("test1", 0, 10, 19, "aa"), [b"first", b"", b"third"]


@pytest.fixture
def world(tmp_path):
    world = SimpleNamespace(
        folder=tmp_path / "derived", key="aa", page=SimpleNamespace(floor=0, alias_floor=0), changed=Signal()
    )

    async def is_current(name):
        return name.key == world.key

    def start():
        files = DerivedFiles(world.folder, world)
        files.kinds["test1"] = DerivedKind(lambda name, page: name.first < page.floor, is_current)
        return files

    world.start, world.files = start, start()
    return world


async def test_sections_outlive_a_restart(world):
    await world.files.write(NAME, SECTIONS)
    assert await world.start().read(NAME) == SECTIONS
    assert await world.start().read(NAME, [2, 0]) == [b"third", b"first"]


async def test_every_flipped_bit_and_every_cut_is_noticed(world):
    await world.files.write(NAME, [b"first", b"second"])
    whole = (path := world.folder / str(NAME)).read_bytes()
    for at in range(len(whole)):
        for damaged in whole[:at], whole[:at] + bytes([whole[at] ^ 1 << at % 8]) + whole[at + 1 :]:
            path.write_bytes(damaged)
            assert await world.start().read(NAME) is None
            assert not path.exists()


async def test_a_file_under_another_name_is_refused(world):
    await world.files.write(NAME, SECTIONS)
    (world.folder / str(NAME)).rename(world.folder / str(other := NAME._replace(lane=1)))
    assert await world.start().read(other) is None


async def test_readers_share_one_build_and_get_it_even_if_the_disk_fails(world):
    builds = []

    async def build():
        builds.append(1)
        return SECTIONS

    world.folder.write_text("not a folder")
    assert await asyncio.gather(*(world.files.read_or_build(NAME, build, [2]) for _ in "ab")) == [[b"third"]] * 2
    assert builds == [1]
    assert not world.files.held("test1")


async def test_an_erasure_removes_stale_files_and_those_being_built(world):
    has_begun, may_end = asyncio.Event(), asyncio.Event()

    async def build():
        has_begun.set()
        await may_end.wait()
        return SECTIONS

    await world.files.write(NAME, SECTIONS)
    building = asyncio.create_task(world.files.read_or_build(NAME._replace(lane=1), build))
    await has_begun.wait()
    world.key = "bb"
    await world.files.write(fresh := NAME._replace(lane=2, key="bb"), SECTIONS)
    await world.files.drop_stale()
    may_end.set()
    await building
    assert [path.name for path in world.folder.iterdir()] == [str(fresh)]


async def test_files_expire_and_unknown_ones_go(world):
    await world.files.write(NAME, SECTIONS)
    await world.files.write(later := NAME._replace(first=20, last=29), SECTIONS)
    for stray in "test0-0-20-29-aa", "test1-0-30-39-aa.unfinished":
        (world.folder / stray).write_bytes(b"left over")
    running = asyncio.create_task((files := world.start()).run())
    world.page.floor = 11
    world.changed.fire()
    while files.holds(NAME) or files.held("test0"):
        await asyncio.sleep(0.01)
    running.cancel()
    assert [path.name for path in world.folder.iterdir()] == [str(later)]


async def test_a_folder_that_cannot_be_listed_stops_no_node_and_ends_no_erasure(world, monkeypatch):
    def fail(*_):
        raise OSError("too many open files")

    await world.files.write(NAME, SECTIONS)
    with monkeypatch.context() as failing:
        failing.setattr("os.listdir", fail)
        failing.setattr("pathlib.Path.glob", fail)
        for listing in (world.files.look_again, world.files.drop_stale):
            with pytest.raises(RetryLater):
                await listing()
    assert await world.files.read(NAME) == SECTIONS
