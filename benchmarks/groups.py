"""The queue, look-ups and publishing on a cluster with a long history of groups.

python -m benchmarks.groups --versions 20000 --groups 20000 --verdicts 5000
python -m benchmarks.groups --versions 700 --groups 700 --verdicts 175

The old versions, verdicts and cases are made up, and written straight to the disks.
The nodes then file them, and all else is real.
"""

import argparse
import asyncio
import contextlib
import math
import os
import statistics
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from pathlib import Path

import msgspec
import psutil
import zstandard
from msgspec.structs import asdict, replace

import shoal
from benchmarks.month import seconds_until, timed
from benchmarks.month_of_chat import CREW_EVERY, DAY_S, PERIOD_S, START, period
from shoal.casework.basis import Basis
from shoal.casework.case import CaseFile, KeptCase, Origin
from shoal.casework.case_store import COUNTER, SEGMENT, CasePointer, packed_case
from shoal.casework.decisions import MemberListSize, Ruling, Verdicts
from shoal.casework.filters import Filter
from shoal.casework.member_list import MemberList
from shoal.casework.report import Report
from shoal.casework.verdicts.entries import LogSegment
from shoal.casework.verdicts.log import LOG_HEAD, SEGMENTS, LogHead
from shoal.deploy.local import cluster as local
from shoal.detector.findings import Group
from shoal.ledger.opening import open_ledger
from shoal.migrations.verdicts.converting import RuledBefore, writes_for
from shoal.refresh.archive.entries import HEAD, Head, Pointer, Published
from shoal.refresh.groups.files import GROUPS, GroupFiles
from shoal.refresh.groups.index import place_of_case
from shoal.refresh.result import Coverage, Result, Track
from shoal.windows.calendar import Calendar
from shoal.windows.seal.contents import digest_of

GRACE_S, REST_S, KEYS_A_WRITE = 2, 3, 100


class Invented:
    """Groups begin at an even pace, and each is in `lasts` versions. Every tenth has the link of an earlier one."""

    def __init__(self, arguments):
        self.versions, self.groups = arguments.versions, arguments.groups
        self.members, self.lasts = arguments.members, arguments.lasts

    def end_of(self, version):
        return START - PERIOD_S * (self.versions - version)

    def born(self, number):
        return 1 + number * self.versions // self.groups

    def group(self, number):
        words = [f"w{chr(97 + (number * step) % 26)}{number * step % 1999}" for step in range(1, 10)]
        return Group(
            id=f"g-{number:010x}",
            members=[f"account{number}x{each:03}" for each in range(self.members)],
            keywords=[f"site{number // 2 if number % 10 == 0 else number}.example/win", *words],
            rooms=[f"#room{(number + each) % 500}" for each in range(5)],
            score=10 + number % 90,
            pattern="lockstep",
        )

    def result(self, version):
        first = max((version - self.lasts - 1) * self.groups // self.versions, 0)
        near = range(first, min(version * self.groups // self.versions + 1, self.groups))
        groups = {number: self.group(number) for number in near if 0 <= version - self.born(number) < self.lasts}
        tracking, end = {}, self.end_of(version)
        for number, group in groups.items():
            status, earlier = ("new", None) if self.born(number) == version else ("continuing", version - 1)
            tracking[group.id] = Track(status, self.end_of(self.born(number)), earlier, [], [])
        counts = {"messages": 1, "users": 1, "fit": 0.0, "coverage": Coverage([], []), "tracking": tracking}
        return Result(
            version=version, start=end - PERIOD_S, end=end, read_through=end, groups=[*groups.values()], **counts
        )

    def verdict(self, number):
        """The case and the member list of a verdict."""
        group = self.group(number)
        result = replace(self.result(min(self.born(number) + self.lasts - 1, self.versions)), groups=[group])
        member_list, basis = MemberList.of(result, group), Basis.of(result, group)
        ruling = Ruling(("coordinated", "benign", "watch")[number % 3], "One text", "admin", result.end, "", basis)
        ruling.member_list = MemberListSize(member_list.id, self.members, 0)
        case = CaseFile(
            group=group.id,
            made_at=result.end,
            origin=Origin(result.version, result.start, result.end, (), False, Filter()),
            verdicts=Verdicts(group.id, [ruling]),
            allowlisted=[],
            report=Report(**asdict(result)),
            evidence=None,
            messages=None,
        )
        return case, member_list


def path_of(cluster, node, copy):
    return Path(cluster.configs[node].dir, "objects", "-".join(map(str, copy)))


def with_ledger(cluster, work):
    async def run():
        async with contextlib.AsyncExitStack() as stack:
            ledger = open_ledger(str(cluster.directory / "ledger.db"), None, cluster.directory / "revision")
            stack.push_async_callback(ledger.close)
            return await work(ledger)

    return asyncio.run(run())


async def write_history(cluster, history, verdicts, ledger):
    await (calendar := Calendar(ledger)).refresh()
    entries, ruled = {COUNTER: b"%d" % (verdicts + 1)}, []

    def store(kind, serial, blob, **fields):
        crew = calendar.placement().crews[lane := serial % calendar.settings.founding_lanes]
        pointer = kind(lane=lane, holders=tuple(crew), digest=digest_of(blob), **fields)
        entries[pointer.key] = msgspec.json.encode(pointer)
        for name in crew:
            path_of(cluster, name, pointer.copies[0]).write_bytes(blob)

    for result in map(history.result, range(1, history.versions + 1)):
        published = Published(1, msgspec.Raw(msgspec.json.encode(result)), msgspec.Raw(b"{}"))
        fields = {name: getattr(result, name) for name in ("version", "start", "end", "read_through", "signature")}
        store(Pointer, result.version, zstandard.compress(msgspec.json.encode(published), 1), **fields)
    for number in range(1, verdicts + 1):
        case, member_list = history.verdict((number - 1) * history.groups // verdicts)
        ruled.append(RuledBefore(case.group, [(case.verdicts.standing, member_list)], number))
        store(CasePointer, number, packed_case(case, number), number=number, case=KeptCase.of(case))
    segment, number = LogSegment(writes_for(ruled, 0, math.inf)), verdicts + 1
    summary, position = KeptCase(SEGMENT, None, 0, 0, (), START, 0, None, ()), len(segment.writes)
    store(CasePointer, number, segment.packed(number), number=number, case=summary, member_list=SEGMENT)
    entries[LOG_HEAD] = msgspec.json.encode(LogHead(position, verdicts, position))
    entries[SEGMENTS] = msgspec.json.encode([(position, number)])
    pairs, last = list(entries.items()), history.versions
    for first in range(0, len(pairs), KEYS_A_WRITE):
        await ledger.swap(pairs[first][0], 0, pairs[first][1], dict(pairs[first : first + KEYS_A_WRITE]))
    await ledger.delete(GROUPS, f"{GROUPS} ")
    head = Head(version=last, latest=last, done=START, reviewed=START, rechecked=START, has_clocks=True)
    await ledger.swap(HEAD, entry.revision if (entry := await ledger.get(HEAD)) else 0, msgspec.json.encode(head))


async def files_in(ledger):
    entry = await ledger.get(GROUPS)
    return msgspec.json.decode(entry.value, type=GroupFiles) if entry else GroupFiles(lane=0, holders=())


def stop(cluster):
    for name in cluster.configs:
        cluster.processes[name].kill()
        cluster.processes[name].wait()


def read(cluster, url, path):
    request = urllib.request.Request(url + path, headers={"Authorization": f"Bearer {cluster.tokens['admin']}"})
    with urllib.request.urlopen(request) as answer:
        return msgspec.json.decode(answer.read())


def every_page(cluster, path, field):
    pages = [read(cluster, cluster.urls[-1], path)]
    while before := pages[-1]["next"]:
        pages.append(read(cluster, cluster.urls[-1], f"{path}&before={before}"))
    return [each for page in pages for each in page[field]]


def report(what, work):
    (answer, first_s), again = timed(work), [timed(work)[1] for _ in range(3)]
    print(f"{what}: {first_s:.2f} s at first, then {statistics.median(again):.2f}")
    return answer


def measure_reading(cluster, history):
    for name, url in zip(cluster.configs, cluster.urls, strict=True):
        page = report(f"the queue on {name}", lambda url=url: read(cluster, url, "/v1/queue?verdict=open&limit=100"))
        assert sum(count for day in page["days"] for count in day.values() if isinstance(count, int)) == history.groups
    url, middle = cluster.urls[-1], history.group(history.groups // 2)
    assert report("by keyword", lambda: read(cluster, url, f"/v1/queue?keyword={middle.keywords[0]}"))["total"]
    assert len(report("every row", lambda: read(cluster, url, "/v1/queue"))["groups"]) == history.groups
    found = report("look-up by name", lambda: every_page(cluster, f"/v1/lookup?user={middle.members[0]}", "matches"))
    assert len(found) == history.lasts
    assert (
        len(report("all versions", lambda: every_page(cluster, "/v1/results?limit=2000", "versions")))
        == history.versions
    )
    report("the latest report", lambda: read(cluster, url, "/v1/report"))


def measure_writing(cluster, history, refreshes):
    client, lags = shoal.Client(cluster.directory), []
    for count, start in enumerate(range(START, START + refreshes * PERIOD_S, PERIOD_S), 1):
        client.send(period(start, 2000))
        client.request("POST", "/v1/clock", json={"now": start + PERIOD_S + GRACE_S})
        version = history.versions + count
        lags.append(
            seconds_until(
                lambda v=version: read(cluster, cluster.urls[0], "/v1/results?limit=1")["versions"][0]["version"] == v,
                0.02,
            )
        )
        time.sleep(REST_S)
    print(f"refresh: median {statistics.median(lags):.2f} s, worst {max(lags):.2f}")
    ids = [row.id for row in client.queue(verdict="none", limit=100).groups]
    reach, reach_s = timed(lambda: client.reach(*ids))
    outcome, ruling_s = timed(lambda: client.verdict_on_all(reach, "coordinated", "One scam"))
    assert len(outcome.ruled) == len(ids)
    print(f"a verdict on {len(ids)} groups: {reach_s:.1f} s to show its reach, and {ruling_s:.1f} s to give it")


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    sys.stdout.reconfigure(line_buffering=True)
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    defaults = {"nodes": 4, "versions": 20_000, "groups": 20_000, "members": 80, "lasts": 8, "verdicts": 5000}
    for name, default in (defaults | {"refreshes": 3 * CREW_EVERY}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    history = Invented(arguments := parser.parse_args())
    settings = {"clock": float(START), "retain_s": 31 * DAY_S}
    with (
        tempfile.TemporaryDirectory() as folder,
        local.running(Path(folder, "site"), arguments.nodes, settings) as cluster,
    ):
        stop(cluster)
        with_ledger(cluster, lambda ledger: write_history(cluster, history, arguments.verdicts, ledger))
        cluster.start(*cluster.configs)
        filing_s = seconds_until(lambda: with_ledger(cluster, files_in).has_verdicts, 0.5)
        seconds_until(lambda: with_ledger(cluster, files_in).is_indexed(place_of_case(arguments.verdicts + 1)), 0.5)
        files = with_ledger(cluster, files_in)
        sizes = Counter()
        for copy in files.copies:
            sizes[copy.kind] += path_of(cluster, files.holders[0], copy).stat().st_size / 1e6
        print(f"filing: {filing_s:.0f} s, for {sizes['groups']:.1f} MB of records and {sizes['index']:.1f} MB of index")
        stop(cluster)
        cluster.start(*cluster.configs)
        print("every node has just been restarted")
        measure_reading(cluster, history)
        measure_writing(cluster, history, arguments.refreshes)
        print(
            "MiB in each node:",
            *(psutil.Process(cluster.processes[name].pid).memory_info().rss >> 20 for name in cluster.configs),
        )


if __name__ == "__main__":
    main()
