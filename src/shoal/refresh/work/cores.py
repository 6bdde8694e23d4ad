"""How many processes share a seat. See journal/seat-processes.md and journal/every-core.md."""

import functools
from collections.abc import Mapping

from yarl import URL

from shoal.records.workers import usable_cores
from shoal.runtime import cgroups
from shoal.runtime.memory import memory_limit

RECORDS_A_CORE = 100_000  # for fewer, the added payloads cost about what a further core saves
MEMORY_A_CORE = 256 << 20  # a container may see far more cores than it has the memory to use
MOST_CORES = 128  # each process is handed a socket to every other, in one message


@functools.cache
def _machine_cores() -> float:
    return min([usable_cores(), *cgroups.core_limits()])


def own_cores(name: str, urls: Mapping[str, str]) -> int:
    """This node's share of its machine."""
    host = URL(urls.get(name, "")).raw_host
    nodes_here = sum(URL(url).raw_host == host for url in urls.values() if host and host in url)
    return _whole(min(_machine_cores() / max(nodes_here, 1), memory_limit() / MEMORY_A_CORE))


def cores_for(records_a_seat: float, cores: int) -> int:
    """All the cores, or half of them again and again, or one. So tables that were cut for more serve fewer as well.

    The lead goes by its own machine. A smaller one runs as many processes, and is only no faster for them.
    """
    worth = _whole(records_a_seat / RECORDS_A_CORE)
    while cores > worth and not cores % 2:
        cores //= 2
    return cores if cores <= worth**2 else 1


def _whole(cores: float) -> int:
    return min(max(int(cores), 1), MOST_CORES)
