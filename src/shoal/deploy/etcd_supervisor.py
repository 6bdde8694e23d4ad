"""Runs one etcd member: starts it only when that is safe, and again whenever it stops."""

import asyncio
import contextlib
import logging
import os
import subprocess
import time
from pathlib import Path
from typing import Literal, NoReturn

from msgspec.structs import replace

from shoal.deploy.etcd_config import (
    EtcdConfig,
    EtcdMember,
    corruption_check,
    etcd_argv,
    etcd_program,
    may_run_beside,
    version_in,
    version_of,
)
from shoal.deploy.etcd_disk import GIVEN_UP, discard, give_up, obstacle_to_etcd
from shoal.deploy.etcd_history import keep_dropping_history
from shoal.deploy.etcd_integrity import Integrity
from shoal.deploy.etcd_last_copy import LastCopy
from shoal.deploy.etcd_leadership import Leadership
from shoal.deploy.etcd_peers import ANSWER_S, TROUBLE, Peers, reporting
from shoal.deploy.etcd_recovery import ALONE_FILE, MEMBER, finish_replacing, follow_recovery, forget_recovery
from shoal.deploy.etcd_revocations import EtcdRevocations
from shoal.deploy.etcd_space import Space
from shoal.ledger.etcd.restart import Report, Step, Waiting, all_blank, without_quorum
from shoal.ledger.etcd.wal import Position, commit_through, last_committed, log_position
from shoal.ledger.recovery import LedgerRecovered, Recovery
from shoal.node.locks import sole_use
from shoal.runtime.children import Children, raise_open_file_limit
from shoal.runtime.errors import CommandError
from shoal.runtime.signals import STOP_SIGNALS
from shoal.runtime.syncing import make_folder
from shoal.runtime.tasks import first_done, first_value

POLL_S = 0.1
LOOK_EVERY_S, FIRST_LOOK_S = 1.0, 1.0  # for a recovery
RESTART_S = 1.0
STOP_GRACE_S = 3.0
START_S = 15.0
"""How long etcd may take to serve beside a quorum. It doubles with each stall, so that a large ledger can be copied."""
START_STAGGER_S = 3.0  # two members that join together wait for each other, until one of them is stopped
STALLS_OF_A_BAD_DISK = 2

log = logging.getLogger("shoal.etcd")


def run_member(config: EtcdConfig, trust_disk: bool) -> bool:
    """True if a signal ends it, and False if the member's certificate is revoked."""
    prepare_to_run_etcd()
    make_folder(Path(config.dir))
    with contextlib.ExitStack() as stack:
        stack.enter_context(sole_use(Path(config.dir), CommandError(f"the member in {config.dir} is already running")))
        finish_replacing(Path(config.dir))
        children = Children()
        stack.callback(children.close, STOP_GRACE_S)
        return asyncio.run(_until_stopped(config, children, trust_disk))


def prepare_to_run_etcd() -> None:
    etcd_program()
    raise_open_file_limit()
    for variable in list(filter(_would_mislead_etcd, os.environ)):
        del os.environ[variable]


def _would_mislead_etcd(variable: str) -> bool:
    """It reads its own as flags, but for one that it needs on arm64. It would call even itself through a proxy."""
    return (variable.startswith("ETCD_") and variable != "ETCD_UNSUPPORTED_ARCH") or variable.lower().endswith("_proxy")


async def _until_stopped(config: EtcdConfig, children: Children, trust_disk: bool) -> bool:
    async with Peers(config) as peers:
        supervising = asyncio.create_task(Supervisor(config, peers, children, trust_disk).supervise())
        for number in STOP_SIGNALS:
            asyncio.get_running_loop().add_signal_handler(number, supervising.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await supervising
    return supervising.cancelled()


class Supervisor:
    """Carries out the rules in ledger/etcd/restart.py."""

    def __init__(self, config: EtcdConfig, peers: Peers, children: Children, trust_disk: bool) -> None:
        self._config = config
        self._peers = peers
        self._children = children
        self._trust_disk = trust_disk
        self._state, self._alone = Waiting(None), Path(config.dir, ALONE_FILE)
        self._process: subprocess.Popen[bytes] | None = None
        self._said, self._has_served = "", asyncio.Event()
        self._stalls, self._serve_by, self._called = 0, 0.0, asyncio.Event()
        self._space, self._integrity = Space(config, peers), Integrity(config, peers)
        self._revocations, self._last_copy = EtcdRevocations(config, peers), LastCopy(config, peers)

    async def supervise(self) -> None:
        while True:
            try:
                await first_done(self._peers.look_for_recovery(), timeout_s=FIRST_LOOK_S)
                await first_done(self._keep_running(), self._revocations.follow(), self._keep_looking_for_recovery())
                return self._say("stopping: this member's certificate has been revoked")
            except LedgerRecovered as error:
                await self._follow(error.recovery)

    async def _keep_looking_for_recovery(self) -> NoReturn:
        """Members that a recovery has passed over may have a quorum of their own, so it looks even while they serve."""
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            await self._peers.look_for_recovery()
            if self._alone.exists() and self._has_served.is_set():
                with contextlib.suppress(*TROUBLE):
                    if len(await self._peers.voters(self._config.me)) > 1:
                        self._alone.unlink()

    async def _follow(self, recovery: Recovery) -> None:
        if self._process and self._process.poll() is None:
            self._process.kill()
            await self._until_ended(self._process)
        await asyncio.sleep(POLL_S)  # for the work that was cancelled to let go of the peer port
        if aside := follow_recovery(Path(self._config.dir), recovery):
            self._say(f"the ledger has been recovered without this member, so its own is set aside in {aside}")
        self._peers.recovery, self._stalls = recovery, 0

    async def _keep_running(self) -> None:
        failures, has_failed, pause_s, self._was_hindered = 0, False, 0.0, False
        while True:
            self._state = Waiting(await self._position(), failures, recovery=self._peers.recovery.number)
            async with reporting(self._config, lambda: self._state) as self._called:
                if has_failed:
                    await self._find_the_fault()
                await asyncio.sleep(pause_s)  # long enough for the others to hear of a failure
                await self._write_revocations()
                while not (argv := await self._prepare()):
                    await asyncio.sleep(POLL_S)
            self._trust_disk = False
            self._has_served.clear()
            process, served = await first_value(self._run(argv), self._drop_history(), self._watch_leader())
            failures = 0 if served else self._state.failures
            has_failed = not served and process.returncode >= 0  # a signal says nothing of the disk
            self._say(f"etcd stopped with status {process.returncode}")
            pause_s = RESTART_S

    async def _find_the_fault(self) -> None:
        """This only ever lowers the member's rank, so two that wait never both take themselves for the first.

        An obstacle may have gone just after a start failed on it, so the first failure after one does not count.
        """
        if obstacle := await obstacle_to_etcd(self._config):
            self._state = replace(self._state, obstacle=obstacle)
            self._say(f"waiting: {obstacle}")
        elif not self._was_hindered:
            self._state = replace(self._state, failures=self._state.failures + 1)
        self._was_hindered = bool(obstacle)

    async def _write_revocations(self) -> None:
        while True:
            try:
                return self._revocations.write_list()
            except OSError as error:
                self._state = replace(self._state, obstacle=f"{self._config.dir} takes no writes: {error.strerror}")
                self._say(f"waiting: {self._state.obstacle}")
            await asyncio.sleep(RESTART_S)

    async def _position(self) -> Position | None:
        """A log that cannot be read may be the longest. So the member stays silent, unless the others do without it."""
        while True:
            try:
                return log_position(Path(self._config.dir))
            except OSError as error:
                self._say(f"waiting: this member's log cannot be read: {error.strerror}")
            if await self._member_with_quorum(await self._peers.reports()):
                return Position(0, 0)
            await asyncio.sleep(POLL_S)

    async def _run(self, argv: list[str]) -> tuple[subprocess.Popen[bytes], bool]:
        """Waits for etcd to end, and says whether it ever served."""
        process, served = self._start(argv), False
        while process not in self._children.reap():
            if not served and await self._peers.has_quorum(self._config.me):
                served, self._stalls = True, 0
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(discard, Path(self._config.dir), GIVEN_UP)
                self._has_served.set()
                self._say(f"serving at {self._config.me.client_url}")
            if not served and await self._has_stalled():
                self._say("starting again, because etcd does not serve although the others have a quorum")
                self._stalls += 1
                process.kill()
            if served and await self._integrity.has_rotted():
                self._say("this member's database differs from the others'")
                self._stalls = STALLS_OF_A_BAD_DISK
                process.kill()
            elif served and not await self._space.tend():
                argv = self._argv("existing")
                process, served = await self._restart(process, argv, "with a larger quota"), False
            elif served and await self._revocations.needs_restart():
                reason = "to drop any connection with a revoked certificate"
                process, served = await self._restart(process, argv, reason), False
            elif position := await self._last_copy.position(self._revocations.answered_at, served):
                self._say("starting again alone: this member has every write, and the others' disks are lost")
                process.kill()
                await self._until_ended(process)
                alone = ["--force-new-cluster"] if commit_through(Path(self._config.dir), position) else []
                process, served = self._start([*argv, *alone]), False
            await asyncio.sleep(POLL_S)
        return process, served

    async def _restart(self, process: subprocess.Popen[bytes], argv: list[str], reason: str) -> subprocess.Popen[bytes]:
        """A disk that has just served has forgotten nothing, so it needs no word from a member that may be down."""
        self._say(f"starting again on the same disk, {reason}")
        process.terminate()
        await self._until_ended(process)
        return self._start(argv)

    async def _until_ended(self, process: subprocess.Popen[bytes]) -> None:
        while process not in self._children.reap():
            await asyncio.sleep(POLL_S)

    async def _drop_history(self) -> NoReturn:
        await self._has_served.wait()
        await keep_dropping_history(self._config, self._peers)

    async def _watch_leader(self) -> NoReturn:
        await self._has_served.wait()
        await Leadership(self._config, self._peers).watch()

    def _start(self, argv: list[str]) -> subprocess.Popen[bytes]:
        self._revocations.starting()
        self._integrity.starting()
        self._allow_time()
        self._process = self._children.start(argv, None)
        return self._process

    def _allow_time(self) -> None:
        turn = self._config.members.index(self._config.me)
        self._serve_by = time.monotonic() + START_S * 2**self._stalls + turn * START_STAGGER_S

    async def _has_stalled(self) -> bool:
        """A member that waits for a quorum has not."""
        if time.monotonic() < self._serve_by:
            return False
        self._allow_time()
        others_serve = any(await asyncio.gather(*map(self._peers.has_quorum, self._config.others)))
        return others_serve and not await self._peers.has_quorum(self._config.me)

    async def _prepare(self) -> list[str] | None:
        """Readies the disk and gives etcd's command line, or None if it may not start yet."""
        reports = await self._peers.reports() | {self._config.name: self._state}
        retired = self._revocations.retired
        reports = {name: report for name, report in reports.items() if report != "silent" or name not in retired}
        if not self._state.saw_all_blank and (through := await self._member_with_quorum(reports)):
            return await self._join(through)
        if all_blank(reports):
            if (aside := Path(self._config.dir, GIVEN_UP)).exists():
                self._say(f"waiting: every disk is blank, but this member's last ledger is set aside in {aside}")
                return None
            reports[self._config.name] = self._state = Waiting(self._state.position, saw_all_blank=True)
        step, reason = without_quorum(self._config.name, reports)
        if self._alone.exists() and not self._state.blank:
            step, reason = Step.RESUME, "this member has been recovered, and is the ledger's only one"
        elif self._trust_disk and not self._state.blank and "silent" in reports.values():
            step, reason = Step.RESUME, "the operator vouches for this disk"
        self._say(f"{'waiting' if step is Step.WAIT else 'starting'}: {reason}")
        if step is Step.WAIT:
            return None
        if step is Step.FOUND:
            self._wipe()
            forget_recovery(Path(self._config.dir))
            self._peers.recovery = Recovery()
        return self._argv("new" if step is Step.FOUND else "existing")

    def _argv(self, state: Literal["new", "existing"]) -> list[str]:
        peer_urls = {member.name: member.peer_url for member in self._config.members}
        return etcd_argv(self._config, state, peer_urls, self._space.quota)

    async def _member_with_quorum(self, reports: dict[str, Report]) -> EtcdMember | None:
        """Two may be a quorum even of five, since a member that rejoins leaves first. One is if it went on alone."""
        running = [member for member in self._config.others if reports.get(member.name) == "running"]
        if len(running) == 1 and not await self._peers.is_alone(running[0]):
            return None
        answers = await asyncio.gather(*map(self._peers.has_quorum, running))
        return next((member for member, answer in zip(running, answers, strict=True) if answer), None)

    async def _join(self, through: EtcdMember) -> list[str] | None:
        await self._revocations.learn([through])
        try:
            if not await self._peers.has_same_ledger(through):
                self._say(f"waiting: {through.name} has a ledger that has been replaced by a recovered one")
                return None
            if await self._may_run_elsewhere(through):
                self._say("waiting: the others have not called this machine, so its address may lead to another")
                return None
            if reason := await self._mismatch_with(through):
                await self._wait_because(reason)
                return None
            await self._peers.commit_nothing(through)
            if await self._may_keep_disk(through):
                self._say("starting: the others have a quorum and every write, so this member catches up on its disk")
                return [*self._argv("existing"), corruption_check()]
            if (self._state.obstacle or not self._state.blank) and (obstacle := await obstacle_to_etcd(self._config)):
                await self._wait_because(obstacle)
                return None
            self._say("starting: the others have a quorum, so this member joins them afresh, with an empty disk")
            await self._peers.remove(self._config.me, through)
            self._wipe()
            return etcd_argv(self._config, "existing", await self._peers.add_me(through), self._space.quota)
        except TROUBLE as error:
            self._say(f"could not join through {through.name}: {str(error) or 'no answer in time'}")
            return None

    async def _wait_because(self, reason: str) -> None:
        self._say(f"waiting: {reason}")
        await asyncio.sleep(RESTART_S)

    async def _mismatch_with(self, through: EtcdMember) -> str:
        """Why this member must not join that one, which has just answered a linearizable read. It is "" if it may."""
        theirs, own = await self._peers.versions(through), await asyncio.to_thread(lambda: version_of(etcd_program()))
        if not may_run_beside(own, version_in(theirs.cluster), version_in(theirs.server)):
            return f"this machine's etcd cannot run beside {through.name}'s, which is {theirs.server}"
        logged, reached = self._state.position or Position(0, 0), await self._peers.last_committed(through)
        if logged.entry > reached and await asyncio.to_thread(last_committed, Path(self._config.dir)) > reached:
            return "this member has writes that the others have lost; see 'The ledger' in docs/deploying.md"
        return ""

    async def _may_run_elsewhere(self, through: EtcdMember) -> bool:
        """A listed member is the machine that the others reach at its address. Its own name may resolve to itself."""
        listed = await self._peers.members(through)
        if not any(self._config.me.peer_url in each.peer_urls for each in listed):
            return False
        await first_done(self._called.wait(), timeout_s=ANSWER_S)
        return not self._called.is_set()

    async def _may_keep_disk(self, through: EtcdMember) -> bool:
        """Only if etcd can run on it, and the others still count on this member."""
        if self._state.blank or self._state.failures or self._stalls >= STALLS_OF_A_BAD_DISK:
            return False
        listed = await self._peers.members(through)
        return any(each.name and self._config.me.peer_url in each.peer_urls for each in listed)

    def _wipe(self) -> None:
        """A disk that has anything on it is set aside, until this member has served again."""
        if self._state.blank:
            discard(Path(self._config.dir), MEMBER)
        else:
            give_up(Path(self._config.dir))
        self._state = Waiting(None, saw_all_blank=self._state.saw_all_blank)

    def _say(self, sentence: str) -> None:
        if sentence != self._said:
            self._said = sentence
            log.info("%s", sentence)
