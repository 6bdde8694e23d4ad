"""A node as `shoal.node.assembly` puts it together, on simulated surroundings, with its HTTP interface."""

import asyncio
import http.client
import io
import types
from functools import partial

from shoal.access.audit import Audit
from shoal.access.gate import Gate
from shoal.access.table import first_tokens, found_table
from shoal.erasure.keyring import Keyring
from shoal.ledger.encrypted import EncryptedLedger
from shoal.ledger.key_file import KeyFile
from shoal.node import seed
from shoal.node.assembly import Surroundings, application, assemble, duties_of, handlers_of
from shoal.node.http.web import HttpProtocol, runner_of
from shoal.node.parts import Readiness
from shoal.node.rpc.dispatcher import Dispatcher
from shoal.runtime.duties import supervised
from shoal.runtime.tasks import first_done, keep_trying, together
from shoal.windows.calendar import Calendar
from tests.simulation import disk, ledger, network, node
from tests.simulation.loop import settle
from tests.simulation.whole.pool import Pool

SECRET = "the admin's secret"
USUAL_STEP_S = 0.01


class Machine(node.Machine):
    """A step of a task takes up to `step_s`."""

    def __init__(self, *member):
        super().__init__(*member)
        self.step_s, self.frozen_children, self.killed_children = USUAL_STEP_S, 0, 0


class Node(node.Node):
    """One life of a machine's process. It starts as `shoal.node.process` does on a cluster that needs no migration."""

    def __init__(self, world, machine):
        self.server = self.parts = None
        super().__init__(world, machine)

    async def _live(self):
        world, me, folder = self.world, self.machine.member, self.world.folder_of(self.machine.platter)
        plain, store, readiness = LedgerLink(world, self), Disk(world, self), Readiness()
        private = EncryptedLedger(plain, keyring := Keyring(plain, KeyFile(folder)))
        calendar = self.calendar = Calendar(private, defers_erasures=True)
        await (runner := runner_of(application(str, readiness))).setup()
        self.server = runner.server
        async with Audit(private).writing() as audit:
            if (folder / "seed").exists():
                await seed.plant(folder / "seed", plain, store, keyring.file)
            await keep_trying(lambda: calendar.join(world.settings, world.founders, self.wall()), "read the ledger")
            await keep_trying(partial(found_table, private, first_tokens({"admin": SECRET})), "write the tokens")
            await keep_trying(partial((gate := Gate(private, wall=self.wall)).require, 0), "read the tokens")
            self.links = Links(world, self)
            given = Surroundings(
                self.wall, self.links, Dispatcher(), private, store, folder, float, partial(Pool, self)
            )
            parts = readiness.for_peers = assemble(me, given, calendar, keyring, gate, audit)
            self.keeper, self.calls, self.handlers = parts.keeper, tuple(handlers_of(parts)), keyring.handlers
            await keep_trying(calendar.read_erasures, "read the erasures")
            self.parts = readiness.parts = parts
            self.handlers = handlers_of(parts)
            world.joined(self)
            duties = (supervised(*duty) for some in duties_of(parts, folder) for duty in some.items())
            await first_done(parts.keeper.tenure.until_retired(), together(duties))

    async def answer(self, call):
        if type(call) not in self.handlers:
            raise network.RetryLater(f"{self.name} is starting")
        return await super().answer(call)

    async def serve(self, request):
        """The status and the body of the answer to a request's bytes, or None if the node has hung up."""
        protocol, connection = HttpProtocol(self.server), _Connection(self.loop)
        protocol.connection_made(connection)
        try:
            protocol.data_received(request)
            await connection.closed
        finally:
            protocol.connection_lost(None)
        response = http.client.HTTPResponse(types.SimpleNamespace(makefile=lambda _: io.BytesIO(connection.written)))
        try:
            response.begin()
            return response.status, response.read()
        except http.client.HTTPException:
            return None


class _Connection(asyncio.Transport):
    def __init__(self, loop):
        super().__init__()
        self.written, self.closed = b"", loop.create_future()

    def write(self, data):
        if not self.closed.done():
            self.written += data

    def close(self):
        settle(self.closed, None)

    abort = close

    def is_closing(self):
        return self.closed.done()

    def get_write_buffer_size(self):
        return 0

    def pause_reading(self):
        pass

    resume_reading = pause_reading


class Links(network.Links):
    """With the notes that carry payloads. One may arrive late or twice, and its sender learns of one that is lost."""

    def listen(self, accept):
        self.accept = accept

    def tell(self, name, note, lost):
        if not self.node.alive:
            return
        if name == self.node.name:
            self.accept(note)
        elif (target := self._machine(name)) is None or self.is_down(name):
            settle(lost, name)
        else:
            delays_s = self.world.weather.request_delays_s(self.node.machine, target, "note")
            for delay_s in delays_s:
                self.world.loop.after(delay_s, self._deliver, target, note, lost)
            if not delays_s:
                self.world.loop.after(network.SILENCE_S, settle, lost, name)

    def _deliver(self, target, note, lost):
        if (peer := target.node) and peer.parts and not self.world.weather.is_barred(self.node.machine, target):
            self.world.loop.call_soon(peer.links.accept, note, context=peer.context.copy())
        else:
            self.world.loop.after(network.SILENCE_S, settle, lost, target.name)


class LedgerLink(ledger.LedgerLink):
    """The simulated ledger has one server, and no history."""

    async def members(self):
        return {}

    async def drop_history(self):
        await self._call(lambda: None)


class Disk(disk.Disk):
    async def rewrite_batches(self, change):
        def rewrite():
            for some in self._platter.batches.values():
                some[:] = [batch and change(batch) for batch in some]

        self._need_room()
        await self._request(rewrite)
