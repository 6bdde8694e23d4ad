"""What the refresh benchmark prints."""

import functools
import math
import statistics
from typing import NamedTuple

from shoal.refresh.result import Result
from shoal.traffic.score import score
from shoal.traffic.truth import held_back, truth

LEAST_SHARE = 0.999
CLOSED_WITHIN_S = 3


class Refresh(NamedTuple):
    result: Result
    lag_s: float
    fault: str | None


def print_refresh(refresh):
    result, cost = refresh.result, refresh.result.cost
    phases = ", ".join(f"{name} {seconds:.2f}" for name, seconds in cost.seconds.items())
    kinds = ", ".join(f"{kind} {size / 1e6:.0f}" for kind, size in cost.bytes.items())
    print(f"version {result.version} ({refresh.fault or 'no fault'}): lag {refresh.lag_s:.2f} s, ", end="")
    print(f"{result.messages:,} messages, {len(result.groups)} groups, ", end="")
    print(f"lead {cost.lead}, attempt {cost.attempts}, {cost.hops} hops")
    print(
        f"  seconds: {phases}; grace, failed attempts and publishing {refresh.lag_s - sum(cost.seconds.values()):.2f}"
    )
    print(f"  MB in all: {kinds}; busiest node {cost.busiest_node_bytes / 1e6:.1f}")


def print_costs(counts):
    """From the nodes' own counts, over the whole refresh periods between the first two. Memory is the peak in any."""
    first, last = counts[:2]
    seconds = last[0] - first[0]
    pairs = [(a, b) for a, b in zip(first[1].nodes, last[1].nodes, strict=True) if a.state == b.state == "up"]

    def spread(label, values, unit):
        print(f"{label}: median node {statistics.median(values):.3f}, busiest {max(values):.3f} {unit}")

    saved, cpu_s = sum(b.saved - a.saved for a, b in pairs), [b.cpu_s - a.cpu_s for a, b in pairs]
    print(f"{len(pairs)} nodes over {seconds:.0f} s: {saved / seconds:,.0f} sightings a second, ", end="")
    print(f"{sum(cpu_s) / seconds:.2f} cores, {saved / sum(cpu_s):,.0f} sightings a core-second")
    spread("CPU", [each / seconds for each in cpu_s], "cores")
    by_node = zip(*(status.nodes for _, status in counts), strict=True)
    spread("peak memory", [max(node.memory_bytes for node in readings) / 2**30 for readings in by_node], "GiB")
    for kind in sorted({kind for _, b in pairs for kind in b.bytes_received}):
        received = [b.bytes_received.get(kind, 0) - a.bytes_received.get(kind, 0) for a, b in pairs]
        spread(f"received, {kind}", [each / seconds / 1e6 for each in received], "MB/s")


def print_acknowledgements(reports, start, stop, refreshes):
    """Shares are of sightings, each charged its sender's slowest acknowledgement in that second: an upper bound."""

    def between(first, last):
        return [second for report in reports for at, second in report.seconds.items() if first <= at < last]

    steady = sorted(between(start, stop), key=lambda second: second.worst_ack_s)
    total, passed, bounds = sum(second.sent for second in steady), 0, {}
    for second in steady:
        passed += second.sent
        bounds = {share: second.worst_ack_s for share in (0.5, 0.99, 1) if passed >= share * total} | bounds
    print(f"acknowledged within: half {bounds[0.5]} s, 99% {bounds[0.99]} s, all {bounds[1]} s; ", end="")
    print(f"relays at most {max(second.behind_s for second in steady)} s behind")
    for refresh in refreshes:
        if refresh.fault:
            end = refresh.result.end
            worst_s = max(second.worst_ack_s for second in between(end, end + refresh.lag_s + 10))
            print(f"slowest acknowledgement after {refresh.fault}: {worst_s} s")


def is_whole(messages, facts, network, closed_within_s=CLOSED_WITHIN_S):
    """A first result cannot have what cut-off relays still held at the period's end. The grace is for delivery.

    It may have what was said in the grace, if a slow clock dated that earlier. A reissue must take it out.
    """
    slow = [relay for relay, error in enumerate(network.clocks.error_s) if error < 0] if network.clocks else []
    early = truth(network, facts.end, facts.end + closed_within_s, relays=slow).unique_messages if slow else 0
    on_time = facts.unique_messages - held_back(network, facts.start, facts.end, facts.end)
    return LEAST_SHARE * on_time <= messages <= facts.unique_messages + early


def print_reissues(results, network):
    for result in results:
        surplus = result.messages - truth(network, result.start, result.end, workers=4).unique_messages
        print(f"version {result.version}, a reissue: {result.messages:,} messages, which is the truth {surplus:+}")


def print_answers(refreshes, network, period_s=None, since=0):
    """Holds each result against the truth of what was sent `since`. Ranges that overlap count each period once."""
    right, count = True, functools.cache(lambda start, end: truth(network, start, end, workers=4).unique_messages)
    for refresh in refreshes:
        result = refresh.result
        facts, step_s = truth(network, max(result.start, since), result.end, chatter=False), period_s or result.end
        facts.unique_messages = sum(
            count(max(at - step_s, facts.start), at) for at in range(result.end, facts.start, -step_s)
        )
        marks = score(facts, [group.members for group in result.groups])
        share = result.messages / facts.unique_messages
        missing = sum(window.state == "missing" for window in result.coverage.windows)
        closed_within_s = max(math.ceil(refresh.lag_s - sum(result.cost.seconds.values())), CLOSED_WITHIN_S)
        right &= (is_right := is_whole(result.messages, facts, network, closed_within_s) and not missing)
        print(
            f"version {result.version}: {share:.3%} of sighted messages{'' if is_right else ' (WRONG)'}, "
            f"{missing} windows missing; "
            f"F1 plain {marks.mean_f1('plain'):.3f}, hard {marks.mean_f1('hard'):.3f}; "
            f"{len(marks.false_groups)} false groups",
            *(
                f"({each.size} like {each.resembles}: {result.groups[each.reported].keywords[:3]})"
                for each in marks.false_groups[:3]
            ),
        )
    return right
