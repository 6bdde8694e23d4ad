"""The result for a set of files, from a temporary cluster."""

import contextlib
import dataclasses
import os
import shutil
import tempfile
from collections.abc import Iterator, Sequence
from typing import IO

import msgspec

from shoal.central.span import plan_for, survey
from shoal.client.cluster import Cluster
from shoal.client.sender import CHUNK_BYTES, send_chunks
from shoal.deploy.local import cluster as local
from shoal.deploy.local.replay import drive, is_one_refresh, whole_result
from shoal.deploy.settings import DEFAULT_NODES
from shoal.records.readers.files import Inputs, OnUnread
from shoal.records.readers.layout import Layout
from shoal.records.readers.remarks import OnNote
from shoal.records.workers import usable_cores
from shoal.refresh.result import Result
from shoal.runtime.terminal import note, progress
from shoal.windows.settings import LEAST_LANES

SIGHTINGS_WORTH_A_NODE = 100_000


def replayed_result(
    paths: Sequence[str], layout: Layout, nodes: int | None, on_unread: OnUnread | None = None, exact_ids: bool = False
) -> tuple[Result, int]:
    """The result, and how many lines were rejected."""
    with contextlib.ExitStack() as stack:
        inputs = [stack.enter_context(_rereadable(path)) for path in paths]
        return _on_cluster(inputs, layout, nodes, on_unread, exact_ids)


@dataclasses.dataclass(frozen=True)
class _Input:
    """`name` is what the user knows it as. `copy` is the open file behind `path`, if it came from a pipe."""

    name: str
    path: str
    copy: IO[bytes] | None = None


def _chunks(inputs: Sequence[_Input], layout: Layout, on_note: OnNote, on_unread: OnUnread | None) -> Inputs:
    for each in inputs:
        if each.copy:
            os.lseek(each.copy.fileno(), 0, os.SEEK_SET)  # outside Linux, opening /dev/fd shares this position
    return Inputs(
        [each.path for each in inputs],
        CHUNK_BYTES,
        layout,
        on_note,
        {each.path: each.name for each in inputs},
        on_unread,
    )


@contextlib.contextmanager
def _rereadable(path: str) -> Iterator[_Input]:
    """The cluster's settings depend on the records' times, so a pipe is copied to a file and read twice."""
    if path != "-" and (os.path.isfile(path) or os.path.isdir(path) or not os.path.exists(path)):
        yield _Input(path, path)
        return
    name = "standard input" if path == "-" else path
    with tempfile.TemporaryFile() as copy:  # nameless, so that not even SIGKILL leaves it behind
        with open(0 if path == "-" else path, "rb", closefd=path != "-") as pipe:
            shutil.copyfileobj(pipe, copy)
        copy.flush()
        yield _Input(name, f"/dev/fd/{copy.fileno()}", copy)


def fitting_nodes(sightings: int, cores: int) -> int:
    """A node uses one core."""
    useful = min(sightings // SIGHTINGS_WORTH_A_NODE, cores, LEAST_LANES)
    return max(useful, DEFAULT_NODES)


def _on_cluster(
    inputs: Sequence[_Input], layout: Layout, nodes: int | None, on_unread: OnUnread | None, exact_ids: bool
) -> tuple[Result, int]:
    with progress("finding the files' first and last times"):
        counts = survey(_chunks(inputs, layout, lambda _: None, on_unread and (lambda _: None)))
    settings, start, end = plan_for(counts)
    nodes = nodes or fitting_nodes(counts.total(), usable_cores())
    settings = msgspec.structs.replace(settings, lanes=max(settings.lanes, nodes), exact_ids=exact_ids)
    if not is_one_refresh(settings, start, end):
        # A query will answer, so no refresh may fall due and do the work again.
        settings = msgspec.structs.replace(settings, every_s=2 * end)

    async def replay(cluster: Cluster) -> tuple[Result, int]:
        sent = await send_chunks(cluster, _chunks(inputs, layout, note, on_unread), complete_to=None)
        return await whole_result(cluster, settings, start, end), sent.rejected

    with local.temporary(nodes, **msgspec.structs.asdict(settings)) as running:
        return drive(running, replay)
