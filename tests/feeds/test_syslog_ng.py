"""The manual's configuration for syslog-ng, on the real program and a cluster of three hosts with TLS."""

import asyncio
import contextlib
import json
import re
import signal
import subprocess
from collections import defaultdict
from pathlib import Path

import psutil

from tests.support.cluster import json_lines, wait_for
from tests.support.programs import running
from tests.support.scripted import sighting
from tests.support.site import START, Site, all_up, eventually, shoal

EXAMPLE = Path(__file__).parents[2] / "docs" / "syslog-ng.conf"


def shipping(site, log):
    folder, client = site.root, site.operator / "clients" / "relay"
    values = {
        "log": log,
        "buffer": folder,
        "authority": client / "ca.pem",
        "token": json.loads((client / "cluster.json").read_text())["token"],
        "nodes": " ".join(f"'https://{site.address(number)}/v1/records'" for number in (1, 2, 3)),
    }
    config = re.sub(
        r"(?m)^@define (\w+) .*$", lambda line: f'@define {line[1]} "{values[line[1]]}"', EXAMPLE.read_text()
    )
    (folder / "syslog-ng.conf").write_text(config)
    files = {"cfgfile": "syslog-ng.conf", "persist-file": "persist", "pidfile": "pid", "control": "control"}
    flags = [f"--{flag}={folder / name}" for flag, name in files.items()]
    return running("syslog-ng", "--foreground", "--stderr", "--no-caps", *flags, log=folder / "syslog-ng.log")


async def test_every_record_arrives_through_bad_lines_a_dead_host_an_outage_and_a_restart(tmp_path):
    log, written = tmp_path / "relay.jsonl", []

    def write(count, text="see you at nine"):
        numbers = range(len(written), len(written) + count)
        written.extend(numbers)
        with log.open("a") as file:
            file.write(json_lines(sighting(number, START + 1, f"u{number % 50}", text) for number in numbers))

    async def total(of):
        return sum(node[of] for node in json.loads(await site.request("admin", "GET", "/v1/status"))["nodes"])

    async def arrives():
        """Nodes forget their counts when they stop, so this waits for a bad line that follows the records."""
        before = await total("rejected")
        with log.open("a") as file:
            file.write("not a record\n")
        await eventually(lambda: has_grown(before), True)

    async def has_grown(before):
        return await total("rejected") > before

    with Site.at(tmp_path) as site:
        settings = ["--clock", START, "--window", 10, "--every", 60]
        assert (await shoal("init", *map(site.address, (1, 2, 3)), "--dir", site.operator, *settings))[0] == 0
        for number in (1, 2, 3):
            site.start(number)
        await all_up(site)
        with shipping(site, log) as shipper:
            write(500, 'naïve $HOST `token` "quoted" \\ ${MESSAGE}')
            write(1, "long " * 20_000)
            await eventually(lambda: total("saved"), 501)
            for _ in range(3):  # each is a batch of its own, which gets 422
                await arrives()
            assert await total("rejected") == 3

            host = psutil.Process(site.hosts[1].pid)
            for process in (host, *host.children(recursive=True)):
                process.kill()
            write(500)
            await arrives()

            await asyncio.gather(site.stop(2), site.stop(3))
            write(500)
            shipper.terminate()
            await asyncio.to_thread(shipper.wait)
        write(500)
        with shipping(site, log):
            for number in (1, 2, 3):
                site.start(number, copy=False)
            await all_up(site)
            await arrives()
        await site.request("admin", "POST", "/v1/clock", json={"now": START + 13})
        await eventually(site.saved_ids, written)
        listing = await site.request("admin", "GET", "/v1/messages", params={"from": START, "to": START + 10})
        sent = {json.loads(line)["text"] for line in log.read_text().splitlines() if line.startswith("{")}
        assert {json.loads(line)["text"] for line in listing.splitlines()} == sent


def test_the_buffer_keeps_room_for_a_whole_window_of_the_longest_lines():
    sizes = defaultdict(list)
    for name, size in re.findall(r"([\w-]+)-size\((\d+)\)", EXAMPLE.read_text()):
        sizes[name].append(int(size))
    assert 2 * sum(sizes["log-iw"]) * max(sizes["log-msg"]) <= sizes["mem-buf"][0] < sizes["disk-buf"][0]


def test_the_recipes_source_reads_logs_that_were_rotated_while_it_was_stopped_or_held_up(tmp_path):
    log, out, marker = tmp_path / "relay.jsonl", tmp_path / "out", tmp_path / "shoal-rotated"
    config = re.sub(r"(?m)^@define log .*$", f'@define log "{log}"', EXAMPLE.read_text())
    config = re.sub(r"(?m)^@define buffer .*$", f'@define buffer "{tmp_path}"', config)
    to_file = f'destination d_shoal {{ file("{out}" template("$MESSAGE ")); }};'
    (tmp_path / "cfgfile").write_text(re.sub(r"(?ms)^destination .*?^};", to_file, config))
    flags = [f"--{flag}={tmp_path / flag}" for flag in ("cfgfile", "persist-file", "pidfile", "control")]

    def ship(*lines, meanwhile=None):
        """Gives all that it sent, once that includes these lines and it has noted the newest rotated log."""
        out.write_text("")
        with running("syslog-ng", "--foreground", "--stderr", "--no-caps", *flags, log=tmp_path / "said") as shipper:
            if meanwhile:
                meanwhile(shipper)
            rotated_at = max((each.stat().st_mtime for each in tmp_path.glob("relay.jsonl.*")), default=0)
            wait_for(lambda: {*lines} <= {*out.read_text().split()}, "the lines to be read")
            wait_for(lambda: marker.exists() and marker.stat().st_mtime == rotated_at, "the marker")
            shipper.terminate()
            shipper.wait()
        return sorted(out.read_text().split())

    def append(line):
        with log.open("a") as file:
            file.write(f"{line}\n")

    append("a")
    assert ship("a") == ["a"]
    append("b")
    (inode := tmp_path / "inode").hardlink_to(log)
    subprocess.run(["gzip", "--force", log.rename(f"{log}.2")], check=True)
    append("c")
    log.rename(f"{log}.1")
    inode.rename(log).write_text("d\n")  # a new log may get the inode that gzip has freed
    assert ship("b", "c", "d") == ["a", "b", "c", "d"]
    append("e")
    assert ship("e") == ["e"]

    def rotate_twice_while_it_is_held_up(shipper):
        wait_for(lambda: "f" in out.read_text(), "it to read the log")
        shipper.send_signal(signal.SIGSTOP)
        for line in "gh":
            log.rename(f"{log}.{line}")
            append(line)
        (script,), pauses = psutil.Process(shipper.pid).children(), set()

        def has_looked_often():
            for child in script.children():
                with contextlib.suppress(psutil.Error):
                    pauses.update([child.pid] * (child.name() == "sleep"))
            return len(pauses) > 4

        wait_for(has_looked_often, "the script to see that it is held up")
        shipper.send_signal(signal.SIGCONT)

    append("f")
    assert {*ship("g", "h", meanwhile=rotate_twice_while_it_is_held_up)} == {*"defgh"}

    def copy_and_truncate_before_it_has_read_the_last_line(shipper):
        wait_for(lambda: "i" in out.read_text(), "it to read the log")
        shipper.send_signal(signal.SIGSTOP)
        append("j")
        copy = tmp_path / "copy"
        copy.write_text(log.read_text())
        log.write_text("")
        copy.rename(f"{log}.j")
        shipper.send_signal(signal.SIGCONT)

    append("i")
    ship("j", meanwhile=copy_and_truncate_before_it_has_read_the_last_line)

    def stop_reading(shipper):
        """As it does for good after a line that its buffer's disk had no room for."""
        wait_for(lambda: "k" in out.read_text(), "it to read the log")
        shipper.send_signal(signal.SIGSTOP)
        append("l")
        wait_for((tmp_path / "shoal-stalled").exists, "the script to see that it has stopped")
        sent = out.read_text().split().count("k")
        shipper.send_signal(signal.SIGCONT)
        wait_for(lambda: out.read_text().split().count("k") > sent, "the last lines to be sent again")

    append("k")
    ship("l", meanwhile=stop_reading)
