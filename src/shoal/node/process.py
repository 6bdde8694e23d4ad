"""A node's life: listen, read the ledger, serve, and stop."""

import asyncio
import contextlib
import logging
import signal
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from aiohttp import web

from shoal.access.audit import Audit
from shoal.access.gate import Gate
from shoal.access.leavers import note_use
from shoal.access.revoked import KeptSet, refusing
from shoal.access.service import Access
from shoal.access.table import first_tokens, found_table
from shoal.casework.events.sending import Sender
from shoal.casework.service import Casework
from shoal.erasure.keyring import Keyring
from shoal.erasure.service import Eraser
from shoal.ledger.encrypted import EncryptedLedger
from shoal.ledger.interface import Ledger
from shoal.ledger.key_file import KeyFile
from shoal.ledger.mark import MarkedLedger
from shoal.ledger.opening import open_ledger
from shoal.node import metrics, migration, namesake, seed, survey, upgrade
from shoal.node.config import NodeConfig
from shoal.node.disk_watch import DiskWatch
from shoal.node.fronts.service import Fronts
from shoal.node.gauges import Gauges
from shoal.node.http import access as api_access
from shoal.node.http import backup as api_backup
from shoal.node.http import casework as api_casework
from shoal.node.http import cluster as api_cluster
from shoal.node.http import console as api_console
from shoal.node.http import erasing as api_erasing
from shoal.node.http import expiry as api_expiry
from shoal.node.http import peers as api_peers
from shoal.node.http import queue as api_queue
from shoal.node.http import records as api_records
from shoal.node.http import results as api_results
from shoal.node.http import rules as api_rules
from shoal.node.http import search as api_search
from shoal.node.http import settings as api_settings
from shoal.node.http import watches as api_watches
from shoal.node.http import webhooks as api_webhooks
from shoal.node.http.aside import unless_aside
from shoal.node.http.auditing import audit_answer, audited
from shoal.node.http.connections import Connections
from shoal.node.http.progress import showing_progress
from shoal.node.http.rooms import ROOMS, RequestRooms
from shoal.node.http.web import errors_as_json, runner_of
from shoal.node.locks import LastHolder, sole_use
from shoal.node.parts import READINESS, Parts, Readiness
from shoal.node.relays import RelayWatch
from shoal.node.rpc.budget import LinkBudget
from shoal.node.rpc.detours import go_betweens
from shoal.node.rpc.dialler import Dialler
from shoal.node.rpc.dispatcher import Dispatcher
from shoal.node.rpc.links import Links
from shoal.node.self_check import SelfCheck
from shoal.node.tls import client_context, serial_of, server_context
from shoal.refresh.service import Refresher
from shoal.runtime.duties import Duties, supervised
from shoal.runtime.processes.forker import Forker
from shoal.runtime.syncing import make_folder
from shoal.runtime.tasks import first_done, keep_trying, together
from shoal.search.service import MessageSearch
from shoal.windows.calendar import Calendar
from shoal.windows.keeper import Keeper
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
        marked = MarkedLedger(open_ledger(config.ledger, context, folder / "ledger-revision"), me.name, folder)
        ledger = EncryptedLedger(marked, keyring := Keyring(marked, KeyFile(folder)))
        stack.push_async_callback(ledger.close)
        readiness, connections = Readiness(), Connections(server_context(config.tls) if config.tls else None)
        fronts = Fronts(config.tls, connections)
        runner = runner_of(_application(peer_token, readiness, connections, fronts))
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        assert runner.server
        stack.enter_context(connections.listening(runner.server, config.host, config.port))
        async with Audit(ledger).writing() as audit:
            life = _live(
                config, me, marked, keyring, Gate(ledger, barred), store, audit, forker, fronts, readiness, peer_token
            )
            await first_done(stop_now.wait(), _finish_after(stop, readiness), life)
    return stop.is_set() or stop_now.is_set()


async def _finish_after(stop: asyncio.Event, readiness: Readiness) -> None:
    await stop.wait()
    if readiness.parts:
        await readiness.parts.refresher.churn.finish()


def _application(
    peer_token: Callable[[], str], readiness: Readiness, connections: Connections, fronts: Fronts
) -> web.Application:
    around = connections.in_use, fronts.moving_senders, errors_as_json, showing_progress, audited, unless_aside
    app = web.Application(middlewares=around)
    app[ROOMS] = RequestRooms()
    app[READINESS] = readiness
    app[api_peers.PEER_TOKEN] = peer_token
    for api in (
        api_records,
        api_results,
        api_cluster,
        api_settings,
        api_peers,
        api_access,
        api_casework,
        api_queue,
        api_webhooks,
        api_rules,
        api_watches,
        api_search,
        api_backup,
        api_erasing,
        api_expiry,
        api_console,
    ):
        app.add_routes(api.routes)
    app.on_response_prepare.extend([api_console.add_guards, audit_answer, upgrade.tell_level])
    return app


async def _live(
    config: NodeConfig,
    me: Member,
    marked: MarkedLedger,
    keyring: Keyring,
    gate: Gate,
    store: Store,
    audit: Audit,
    forker: Forker,
    fronts: Fronts,
    readiness: Readiness,
    peer_token: Callable[[], str],
) -> None:
    ledger = EncryptedLedger(marked, keyring)
    calendar, tls = Calendar(ledger), client_context(config.tls) if config.tls else None
    await keep_trying(marked.check, "read the ledger")
    if config.seed:
        readiness.waiting_for = f"{config.founders[0].name} to restore the ledger"
        await seed.plant(Path(config.seed), marked, store, keyring.file)
    await keep_trying(lambda: calendar.join(config.settings, config.founders, time.time()), "read the ledger")
    migrate = partial(migration.migrate, calendar, ledger, tls, partial(_wait_for, readiness))
    await keep_trying(migrate, "migrate the ledger")
    while calendar.urls.get(me.name) != me.url:
        readiness.waiting_for = f"the roster to list {me.name} at {me.url}"
        await asyncio.sleep(0.5)
        await keep_trying(calendar.refresh, "read the ledger")
    await keep_trying(lambda: _open_gate(gate, config, me, ledger, calendar), "read the tokens")
    dialler, dispatcher = Dialler(me.name, peer_token, tls, gate), Dispatcher()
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
    keyring.join(me.name, calendar, links)
    store.follow_level(lambda: calendar.page.level)
    keeper = Keeper(me, calendar, ledger, links, store, time.time, Path(config.dir, "derived"))
    refresher = Refresher(keeper, forker)
    casework = Casework(keeper, refresher, Path(config.dir), time.time)
    webhooks = Sender(me.name, calendar, ledger, refresher.archive, casework)
    disk_watch = DiskWatch(store.scratch)
    self_check = SelfCheck(
        me.name,
        calendar,
        links,
        keeper.liveness,
        lambda: keeper.load.is_shedding or keeper.backlog_queue.is_in_use,
        disk_watch.sync_s,
    )
    access = Access(keeper, gate, audit, config.ledger if config.tls and isinstance(config.ledger, list) else ())
    relays = RelayWatch(Path(config.dir, "relays.json"), keeper.liveness.clock.roughly)
    eraser = Eraser(keeper, store, refresher, casework, audit, keyring, Path(config.dir))
    search = MessageSearch(keeper, refresher, casework)
    parts = Parts(
        keeper, refresher, dispatcher, Gauges(), casework, access, webhooks, self_check, relays, eraser, search
    )
    dispatcher.open(
        links.handlers
        | self_check.handlers
        | keeper.handlers
        | refresher.handlers
        | parts.casework.handlers
        | eraser.handlers
        | search.handlers
        | survey.handlers(parts)
        | namesake.handlers(calendar, tls)
    )
    readiness.parts = parts
    log.info("%s is ready at %s.", me.name, me.url)
    watermarks = Path(config.dir, "watermarks.json")
    own_duties: Duties = {
        "watch its links": links.watch,
        "run its fronts": partial(fronts.run, parts),
        "mark the ledger": marked.keep_renewing,
        "time its disk": disk_watch.run,
        "stand still with its disk": partial(disk_watch.stand_still_when, keeper.view.until_given_up, store.stalled_s),
        "note its relays": relays.keep_saving,
        "keep the watermarks": partial(refresher.watermarks.keep, watermarks, lambda: refresher.archive.head.done),
        "time refreshes": partial(metrics.time_refreshes, parts),
        "send events": webhooks.keep_sending,
    }
    duties = own_duties, *(part.duties() for part in (self_check, eraser, casework, access, keeper, refresher))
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
