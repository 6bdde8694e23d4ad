"""A central run on several processes gives what it gives on one."""

import os
import time

import numpy as np
import pytest

from shoal.central import shelf
from shoal.central.check import central_run
from shoal.central.recount import RecountScope, read_lane
from shoal.central.run import central_result
from shoal.central.seats import on_seats
from shoal.detector.agreement import compare
from shoal.records import workers
from shoal.records.parse import parse
from shoal.records.record import Alias, Message, encode
from shoal.records.sightings import sighted
from shoal.records.table import Table
from shoal.traffic.files import write_files
from shoal.traffic.scenario import Scenario
from shoal.tucker import decompose
from shoal.tucker.tensor import Sparse
from shoal.windows.lanes import Lanes
from shoal.windows.seal.contents import pack
from shoal.windows.settings import Settings, Window


@pytest.fixture(autouse=True)
def many_cores(monkeypatch):
    monkeypatch.setattr(workers, "WORTH_A_WORKER_BYTES", 1)
    monkeypatch.setattr(workers, "usable_cores", lambda: 5)


@pytest.fixture(scope="module")
def traffic(tmp_path_factory):
    folder = tmp_path_factory.mktemp("traffic")
    facts = write_files(Scenario(users=1500, seed=8, seen_by=0.2, outages="heavy"), folder)
    paths = sorted(folder.glob("*.jsonl"))
    alone = central_result(list(map(str, paths)), print, processes=1)
    assert (alone.messages, alone.users) == (facts.unique_messages, facts.users)
    assert alone.groups and alone.other_names
    return paths, alone


def test_files_give_the_same_result_on_any_number_of_cores(traffic):
    paths, alone = traffic
    shared = central_result(list(map(str, paths)), print)
    assert compare(shared.groups, shared.fit, alone.groups, alone.fit).agrees
    for field in ("messages", "users", "coverage", "other_names", "capped", "signature"):
        assert getattr(shared, field) == getattr(alone, field)


@pytest.mark.parametrize("saved_in", [12, 7], ids=["its own lanes", "other lanes"])
def test_saved_data_gives_the_same_groups_on_any_number_of_cores(traffic, tmp_path, saved_in):
    paths, alone = traffic
    settings, files = Settings(lanes=12), []
    parsed = parse(b"".join(path.read_bytes() for path in paths))
    lanes = Lanes(saved_in, saved_in).of(parsed.name_hash)
    for window, blob in parsed.deal(lanes, parsed.spans(settings.window_s))[0]:
        packed = pack(Window(*window), [blob], settings)
        for stored in filter(None, (packed.main, packed.aliases)):
            files.append(tmp_path / f"{len(files)}.sealed")
            files[-1].write_bytes(stored)
    with workers.Workers(tmp_path) as started:
        central = central_run(alone, settings, [files[::2], files[1::2]], started)
    assert (central.messages, central.users) == (alone.messages, alone.users)
    assert compare(central.findings.groups, central.findings.fit, alone.groups, alone.fit).agrees


def test_a_backlog_that_came_from_one_relay_at_a_time_gives_the_same(traffic, tmp_path):
    paths, alone = traffic
    settings, files = Settings(lanes=12), []
    for parsed in (parse(path.read_bytes()) for path in paths):
        for (lane, _), blob in parsed.deal(lanes := settings.lanes_in(0).of(parsed.name_hash), 0 * lanes)[0]:
            packed = pack(Window(lane, settings.slot(alone.end)), [blob], settings)
            for stored in filter(None, (packed.main, packed.aliases)):
                files.append(tmp_path / f"{len(files)}.sealed")
                files[-1].write_bytes(stored)
    with workers.Workers(tmp_path, 1) as started:
        central = central_run(alone, settings, [files], started)
    assert (central.messages, central.users) == (alone.messages, alone.users)
    assert compare(central.findings.groups, central.findings.fit, alone.groups, alone.fit).agrees


def test_a_messages_rows_are_united_as_on_a_node(traffic, tmp_path):
    """Its own window's stays apart, and so does that of a late part which begins in another slot."""
    (_, alone), settings, files = traffic, Settings(lanes=1), [tmp_path / f"{relay}.sealed" for relay in range(5)]
    slot, said = settings.slot(alone.start) + 1, Message("guest", "1", alone.start + settings.window_s, "#r", "hello")
    earlier = sighted(Message("ann", "2", alone.start, "#r", "hi"), [("r0", alone.start)])
    for relay, others in enumerate([[], [], [], [earlier]]):
        records = [sighted(said, [(f"r{relay}", said.ts + relay)]), *others]
        files[relay].write_bytes(pack(Window(0, slot + relay), records, settings).main)
    files[4].write_bytes(pack(Window(0, 0), [encode(Alias("guest", float(alone.start), "bob"))], settings).aliases)
    table = read_lane(files, RecountScope.of(alone, settings, tmp_path), 0).table
    assert sorted(table.summary().count[table.is_of({"guest"})].tolist()) == [1, 1, 2]


def decomposed_without_summaries(held, team):
    decompose.compressed = None  # in this worker alone
    users = np.arange(40)
    tensor = Sparse(users, np.zeros(40, np.uint64), users * 0, np.ones(40, np.float32), (40, 1, 1))
    model = decompose.decompose(tensor, 0.1, team, lambda block: float(np.square(block.core).sum()))
    return model and model.blocks


def test_tucker3_is_run_on_the_pooled_rows(tmp_path):
    with workers.Workers(tmp_path) as started:
        assert on_seats(started, Lanes(5, 5), range(5), 5, decomposed_without_summaries) == [pytest.approx(200)]


def failing(how, team):
    if team.seat == 1:
        os._exit(1) if how == ["dies"] else 1 / 0
    return team.sum(np.ones(1))


@pytest.mark.timeout(120)
@pytest.mark.parametrize(("how", "error"), [("raises", ZeroDivisionError), ("dies", ChildProcessError)])
def test_one_seat_that_fails_ends_the_run(tmp_path, how, error):
    with pytest.raises(error), workers.Workers(tmp_path) as started:
        on_seats(started, Lanes(2, 2), [how, how], 2, failing)


class Unsendable:
    def __reduce__(self):
        time.sleep(0.2)  # so that the later seats fail while the pool is being stopped
        raise TypeError("this cannot be pickled")


@pytest.mark.timeout(120)
def test_seats_that_cannot_be_given_their_work_end_the_run(tmp_path):
    with pytest.raises(TypeError, match="pickled"), workers.Workers(tmp_path) as started:
        on_seats(started, Lanes(3, 3), [Unsendable()] * 3, 3, failing)


def test_shelved_records_come_back_whatever_blocks_they_span(tmp_path):
    records = [encode(Message("ann", str(n), float(n), "#r", "é" * (n**3 % 40_000))) for n in range(200)]
    table = Table.of(records)
    stores = shelf.shelved([*table.stores, *Table.of([]).stores, *table.stores], tmp_path / "shelf")
    assert [stores[2].record(number) for number in range(200)] == records
    assert (tmp_path / "shelf").stat().st_size < sum(map(len, records))
