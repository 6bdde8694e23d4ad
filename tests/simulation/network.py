"""Calls between nodes. As on real links, a slow handler is waited for, and a silent peer is given up on."""

import functools
import operator
from typing import get_args

import msgspec

from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import PASSING
from tests.simulation.loop import settle

SILENCE_S = 2.0
RECONNECT_S = 0.4
CONNECT_TIMEOUT_S = 5.0


@functools.cache
def _reply_decoder(kind):
    return msgspec.msgpack.Decoder(get_args(kind.__orig_bases__[0])[0])


@functools.cache
def _call_decoder(kinds):
    return msgspec.msgpack.Decoder(functools.reduce(operator.or_, kinds))


class Links:
    """Implements `Messenger` for one node."""

    def __init__(self, world, node):
        self.world, self.node = world, node
        self._retry_at = {}  # for each machine whose link is down
        self.waiting = {}  # the process that each reply is awaited from

    async def call(self, name, request):
        self.node.still_alive()
        if name == self.node.name:
            return await self.node.answer(request)
        if (target := self._machine(name)) is None or self.is_down(name):
            raise RetryLater(f"{name} is down")
        if target.node is None or not target.node.handlers:
            self.mark_down(target, RECONNECT_S)
            raise RetryLater(f"{name} refused the link")
        return await _Exchange(self, target.node, request).run()

    def sound(self, name):
        def judge():
            if target.node is None or not self.hears(target.node):
                self.mark_down(target, RECONNECT_S)

        if name != self.node.name and (target := self._machine(name)) and not (target.node and self.hears(target.node)):
            self.world.loop.call_later(SILENCE_S, judge)

    def is_down(self, name):
        target, now = self._machine(name), self.world.loop.now
        if target in self._retry_at and now >= self._retry_at[target]:
            if target.node is None or not target.node.handlers:
                self.mark_down(target, RECONNECT_S)
            elif self.hears(target.node):
                del self._retry_at[target]
            else:
                self.mark_down(target, self.world.random.uniform(RECONNECT_S, CONNECT_TIMEOUT_S))
        return target in self._retry_at

    def mark_down(self, target, for_s):
        self._retry_at[target] = self.world.loop.now + for_s

    def give_up_on(self, peer):
        """A real link is judged as a whole, so its silence fails every call that waits on it."""
        self.mark_down(peer.machine, RECONNECT_S)
        for reply in [reply for reply, other in self.waiting.items() if other is peer]:
            settle(reply, RetryLater(f"{peer.name} is silent"))

    def hears(self, peer):
        here, there, weather = self.node.machine, peer.machine, self.world.weather
        return peer.alive and not peer.paused and not (weather.is_barred(here, there) or weather.is_cut(there, here))

    def _machine(self, name):
        return self.world.machines.get(self.node.calendar.urls.get(name))


class _Exchange:
    """One call, encoded both ways. Its request may still arrive after the caller has given up."""

    def __init__(self, links, peer, request):
        self._links, self._world, self._peer = links, links.world, peer
        self._kind, self._payload = type(request), msgspec.msgpack.encode(request)
        self._here, self._there = links.node.machine, peer.machine
        self._reply, self._serving, self._stalled = self._world.loop.create_future(), [], False

    async def run(self):
        loop, weather = self._world.loop, self._world.weather
        delays_s = weather.request_delays_s(self._here, self._there, self._kind.__name__)
        for delay_s in delays_s:
            loop.after(delay_s, self._deliver)
        self._stalled = True
        self._timer = loop.call_later(SILENCE_S, self._judge_silence)
        self._links.waiting[self._reply] = self._peer
        try:
            return _reply_decoder(self._kind).decode(await self._reply)
        finally:
            self._timer.cancel()
            del self._links.waiting[self._reply]
            if self._serving and self._world.random.random() < 0.5:
                loop.after(0.001, self._serving[0].cancel)

    def _judge_silence(self):
        if not self._links.hears(self._peer):
            self._links.give_up_on(self._peer)
        elif self._stalled:
            settle(self._reply, RetryLater(f"the link to {self._peer.name} broke"))
        else:
            self._timer = self._world.loop.call_later(SILENCE_S, self._judge_silence)

    def _deliver(self):
        peer = self._there.node  # a slow request may find a later process at the address
        if peer and peer.handlers and not self._world.weather.is_barred(self._here, self._there):
            self._stalled = False
            self._serving.append(peer.start(self._serve(peer)))

    async def _serve(self, peer):
        try:
            outcome = msgspec.msgpack.encode(await peer.answer(_call_decoder(peer.calls).decode(self._payload)))
        except PASSING as error:
            outcome = RetryLater(f"{peer.name} says: {error}")
        except Exception as error:
            return self._world.crashed(error)
        weather, self._stalled = self._world.weather, True
        delay_s = weather.reply_delay_s(self._there, self._here, self._kind.__name__)
        if delay_s is not None and not weather.is_cut(self._there, self._here):
            self._world.loop.after(delay_s, settle, self._reply, outcome)
        return None
