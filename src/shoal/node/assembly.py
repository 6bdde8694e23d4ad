"""Puts a node together from its surroundings. The node's process and the simulator both come through here."""

from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

from aiohttp import web
from aiohttp.typedefs import Middleware

from shoal.access.audit import Audit
from shoal.access.gate import Gate
from shoal.access.service import Access
from shoal.casework.events.sending import Sender
from shoal.casework.service import Casework
from shoal.erasure.keyring import Keyring
from shoal.erasure.service import Eraser
from shoal.ledger.interface import Ledger
from shoal.migrations import running as migrations
from shoal.migrations.kinds import Cluster
from shoal.migrations.verdicts.importing import StoredVerdicts
from shoal.node import metrics, survey, upgrade
from shoal.node.gauges import Gauges
from shoal.node.http import access as api_access
from shoal.node.http import backup as api_backup
from shoal.node.http import casework as api_casework
from shoal.node.http import cluster as api_cluster
from shoal.node.http import console as api_console
from shoal.node.http import decisions as api_decisions
from shoal.node.http import erasing as api_erasing
from shoal.node.http import expiry as api_expiry
from shoal.node.http import made as api_made
from shoal.node.http import peers as api_peers
from shoal.node.http import queue as api_queue
from shoal.node.http import records as api_records
from shoal.node.http import results as api_results
from shoal.node.http import rules as api_rules
from shoal.node.http import search as api_search
from shoal.node.http import settings as api_settings
from shoal.node.http import verdicts as api_verdicts
from shoal.node.http import watches as api_watches
from shoal.node.http import webhooks as api_webhooks
from shoal.node.http.aside import unless_aside
from shoal.node.http.auditing import audit_answer, audited
from shoal.node.http.progress import showing_progress
from shoal.node.http.rooms import ROOMS, RequestRooms
from shoal.node.http.web import errors_as_json, tell_erasures
from shoal.node.parts import READINESS, Parts, Readiness
from shoal.node.relays import RelayWatch
from shoal.node.rpc.dispatcher import Dispatcher
from shoal.node.rpc.links import Links
from shoal.node.self_check import SelfCheck
from shoal.refresh.service import NewPool, Refresher
from shoal.runtime.duties import Duties
from shoal.runtime.network import Handlers
from shoal.search.histories import messages_by
from shoal.search.making import GroupMaker
from shoal.search.service import MessageSearch
from shoal.windows.calendar import Calendar
from shoal.windows.keeper import Keeper
from shoal.windows.settings import Member
from shoal.windows.store.disk import Store


class Surroundings(NamedTuple):
    """What a node runs on. Its other clock is the event loop's."""

    wall: Callable[[], float]
    network: Links
    dispatcher: Dispatcher
    ledger: Ledger
    disk: Store
    folder: Path
    """For the files beside the disk's windows and objects."""
    sync_s: Callable[[], float]
    """How long the disk takes to sync."""
    new_pool: NewPool


def assemble(
    me: Member,
    given: Surroundings,
    calendar: Calendar,
    keyring: Keyring,
    gate: Gate,
    audit: Audit,
    etcd_urls: Sequence[str] = (),
) -> Parts:
    """The calendar must list the node by now. Nothing runs until `handlers_of` and `duties_of` are put to use."""
    network, ledger, folder = given.network, given.ledger, given.folder
    keyring.join(me.name, calendar, network)
    keeper = Keeper(me, calendar, ledger, network, given.disk, given.wall, folder / "derived")
    refresher = Refresher(keeper, given.new_pool)
    casework = Casework(keeper, refresher, folder, given.wall)
    casework.verdicts.earlier = StoredVerdicts(keeper, refresher, casework)
    webhooks = Sender(me.name, calendar, ledger, refresher.archive, casework)
    self_check = SelfCheck(
        me.name,
        calendar,
        network,
        keeper.liveness,
        lambda: keeper.load.is_swamped or keeper.backlog_queue.is_in_use,
        given.sync_s,
    )
    access = Access(keeper, gate, audit, etcd_urls)
    relays = RelayWatch(folder / "relays.json", keeper.liveness.clock.roughly)
    eraser = Eraser(keeper, given.disk, refresher, casework, audit, keyring, folder)
    search = MessageSearch(keeper, refresher, casework)
    casework.newcomers.messages_by = partial(messages_by, search)
    casework.newcomers.searchable = search.retained
    return Parts(
        keeper,
        refresher,
        given.dispatcher,
        Gauges(),
        casework,
        access,
        webhooks,
        self_check,
        relays,
        eraser,
        search,
        GroupMaker(keeper, refresher.archive, search, casework, given.wall),
        given.folder,
    )


def handlers_of(parts: Parts) -> Handlers:
    """Without the calls that measure the machine and its links."""
    services = parts.keeper, parts.refresher, parts.casework, parts.eraser
    return {call: handler for each in services for call, handler in each.handlers.items()} | survey.handlers(parts)


def duties_of(parts: Parts, folder: Path) -> list[Duties]:
    """Without those that watch the machine and its links."""
    keeper, refresher, casework, eraser = parts.keeper, parts.refresher, parts.casework, parts.eraser
    watermarks = folder / "watermarks.json"
    duties: Duties = {
        "note its relays": parts.relays.keep_saving,
        "keep the watermarks": partial(refresher.watermarks.keep, watermarks, lambda: refresher.archive.head.done),
        "time refreshes": partial(metrics.time_refreshes, parts),
        "send events": parts.webhooks.keep_sending,
        "run the migrations": partial(migrations.keep_migrating, Cluster(keeper, refresher, casework, eraser)),
    }
    return [duties, *(each.duties() for each in (eraser, casework, parts.search, parts.access, keeper, refresher))]


def application(peer_token: Callable[[], str], readiness: Readiness, *outermost: Middleware) -> web.Application:
    """The HTTP interface. It answers from the start, and has a node to ask once that is ready."""
    app = web.Application(middlewares=(*outermost, errors_as_json, showing_progress, audited, unless_aside))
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
        api_verdicts,
        api_decisions,
        api_queue,
        api_webhooks,
        api_rules,
        api_watches,
        api_search,
        api_made,
        api_backup,
        api_erasing,
        api_expiry,
        api_console,
    ):
        app.add_routes(api.routes)
    app.on_response_prepare.extend([api_console.add_guards, tell_erasures, audit_answer, upgrade.tell_level])
    return app
