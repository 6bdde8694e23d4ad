"""Calls and notes between nodes, over real sockets."""

import asyncio
import contextlib
import random
import sys
from types import SimpleNamespace

import pytest
from aiohttp import web

from shoal.access.gate import Gate
from shoal.node.http import peers as api_peers
from shoal.node.http.web import errors_as_json, runner_of
from shoal.node.parts import READINESS, Readiness
from shoal.node.rpc import links, redials
from shoal.node.rpc.channel import PIECE_BYTES
from shoal.node.rpc.dialler import Dialler
from shoal.node.rpc.dispatcher import Dispatcher
from shoal.node.rpc.link import DOWN_AFTER_TICKS, MOST_PATIENT_TICKS
from shoal.runtime.network import Call, RetryLater

pytestmark = pytest.mark.timeout(120)


class Echo(Call[bytes]):
    payload: bytes


class Act(Call[int]):
    how: str


class Wait(Act):
    is_patient = True


class OpenGate(Gate):
    async def require(self, lease_s):
        pass


class Peer:
    """A node behind a relay of bytes that a test can stop or cut."""

    def __init__(self, name):
        self.urls = {}
        self.notes, self.waiting, self.cancelled = asyncio.Queue(), asyncio.Event(), asyncio.Event()
        self.flowing, self.writers = asyncio.Event(), []
        self.flowing.set()
        self.dispatcher = Dispatcher()
        self.links = links.Links(self.urls.get, self.dispatcher, Dialler(name, lambda: "secret", None, OpenGate(None)))
        self.dispatcher.open({Echo: self.echo, Act: self.act, Wait: self.act} | self.links.handlers)
        self.dispatcher.accept_note = self.notes.put_nowait

    async def echo(self, call):
        return call.payload

    async def act(self, call):
        if call.how == "wait":
            self.waiting.set()
            try:
                await asyncio.Event().wait()
            finally:
                self.cancelled.set()
        if call.how == "misreply":
            return "not a number"
        raise {"refuse": RetryLater("not now"), "fail": KeyError("bug"), "cancel": asyncio.CancelledError()}[call.how]

    async def relay(self, reader, writer):
        inner_reader, inner_writer = await asyncio.open_connection(*self.address)
        self.writers += writer, inner_writer
        await asyncio.gather(self.pump(reader, inner_writer), self.pump(inner_reader, writer))

    async def pump(self, reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                await self.flowing.wait()
                writer.write(data)
                await writer.drain()

    def cut(self):
        for writer in self.writers:
            writer.transport.abort()


@contextlib.asynccontextmanager
async def serving(name):
    peer, app = Peer(name), web.Application(middlewares=[errors_as_json])
    app[api_peers.PEER_TOKEN] = lambda: "secret"
    keeper = SimpleNamespace(name=name, calendar=SimpleNamespace(urls={"a": "http://a", "third": "http://third"}))
    app[READINESS] = Readiness(
        SimpleNamespace(keeper=keeper, dispatcher=peer.dispatcher, access=SimpleNamespace(gate=OpenGate(None)))
    )
    app.add_routes(api_peers.routes)
    await (runner := runner_of(app)).setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    peer.address = runner.addresses[0]
    async with await asyncio.start_server(peer.relay, "127.0.0.1", 0) as relay:
        peer.url = f"http://127.0.0.1:{relay.sockets[0].getsockname()[1]}"
        watch = asyncio.create_task(peer.links.watch())
        yield peer
        watch.cancel()
        peer.flowing.set()
        peer.cut()
    await runner.cleanup()


@pytest.fixture
async def peer():
    async with serving("b") as peer:
        yield peer


@pytest.fixture
async def third(peer):
    """A go-between, which reaches b without the relay."""
    async with serving("third") as third:
        third.urls["b"] = "http://{}:{}".format(*peer.address)
        yield third


@pytest.fixture
async def connect(peer):
    watches = []

    def connect(token="secret", name="a", third=None, corners=()):
        urls = {"b": peer.url, "c": peer.url} | ({"third": third.url} if third else {})
        dialler = Dialler(name, lambda: token, None, OpenGate(None))
        network = links.Links(urls.get, Dispatcher(), dialler, lambda _: ["third"] if third else [], lambda *_: corners)
        watches.append(asyncio.create_task(network.watch()))
        return network

    yield connect
    for watch in watches:
        watch.cancel()
    await asyncio.sleep(0.01)


def future():
    return asyncio.get_running_loop().create_future()


async def answers_again(network):
    while network.is_down("b"):
        await asyncio.sleep(0.02)
    return await network.call("b", Echo(b"back")) == b"back"


async def test_messages_of_every_size_interleave_and_arrive_whole(connect):
    network, chance = connect(), random.Random(0)
    sizes = [0, 1, 5 * PIECE_BYTES, 3 * PIECE_BYTES + 1, *range(PIECE_BYTES - 16, PIECE_BYTES + 2), *[10] * 20_000]
    payloads = [chance.randbytes(size) for size in sizes]
    assert await asyncio.gather(*(network.call("b", Echo(payload)) for payload in payloads)) == payloads


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux counts a socket's segments")
async def test_a_link_counts_each_of_its_segments_once(connect):
    network = connect()
    for _ in range(20):
        await network.call("b", Echo(b""))
    resent, sent = network.new_segments()["b"]
    assert 20 <= sent - resent < 30 and network.new_segments()["b"].sent < 5


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux tells a socket's round trip")
async def test_the_kernel_times_a_link_once_there_is_one(connect):
    network = connect()
    assert network.round_trip_s("b") == 0
    await network.call("b", Echo(b""))
    assert 0 < network.round_trip_s("b") < 1


async def test_a_small_call_passes_a_large_one(connect):
    network = connect()
    large = asyncio.create_task(network.call("b", Echo(bytes(100 * PIECE_BYTES))))
    await asyncio.sleep(0)
    assert await network.call("b", Echo(b"small")) == b"small" and not large.done()
    assert len(await large) == 100 * PIECE_BYTES


async def test_cancelling_a_call_cancels_its_work_and_no_other(connect, peer):
    network = connect()
    call = asyncio.create_task(network.call("b", Act("wait")))
    await peer.waiting.wait()
    call.cancel()
    await peer.cancelled.wait()
    assert await network.call("b", Echo(b"next")) == b"next"


@pytest.mark.parametrize(
    ("how", "reason"), [("refuse", "not now"), ("fail", "bug"), ("cancel", "cancelled"), ("misreply", "not be read")]
)
async def test_a_call_that_goes_wrong_is_unavailable_and_keeps_the_link(connect, how, reason):
    network = connect()
    with pytest.raises(RetryLater, match=reason):
        await network.call("b", Act(how))
    assert not network.is_down("b")


async def test_a_call_through_a_corner_is_answered_refused_and_cancelled_like_any_other(connect, peer, third):
    peer.flowing.clear()  # only the corner reaches it
    network = connect(third=third, corners=["gone", "third"])
    assert await network.call("b", Echo(bytes(3 * PIECE_BYTES))) == bytes(3 * PIECE_BYTES)
    with pytest.raises(RetryLater, match=r"^b says: not now"):
        await network.call("b", Act("refuse"))
    call = asyncio.create_task(network.call("b", Wait("wait")))
    await peer.waiting.wait()
    call.cancel()
    await peer.cancelled.wait()
    assert list(network.new_segments()) == ["third"]


async def test_a_slow_answer_is_not_silence(connect):
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(connect().call("b", Act("wait")), 1.5 * links.TICK_S * DOWN_AFTER_TICKS)


async def test_a_silent_peer_fails_its_calls_and_is_used_again_when_it_wakes(connect, peer):
    network = connect()
    await network.call("b", Echo(b""))
    peer.flowing.clear()
    with pytest.raises(RetryLater, match="silent"):
        await network.call("b", Echo(b""))
    assert network.is_down("b")
    peer.flowing.set()
    assert await answers_again(network)


async def test_a_cut_link_ends_the_work_on_both_sides(connect, peer):
    network = connect()
    call = asyncio.create_task(network.call("b", Act("wait")))
    await peer.waiting.wait()
    peer.cut()
    with pytest.raises(RetryLater):
        await call
    await peer.cancelled.wait()
    assert await answers_again(network)


async def test_the_work_of_a_caller_that_has_fallen_silent_is_ended(connect, peer, monkeypatch):
    monkeypatch.setattr("shoal.node.rpc.dispatcher.CALLER_GONE_AFTER_S", 0.1)
    call = asyncio.create_task(connect().call("b", Act("wait")))
    await peer.waiting.wait()
    peer.flowing.clear()
    await peer.cancelled.wait()
    call.cancel()


async def test_notes_arrive_and_are_not_reported_lost(connect, peer):
    network, lost, notes = connect(), future(), {b"", b"short", bytes(3 * PIECE_BYTES)}
    for note in notes:
        network.tell("b", note, lost)
    assert {await peer.notes.get() for _ in notes} == notes and not lost.done()


@pytest.mark.parametrize("node", ["b", "unlisted"])
async def test_a_note_that_cannot_arrive_is_reported_lost(connect, peer, node):
    network, lost = connect(), future()
    await network.call("b", Echo(b""))
    peer.flowing.clear()
    network.tell(node, b"note", lost)
    assert await lost == node


@pytest.mark.parametrize("is_cut", [False, True])
async def test_notes_lost_on_a_link_are_sent_again_through_a_third_node(connect, peer, third, is_cut):
    network, lost = connect(third=third), future()
    await network.call("b", Echo(b""))
    peer.flowing.clear()
    network.tell("b", b"before", lost)
    if is_cut:
        peer.cut()
    assert await peer.notes.get() == b"before"
    network.tell("b", b"after", lost)
    assert await peer.notes.get() == b"after" and not lost.done()


async def test_asking_a_third_node_after_a_silent_one_is_not_counted_as_analysis(connect, peer, third):
    network = connect(third=third)
    await network.call("b", Echo(b""))
    peer.flowing.clear()
    waiting = asyncio.create_task(network.call("b", Wait("wait")))
    while not third.dispatcher.messages_received:
        await asyncio.sleep(0.01)
    waiting.cancel()
    assert set(third.dispatcher.messages_received) == {"control"}


async def test_a_note_is_kept_only_until_it_is_known_to_have_arrived_even_on_a_busy_link(connect, peer):
    network = connect()
    network.tell("b", bytes(3 * PIECE_BYTES), future())
    while network._links["b"]._notes:
        await network.call("b", Echo(b""))
    assert peer.notes.qsize() == 1


async def test_a_patient_call_outlasts_a_silent_link_and_others_do_not(connect, peer, third):
    network = connect(third=third)
    patient = asyncio.create_task(network.call("b", Wait("wait")))
    await peer.waiting.wait()
    peer.flowing.clear()
    with pytest.raises(RetryLater, match="silent"):
        await network.call("b", Echo(b""))
    peer.flowing.set()
    assert await answers_again(network) and not patient.done() and not peer.cancelled.is_set()
    patient.cancel()


@pytest.mark.parametrize(("is_heard", "ticks"), [(False, DOWN_AFTER_TICKS), (True, MOST_PATIENT_TICKS)])
async def test_patience_is_only_for_a_node_that_others_hear_and_has_an_end(connect, peer, third, is_heard, ticks):
    if not is_heard:
        third.urls["b"] = peer.url
    network, lost = connect(third=third), future()
    patient = asyncio.create_task(network.call("b", Wait("wait")))
    await peer.waiting.wait()
    peer.flowing.clear()
    network.tell("b", b"note", lost)
    link, failed_after = network._links["b"], []
    link._fail = lambda why, fail=link._fail: (failed_after.append(link._quiet_ticks), fail(why))
    await asyncio.wait([patient])
    assert isinstance(patient.exception(), RetryLater) and failed_after[0] == ticks and lost.done() != is_heard


async def test_only_the_answer_to_a_ping_vouches_for_a_note(connect, peer):
    network, lost = connect(), future()
    await network.call("b", Echo(b""))
    link = network._links["b"]
    peer.flowing.clear()
    network.tell("b", b"note", lost)
    while link._pinged is None:
        await asyncio.sleep(0.01)
    link._channel.arrivals += 1  # as a reply does that was already on its way
    assert await lost == "b"


@pytest.mark.parametrize(
    ("token", "name", "node", "status"),
    [("wrong", "a", "b", 401), ("secret", "gone", "b", 403), ("secret", "a", "c", 404)],
)
async def test_a_wrong_token_or_name_reaches_no_handler(connect, peer, token, name, node, status):
    with pytest.raises(RetryLater, match=f"\\({status}"):
        await connect(token, name).call(node, Echo(b""))
    assert not peer.dispatcher.received


async def test_sounding_an_idle_link_finds_a_silent_peer_and_spares_a_live_one(peer, connect):
    network = connect()
    network.sound("b")
    assert await network.call("b", Echo(b"live")) == b"live"
    await asyncio.sleep((DOWN_AFTER_TICKS + 2) * links.TICK_S)
    assert not network.is_down("b")
    peer.flowing.clear()
    network.sound("b")
    while not network.is_down("b"):
        await asyncio.sleep(0.02)
    peer.flowing.set()
    assert await answers_again(network)


async def test_a_peer_with_another_wire_version_is_named_in_the_log_even_if_it_was_down(
    connect, peer, monkeypatch, caplog
):
    network = connect()
    await network.call("b", Echo(b"first"))
    monkeypatch.setattr("shoal.node.rpc.dialler.PATH", "/peer/0")
    peer.cut()
    while "another release" not in caplog.text:
        await asyncio.sleep(0.02)
    with pytest.raises(RetryLater, match="another release"):
        await network.call("b", Echo(b""))


async def test_a_link_that_has_backed_off_is_dialled_as_soon_as_its_peer_calls(monkeypatch):
    monkeypatch.setattr(redials, "pause_s", lambda *_: 3600)
    async with serving("a") as one, serving("third") as other:
        one.urls["third"], other.urls["a"] = other.url, one.url
        await one.links.call("third", Echo(b""))
        other.cut()
        while not one.links.is_down("third"):
            await asyncio.sleep(0.02)
        await other.links.call("a", Echo(b""))
        while one.links.is_down("third"):
            await asyncio.sleep(0.02)
        assert await one.links.call("third", Echo(b"back")) == b"back"


@pytest.mark.parametrize(("status", "sharing"), [(503, 2), (403, 1)])
async def test_a_node_that_is_starting_is_dialled_as_if_every_link_had_failed(peer, monkeypatch, status, sharing):
    async def refuse(_):
        return web.Response(status=status)

    asked = asyncio.Queue()
    monkeypatch.setattr(redials, "pause_s", lambda _, sharing: asked.put_nowait(sharing) or 3600)
    await (runner := web.ServerRunner(web.Server(refuse))).setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    async with serving("a") as one:
        one.urls |= {"b": peer.url, "starting": "http://{}:{}".format(*runner.addresses[0])}
        await one.links.call("b", Echo(b""))
        one.links.sound("starting")
        assert await asked.get() == sharing
    await runner.cleanup()
