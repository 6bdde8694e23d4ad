"""Senders, followers and a listener meet random faults on a real cluster. No answer vouches for a lost line."""

import contextlib
import gzip
import itertools
import os
import random
import resource
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tests.support.cluster import SHOAL, json_lines, rig, shoal, wait_for
from tests.support.irc import network
from tests.support.scripted import sighting

SEED = int(os.environ.get("SHOAL_FEED_SEED", "1"))
SLOT_S = 2
FED = ("one-log", "two-logs", "irc")


class Chat:
    """Each relay has a room of its own. `said` has each line's relay, and the bounds of its time."""

    def __init__(self):
        self.said, self.lock, self.sources, self.is_over = {}, threading.RLock(), [], threading.Event()

    def run(self):
        while not self.is_over.wait(0.05):
            with self.lock:
                for source in self.sources:
                    source.say()

    def goes_on(self):
        lines = len(self.said) + 8 * len(self.sources)
        wait_for(lambda: len(self.said) >= lines, "more chat")

    def between(self, relay, start, end):
        with self.lock:
            return {text for text, (by, at, to) in self.said.items() if by == relay and start <= at and to < end}


class Source:
    def __init__(self, chat, cluster, relay, *arguments):
        self.chat, self.relay, self.process = chat, relay, None
        self.arguments = [*arguments, "--cluster", cluster.directory]
        chat.sources.append(self)

    def start(self):
        self.process = subprocess.Popen([*SHOAL, *self.arguments], stderr=subprocess.DEVNULL)

    def kill(self):
        self.process.kill()
        self.process.wait()

    @contextlib.contextmanager
    def stopped(self):
        self.kill()
        self.chat.goes_on()
        yield
        self.start()

    @contextlib.contextmanager
    def on_a_full_disk(self):
        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        resource.prlimit(self.process.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
        self.chat.goes_on()
        yield
        resource.prlimit(self.process.pid, resource.RLIMIT_FSIZE, limits)

    def running(self):
        return contextlib.nullcontext()


class Log(Source):
    def __init__(self, chat, cluster, relay, path, is_followed=True):
        super().__init__(chat, cluster, relay, "send", *["--follow", path] * is_followed)
        self.path, self._rotations = path, itertools.count(1)

    def line(self):
        text, ts = f"line {len(self.chat.said)}", time.time()
        self.chat.said[text] = self.relay, ts, ts
        return json_lines([sighting(text, ts, "ann", text, relay=self.relay) | {"room": f"#{self.relay}"}])

    def say(self):
        with self.path.open("a") as file:
            file.write(self.line())

    def rename(self):
        with self.chat.lock:
            rotated = self.path.rename(f"{self.path}.{next(self._rotations)}")
            self.say()
            return rotated

    def delete(self):
        self.rename().unlink()

    def pack_badly(self):
        packed = (rotated := self.rename()).with_name(f"{rotated.name}.gz")
        packed.write_bytes(gzip.compress(rotated.read_bytes())[:-40])
        rotated.unlink()
        return packed

    def truncate(self):
        with self.chat.lock:
            shutil.copy(self.path, f"{self.path}.{next(self._rotations)}")
            self.line()
            os.truncate(self.path, 0)

    def send(self, is_whole):
        files = [self.rename() if is_whole else self.pack_badly()]
        self.chat.goes_on()
        shoal(*self.arguments, *files, self.rename(), status=0 if is_whole else 1)


class Room(Source):
    def __init__(self, chat, cluster, irc):
        super().__init__(chat, cluster, "irc", "listen", "irc", f"127.0.0.1:{irc.ports['east']}", "--relay", "irc")
        (self.user,) = irc.users(("east", "ann", "ann"))
        self.user.do("JOIN #irc")

    def say(self):
        text, began = f"line {len(self.chat.said)}", time.time()
        self.user.do(f"PRIVMSG #irc :{text}")
        self.chat.said[text] = "irc", began - 0.05, time.time()

    def kick(self):
        for line in "KICK #irc shoal-irc", "INVITE shoal-irc #irc":
            with self.chat.lock:
                self.user.do(line)
            self.chat.goes_on()


def delivery(result):
    return {each["relay"]: each for each in result["coverage"]["delivery"] if each["state"] != "unknown"}


def await_complete(cluster, chat):
    """Until each feed's relay is complete for a slot that has yet to begin. Every answer on the way is checked."""
    since = time.time()

    def is_complete(relay):
        """The slot moves at half the clock's pace, so it gets past any gap, and no lag keeps the feed behind it."""
        assert not [each.arguments for each in chat.sources if each.process and each.process.poll() is not None]
        end = int(min(time.time() - 0.3, (since + time.time()) / 2 + SLOT_S)) // SLOT_S * SLOT_S
        result = cluster.query(end - SLOT_S, end, rooms=[f"#{relay}"])
        if delivery(result).get(relay, {}).get("state") != "complete":
            return False
        assert result["messages"] >= len(chat.between(relay, end - SLOT_S, end)), (relay, end)
        return end - SLOT_S >= since

    for relay in FED:
        wait_for(lambda relay=relay: is_complete(relay), f"{relay} to be complete")


def test_a_relay_has_every_line_outside_its_gaps_and_is_complete_again_after_each_fault(tmp_path):
    chance, chat = random.Random(SEED), Chat()
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(rig(3, window_s=SLOT_S, every_s=60, horizon_s=60, grace_s=0))
        (irc := stack.enter_context(network(tmp_path))).start("east")
        logs = [Log(chat, cluster, FED[at], tmp_path / f"{name}.jsonl") for name, at in [("a", 0), ("b", 1), ("c", 1)]]
        sent, room = Log(chat, cluster, "sent", tmp_path / "sent.jsonl", is_followed=False), Room(chat, cluster, irc)
        for feed in *logs, room:
            feed.start()
            stack.callback(feed.kill)
        threads, start = stack.enter_context(ThreadPoolExecutor(6)), int(time.time()) // SLOT_S * SLOT_S + SLOT_S
        stack.callback(chat.is_over.set)
        chatting = threads.submit(chat.run)

        def suffer(source, state, mishap):
            with state(source):
                mishap(source)

        def pause(node):
            cluster.pause(node)
            try:
                chat.goes_on(), chat.goes_on()
            finally:
                cluster.resume(node)

        faults = [(Log.stopped, mishap) for mishap in (Log.delete, Log.pack_badly, Log.truncate)]
        faults += [(Log.running, Log.rename), (Log.running, Log.truncate), (Log.on_a_full_disk, Log.delete)]
        chance.shuffle(faults)
        wait_for(lambda: cluster.status()["closed_through"] > start, "a whole slot")
        await_complete(cluster, chat)
        for turn, state in enumerate(chance.sample([Room.running, Room.stopped, Room.on_a_full_disk], 3)):
            mishaps = [threads.submit(suffer, log, *faults.pop()) for log in logs[:2]]
            sending = threads.submit(sent.send, is_whole=turn != 1)
            for mishap in *mishaps, threads.submit(suffer, room, state, Room.kick):
                mishap.result()
            pausing = threads.submit(pause, chance.choice(cluster.names))
            await_complete(cluster, chat)
            sending.result(), pausing.result()
        chat.is_over.set()
        chatting.result()

        end = int(time.time()) // SLOT_S * SLOT_S
        relays, saved = delivery(cluster.query(start, end)), {each["text"] for each in cluster.messages(start, end)}
        for relay in *FED, "sent":
            edges = [start, *itertools.chain(*relays[relay]["gaps"]), end]
            vouched = set().union(*(chat.between(relay, *span) for span in zip(edges[::2], edges[1::2], strict=True)))
            assert vouched and not vouched - saved, relays[relay]
        assert chat.between("irc", start, end) - saved and chat.between("sent", start, end) - saved
