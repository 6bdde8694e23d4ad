import asyncio
import bz2
import contextlib
import gzip
import itertools
import json
import lzma
import os
import random
import resource
import shutil
import subprocess
import time

import pytest
import zstandard

from shoal.client.feeds import follow
from shoal.client.feeds.cursors import LogFile
from shoal.client.feeds.follow import LogFollower
from shoal.client.feeds.spool import Spool
from shoal.records.parse import parse
from shoal.records.readers.layout import OWN_LAYOUT
from shoal.runtime.errors import CommandError
from tests.support.cluster import SHOAL, rig, wait_for

START = 1_767_225_600
PACKERS = {".gz": gzip.compress, ".bz2": bz2.compress, ".xz": lzma.compress, ".zst": zstandard.compress}


class Log:
    def __init__(self, folder):
        folder.mkdir()
        self.path, self.written, self._rotations = folder / "chat.jsonl", [], itertools.count(1)

    def lines(self, count):
        new = [f"m{len(self.written) + each}" for each in range(count)]
        self.written += new
        rows = ({"id": id, "ts": START + 1, "room": "#a", "user": f"u{id}", "text": "hello"} for id in new)
        return "".join(json.dumps(row) + "\n" for row in rows).encode()

    def write(self, count, path=None):
        with (path or self.path).open("ab") as file:
            file.write(self.lines(count))

    def rename(self):
        return self.path.rename(f"{self.path}.{next(self._rotations)}")

    def copy_and_truncate(self):
        shutil.copy(self.path, copy := self.path.with_name(f"chat.jsonl-2026010{next(self._rotations)}"))
        os.truncate(self.path, 0)
        return copy


class Reader:
    """A follower that can be ended between any two steps, as a kill would."""

    def __init__(self, log, folder):
        self._log, self._folder, self._stack, self.lines = log, folder, contextlib.ExitStack(), []
        self.restart()

    def stop(self):
        self._stack.close()

    def restart(self):
        self.stop()
        self.spool = self._stack.enter_context(Spool.open(self._folder))
        self.follower = self._stack.enter_context(contextlib.closing(LogFollower(self._log.path, self.spool)))

    def ids(self):
        while self.follower.step():
            pass
        self.spool.remove(chunks := dict(self.spool.oldest_first()))
        self.lines += [line for chunk in chunks.values() for line in chunk.body.splitlines()]
        return [json.loads(line)["id"] for line in self.lines]


@pytest.fixture
def log(tmp_path):
    return Log(tmp_path / "logs")


@pytest.fixture
def reader(log, tmp_path, monkeypatch):
    monkeypatch.setattr(follow, "SCAN_S", 0)
    with contextlib.ExitStack() as stack:
        stack.callback((reader := Reader(log, tmp_path / "spool")).stop)
        yield reader


def pack(path, suffix):
    path.with_name(path.name + suffix).write_bytes(PACKERS[suffix](path.read_bytes()))
    path.unlink()


@pytest.mark.parametrize("seed", range(30))
def test_each_line_is_read_once_through_any_rotations_and_restarts(log, reader, seed, monkeypatch):
    monkeypatch.setattr(follow, "CHUNK_BYTES", 10_000)
    monkeypatch.setattr(follow, "SETTLED_S", -1 if seed % 2 else 1000)
    chance = random.Random(seed)
    for _ in range(40):
        log.write(chance.choice([0, 1, 3, 200]))
        if chance.random() < 0.4:
            rotated = chance.choice([log.rename, log.copy_and_truncate])()
            if chance.random() < 0.5:
                pack(rotated, chance.choice(list(PACKERS)))
        chance.choice([reader.restart, reader.ids, reader.follower.step, lambda: None])()
    assert sorted(reader.ids()) == sorted(log.written)


def test_a_log_is_followed_beside_more_rotated_files_than_a_process_may_open_at_first(log, tmp_path, request):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    request.addfinalizer(lambda: resource.setrlimit(resource.RLIMIT_NOFILE, limits))
    for _ in range(100):
        log.write(1)
        log.rename()
    log.write(1)

    async def first_step(spool):
        resource.setrlimit(resource.RLIMIT_NOFILE, (len(os.listdir("/dev/fd")) + 50, limits[1]))
        following = asyncio.create_task(follow.follow(log.path, OWN_LAYOUT, spool))
        await asyncio.sleep(0)
        assert following.cancel()

    with Spool.open(tmp_path / "spool") as spool:
        asyncio.run(first_step(spool))
        assert [json.loads(chunk.body)["id"] for _, chunk in spool.oldest_first()] == log.written[-1:]


@pytest.mark.timeout(60)
@pytest.mark.parametrize("last", [b"", b"entry"])
def test_a_sparse_file_beside_the_log_does_not_hold_it_up(log, reader, last):
    with (sparse := log.path.with_name("lastlog")).open("wb") as file:
        file.truncate(file.seek((1 << 40) + 7))
        file.write(last)
    log.write(5)
    assert reader.ids() == log.written
    with contextlib.closing(LogFile(sparse)) as file:
        assert file.head() == last
    sparse.unlink()


def test_a_writer_may_go_on_in_the_renamed_file_wherever_that_is(log, reader, tmp_path):
    log.write(5)
    reader.ids()
    moved = log.path.rename(tmp_path / "elsewhere")
    log.write(5)
    reader.ids()
    log.write(5, moved)
    assert reader.ids() == log.written


def test_a_rotated_file_of_any_name_is_found_and_other_logs_are_left(log, reader):
    log.write(5)
    reader.ids()
    reader.stop()
    log.write(5)
    log.path.rename(log.path.with_name("yesterday"))
    log.write(5)
    for other in ("chat-2.jsonl", "chat.jsonl.err"):
        log.path.with_name(other).write_text('{"id": "other"}\n')
    reader.restart()
    assert reader.ids() == log.written


def test_files_rotated_before_the_first_start_are_not_sent(log, tmp_path):
    log.write(100)
    old = log.rename()
    log.write(3)
    reader = Reader(log, tmp_path / "spool")
    pack(old, ".gz")
    reader.restart()
    assert reader.ids() == log.written[100:]
    reader.stop()


def test_truncation_with_no_copy_is_seen_even_if_the_log_is_longer_again(log, reader, capsys):
    log.write(5)
    reader.ids()
    log.path.write_bytes(log.lines(50))
    assert reader.ids() == log.written
    assert "any after line 5 are lost" in capsys.readouterr().err


def test_a_writer_that_does_not_append_and_flushes_inside_a_line(log, reader):
    with log.path.open("wb", buffering=0) as writer:
        text = log.lines(30_000)
        for start in range(0, len(text), 700_001):
            writer.write(text[start : start + 700_001])
            reader.ids()
            log.copy_and_truncate()
    assert reader.ids() == log.written


def test_two_processes_cannot_share_a_spool(reader, tmp_path):
    with pytest.raises(CommandError, match="another process"), Spool.open(tmp_path / "spool"):
        pass


def test_the_command_loses_nothing_through_kills_rotations_and_an_outage(log, tmp_path):
    with rig(3, clock=float(START)) as cluster, contextlib.ExitStack() as stack:
        spool = tmp_path / "spool"

        def start():
            argv = [*SHOAL, "send", "--follow", log.path, "--cluster", cluster.directory, "--spool", spool]
            stack.callback((process := subprocess.Popen(argv, stdout=subprocess.DEVNULL)).kill)
            return process

        def catch_up():
            """Lines go in order, so a bad one shows how far the cluster has got."""
            with log.path.open("a") as file:
                file.write(bad := json.dumps({"id": f"bad{len(log.written)}", "ts": "never"}) + "\n")
            kept = spool / "rejected.jsonl"
            wait_for(lambda: kept.exists() and bad in kept.read_text(), "the rejected line to be kept")

        log.write(300)
        process = start()
        catch_up()
        for rotate in (log.rename, log.copy_and_truncate):
            for name in cluster.names:
                cluster.pause(name)
            log.write(300)
            rotate()
            log.write(300)
            process.kill()
            process.wait()
            rotate()
            log.write(300)
            process = start()
            for name in cluster.names:
                cluster.resume(name)
            catch_up()
        process.terminate()
        assert process.wait() == 0
        cluster.close_through(START + 900)
        assert sorted(each["id"] for each in cluster.messages(START, START + 900)) == sorted(log.written)


@pytest.mark.parametrize("padding", [0, 5000])
def test_a_log_that_begins_as_an_old_one_did_is_read(log, tmp_path, padding):
    header = json.dumps({"id": "header", "ts": START, "room": "", "user": "log", "text": "x" * padding}) + "\n"
    log.path.write_text(header)
    log.rename()
    log.path.write_text(header)
    log.write(100)
    reader = Reader(log, tmp_path / "spool")
    reader.ids()
    reader.stop()
    for _ in range(2):
        log.rename()
        log.path.write_text(header)
        log.write(20)
        os.utime(log.path, (time.time() + 60,) * 2)
    reader.restart()
    assert sorted(set(reader.ids()) - {"header"}) == sorted(log.written)
    reader.stop()


def test_a_quiet_log_is_still_read_long_after_it_has_left_the_folder(log, reader, tmp_path, monkeypatch):
    monkeypatch.setattr(follow, "SETTLED_S", -1)
    log.write(5)
    reader.ids()
    moved = log.path.rename(tmp_path / "elsewhere")
    log.path.touch()
    for _ in range(3):
        reader.ids()
    log.write(5, moved)
    assert reader.ids() == log.written


def test_a_linked_log_may_be_rotated_while_the_feed_is_stopped(log, tmp_path):
    link = Log(tmp_path / "links")
    link.path = link.path.with_name("current")
    link.path.symlink_to(log.path)
    log.write(5)
    reader = Reader(link, tmp_path / "spool")
    reader.ids()
    reader.stop()
    for _ in range(2):
        log.write(5)
        log.rename()
    log.write(5)
    reader.restart()
    assert sorted(reader.ids()) == sorted(log.written)
    reader.stop()


def test_lines_without_ids_count_once_each_through_a_short_copy_and_a_restart(log, reader):
    def write(*texts):
        with log.path.open("a") as file:
            file.writelines(json.dumps({"ts": START, "user": "ann", "text": text}) + "\n" for text in texts)
        return len(set(reader.ids()))

    write("one", "two")
    shutil.copy(log.path, copy := log.path.with_name("copying"))
    write("three")
    copy.rename(f"{log.path}.1")
    os.truncate(log.path, 0)
    assert write("buy", "buy") == 5
    reader.restart()
    assert write("buy", "buy") == 7


def test_a_rotated_file_that_is_closed_for_a_while_is_read_later(log, reader, monkeypatch, capsys):
    def closed(path):
        if path != log.path:
            raise PermissionError(13, "Permission denied")
        return LogFile(path)

    monkeypatch.setattr(follow, "SETTLED_S", -1)
    log.write(5, log.path.with_name("chat.jsonl.1"))
    log.write(5)
    with monkeypatch.context() as patch:
        patch.setattr(follow, "LogFile", closed)
        assert reader.ids() == log.written[5:]
    assert capsys.readouterr().err.count("cannot read") == 1
    assert sorted(reader.ids()) == log.written


def test_a_damaged_rotated_file_is_named_and_stops_nothing(log, reader, monkeypatch, capsys):
    monkeypatch.setattr(follow, "SETTLED_S", -1)
    log.path.with_name("chat.jsonl.1.bz2").write_bytes(b"BZh9 and then nothing of the kind")
    log.write(5)
    assert reader.ids() == log.written
    assert "cannot read" in capsys.readouterr().err


@pytest.mark.parametrize(("ending", "suffix"), [(".gz", ".xz"), (".zstd", ".zst"), ("", ".gz")])
def test_a_rotated_file_is_unpacked_by_its_bytes_and_not_its_name(log, reader, ending, suffix):
    log.path.with_name(f"chat.jsonl.1{ending}").write_bytes(PACKERS[suffix](log.lines(5)))
    log.write(5)
    assert reader.ids() == log.written


def without_ids(numbers):
    return "".join(json.dumps({"ts": START + n, "user": "ann", "text": f"line {n}"}) + "\n" for n in numbers)


@pytest.mark.parametrize("is_stopped", [False, True])
@pytest.mark.parametrize(
    ("lost", "backup"), [([199], None), ([100], None), ([0], None), (range(150), None), ([199], ".bak"), ([0], "~")]
)
def test_a_log_without_ids_counts_once_when_it_is_rewritten(log, reader, lost, backup, is_stopped):
    log.path.write_text(without_ids(range(200)))
    reader.ids()
    if is_stopped:
        reader.stop()
    if backup:
        shutil.copy(log.path, f"{log.path}{backup}")
    (edited := log.path.with_name("edited")).write_text(without_ids(n for n in range(210) if n not in lost))
    edited.rename(log.path)
    if is_stopped:
        reader.restart()
    assert len(set(reader.ids())) == 210
    reader.restart()
    with log.path.open("a") as file:
        file.write(without_ids([209]))
    assert len(set(reader.ids())) == 211


def test_a_restart_in_the_middle_of_a_rewritten_log_counts_nothing_twice(log, reader, monkeypatch):
    monkeypatch.setattr(follow, "CHUNK_BYTES", 5000)
    log.path.write_text(without_ids(range(500)))
    reader.ids()
    log.path.write_text(without_ids(range(499)))
    while reader.follower.step():
        reader.restart()
    assert len(set(reader.ids())) == 500


@pytest.mark.parametrize("rotate", [Log.rename, Log.copy_and_truncate])
def test_equal_lines_without_ids_count_apart_across_a_rotation(log, reader, rotate):
    log.path.write_text(without_ids([0] * 200))
    reader.ids()
    rotate(log)
    log.path.write_text(without_ids([0] * 100))
    reader.restart()
    assert len(set(reader.ids())) == 300


def test_a_log_without_ids_counts_once_when_its_start_is_cut_off_and_a_copy_is_kept(log, reader):
    log.path.write_text(without_ids(range(200)))
    reader.ids()
    log.rename()
    log.path.write_text(without_ids(range(150, 200)))
    assert len(set(reader.ids())) == 200


def test_equal_lines_without_ids_count_apart_across_a_rotation_that_keeps_no_copy(log, reader):
    log.path.write_text(without_ids(range(200)))
    reader.ids()
    log.path.write_text(without_ids([199]))
    assert len(set(reader.ids())) == 201


@pytest.mark.parametrize("seed", range(20))
def test_a_log_without_ids_counts_right_through_any_cuts_rotations_and_restarts(log, reader, seed, monkeypatch):
    """Each second has two lines, and then a flood that goes on after the change."""
    monkeypatch.setattr(follow, "CHUNK_BYTES", 2000)
    chance, written = random.Random(seed), 0

    def write(second, *users):
        nonlocal written
        with log.path.open("a") as file:
            file.writelines(json.dumps({"ts": START + second, "user": user, "text": "hi"}) + "\n" for user in users)
        written += len(users)

    def cut(keeps_copy):
        lines = log.path.read_text().splitlines(keepends=True)
        kept = chance.randrange(6, 90)
        if keeps_copy:
            log.rename()
            kept = max(kept, 9)  # three seconds, since a late line in a flood gives a rotation the bytes of two
        log.path.write_text("".join(lines[-kept:]))

    for start in range(0, 600, 50):
        for second in range(start, start + 50):
            write(second, "ann", "bob")
        write(second, "bot1", "bot2", "bot1", "bot2")
        reader.ids()
        chance.choice(
            [log.rename, log.copy_and_truncate, lambda: os.truncate(log.path, 0), lambda: cut(True), lambda: cut(False)]
        )()
        chance.choice([reader.restart, reader.ids, lambda: None])()
        write(second, "bot1", "bot2")
    assert len(set(reader.ids())) == written


def test_a_lagging_relays_flood_counts_apart_across_a_rotation(log, reader):
    flood = "".join(
        json.dumps({"ts": START - lag, "relay": f"r{lag}", "user": "bot", "text": "x"}) + "\n" for lag in (0, 9)
    )
    log.path.write_text(without_ids(range(100)) + flood)
    reader.ids()
    log.rename()
    log.path.write_text(flood)
    assert len(set(reader.ids())) == 104


def lines_of(*rows):
    return "".join(json.dumps(row) + "\n" for row in rows)


@pytest.mark.parametrize("banner", [lines_of({"event": "opened"}, {"format": 2}), ""])
def test_a_flood_by_several_bots_counts_apart_across_a_rotation_of_a_short_log(log, reader, banner):
    flood = lines_of(*({"ts": START, "user": f"bot{n % 5}", "text": "buy"} for n in range(20)))
    log.path.write_text(banner + without_ids([-1]) + flood)
    reader.ids()
    log.rename()
    log.path.write_text(banner + flood)
    assert len(set(reader.ids())) == 41


def test_an_edited_rotated_file_counts_once_and_costs_the_live_flood_nothing(log, reader):
    log.path.write_text(without_ids(range(200)))
    reader.ids()
    rotated = log.rename()
    log.path.write_text(without_ids([300] * 5))
    reader.ids()
    (edited := log.path.with_name("edited")).write_text(without_ids(range(1, 200)))
    edited.rename(rotated)
    reader.ids()
    reader.restart()
    with log.path.open("a") as file:
        file.write(without_ids([300] * 5))
    assert len(set(reader.ids())) == 210


def test_a_log_of_one_time_counts_once_when_it_is_edited_with_a_backup(log, reader):
    rows = [{"ts": START, "user": "ann", "text": f"line {n}"} for n in range(200)]
    log.path.write_text(lines_of(*rows))
    reader.ids()
    log.path.rename(f"{log.path}.bak")
    log.path.write_text(lines_of(*rows[1:]))
    assert len(set(reader.ids())) == 200


@pytest.mark.parametrize("is_header_read_alone", [False, True])
def test_a_shorter_log_with_the_same_long_header_is_read_whenever_it_was_written(
    log, reader, monkeypatch, is_header_read_alone
):
    monkeypatch.setattr(follow, "SETTLED_S", -1)
    header = lines_of({"id": "header", "ts": START, "room": "", "user": "log", "text": "x" * 5000})
    for count in (300, 100, 10):
        log.path.write_text(header)
        if is_header_read_alone and count == 300:
            reader.ids()
            reader.stop()
        log.write(count)
        log.rename()
    reader.restart()
    assert set(reader.ids()) == {"header", *log.written}


@pytest.mark.parametrize("suffix", [None, ".gz"])
@pytest.mark.parametrize("gap", [1, 7, 150])
def test_little_of_a_short_copy_is_sent_again_and_none_counts_twice(log, reader, monkeypatch, gap, suffix):
    monkeypatch.setattr(follow, "SETTLED_S", -1)
    for start in range(0, 3000, 10):
        with log.path.open("a") as file:
            file.write(without_ids(range(start, start + 10)))
        while reader.follower.step():
            pass
    reader.ids()
    (copy := log.path.with_name("chat.jsonl.1")).write_text(without_ids(range(3000 - gap)))
    if suffix:
        pack(copy, suffix)
    log.path.write_text(without_ids([2999]))
    assert len(set(ids := reader.ids())) == 3001 and len(ids) < 3001 + 10 + 5 * gap
    reader.restart()
    assert reader.ids() == ids


def test_repeats_count_apart_though_the_rotated_file_is_compressed_between_two_scans(log, reader, monkeypatch):
    monkeypatch.setattr(follow, "SCAN_S", 1000)
    repeated = lines_of(*({"ts": START + 500, "user": f"bot{n}", "text": "buy"} for n in range(5)))
    log.path.write_text(without_ids(range(200)) + repeated)
    reader.restart()
    reader.ids()
    rotated = log.rename()
    log.path.touch()
    reader.ids()
    pack(rotated, ".gz")
    log.path.write_text(repeated)
    assert len(set(reader.ids())) == 210


@pytest.mark.parametrize(("numbers", "count"), [([0] * 20, 41), (range(20), 21)])
def test_a_new_log_that_begins_with_all_of_the_renamed_one_repeats_only_a_flood(log, reader, numbers, count):
    log.path.write_text(without_ids(numbers))
    reader.ids()
    log.rename()
    log.path.write_text(without_ids([*numbers, 99]))
    assert len(set(reader.ids())) == count


@pytest.mark.parametrize("start", [b"", b"\x50\x2a\x4d\x18\x04\0\0\0size"])
def test_a_rotated_file_of_many_zstd_frames_is_read_whole(log, reader, start):
    log.write(100)
    reader.ids()
    reader.stop()
    log.write(100)
    text = log.path.read_bytes()
    frames = (zstandard.compress(text[at : at + 3000]) for at in range(0, len(text), 3000))
    log.path.with_name("chat.jsonl.1.zst").write_bytes(start + b"".join(frames))
    log.path.unlink()
    reader.restart()
    assert reader.ids() == log.written


def test_a_flood_goes_on_into_a_shorter_log_with_the_same_long_header(log, reader, monkeypatch):
    monkeypatch.setattr(follow, "SETTLED_S", -1)
    header = lines_of({"settings": "x" * 5000})
    for numbers in ([*range(100), 99], [99, 100]):
        log.path.write_text(header + without_ids(numbers))
        os.utime(log.rename(), (START + len(os.listdir(log.path.parent)),) * 2)
    assert len(set(reader.ids())) == 103


def test_a_byte_order_mark_costs_no_line(log, reader):
    log.path.write_text(without_ids(range(3)), encoding="utf-8-sig")
    assert len(set(reader.ids())) == 3


def flood(second, bots, repeats):
    return lines_of(*({"ts": START + second, "user": f"bot{n}", "text": "buy"} for n in range(bots))) * repeats


def append(path, text):
    with path.open("a") as file:
        file.write(text)


@pytest.mark.parametrize("banner", [lines_of({"event": "opened"}, {"format": 2}), ""], ids=["banner", "bare"])
@pytest.mark.parametrize(("bots", "repeats", "seconds"), [(1, 5, 2), (1, 1, 2), (9, 1, 1), (9, 1, 2), (3, 2, 30)])
def test_a_flood_that_is_written_out_of_order_counts_apart_across_a_rotation(
    log, reader, banner, bots, repeats, seconds
):
    lines = "".join(flood(second, bots, repeats) for second in range(seconds))
    log.path.write_text(banner + without_ids(range(-30, 0)) + lines)
    reader.ids()
    log.rename()
    log.path.write_text(banner + lines)
    assert len(set(reader.ids())) == 30 + 2 * bots * repeats * seconds


@pytest.mark.parametrize("meanwhile", ["ids", "restart", "stop"])
@pytest.mark.parametrize(("bots", "repeats"), [(1, 1), (1, 5), (9, 1)])
@pytest.mark.parametrize("old_writer_lags", [False, True])
def test_a_flood_counts_apart_while_one_of_two_writers_stays_in_the_renamed_log(
    log, reader, meanwhile, bots, repeats, old_writer_lags
):
    log.path.write_text(without_ids(range(-30, 0)))
    reader.ids()
    paths = [log.rename(), log.path]
    for start in range(0, 20, 5):
        for path in reversed(paths) if old_writer_lags else paths:
            append(path, "".join(flood(second, bots, repeats) for second in range(start, start + 5)))
            getattr(reader, meanwhile)()
            if meanwhile == "restart":
                reader.ids()
    reader.restart()
    assert len(set(reader.ids())) == 30 + 2 * 20 * bots * repeats


def test_a_log_of_one_flood_counts_once_when_an_edit_with_a_backup_changes_nothing(log, reader):
    log.path.write_text(flood(0, 1, 20))
    reader.ids()
    shutil.copy(log.path.rename(f"{log.path}.bak"), log.path)
    assert len(set(reader.ids())) == 20


def test_a_log_that_is_cut_while_the_feed_is_stopped_counts_once_though_its_copy_has_unread_lines(log, reader):
    log.path.write_text(without_ids(range(200)))
    reader.ids()
    reader.stop()
    append(log.path, without_ids(range(200, 220)))
    log.rename()
    log.path.write_text(without_ids(range(150, 400)))
    reader.restart()
    assert len(set(reader.ids())) == 400


@pytest.mark.parametrize("cuts", [[-20], [-20, -10], [-1]])
def test_a_line_counts_once_though_its_writer_pauses_in_it_after_a_rotation(log, reader, monkeypatch, cuts):
    monkeypatch.setattr(follow, "SETTLED_S", -1)
    log.path.write_text(without_ids(range(3)))
    reader.ids()
    rotated, text = log.rename(), without_ids(range(3, 6))
    for start, end in itertools.pairwise([0, *cuts, None]):
        append(rotated, text[start:end])
        reader.restart()
        while reader.follower.step():
            pass
    bodies = b"\n".join([*reader.lines, *(chunk.body for _, chunk in reader.spool.oldest_first())])
    assert len(set(parse(bodies).records)) == 6


def test_a_long_line_counts_though_its_writer_pauses_far_into_it_after_a_rotation(log, reader, monkeypatch):
    monkeypatch.setattr(follow, "SETTLED_S", -1)
    log.path.write_text(without_ids(range(3)))
    reader.ids()
    rotated, text = log.rename(), lines_of({"ts": START + 9, "user": "ann", "text": "word " * 1300})
    for part in text[:5000], text[5000:]:
        append(rotated, part)
        reader.restart()
        while reader.follower.step():
            pass
    bodies = b"\n".join([*reader.lines, *(chunk.body for _, chunk in reader.spool.oldest_first())])
    assert len(set(parse(bodies).records)) == 4


@pytest.mark.parametrize("are_new", [False, True], ids=["cut", "repeated"])
@pytest.mark.parametrize(
    ("is_kept", "unread", "again", "counted", "taken_for"),
    [
        (False, [], [199], 201, "new messages"),
        (True, [], [198, 199], 202, "new messages"),
        (True, range(200, 220), range(200, 220), 240, "new messages"),
        (True, [], range(197, 200), 200, "the same lines"),
    ],
)
def test_lines_that_recur_may_be_a_cut_or_new_repeats_and_only_ids_tell(
    tmp_path, capsys, are_new, is_kept, unread, again, counted, taken_for
):
    def count(name, lines):
        with contextlib.ExitStack() as stack:
            (log := Log(tmp_path / name)).path.write_text(lines(range(200), False))
            stack.callback((reader := Reader(log, tmp_path / f"{name}-spool")).stop)
            reader.ids()
            append(log.path, lines(unread, False))
            if is_kept:
                log.rename()
            log.path.write_text(lines(again, are_new))
            return len(set(reader.ids()))

    def with_ids(numbers, is_new):
        rows = map(json.loads, without_ids(numbers).splitlines())
        return lines_of(*(row | {"id": f"{number} {is_new}"} for number, row in zip(numbers, rows, strict=True)))

    assert count("ids", with_ids) == 200 + len(unread) + len(again) * are_new
    assert "repeats lines" not in capsys.readouterr().err
    assert count("none", lambda numbers, _: without_ids(numbers)) == counted
    assert f"They are taken for {taken_for}" in capsys.readouterr().err


@pytest.mark.parametrize("times", [1, 2])
def test_lines_of_few_times_that_recur_may_be_a_cut_or_late_repeats_and_count_apart_with_a_warning(
    log, reader, capsys, times
):
    rows = [{"ts": START + n % times, "user": "ann", "text": f"line {n}"} for n in range(200)]
    log.path.write_text(lines_of(*rows))
    reader.ids()
    log.rename()
    log.path.write_text(lines_of(*rows[1:]))
    assert len(set(reader.ids())) == 399
    assert "They are taken for new messages" in capsys.readouterr().err


def test_truncating_is_warned_of_once(log, reader, capsys):
    for _ in range(3):
        log.write(2)
        reader.ids()
        log.copy_and_truncate()
    assert capsys.readouterr().err.count("rotate it by renaming") == 1


@pytest.mark.parametrize("how", ["moved", "deleted"])
def test_a_file_that_is_let_go_is_named(log, reader, monkeypatch, capsys, tmp_path, how):
    for name, value in (("SETTLED_S", -1), ("DELETED_S", -1), ("MOVED_FILES", 1)):
        monkeypatch.setattr(follow, name, value)
    for number in range(2):
        log.write(1)
        reader.ids()
        log.path.rename(tmp_path / f"away{number}") if how == "moved" else log.path.unlink()
        reader.ids()
    reader.ids()
    assert capsys.readouterr().err.count(f"no longer reading {log.path}, which was {how}") == 1 + (how == "deleted")
