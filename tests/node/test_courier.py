"""Real nodes that have couriers however few they are."""

import psutil
import pytest

from tests.node.test_bounds import node_with
from tests.support.cluster import wait_for
from tests.support.scripted import START, sighting

SETTINGS = {"window_s": 10, "every_s": 20, "horizon_s": 20}
WITH_COURIERS = """
import sys
if "node" in sys.orig_argv:
    import os, pathlib, time
    import shoal.node.courier.service as service, shoal.refresh.work.cores as cores
    from shoal.node.courier.lines import Lines
    from shoal.node.rpc.links import Links

    service.FROM_NODES, cores._whole = 2, lambda _: {cores}
    here, name = pathlib.Path(__file__).parent, pathlib.Path(sys.orig_argv[-1]).stem

    def by_link(self, node, note, lost, tell=Links.tell):
        lost.set_result(node) if (here / "no links").exists() else tell(self, node, note, lost)

    def by_line(self, node, *given, tell=Lines.tell):
        if self._by_node[node]:
            (here / f"{{name}} to {{node}}").write_text(str(os.getpid()))
        for fault, strike in ("dies", lambda: os._exit(1)), ("hangs", lambda: time.sleep(600)):
            if name == "n1" and (here / fault).exists():
                (here / fault).unlink()
                strike()
        tell(self, node, *given)

    Links.tell, Lines.tell = by_link, by_line
"""


class Periods:
    def __init__(self, cluster, folder):
        self.cluster, self.folder, self.end = cluster, folder, START

    def next(self):
        self.cluster.save(sighting(self.end + number, self.end + number) for number in range(20))
        self.end += 20
        self.cluster.close_through(self.end)
        result = self.cluster.latest(lambda result: result["to"] >= self.end)
        assert (result["failure"], result["messages"]) == (None, 20)
        return True

    def until_all_have_lines(self):
        for each in self.folder.glob("n? to n?"):
            each.unlink()
        pairs = [self.folder / f"n{one} to n{other}" for one in range(3) for other in range(3) if one != other]
        wait_for(lambda: self.next() and all(each.exists() for each in pairs), "lines between all couriers")


@pytest.mark.parametrize("cores", [1, 2])
def test_a_refresh_needs_no_link_between_the_nodes_own_processes_for_its_payloads(tmp_path, monkeypatch, cores):
    with node_with(WITH_COURIERS.format(cores=cores), tmp_path, monkeypatch, 3, **SETTINGS) as (cluster, _):
        (periods := Periods(cluster, tmp_path)).until_all_have_lines()
        (tmp_path / "no links").touch()
        periods.next()


@pytest.mark.parametrize("fault", ["dies", "hangs"])
def test_a_courier_that_fails_in_a_refresh_costs_no_result_and_is_replaced(tmp_path, monkeypatch, fault):
    with node_with(WITH_COURIERS.format(cores=1), tmp_path, monkeypatch, 3, **SETTINGS) as (cluster, _):
        (periods := Periods(cluster, tmp_path)).until_all_have_lines()
        first = int(wait_for((tmp_path / "n1 to n0").read_text, "the courier's id"))
        (tmp_path / fault).touch()
        periods.next()
        assert not (tmp_path / fault).exists()
        wait_for(lambda: not psutil.pid_exists(first), "the first courier to be ended")
        periods.until_all_have_lines()
