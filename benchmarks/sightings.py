"""What a message's twenty sightings cost one owner: bytes, and time on one core.

    python -m benchmarks.sightings --users 20000

It plays one window of one lane, in the batches that the generator's relays would make. It leaves out
the network and the disk: `benchmarks.ingest` has those.
"""

import argparse
import io
import time
from collections import Counter, defaultdict

import numpy as np

from shoal.native import blobs
from shoal.records.parse import parse
from shoal.records.sightings import united
from shoal.records.table import Columns
from shoal.traffic.network import Network
from shoal.traffic.scenario import DEFAULT_START, Scenario
from shoal.windows.rows import by_slot
from shoal.windows.save.quota import UNLIMITED, AliasCharges, Quota
from shoal.windows.save.tallies import SlotTally
from shoal.windows.seal.contents import unpack
from shoal.windows.seal.sealer import AHEAD_BYTES
from shoal.windows.seal.union import Union
from shoal.windows.settings import Settings, Window

SETTINGS, RELAYS, LANE_BYTES = Settings(lanes=1), 400, 1 << 32
SLOT = SETTINGS.slot(DEFAULT_START)


def requests_of(network, gap_ms):
    bodies = defaultdict(list)
    for parcel in network.parcels(DEFAULT_START, DEFAULT_START + SETTINGS.window_s, range(RELAYS), 400):
        bodies[parcel.due_ms // gap_ms].append(parcel.body)
    return [parse(b"".join(bodies[turn])) for turn in sorted(bodies)]


def measure(requests):
    seconds, batches, sightings = Counter(), [], 0

    def timed(step, work, *arguments):
        began = time.process_time()
        answer = work(*arguments)
        seconds[step] += time.process_time() - began
        return answer

    def save(blob):
        fresh, _ = tally.admit(blob, True, "")
        batches.append(tally.saved.noted(fresh))
        tally.saved.hold(fresh)

    tally = SlotTally(SLOT, Quota(SLOT, UNLIMITED, LANE_BYTES), AliasCharges())
    for parsed in requests:
        together = np.zeros(len(parsed.rows), np.int64)
        [(_, blob)], _ = parsed.deal(together, together)
        blob = by_slot(blob, SETTINGS.window_s).get(SLOT, b"")
        sightings += blobs.count([blob])
        timed("the owner", save, timed("uniting", united, blob, SETTINGS.window_s))
    union, ahead = Union(Window(0, SLOT), SETTINGS, io.BytesIO), list[bytes]()
    for batch in batches:
        ahead.append(blobs.listed(batch))
        if sum(map(len, ahead)) >= AHEAD_BYTES:
            timed("sealing ahead", union.add, ahead, frozenset())
            ahead.clear()
    timed("sealing ahead", union.add, ahead, frozenset())
    sealed = timed("at the close", union.pack).main
    blob = unpack(sealed).blob
    columns = timed("columns", Columns.of, blob)
    messages = len(np.unique(columns.id))
    sizes = {"batches": sum(map(len, batches)), "sealed": len(sealed), "unpacked": len(blob), "set": tally.saved.nbytes}
    print(
        f"  {len(columns.id) / messages:.1f} rows and {sightings / messages:.1f} sightings a message\n"
        f"    bytes a message: {', '.join(f'{name} {size / messages:.0f}' for name, size in sizes.items())}\n"
        f"    ns a sighting: {', '.join(f'{step} {s / sightings * 1e9:.0f}' for step, s in seconds.items())}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--users", type=int, default=20_000)
    parser.add_argument("--gap-ms", type=int, default=250, help="between the owner's batches")
    arguments = parser.parse_args()
    for own_times in False, True:
        print("Each relay's own times" if own_times else "Equal times")
        network = Network(Scenario(users=arguments.users, relays=RELAYS, outages="none", own_times=own_times))
        requests = requests_of(network, arguments.gap_ms)
        measure(requests)


if __name__ == "__main__":
    main()
