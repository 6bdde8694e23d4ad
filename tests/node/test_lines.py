"""Whom a courier has lines with, and what becomes of letters when a line fails."""

import asyncio
import math
import socket

import msgspec
import pytest
from msgspec.structs import replace

from shoal.deploy.certificates import FILES, Authority, located
from shoal.node.courier import lines as module
from shoal.node.courier.line import GREETING
from shoal.node.courier.lines import Lines
from shoal.node.courier.messages import Standing
from shoal.node.rpc.channel import LENGTH, Kind
from shoal.node.tls import serial_of
from shoal.runtime.tasks import spawn

HOST = "127.0.0.1"


class End:
    """A courier's lines, behind a port of their own."""

    def __init__(self, name, tls):
        self.tls, self.heard, self.through_node, self.answers = tls, asyncio.Queue(), [], asyncio.Queue()
        self.lines = Lines(name, tls, lambda _, letter: self.through_node.append(letter))
        self.lines.listen(self.heard.put_nowait)
        self.lines.renew(3600)
        self.listener = socket.create_server((HOST, 0))
        self.listener.setblocking(False)
        self.url = f"https://{HOST}:{self.listener.getsockname()[1]}"
        self.tasks = [spawn(self.lines.watch()), spawn(self._serve())]

    async def _serve(self):
        with self.listener:
            while True:
                connection, _ = await asyncio.get_running_loop().sock_accept(self.listener)
                await until(lambda each=connection: has_greeted(each))
                self.tasks.append(spawn(self.lines.answer(connection)))
                self.answers.put_nowait(self.tasks[-1])

    def has_line_to(self, node):
        return bool(self.lines._by_node[node])


def has_greeted(connection):
    try:
        return connection.recv(len(GREETING), socket.MSG_PEEK) == GREETING
    except BlockingIOError:
        return False


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.005)


@pytest.fixture
async def pair(tmp_path):
    made = []

    def make(secure=True, host_of_a=HOST, authority_of_a=lambda ours: ours):
        authority, files = Authority.create(), {"a": None, "b": None}
        for name in files if secure else ():
            (tmp_path / name).mkdir()
            issuer, host = (authority_of_a(authority), host_of_a) if name == "a" else (authority, HOST)
            issuer.issue(tmp_path / name, host)
            files[name] = located(FILES, tmp_path / name)
        made.extend(End(name, tls) for name, tls in files.items())
        standing = Standing({"a": made[0].url, "b": made[1].url}, frozenset(), 0, "" if secure else "secret")
        for each in made:
            each.lines.follow(standing)
        return *made, standing

    yield make
    for task in (task for each in made for task in each.tasks):
        task.cancel()
    await until(lambda: not any(each.lines._all for each in made))


async def joined(a, b):
    a.lines.sound("b")
    await until(lambda: a.has_line_to("b") and b.has_line_to("a"))


@pytest.mark.parametrize("secure", [False, True])
async def test_letters_go_through_the_node_until_there_is_a_line_which_then_serves_both_ways(pair, secure):
    a, b, _ = pair(secure)
    a.lines.tell("b", b"first", lost := asyncio.Future())
    await joined(a, b)
    a.lines.tell("b", large := bytes(range(256)) * 10_000, lost)
    b.lines.tell("a", b"back", asyncio.Future())
    assert (await b.heard.get(), await a.heard.get()) == (large, b"back")
    assert (a.through_node, b.through_node, a.answers.qsize(), lost.done()) == ([b"first"], [], 0, False)


def revoking(end, standing):
    return replace(standing, revoked=frozenset({serial_of(end.tls.cert)}))


@pytest.mark.parametrize(
    ("options", "change"),
    [
        ({}, revoking),
        ({}, lambda _, standing: replace(standing, urls={"b": standing.urls["b"]})),
        ({}, lambda _, standing: replace(standing, recovery=1)),
        ({"secure": False}, lambda _, standing: replace(standing, peer_token="another")),
        ({"host_of_a": "127.0.0.9"}, lambda _, standing: standing),
        ({"authority_of_a": Authority.for_new_cluster}, lambda _, standing: standing),
        ({"authority_of_a": lambda _: Authority.create()}, lambda _, standing: standing),
    ],
    ids=["revoked", "not listed", "old ledger", "wrong token", "another host's", "another cluster", "a stranger"],
)
async def test_a_line_is_refused_as_a_link_would_be(pair, options, change):
    a, b, standing = pair(**options)
    b.lines.follow(change(a, standing))
    a.lines.sound("b")
    await asyncio.wait_for(await b.answers.get(), 60)
    assert not b.has_line_to("a") and not a.has_line_to("b")


@pytest.mark.parametrize("cause", ["the dialler is revoked", "the dialled is revoked", "it has left", "no lease"])
async def test_a_line_ends_with_its_welcome_and_all_that_it_carried_counts_as_lost(pair, cause):
    a, b, standing = pair()
    await joined(a, b)
    a.lines.tell("b", b"arrived", lost := asyncio.Future())
    await b.heard.get()
    if cause == "no lease":
        b.lines.renew(-1)
    elif cause == "the dialled is revoked":
        a.lines.follow(revoking(b, standing))
    else:
        b.lines.follow(replace(standing, urls={}) if cause == "it has left" else revoking(a, standing))
    assert await asyncio.wait_for(lost, 60) == "b"
    a.lines.tell("b", b"again", asyncio.Future())
    assert a.through_node == [b"again"]


async def test_a_letter_on_a_line_that_has_fallen_silent_counts_as_lost(pair, monkeypatch):
    a, b, _ = pair(secure=False)
    await joined(a, b)
    monkeypatch.setattr(module, "TICK_S", 0.01)
    b.lines._by_node["a"][0]._transport.pause_reading()
    a.lines.tell("b", b"unread", lost := asyncio.Future())
    assert await asyncio.wait_for(lost, 60) == "b"


async def test_a_stranger_cannot_fill_a_couriers_memory_with_an_unfinished_message(pair, monkeypatch):
    _, b, _ = pair(secure=False)
    monkeypatch.setattr(module, "HELLO_WITHIN_TICKS", math.inf)
    reader, writer = await asyncio.open_connection(*b.listener.getsockname())
    writer.write(GREETING)
    await reader.readexactly(1)
    frame = msgspec.msgpack.encode([(Kind.PIECE, 1, b"more follows")])
    writer.write(LENGTH.pack(len(frame)) + frame)
    await asyncio.wait_for(await b.answers.get(), 20)
    writer.close()
