import asyncio
import os
import signal
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

import psutil
import pytest

from shoal.runtime.network import RetryLater
from shoal.runtime.processes import pool as pool_module
from shoal.runtime.processes import pulse
from shoal.runtime.processes.child import TaskFailed
from shoal.runtime.processes.forker import Forker
from shoal.runtime.processes.inboxes import PIECE_BYTES, Inbox, inboxes_for
from shoal.runtime.processes.pool import Correspondent, Pool, Resident
from tests.runtime.tasks_for_children import (
    await_a_sibling,
    burn,
    deadlock,
    leave_a_cycle,
    remember,
    reverse,
    spin,
    swap_with_all,
    throw,
    wait_for_a_note,
    wait_for_a_sibling,
)
from tests.support.cluster import wait_for


@pytest.fixture
def pool(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    return Pool(Forker(), lambda: 1)


async def spinning(pool):
    heard = asyncio.get_running_loop().create_future()
    task = asyncio.create_task(pool.converse(spin, Correspondent(lambda _: None, heard.set_result)))
    return task, int(await heard)


async def test_a_task_exchanges_large_notes_at_its_own_priority_and_its_process_is_used_again(pool):
    note, heard, pid = os.urandom(3 << 20), [], await pool.run(os.getpid)
    assert await pool.converse(reverse, Correspondent(lambda tell: tell(note), heard.append), 5) == os.nice(0) + 5
    assert heard == [note[::-1]]
    assert await pool.run(partial(os.nice, 0)) == os.nice(0)
    assert await pool.run(os.getpid) == pid != os.getpid()


async def test_what_a_seat_leaves_in_cycles_is_freed_before_the_next_task(pool):
    left = [await pool.converse(leave_a_cycle, Correspondent(id, id), resident=kept) for kept in [Resident()] * 3]
    assert left == [0, 0, 0]


async def test_a_cancelled_task_in_an_endless_loop_is_stopped(pool):
    task, pid = await spinning(pool)
    task.cancel()
    await asyncio.to_thread(wait_for, lambda: not psutil.pid_exists(pid), "its process to end")


def looks_of(pool, monkeypatch):
    """Grows by one each time that the pool looks at its tasks."""
    looks, sample = [], pool.sample_memory
    monkeypatch.setattr(pool, "sample_memory", lambda: looks.append(None) or sample())
    return looks


async def test_only_a_task_that_is_paused_stands_still_and_it_is_neither_woken_nor_taken_for_hung(pool, monkeypatch):
    heard, switches = asyncio.Queue(), []
    correspondents = [Correspondent(lambda _: None, heard.put_nowait, on_pause=switches.append) for _ in range(2)]
    tasks, processes = [], []
    for each in correspondents:
        tasks.append(asyncio.create_task(pool.converse(spin, each)))
        processes.append(psutil.Process(int(await heard.get())))
    switches[0](True)
    paused, looks = next(child for child in pool._busy if child.is_paused), looks_of(pool, monkeypatch)
    monkeypatch.setattr(paused, "hangs", lambda _: True)
    await asyncio.to_thread(wait_for, lambda: len(looks) > 3, "the pool to look at its tasks")
    assert [each.status() == psutil.STATUS_STOPPED for each in processes] == [True, False]
    assert not tasks[0].done()
    switches[0](False)
    assert processes[0].status() != psutil.STATUS_STOPPED
    for task in tasks:
        task.cancel()


async def test_one_tasks_switch_does_not_pause_the_next_task_of_its_process(pool):
    switches, pid = [], await pool.run(os.getpid)
    await pool.converse(remember, Correspondent(lambda tell: tell(b""), print, on_pause=switches.append))
    task, same_pid = await spinning(pool)
    switches[0](True)
    assert same_pid == pid and not any(child.is_paused for child in pool._busy)
    task.cancel()


async def test_a_child_or_its_forker_that_is_stopped_holds_up_no_task(pool):
    child = psutil.Process(await pool.run(os.getpid))
    for tasks, process in ((2, child), (3, child.parent())):  # more than are idle, so that the forker is needed
        process.suspend()
        async with asyncio.timeout(60):
            assert len(set(await asyncio.gather(*(pool.run(os.getpid) for _ in range(tasks))))) == tasks


async def test_a_task_that_neither_works_nor_waits_for_a_note_has_hung(pool, monkeypatch):
    tells, looks, pid = [], looks_of(pool, monkeypatch), await pool.run(os.getpid)
    hanging = asyncio.create_task(pool.run(deadlock))
    waiting = asyncio.create_task(pool.converse(wait_for_a_note, Correspondent(tells.append, print)))
    working, _ = await spinning(pool)
    await asyncio.to_thread(wait_for, lambda: len(looks) > 2, "the pool to look at its tasks")
    monkeypatch.setattr(pulse, "HUNG_AFTER_S", 5)
    with pytest.raises(TaskFailed, match="hung"):
        await hanging
    await asyncio.to_thread(wait_for, lambda: not psutil.pid_exists(pid), "its process to end")
    await asyncio.to_thread(wait_for, lambda: len(looks) > 20, "twice the time in which a hang is found")
    tells[0](b"at last")
    assert await waiting == b"at last" and not working.done()
    working.cancel()


async def test_only_an_error_of_the_task_itself_is_a_failure(pool):
    with pytest.raises(TaskFailed, match="ZeroDivisionError: no room"):
        await pool.run(partial(throw, ZeroDivisionError("no room")))
    with pytest.raises(RetryLater, match="not now"):
        await pool.run(partial(throw, RetryLater("not now")))


@pytest.mark.parametrize(("kills", "error"), [(7, RetryLater), (8, TaskFailed)])
async def test_a_kill_is_a_failure_only_if_the_kernel_did_it_for_memory(pool, kills, error, tmp_path, monkeypatch):
    monkeypatch.setattr(pool_module, "KERNEL_COUNTS", counts := tmp_path / "vmstat")
    counts.write_text("pgfault 0\noom_kill 6\n")
    await pool.run(os.getpid)
    counts.write_text("pgfault 1\noom_kill 7\n")  # some other process, while the child was idle
    await asyncio.sleep(pool_module.SAMPLE_EVERY_S + 0.1)
    task, pid = await spinning(pool)
    counts.write_text(f"pgfault 2\noom_kill {kills}\n")
    os.kill(pid, signal.SIGTERM)  # the node's to act on
    os.kill(pid, signal.SIGKILL)
    with pytest.raises(error, match="killed" if error is RetryLater else "ran out of memory"):
        await task


async def test_a_childs_time_and_memory_count_as_the_nodes_even_after_its_end(pool):
    await pool.run(os.getpid)
    cpu_s, peak_bytes = pool.cpu_s, pool.peak_bytes
    await pool.run(partial(burn, 0.7, peak_bytes + (100 << 20)))
    with pytest.raises(TaskFailed):
        await pool.run(partial(os._exit, 1))
    assert pool.cpu_s > cpu_s + 0.6 and pool.peak_bytes > peak_bytes + (100 << 20)


def test_a_programs_peak_memory_is_not_its_parents():
    child = "from shoal.runtime.processes.usage import own_peak_bytes; print(own_peak_bytes())"
    parent = f"import os, sys; held = b'x' * (300 << 20); os.execv(sys.executable, [sys.executable, '-c', {child!r}])"
    assert int(subprocess.check_output([sys.executable, "-c", parent])) < 150 << 20


@pytest.mark.skipif(not psutil.LINUX, reason="only Linux takes turns")
@pytest.mark.parametrize("cores", [{0}, {0, 1}])
def test_threads_take_long_turns_only_on_one_core_and_only_while_asked(pool, monkeypatch, cores):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: cores)
    usual_s = sys.getswitchinterval()
    pool.take_turns(True)
    turn_s = sys.getswitchinterval()
    pool.take_turns(False)
    assert turn_s == pytest.approx(usual_s if cores - {0} else 0.05)
    assert sys.getswitchinterval() == pytest.approx(usual_s)


@pytest.mark.skipif(not psutil.LINUX, reason="only Linux takes turns")
def test_taking_turns_keeps_a_policy_that_the_operator_has_set(pool, monkeypatch):
    changed = []
    monkeypatch.setattr(os, "sched_getscheduler", lambda _: os.SCHED_IDLE)
    monkeypatch.setattr(os, "sched_setscheduler", lambda *args: changed.append(args))
    pool.take_turns(True)
    pool.take_turns(False)
    assert not changed


@pytest.mark.skipif(not psutil.LINUX, reason="only Linux has inboxes")
async def test_children_that_all_write_to_each_other_at_once_do_not_block_and_keep_no_sockets(pool):
    sizes, files = [1, PIECE_BYTES, PIECE_BYTES + 1, 12 << 20], []
    for _ in range(2):
        with inboxes_for(3) as inboxes:
            works = (partial(swap_with_all, number, sizes) for number in range(3))
            heard = await asyncio.gather(*map(pool.converse, works, (Correspondent(id, id, each) for each in inboxes)))
        assert heard == [[([other], size) for other in range(3) if other != own for size in sizes] for own in range(3)]
        files.append(len(await pool.run(partial(os.listdir, "/proc/self/fd"))))  # in a task, so nothing else is open
    assert files[0] == files[1]


@pytest.mark.skipif(not psutil.LINUX, reason="only Linux has inboxes")
async def test_a_child_that_waits_for_a_sibling_or_a_note_is_not_at_work_and_one_that_spins_is(pool):
    async def clock_of(work, sockets=()):
        clocks = asyncio.Queue()
        tasks.append(
            asyncio.create_task(pool.converse(work, Correspondent(id, id, sockets, on_clock=clocks.put_nowait)))
        )
        return await clocks.get()

    with inboxes_for(2) as (first, second):
        tasks, began = [], time.monotonic()
        clocks = [await clock_of(wait_for_a_sibling, first), await clock_of(wait_for_a_note), await clock_of(spin)]
        async with asyncio.timeout(60):
            while not max(clocks[0](), clocks[1]()) < (time.monotonic() - began) / 2 - 1 < clocks[2]() - 1:
                await asyncio.sleep(0.05)
        Inbox(second, 1, print).send(0, b"at last")
        assert await tasks[0] == b"at last"
        for task in tasks:
            task.cancel()


async def cancelled_in(pool, resident, work, note=b"kept", sockets=()):
    """Returns the process's id."""
    heard = asyncio.get_running_loop().create_future()
    correspondent = Correspondent(lambda tell: tell(note), heard.set_result, sockets=sockets)
    task = asyncio.create_task(pool.converse(work, correspondent, resident=resident))
    pid = int(await heard)
    task.cancel()
    await asyncio.wait([task])
    return pid


async def remembered_by(pool, resident):
    return await pool.converse(remember, Correspondent(lambda tell: tell(b""), print), resident=resident)


async def test_a_resident_keeps_its_memory_through_cancelled_tasks_until_it_is_dismissed(pool, monkeypatch):
    monkeypatch.setattr(pool_module, "REMADE_BYTES_A_SECOND", 1)
    monkeypatch.setattr(pool_module, "LONGEST_STOP_S", 120)
    pid = await cancelled_in(pool, resident := Resident(), remember)
    assert await pool.run(os.getpid) != pid
    with inboxes_for(2) as inboxes:
        assert not inboxes or await cancelled_in(pool, resident, await_a_sibling, sockets=inboxes[0]) == pid
    assert await remembered_by(pool, resident) == [b"kept"]
    resident.dismiss()
    await asyncio.to_thread(wait_for, lambda: not psutil.pid_exists(pid), "its process to end")


async def test_a_resident_that_does_not_stop_or_has_been_killed_holds_up_no_task(pool, monkeypatch):
    monkeypatch.setattr(pool_module, "LONGEST_STOP_S", 3600)
    pid = await cancelled_in(pool, resident := Resident(), spin)
    assert await remembered_by(pool, resident) == []
    await asyncio.to_thread(wait_for, lambda: not psutil.pid_exists(pid), "its process to end")
    os.kill(await cancelled_in(pool, resident, remember), signal.SIGKILL)
    await asyncio.to_thread(wait_for, lambda: not resident.child.is_alive, "the node to notice")
    assert await remembered_by(pool, resident) == []


def test_every_message_to_an_inbox_that_has_closed_is_a_passing_failure():
    with inboxes_for(2) as (first, _):
        writing = first[-1].dup()
    with writing:
        inbox = Inbox([writing] * 3, 0, id)
        for _ in range(2):
            with pytest.raises(RetryLater):
                inbox.send(1, b"sums")
