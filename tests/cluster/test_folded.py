"""Windows that have been folded into manifests and packs, beside everything else that happens to stored windows."""

import contextlib
import shutil

from shoal.backup.folder import BackupFolder
from tests.cluster.test_backup import restored
from tests.support.cluster import GaveUp, rig, shoal, shoal_json, wait_for
from tests.support.scripted import END, START, chatter, sighting
from tests.support.traces import files_with, sound_objects

HOUR = 3600
FOLDED_TO, NOW = START + 2 * HOUR, START + 3 * HOUR


def fill(cluster, *more):
    """Two hours that end up folded, with a rename and a late message. Returns their messages."""
    renamed = {"ts": START + 5, "relay": "r0", "user": "zeb_away", "same_as": "zebulon"}
    theirs = [sighting(f"z{n}", START + 10 + 700 * n, "zeb_away", "xylograph") for n in range(9)]
    cluster.save([*chatter(100, START, FOLDED_TO), renamed, *theirs, *more])
    cluster.close_through(START + HOUR)
    assert cluster.save([sighting("late", START + 20, "zebulon", "xylograph")])["late"] == 1
    advance(cluster, NOW)
    wait_for(lambda: newest_version(cluster, END) > 1, "the late message to be counted")
    until_packed(cluster)
    return folded_messages(cluster)


def newest_version(cluster, end):
    versions = cluster.when_sealed("GET", "/v1/results").json()["versions"]
    return max(each["version"] for each in versions if each["to"] == end)


def folded_messages(cluster, node="n0"):
    return sorted(cluster.messages(START, FOLDED_TO, node), key=lambda each: each["id"])


def advance(cluster, end):
    cluster.close_through(end)
    cluster.latest(lambda result: result["to"] == end)


def until_expired(cluster, now, kept_from, step_s, patience_s=2):
    """Moves the clock on from `now`, since what a gap or a long result holds back goes only at a later refresh."""
    for end in range(now + step_s, now + 30 * step_s, step_s):
        with contextlib.suppress(GaveUp):
            return wait_for(
                lambda: cluster.when_sealed("GET", "/v1/expiry").json()["kept_from"] >= kept_from, "expiry", patience_s
            )
        cluster.save([sighting(f"at{end}", end - step_s + 1)])
        advance(cluster, end)
    raise GaveUp("nothing expired")


def until_packed(cluster):
    def loose():
        return [
            path for kind in ("messages", "late", "aliases") for path in cluster.directory.glob(f"n*/objects/{kind}-*")
        ]

    wait_for(lambda: not loose() and cluster.status()["healthy"], "every window to be packed")


def on_nodes(cluster, *words):
    return [path for name in cluster.names for path in files_with(cluster.directory / name, *words)]


def without_them(messages):
    return [each for each in messages if each["text"] != "xylograph"]


def test_an_erasure_leaves_the_packs_of_a_node_that_was_away_and_of_an_updated_backup(tmp_path):
    backup = tmp_path / "backup"
    with rig(4, lanes=4, clock=START) as cluster:
        messages = fill(cluster)
        shoal("backup", "--messages", "--out", backup, "--cluster", cluster.directory)
        assert any("pack-" in path for path in files_with(backup, "xylograph"))
        away = next(name for name in cluster.names[1:] if files_with(cluster.directory / name / "objects", "xylograph"))
        cluster.kill(away)
        assert shoal_json("erase", "zebulon", "--cluster", cluster.directory)["messages"] == 10
        assert not [
            name for name in cluster.names if name != away and files_with(cluster.directory / name, "xylograph")
        ]
        cluster.local.start(away)
        assert folded_messages(cluster, node=away) == without_them(messages)
        assert not on_nodes(cluster, "xylograph", "zebulon", "zeb_away")
        until_packed(cluster)
        shoal("backup", "--update", "--out", backup, "--cluster", cluster.directory)
    assert not files_with(backup, "xylograph", "zebulon", "zeb_away")
    with restored(backup, tmp_path / "new", "--nodes", 3) as new:
        assert folded_messages(new) == without_them(messages)
        until_packed(new)


def test_a_backup_without_messages_keeps_the_folded_aliases_and_no_text(tmp_path):
    with rig(3, lanes=3, clock=START) as cluster:
        fill(cluster)
        shoal("backup", "--out", tmp_path / "backup", "--cluster", cluster.directory)
    assert not files_with(tmp_path / "backup", "xylograph")
    with restored(tmp_path / "backup", tmp_path / "new") as new:
        new.save([sighting("again", NOW + 1, "zeb_away")])
        advance(new, NOW + 900)
        assert [each["user"] for each in new.messages(NOW, NOW + 900)] == ["zebulon"]


def test_what_a_backup_could_not_get_is_missing_after_the_restore_and_holds_up_no_erasure(tmp_path):
    folder, first = BackupFolder(tmp_path / "backup"), START // 150
    with rig(3, lanes=3, clock=START) as cluster:
        fill(cluster)
        for name in cluster.names:
            cluster.kill(name)
            objects = cluster.directory / name / "objects"
            min(objects.glob("manifest-0-*")).unlink()
            shutil.rmtree(objects.with_name("spares"), ignore_errors=True)
            max(objects.glob("pack-1-*")).unlink()
        for name in cluster.names:
            cluster.local.start(name)
        shoal("backup", "--messages", "--out", folder.path, "--cluster", cluster.directory, status=1)
    with restored(folder.path, tmp_path / "new", "--allow-missing") as new:
        until_packed(new)
        windows = new.query(START, FOLDED_TO, allow_missing=True)["coverage"]["windows"]
        missing = {
            (each["lane"], (each["start"] // 150 - first) // 24) for each in windows if each["state"] == "missing"
        }
        assert missing == {(0, 0), (1, 1)}
        assert not any(
            each["records"] for each in windows if (each["lane"], (each["start"] - START) // HOUR) in missing
        )
        shoal("erase", "user7", "--cluster", new.directory)


def test_packed_text_expires_by_its_own_time():
    def folded_files():
        return {path for kind in ("pack", "manifest") for path in cluster.directory.glob(f"n*/objects/{kind}-*")}

    def early_packs():
        return [path for path in cluster.directory.glob("n*/objects/pack-*") if int(path.name.split("-")[2]) < slot]

    slot = FOLDED_TO // 150
    early, later = sighting("e", START + 100, text="quillwort"), sighting("l", START + 2000, text="zymurgy")
    with rig(3, lanes=3, clock=START, retain_s=3 * HOUR) as cluster:
        fill(cluster, early, later)
        folded = folded_files()
        assert on_nodes(cluster, "quillwort")
        advance(cluster, NOW + 1800)
        wait_for(lambda: not on_nodes(cluster, "quillwort"), "the first quarter hour to expire")
        assert len([path for path in on_nodes(cluster, "zymurgy") if "pack-" in path]) == 3
        assert "l" in {each["id"] for each in cluster.messages(START + 1800, FOLDED_TO)}
        advance(cluster, NOW + 6 * HOUR)
        wait_for(lambda: not folded & folded_files() and not early_packs(), "all that was sent to expire")
        assert not [path for path in on_nodes(cluster, "zymurgy", "xylograph") if "pack-" in path]
        advance(cluster, NOW + 12 * HOUR)  # the speaker's alias was renewed at about NOW
        wait_for(lambda: not folded_files(), "all to expire")


def test_status_passes_only_once_lost_and_damaged_packs_are_back_and_they_move_with_their_lanes():
    with rig(3, lanes=3, clock=START) as cluster:
        messages, folders = fill(cluster), [cluster.directory / name for name in cluster.names]
        seals = cluster.when_sealed("GET", f"/v1/seals?from={START}&to={FOLDED_TO}").json()
        whole = {each["digest"] for each in seals if not each["only_late"]}
        cluster.kill("n1")
        shutil.rmtree(folders[1])
        for path in folders[2].glob("objects/pack-*"):
            path.write_bytes(path.read_bytes()[:-200] + bytes(200))
        cluster.local.start("n1")
        wait_for(lambda: cluster.status()["healthy"], "a healthy cluster")
        assert len(whole) > 100 and all(whole <= sound_objects(folder) for folder in folders)

        cluster.join("n3", "n4")
        cluster.request("DELETE", "/v1/nodes/n1")
        wait_for(lambda: cluster.local.processes["n1"].poll() is not None, "the drain")
        advance(cluster, NOW + 900)
        assert cluster.status()["settings"]["lanes"] > 3
        assert folded_messages(cluster, node="n4") == messages
