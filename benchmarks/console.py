"""Seconds for each page of the console to be drawn in full: with every node up, one killed, and one paused.

python -m benchmarks.console [--users 200000] [--nodes 6] [--repeats 3]

Two periods of generated traffic hold 100 groups, one of them with 2,000 members who also chat. Each page is loaded
afresh in chromium. Each repeat asks another node, and no group's evidence is in that node's cache.
"""

import argparse
import itertools
import shutil
import statistics
from collections import defaultdict
from urllib.parse import urlencode

from playwright.sync_api import sync_playwright

from shoal.casework.inquiry import MOST_CACHED
from shoal.traffic.scenario import DEFAULT_START
from tests.support.cluster import rig, shoal, wait_for

SIZES = [2000, *(10 + 37 * number % 110 for number in range(99))]
KINDS = "chatty,lockstep,farm,raid,flood,copy-paste,loose,skipping"


def pages(result):
    by_size = sorted(result["groups"], key=lambda group: len(group["members"]))
    largest, usual = by_size[-1], by_size[len(by_size) // 2]
    return {
        f"{len(by_size)} groups": "groups",
        "the groups in a room": "groups?" + urlencode({"in_room": usual["rooms"][0]}),
        "coverage": "coverage",
        f"a group of {len(usual['members'])}": f"group?group={usual['id']}",
        f"a group of {len(largest['members'])}": f"group?group={largest['id']}",
        "the same in version 1": f"group?version=1&group={largest['id']}",
        "user look-up": "lookup?" + urlencode({"user": usual["members"][0]}),
        "keyword look-up": "lookup?" + urlencode({"keyword": usual["keywords"][0]}),
        "versions": "versions",
        "decisions": "decisions",
    }


def load_s(page, address):
    page.goto("about:blank")
    page.goto(address)
    drawn = "main[aria-busy=false]:not(:has(.loading, .live:empty:not(div, .optional), section > .live:empty))"
    ms = page.wait_for_function(f"() => document.querySelector('{drawn}') && performance.now()").json_value()
    assert not page.get_by_role("alert").count(), page.get_by_role("alert").all_inner_texts()
    return ms / 1000


def measure(page, cluster, result, names, title):
    seconds = defaultdict(list)
    for name in names:
        for group in result["groups"][-MOST_CACHED:]:
            assert cluster.call("GET", f"/v1/evidence?group={group['id']}", node=name).status == 200
        page.goto(f"{cluster.url(name)}/#/versions?token={cluster.local.tokens['analyst']}")
        for label, address in pages(result).items():
            seconds[label].append(load_s(page, f"{cluster.url(name)}/#/{address}"))
    print(f"\n{title}: median, worst")
    for label, times in seconds.items():
        print(f"  {label:<24}{statistics.median(times):6.2f}{max(times):6.2f}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for flag, default in (("--users", 200_000), ("--nodes", 6), ("--repeats", 3)):
        parser.add_argument(flag, type=int, default=default)
    arguments = parser.parse_args()
    with rig(arguments.nodes, clock=float(DEFAULT_START)) as cluster, sync_playwright() as playwright:
        network = (
            "--users",
            arguments.users,
            "--groups",
            len(SIZES),
            "--kinds",
            KINDS,
            "--sizes",
            ",".join(map(str, SIZES)),
        )
        shoal("generate", "--cluster", cluster.directory, "--seconds", 1800, *network)
        result = cluster.latest(lambda result: result["to"] == DEFAULT_START + 1800)
        print(f"{result['messages']:,} messages from {result['users']:,} users, on {arguments.nodes} nodes")
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        *others, victim = cluster.names
        names = list(itertools.islice(itertools.cycle(others), arguments.repeats))
        measure(page, cluster, result, names, "Every node up")

        cluster.pause(victim)
        first_s = load_s(page, f"{cluster.url(names[0])}/#/group?group={result['groups'][1]['id']}")
        print(f"\nA group's page at the moment that a node is paused: {first_s:.2f}")
        measure(page, cluster, result, names, "One node paused")
        cluster.resume(victim)
        wait_for(lambda: cluster.status()["healthy"], "the cluster to heal", 600)
        cluster.kill(victim)
        measure(page, cluster, result, names, "One node killed")


if __name__ == "__main__":
    main()
