"""How many processes share a seat. See journal/seat-processes.md."""

import functools
from collections.abc import Mapping

from yarl import URL

from shoal.records.workers import usable_cores
from shoal.runtime import cgroups

MOST_CORES = 4  # a team's payloads grow with its size, and the root's own work does not shrink
RECORDS_A_CORE = 200_000  # for fewer, the added payloads cost about what the second core saves


@functools.cache
def _machine_cores() -> float:
    return min([usable_cores(), *cgroups.core_limits()])


def own_cores(name: str, urls: Mapping[str, str]) -> int:
    """This node's share of its machine: 1, 2 or 4, so that any lesser number divides it."""
    host = URL(urls.get(name, "")).raw_host
    nodes_here = sum(URL(url).raw_host == host for url in urls.values() if host and host in url)
    return _power_of_two(_machine_cores() / max(nodes_here, 1))


def cores_for(records_a_lane: float, cores: int) -> int:
    """The lead goes by its own machine. A smaller one runs as many processes, and is only no faster for them."""
    return min(cores, _power_of_two(records_a_lane / RECORDS_A_CORE))


def _power_of_two(at_most: float) -> int:
    return 1 << (min(max(int(at_most), 1), MOST_CORES).bit_length() - 1)
