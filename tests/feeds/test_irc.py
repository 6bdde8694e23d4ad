"""The listener, on two linked InspIRCd servers."""

import contextlib
import itertools
import random
import sqlite3
import subprocess
import time

import pytest

from tests.support.cluster import SHOAL, rig, shoal, wait_for
from tests.support.irc import network

PITCH = "claim your free lantern tokens before midnight at glimmerdrop today"
WORDS = ["".join(letters) for letters in itertools.product("bdgklmnprs", "aeiou", repeat=2)]
SERVERS = ("east", "west")


class Scene:
    """Each server has a listener and an operator."""

    def __init__(self, stack, irc, cluster):
        self._stack, self._irc, self._cluster = stack, irc, cluster
        self._listeners, self._marks, self._chance = {}, itertools.count(), random.Random(1)
        self.said = []
        for server in SERVERS:
            irc.start(server)
        # The western operator holds the nick that the western listener wants.
        self.operators = dict(
            zip(SERVERS, irc.users(("east", "op", "op1"), ("west", "shoal-west", "op2")), strict=True)
        )
        self.operators["east"].do("OPER admin secret")
        self.link()

    def link(self):
        def linked():
            self.operators["east"].do("CONNECT west.test")
            return all(sum(line.command == "364" for line in each.do("LINKS")) == 2 for each in self.operators.values())

        wait_for(linked, "the servers to link")

    def split(self):
        self.operators["east"].do("SQUIT west.test")
        wait_for(lambda: sum(line.command == "364" for line in self.operators["west"].do("LINKS")) == 1, "the split")

    def listen(self, server):
        address, spool = f"127.0.0.1:{self._irc.ports[server]}", self._cluster.directory / server
        argv = [*SHOAL, "listen", "irc", address, "--relay", server, "--cluster", self._cluster.directory]
        self._listeners[server] = subprocess.Popen([*argv, "--spool", spool])
        self._stack.callback(self.kill, server)

    def kill(self, server):
        self._listeners[server].kill()
        self._listeners[server].wait()

    def settle(self, room, count):
        """Waits until both servers see the same users in the room, so many of them."""

        def agreed():
            east, west = (each.names(room) for each in self.operators.values())
            return east == west and len(east) == count

        wait_for(agreed, f"{count} users in {room}")

    def say(self, user, room, text=None):
        text = text or " ".join(self._chance.sample(WORDS, 6))
        user.do(f"PRIVMSG {room} :{text}")
        self.said.append((user, text))

    def spooled(self, server):
        with contextlib.closing(sqlite3.connect(self._cluster.directory / server / "spool-1.db", 60)) as spool:
            return b"".join(body for (body,) in spool.execute("SELECT body FROM waiting"))

    def await_spooled(self, listener, speakers, room):
        """Only while the cluster is out. A server passes lines on in order."""
        for speaker in speakers:
            self.say(speaker, room, mark := f"mark{next(self._marks)}x")
            wait_for(lambda mark=mark: mark.encode() in self.spooled(listener), f"{listener} to spool {mark}")


@pytest.mark.parametrize("clones", [False, True], ids=["own addresses", "one address"])
def test_a_renaming_botnet_through_a_netsplit_a_killed_listener_and_an_outage(tmp_path, clones):
    start = int(time.time()) // 900 * 900
    with network(tmp_path) as irc, rig(3, clock=time.time()) as cluster, contextlib.ExitStack() as stack:
        scene = Scene(stack, irc, cluster)
        for server in SERVERS:
            scene.listen(server)

        def connect(*nicks):
            return irc.users(*((SERVERS[n % 2], nick, "web" if clones else nick) for n, nick in enumerate(nicks)))

        everyone = connect(*(f"bot{n}" for n in range(20)), *(f"user{n}" for n in range(60)))
        bots, people = everyone[:20], everyone[20:]

        def act(room, renaming):
            for person in people:
                scene.say(person, room)
            for number, bot in enumerate(bots):
                scene.say(bot, room, PITCH)
                bot.rename(f"{renaming}{number}")

        for user in everyone:
            user.do("JOIN #Docks[1]")
        scene.settle("#docks{1}", 82)
        act("#DOCKS[1]", "first")

        for name in cluster.names:
            cluster.kill(name)
        scene.settle("#docks{1}", 82)
        scene.split()
        act("#docks{1}", "split")
        bots[0].rename("wanted")
        bots[1].rename("wanted")
        scene.link()
        scene.settle("#docks{1}", 82)

        scene.await_spooled("west", people[:2], "#docks{1}")
        scene.kill("west")
        scene.settle("#docks{1}", 81)
        act("#docks{1}", "unseen")
        heirs = irc.users(("west", "bot3", "web" if clones else "heir"), ("east", "split4", "web" if clones else "kin"))
        scene.listen("west")
        for user in everyone + heirs:
            user.do("JOIN #new")
        scene.settle("#new", 84)
        for heir in heirs:
            scene.say(heir, "#new", f"good morning from {heir.nick}")
        act("#new", "last")
        for server in SERVERS:
            scene.await_spooled(server, people[:2], "#new")

        cluster.local.start(*cluster.names)
        wait_for(lambda: not any(map(scene.spooled, SERVERS)), "the spools to empty")
        cluster.close_through(start + 1800)
        result, messages = cluster.query(start, start + 1800), cluster.messages(start, start + 1800)

    assert result["messages"] == len(scene.said)
    assert sorted(each["text"] for each in messages) == sorted(text for _, text in scene.said)
    assert {each["room"] for each in messages} == {"#docks{1}", "#new"}
    assert result["users"] == len(everyone + heirs)
    botnet = {each["user"] for each in messages if each["text"] == PITCH}
    assert len(botnet) == len(bots)
    assert [set(group["members"]) for group in result["groups"]] == [botnet]
    assert not botnet & {each["user"] for each in messages if each["text"].startswith("good morning")}


def test_the_listener_comes_back_after_the_server_restarts(tmp_path):
    with network(tmp_path) as irc, contextlib.ExitStack() as stack:
        address = f"127.0.0.1:{irc.ports['east']}"
        argv = [*SHOAL, "listen", "irc", address, "--relay", "r", "--cluster", tmp_path, "--rooms", "#a"]
        listener = stack.enter_context(subprocess.Popen(argv, stderr=subprocess.PIPE, text=True))
        stack.callback(listener.kill)
        for _ in range(2):
            irc.start("east")
            (user,) = irc.users(("east", "ann", "ann"))
            wait_for(lambda user=user: "shoal-r" in user.names("#a"), "the listener to join")
            irc.stop("east")
        listener.terminate()
        assert "will be tried again" in listener.communicate()[1]
        assert listener.returncode == 0


@pytest.mark.parametrize("without", [["ircv3_msgid"], ["ircv3_ctctags"], ["cap"]], ids=str)
def test_a_server_without_msgid_is_refused(tmp_path, without):
    with network(tmp_path, without) as irc:
        irc.start("east")
        done = shoal("listen", "irc", f"127.0.0.1:{irc.ports['east']}", "--relay", "r", "--cluster", tmp_path, status=1)
    assert "no IRCv3 msgid" in done.stderr
