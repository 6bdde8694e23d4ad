"""A node that cannot write holds up an erasure no more than one that is down."""

import os

from tests.support.cluster import rig, shoal_json, wait_for
from tests.support.scripted import END, START, chatter, sighting
from tests.support.traces import files_with

NO_ROOM = """
import errno, os, sys

def failing(sync):
    def synced(descriptor):
        if os.path.exists({switch!r}):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        sync(descriptor)
    return synced

def statvfs(path, real=os.statvfs):
    found = real(path)
    return os.statvfs_result((*found[:3], 0, 0, *found[5:])) if os.path.exists({switch!r}) else found

if any(each.endswith("n1.json") for each in sys.orig_argv):
    os.fsync, os.fdatasync, os.statvfs = failing(os.fsync), failing(os.fdatasync), statvfs
"""
NO_DELETING = """
    os.unlink = failing(os.unlink)
"""


def test_erasures_pass_a_full_disk_which_follows_them_once_it_has_room(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(NO_ROOM.format(switch=str(switch := tmp_path / "full")))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with rig(4, lanes=4, clock=START) as cluster:
        cluster.save(records := chatter(40))
        cluster.close_through(END)
        cluster.latest()
        switch.touch()
        wait_for(lambda: "disks_full" in [each["cause"] for each in cluster.status()["troubles"]], "the disk to fill")

        for name in (people := ["user21", "user22", "user23"]):
            assert shoal_json("erase", name, "--cluster", cluster.directory)["away"] == ["n1"]
        others = {each["id"] for each in records if each["user"] not in people}
        assert all({each["id"] for each in cluster.messages(START, END, node)} == others for node in cluster.names)
        wait_for(lambda: "n1 cannot erase its disk" in str(cluster.status()["troubles"]), "status to say so")
        assert "withdrawn" not in cluster.status()["summary"]
        assert not any("room.py" in cluster.local.layout.log(name).read_text() for name in cluster.names)

        switch.unlink()
        wait_for(lambda: not files_with(cluster.directory, *people), "the disk to be erased")


def test_no_node_gives_the_old_objects_that_a_disk_cannot_delete(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text((NO_ROOM + NO_DELETING).format(switch=str(switch := tmp_path / "full")))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)

    def givers():
        asked = {"lane": 0, "holders": ["n1"], "digests": [digest := old.name.rpartition("-")[2]]}
        one = {
            at for at in cluster.names if cluster.call("GET", f"/v1/objects/{digest}?holders=n1", node=at).status == 200
        }
        return one, {at for at in cluster.names if content in cluster.call("POST", "/v1/objects", asked, node=at).body}

    with rig(3, lanes=1, clock=START) as cluster:
        cluster.save([sighting("hers", START + 1, "ann"), sighting("his", START + 1, "bob")])
        cluster.close_through(END)
        cluster.latest()
        (old,) = wait_for(lambda: list(cluster.directory.glob("n1/objects/messages-*")), "the window")
        content = old.read_bytes()
        assert givers() == ({"n0", "n1", "n2"},) * 2
        switch.touch()
        wait_for(lambda: "disks_full" in [each["cause"] for each in cluster.status()["troubles"]], "the disk to fill")
        assert shoal_json("erase", "ann", "--cluster", cluster.directory)["away"] == ["n1"]
        assert old.exists() and givers() == (set(), set())
