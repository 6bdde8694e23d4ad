"""A node's life: listen, read the ledger, serve, and stop."""

import asyncio
import contextlib
import logging
import signal
import time
from pathlib import Path

from aiohttp import web

from shoal.casework.service import Casework
from shoal.ledger.interface import Ledger
from shoal.ledger.opening import open_ledger
from shoal.node import metrics, survey
from shoal.node.config import NodeConfig
from shoal.node.gauges import Gauges
from shoal.node.http import casework as api_casework
from shoal.node.http import cluster as api_cluster
from shoal.node.http import console as api_console
from shoal.node.http import records as api_records
from shoal.node.http import results as api_results
from shoal.node.http.web import TOKENS, errors_as_json, runner_of
from shoal.node.locks import sole_use
from shoal.node.parts import READINESS, Parts, Readiness
from shoal.node.rpc.dispatcher import Dispatcher
from shoal.node.rpc.links import Links
from shoal.node.tls import client_context, server_context
from shoal.refresh.service import Refresher
from shoal.runtime.tasks import first_done, keep_trying, together
from shoal.windows.calendar import Calendar
from shoal.windows.keeper import Keeper
from shoal.windows.settings import Member
from shoal.windows.store.disk import Store

log = logging.getLogger(__name__)


async def run(config: NodeConfig, me: Member) -> None:
    """Ends on SIGINT or SIGTERM, or when the node is retired. A duty that fails ends it too, with that error."""
    stop, folder = asyncio.Event(), Path(config.dir)
    for number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    async with contextlib.AsyncExitStack() as stack:
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        stack.enter_context(sole_use(folder / "lock", OSError(f"another node is already running in {folder}")))
        store = Store(folder)
        stack.callback(store.close)
        ledger_tls = config.ledger_tls or config.tls
        ledger = open_ledger(
            config.ledger, client_context(ledger_tls) if ledger_tls else None, folder / "ledger-revision"
        )
        stack.push_async_callback(ledger.close)
        readiness = Readiness()
        runner = runner_of(_application(config, readiness))
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        tls = server_context(config.tls) if config.tls else None
        await web.TCPSite(runner, config.host, config.port, ssl_context=tls, backlog=2048).start()
        await first_done(stop.wait(), _live(config, me, ledger, store, readiness))


def _application(config: NodeConfig, readiness: Readiness) -> web.Application:
    app = web.Application(middlewares=[errors_as_json])
    app[READINESS] = readiness
    app[TOKENS] = {"peer": config.peer_token} | {str(role): token for role, token in config.tokens.items()}
    for api in (api_records, api_results, api_cluster, api_casework, api_console):
        app.add_routes(api.routes)
    app.on_response_prepare.append(api_console.add_guards)
    return app


async def _live(config: NodeConfig, me: Member, ledger: Ledger, store: Store, readiness: Readiness) -> None:
    calendar = Calendar(ledger)
    await keep_trying(lambda: calendar.join(config.settings, config.founders, time.time()), "read the ledger")
    while calendar.urls.get(me.name) != me.url:
        readiness.waiting_for = f"the roster to list {me.name} at {me.url}"
        await asyncio.sleep(0.5)
        await keep_trying(calendar.refresh, "read the ledger")

    dispatcher, tls = Dispatcher(), client_context(config.tls) if config.tls else None
    links = Links(me.name, lambda name: calendar.urls.get(name), dispatcher, config.peer_token, tls)
    keeper = Keeper(me, calendar, ledger, links, store, time.time)
    refresher = Refresher(keeper)
    parts = Parts(keeper, refresher, dispatcher, Gauges(), Casework(keeper, refresher, Path(config.dir), time.time))
    dispatcher.open(keeper.handlers | refresher.handlers | parts.casework.handlers | survey.handlers(parts))
    readiness.parts = parts
    log.info("%s is ready at %s.", me.name, me.url)
    own_duties = links.watch(), metrics.time_refreshes(parts), *parts.casework.duties()
    await first_done(keeper.until_retired(), together([*own_duties, *keeper.duties(), *refresher.duties()]))
