"""Writes a range of traffic as one file for each relay, beside its truth."""

import multiprocessing
import signal
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from functools import cache
from pathlib import Path

import msgspec

from shoal.traffic.days.chat import DaysOfChat
from shoal.traffic.network import Dispatch, Network
from shoal.traffic.outbox import Outbox
from shoal.traffic.scenario import DEFAULT_START, Scenario
from shoal.traffic.styles import PERIOD_S
from shoal.traffic.truth import Truth, truth

STEP_MESSAGES = 30_000
STEPS_FOR_A_WORKER = 8  # fewer do not repay a process's start


def relay_file(out: Path, relay: int) -> Path:
    return out / f"relay-{relay:03}.jsonl"


def write_truth(path: Path, facts: Truth) -> None:
    path.write_bytes(msgspec.json.format(msgspec.json.encode(facts), indent=1) + b"\n")


def write_files(
    scenario: Scenario,
    out: Path,
    start: int = DEFAULT_START,
    seconds: int = PERIOD_S,
    *,
    relays: range | None = None,
    workers: int = 1,
    progress: Callable[[int], object] = lambda seconds: None,
) -> Truth:
    """Writes `relay-NNN.jsonl` for `relays` (by default all), and the whole network's `truth.json`."""
    network = Network(scenario)
    relays = range(scenario.relays) if relays is None else relays
    network.check_relays(relays)
    end = start + seconds
    facts = truth(network, start, end, workers)
    paths = {relay: relay_file(out, relay) for relay in relays}
    _make_folder(out, scenario.relays)
    for path in paths.values():
        path.write_bytes(b"")
    step_s = network.seconds_for(STEP_MESSAGES)
    steps = [range(first, min(first + step_s, end)) for first in range(start, end, step_s)]
    outbox = Outbox()
    for step, parcels in zip(steps, _make_steps(network, steps, relays, workers), strict=True):
        outbox.add(parcels)
        _append(paths, outbox.take(step.stop * 1000))
        progress(len(step))
    _append(paths, outbox.take())
    write_truth(out / "truth.json", facts)
    return facts


def write_days(chat: DaysOfChat, out: Path, relays: int) -> Truth:
    """The same files for days of chat."""
    _make_folder(out, relays)
    for relay in range(relays):
        with relay_file(out, relay).open("wb") as file:
            file.writelines(chat.sightings(relay, relays))
    write_truth(out / "truth.json", facts := chat.truth())
    return facts


def _make_folder(out: Path, relays: int) -> None:
    if strays := sorted(set(out.glob("relay-*.jsonl")) - {relay_file(out, relay) for relay in range(relays)}):
        raise FileExistsError(f"{strays[0]} belongs to a larger network: remove it, or choose another folder")
    out.mkdir(parents=True, exist_ok=True)


def _append(paths: dict[int, Path], parcels: list[Dispatch]) -> None:
    for parcel in parcels:
        with paths[parcel.relay].open("ab") as file:
            file.write(parcel.body)


def _make_steps(network: Network, steps: list[range], relays: range, workers: int) -> Iterator[list[Dispatch]]:
    """Each step's parcels in order, with only a few steps in memory."""
    workers = min(workers, len(steps) // STEPS_FOR_A_WORKER)
    if workers < 2:
        yield from (_make_step(network, step, relays, step is steps[0]) for step in steps)
        return
    spawn = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(workers, spawn, signal.signal, (signal.SIGINT, signal.SIG_IGN)) as processes:
        running: deque[Future[list[Dispatch]]] = deque()
        for step in steps:
            running.append(processes.submit(_make_step_apart, network.scenario, step, relays, step is steps[0]))
            if len(running) > 2 * workers:
                yield running.popleft().result()
        yield from (future.result() for future in running)


def _make_step(network: Network, step: range, relays: range, opening: bool) -> list[Dispatch]:
    return network.parcels(step.start, step.stop, relays, min(network.seconds_for(STEP_MESSAGES), 10) * 1000, opening)


_worker_network = cache(Network)


def _make_step_apart(scenario: Scenario, step: range, relays: range, opening: bool) -> list[Dispatch]:
    return _make_step(_worker_network(scenario), step, relays, opening)
