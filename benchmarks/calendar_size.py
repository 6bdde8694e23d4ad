"""How large the calendar is, and how long each change takes a node, after a day, a month and a quarter of a year.

    python -m benchmarks.calendar_size

No cluster runs. The page goes through the changes that nodes would make, with 30 days of retention.
"""

import argparse
import timeit
from collections.abc import Iterator
from random import Random

from msgspec.structs import replace

from shoal.windows.calendar import Outage, Page, encode_page, entries_of, page_in
from shoal.windows.calendar.stored import StoredPage
from shoal.windows.seal.sealed_slots import SLOTS_A_PASS
from shoal.windows.settings import Settings
from shoal.windows.standing import Standings

DAY_S = 86_400
NAMES = [f"n{number}" for number in range(1000)]


def quiet(page, slot, random):
    """A record in half of the slots."""
    return page.opening([slot]) if random.random() < 0.5 else page


def flapping(page, slot, random):
    """Another 50 of 1,000 nodes are away in each slot."""
    return replace(page, standings=Standings(tuple(sorted(random.sample(NAMES, 50))))).opening([slot])


def restarting(page, slot, _):
    """The whole cluster is down for a minute in each hour."""
    start = slot * page.settings.window_s
    return (page if start % 3600 else page.with_outage(Outage(start, start + 60))).opening([slot])


def pages(life, days) -> Iterator[tuple[int, Page]]:
    """The page at the end of each of these days."""
    settings, random = Settings(lanes=len(NAMES), retain_s=30 * DAY_S), Random(0)
    first, slots_a_day = settings.slot(1_767_225_600), DAY_S // settings.window_s
    page = Page(settings=settings, first=first, closed=first - 1, floor=0, clock=None)
    for count, slot in enumerate(range(first, first + max(days) * slots_a_day), 1):
        now = (slot + 1) * settings.window_s
        page = life(page, slot, random).closing_at(now + settings.grace_s)
        if not count % SLOTS_A_PASS:
            page = page.with_sealed(range(slot + 1 - SLOTS_A_PASS, slot + 1)).forgetting_below(settings.floor_at(now))
        if (count + 1) / slots_a_day in days:  # just before a pass, when it is at its largest
            yield (count + 1) // slots_a_day, page


def figures(page):
    value, entries = encode_page(page), entries_of(page)
    change_ms, start_ms = (
        1000 * min(timeit.repeat(work, number=1, repeat=5))
        for work in (lambda: StoredPage.read(value).page({}, page), lambda: page_in(entries))
    )
    whole = sum(map(len, entries.values()))
    return f"{len(value) / 1000:.1f} | {change_ms:.2f} | {whole / 1000:.1f} | {start_ms:.2f}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--days", type=int, nargs="+", default=[1, 30, 90])
    arguments = parser.parse_args()
    print("| Cluster | Day | Each change: kB | Decoded in, ms | A start: kB | Decoded in, ms |")
    for life in (quiet, flapping, restarting):
        for day, page in pages(life, arguments.days):
            print(f"| {life.__name__} | {day} | {figures(page)} |", flush=True)


if __name__ == "__main__":
    main()
