import pytest

from shoal.refresh.work import cores
from shoal.refresh.work.cores import RECORDS_A_CORE, cores_for, own_cores


@pytest.mark.parametrize("machine", [1, 2, 3, 6, 7, 8, 12, 48, 64])
def test_a_large_seat_gets_every_core_and_tables_cut_for_more_serve_fewer(machine):
    counts = [cores_for(worth * RECORDS_A_CORE, machine) for worth in range(machine + 1)]
    assert (counts[1], counts[-1]) == (1, machine)
    assert not any(more % fewer for place, fewer in enumerate(counts) for more in counts[place:])


@pytest.mark.parametrize(
    ("hosts", "gibibytes", "share"),
    [(["a", "b"], 64, 12), (["a", "a", "b"], 64, 6), (["a"] * 25, 64, 1), (["a", "b"], 1, 4)],
)
def test_the_nodes_of_a_machine_share_its_cores_as_far_as_their_memory_goes(hosts, gibibytes, share, monkeypatch):
    monkeypatch.setattr(cores, "_machine_cores", lambda: 12)
    monkeypatch.setattr(cores, "memory_limit", lambda: gibibytes << 30)
    assert own_cores("n0", {f"n{number}": f"https://{host}:{number + 1}" for number, host in enumerate(hosts)}) == share
