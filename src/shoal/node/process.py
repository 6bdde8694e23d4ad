"""A node's life: listen, read the ledger, serve, and stop."""

import asyncio
import contextlib
import logging
import signal
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from shoal.access.audit import Audit
from shoal.access.gate import Gate
from shoal.access.leavers import note_use
from shoal.access.revoked import KeptSet, refusing
from shoal.access.table import first_tokens, found_table
from shoal.erasure.keyring import Keyring
from shoal.ledger.encrypted import EncryptedLedger
from shoal.ledger.interface import Ledger
from shoal.ledger.key_file import KeyFile
from shoal.ledger.mark import MarkedLedger
from shoal.ledger.opening import REVISION_FILE, guard_of, open_ledger
from shoal.migrations import running as migrations
from shoal.migrations.kinds import Starting
from shoal.node import namesake, seed
from shoal.node.assembly import Surroundings, application, assemble, duties_of, handlers_of
from shoal.node.config import NodeConfig
from shoal.node.courier.service import Couriers
from shoal.node.disk_watch import DiskWatch
from shoal.node.fronts.service import Fronts
from shoal.node.http.connections import Connections
from shoal.node.http.web import runner_of
from shoal.node.locks import LastHolder, sole_use
from shoal.node.parts import Readiness
from shoal.node.rpc.budget import LinkBudget
from shoal.node.rpc.detours import go_betweens
from shoal.node.rpc.dialler import Dialler
from shoal.node.rpc.dispatcher import Dispatcher
from shoal.node.rpc.links import Links
from shoal.node.tls import client_context, cluster_of, serial_of, server_context
from shoal.runtime.duties import Duties, supervised
from shoal.runtime.processes.forker import Forker
from shoal.runtime.processes.pool import Pool
from shoal.runtime.syncing import make_folder
from shoal.runtime.tasks import first_done, keep_trying, together
from shoal.windows.calendar import Calendar
from shoal.windows.save import lineage
from shoal.windows.settings import Member
from shoal.windows.store.disk import Store

log = logging.getLogger(__name__)


async def run(config: NodeConfig, me: Member, forker: Forker, peer_token: Callable[[], str]) -> bool:
    """True if a signal ends it, and False if the node is retired. An `Unsafe` error ends it too."""
    stop, stop_now, folder = asyncio.Event(), asyncio.Event(), Path(config.dir)
    loop = asyncio.get_running_loop()
    loop.add_signal_handler(signal.SIGTERM, lambda: (stop_now if stop.is_set() else stop).set())
    loop.add_signal_handler(signal.SIGINT, stop_now.set)
    async with contextlib.AsyncExitStack() as stack:
        make_folder(folder)
        stack.enter_context(sole_use(folder / "lock", OSError(f"another node is already running in {folder}")))
        store = Store(folder)
        stack.callback(store.close)
        ledger_tls, barred = config.ledger_tls or config.tls, KeptSet(folder / "revoked-certificates")
        context = refusing(client_context(ledger_tls), barred) if ledger_tls else None
        guard = guard_of(folder / REVISION_FILE)
        stored = open_ledger(config.ledger, context, guard, lambda: calendar.is_upgrading())
        marked = MarkedLedger(stored, me.name, folder)
        ledger = EncryptedLedger(marked, keyring := Keyring(marked, KeyFile(folder)))
        calendar = Calendar(ledger, defers_erasures=True)
        stack.push_async_callback(ledger.close)
        readiness, connections = Readiness(guard=guard), Connections(server_context(config.tls) if config.tls else None)
        readiness.cluster = cluster_of(config.tls.cert) if config.tls else ""
        fronts = Fronts(config.tls, connections)
        runner = runner_of(application(peer_token, readiness, connections.in_use, fronts.moving_senders))
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        assert runner.server
        stack.enter_context(connections.listening(runner.server, config.host, config.port))
        async with Audit(ledger).writing() as audit:
            life = _live(
                config,
                me,
                marked,
                keyring,
                calendar,
                Gate(ledger, barred),
                store,
                audit,
                forker,
                connections,
                fronts,
                readiness,
                peer_token,
            )
            await first_done(stop_now.wait(), _finish_after(stop, readiness), life)
    return stop.is_set() or stop_now.is_set()


async def _finish_after(stop: asyncio.Event, readiness: Readiness) -> None:
    await stop.wait()
    if readiness.parts:
        await readiness.parts.refresher.churn.finish()


async def _live(
    config: NodeConfig,
    me: Member,
    marked: MarkedLedger,
    keyring: Keyring,
    calendar: Calendar,
    gate: Gate,
    store: Store,
    audit: Audit,
    forker: Forker,
    connections: Connections,
    fronts: Fronts,
    readiness: Readiness,
    peer_token: Callable[[], str],
) -> None:
    ledger = EncryptedLedger(marked, keyring)
    tls = client_context(config.tls) if config.tls else None
    await keep_trying(marked.check, "read the ledger")
    if config.seed:
        readiness.waiting_for = f"{config.founders[0].name} to restore the ledger"
        await seed.plant(Path(config.seed), marked, store, keyring.file)
    await keep_trying(lambda: calendar.join(config.settings, config.founders, time.time()), "read the ledger")
    migrate = partial(
        migrations.start, Starting(calendar, marked, Path(config.dir)), tls, partial(_wait_for, readiness)
    )
    await keep_trying(migrate, "migrate the ledger")
    while calendar.urls.get(me.name) != me.url:
        readiness.waiting_for = f"the roster to list {me.name} at {me.url}"
        await asyncio.sleep(0.5)
        await keep_trying(calendar.refresh, "read the ledger")
    await keep_trying(lambda: _open_gate(gate, config, me, ledger, calendar), "read the tokens")
    dialler, dispatcher = Dialler(me.name, peer_token, tls, gate, readiness.guard.recovery or 0), Dispatcher()
    last_holder = LastHolder(Path(config.dir, "lock"))
    may_run_elsewhere = partial(lineage.may_run_elsewhere, me.name, ledger, store, last_holder.was_elsewhere())
    if await keep_trying(may_run_elsewhere, "read the ledger"):
        asking = Links(lambda name: calendar.urls.get(name), dispatcher, dialler)
        await namesake.until_reached(me.name, calendar, asking, partial(_wait_for, readiness))
        await lineage.supersede(me.name, calendar)
    await asyncio.to_thread(last_holder.succeed)

    links = Links(
        lambda name: calendar.urls.get(name),
        dispatcher,
        dialler,
        lambda name: go_betweens(calendar.placement(), me.name, name),
        LinkBudget(me.name, calendar).corners_for,
    )
    folder, disk_watch = Path(config.dir), DiskWatch(store.scratch)
    given = Surroundings(time.time, links, dispatcher, ledger, store, folder, disk_watch.sync_s, partial(Pool, forker))
    etcd_urls = config.ledger if config.tls and isinstance(config.ledger, list) else ()
    parts = assemble(me, given, calendar, keyring, gate, audit, etcd_urls)
    keeper, self_check = parts.keeper, parts.self_check
    readiness.for_peers = parts
    dispatcher.open(keyring.handlers)  # a node with an empty disk needs its peers' key to read the erasures
    readiness.waiting_for = "the key to the erasures"
    await first_done(links.watch(), keep_trying(calendar.read_erasures, "read the erasures"))
    dispatcher.open(links.handlers | self_check.handlers | handlers_of(parts) | namesake.handlers(calendar, tls))
    readiness.parts = parts
    log.info("%s is ready at %s.", me.name, me.url)
    own_duties: Duties = {
        "watch its links": links.watch,
        "run its fronts": partial(fronts.run, parts),
        "run its courier": Couriers(parts, config.tls, connections, peer_token, dialler.recovery).run,
        "mark the ledger": marked.keep_renewing,
        "time its disk": disk_watch.run,
        "stand still with its disk": partial(disk_watch.stand_still_when, keeper.view.until_given_up, store.stalled_s),
    }
    duties = own_duties, self_check.duties(), *duties_of(parts, folder)
    running = together(supervised(*duty) for some in duties for duty in some.items())
    await first_done(supervised("leave when drained", keeper.tenure.until_retired), running)
    if (
        keeper.tenure.is_superseded
    ):  # an error, so that it is started again, and its peers say which machine is the node
        last_holder.give_way()
        raise OSError(f"another machine has started as {me.name} at {me.url}")


def _wait_for(readiness: Readiness, reason: str) -> None:
    if readiness.waiting_for != reason:
        readiness.waiting_for = reason
        log.warning("This node is waiting for %s.", reason)


async def _open_gate(gate: Gate, config: NodeConfig, me: Member, ledger: Ledger, calendar: Calendar) -> None:
    await found_table(ledger, first_tokens(config.tokens, exposed=True) if config.tokens else config.first_tokens)
    await gate.require(0)
    if config.tls:
        if gate.has_revoked(serial := serial_of(config.tls.cert)):
            raise OSError(f"{config.tls.cert} has been revoked; copy this host's folder from the operator's again")
        await note_use(ledger, calendar.roster, me, serial)
