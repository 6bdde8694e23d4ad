"""What a command says that it has written is synced as it stands: each file, and each folder that names one."""

import os
from pathlib import Path

import pytest

from shoal.client.manifest import write_private
from shoal.deploy.deployment import editing
from shoal.deploy.founding import found
from shoal.deploy.hosts import Host
from shoal.runtime.syncing import make_folder
from shoal.windows.settings import Settings
from shoal.windows.store.disk import Store


@pytest.fixture
def unsynced(monkeypatch, tmp_path):
    """Gives the paths that a power cut could change."""
    synced, fsync = {}, os.fsync

    def state(path):
        return {each.name: each.inode() for each in list(os.scandir(path))} if path.is_dir() else path.read_bytes()

    def noting(descriptor):
        fsync(descriptor)
        synced[os.fstat(descriptor).st_ino] = state(Path(f"/proc/self/fd/{descriptor}"))

    monkeypatch.setattr(os, "fsync", noting)
    return lambda: [each for each in (tmp_path, *tmp_path.rglob("*")) if synced.get(each.stat().st_ino) != state(each)]


def test_a_new_clusters_folder_and_an_added_hosts(tmp_path, unsynced):
    found(directory := tmp_path / "new" / "site", [Host(name, None) for name in "abc"], [], "data", Settings(lanes=12))
    assert not unsynced()
    with editing(directory) as (deployment, authority):
        deployment.write_node(directory, "n3", Host("d", None), authority)
    assert not unsynced()


def test_a_private_file_in_a_new_folder(tmp_path, unsynced):
    make_folder(folder := tmp_path / "a" / "b")
    write_private(folder / "token", "secret")
    assert not unsynced()


async def test_the_name_of_an_object_that_a_killed_node_had_only_just_written(tmp_path, unsynced):
    (objects := tmp_path / "node" / "objects").mkdir(parents=True)
    (objects / "messages-0-0-ab").touch()
    Store(objects.parent).close()
    assert objects not in unsynced()
