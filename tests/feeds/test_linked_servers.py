"""A listener vouches only for what every linked server has passed on."""

import signal
import time
from types import SimpleNamespace

import pytest

from shoal.client.feeds.irc import linked_servers
from shoal.client.feeds.irc.session import Login, Session
from tests.feeds.test_irc_mishaps import await_listener, listening
from tests.feeds.test_session import hear
from tests.support.cluster import rig, wait_for
from tests.support.irc import network


class Scene:
    """A session on the server "hub", and a clock that the test sets."""

    def __init__(self, monkeypatch):
        self.now, self.session = 0.0, Session("irc.test:6667", Login("me"), [], {})
        monkeypatch.setattr(linked_servers, "time", SimpleNamespace(time=lambda: self.now))
        hear(self.session, ":s CAP * LS :message-tags", ":s 001 me :hi", ":s 004 me s InspIRCd-3")
        hear(self.session, ":s 312 me me hub :x", ":s 318 me me :end")
        self.passed_on = self.session.linked_servers.passed_on

    def tick(self, now):
        self.now = now
        self.session.replies.clear()
        self.session.linked_servers.ask(is_urgent=False)
        return [line.format() for line in self.session.replies]

    def lists(self, *servers):
        lines = (f":s 364 me {name} hub :1 x" for name in ("hub", *servers))
        return hear(self.session, *lines, ":s 365 me * :end", ":s PONG s shoal-links")

    def answers(self, server="s"):
        return hear(self.session, f":s 391 me {server} :noon")


@pytest.fixture
def scene(monkeypatch):
    return Scene(monkeypatch)


def test_a_round_counts_from_its_beginning_once_every_server_has_answered(scene):
    assert scene.tick(100) == ["LINKS", "PING shoal-links"]
    assert (scene.lists("a", "b"), scene.answers(), scene.passed_on()) == (["TIME b"], ["TIME a"], 0)
    scene.now = 101
    assert (scene.answers(), scene.passed_on(), scene.passed_on(by=100.5)) == ([], 100, 0)


def test_a_server_that_has_answered_before_is_awaited_until_it_splits_off(scene):
    scene.tick(100), scene.lists("a"), scene.answers(), scene.tick(110), scene.lists("a")
    for now in range(115, 300, 5):
        scene.tick(now), scene.lists("a")
    assert scene.passed_on() == 100
    scene.tick(300), scene.lists()
    assert scene.passed_on() == 110


def test_a_server_that_has_never_answered_is_given_up_until_it_does(scene):
    scene.tick(100), scene.lists("a"), scene.tick(140)
    assert (scene.lists("a"), scene.passed_on()) == ([], 140)
    scene.answers("a"), scene.tick(150)
    assert (scene.lists("a"), scene.passed_on()) == (["TIME a"], 140)


def test_a_refused_list_of_servers_is_no_trouble_and_is_not_asked_for_again(scene):
    scene.tick(100)
    hear(scene.session, ":s 481 me :Permission denied", ":s PONG s shoal-links")
    assert (scene.passed_on(), scene.session.rooms.troubles, scene.tick(110)) == (100, [], ["PING shoal-links"])


@pytest.mark.parametrize(("settings", "flags"), [("", ["--rooms", "#a"]), ('<security hideserver="irc.test">', [])])
def test_the_watermark_waits_for_a_linked_server_that_lags(tmp_path, settings, flags):
    def watermark():
        gaps = cluster.call("POST", "/v1/watermarks", {"watermarks": [], "wants_gaps": True}).json().get("gaps", [])
        return max((gap["since"] for gap in gaps), default=0)

    with network(tmp_path, settings=settings) as irc, rig(3, window_s=1, every_s=900, clock=None) as cluster:
        irc.start("east"), irc.start("west")
        (ann,) = irc.users(("east", "ann", "ann"))
        ann.do("OPER admin secret\r\nJOIN #a\r\nCONNECT west.test")
        wait_for(lambda: sum(line.command == "364" for line in ann.do("LINKS")) == 2, "the servers to link")
        with listening(irc, cluster.directory, *flags):
            await_listener(ann, "#a")
            joined_at = time.time()
            wait_for(lambda: watermark() > joined_at, "a watermark")
            irc.signal("west", signal.SIGSTOP)
            stopped_at = time.time()
            while time.time() < stopped_at + 4:  # two rounds, in which its own server's lines go on
                ann.do("PRIVMSG #a :hi")
                assert watermark() <= stopped_at
            irc.signal("west", signal.SIGCONT)
            wait_for(lambda: watermark() > stopped_at + 4, "the watermark to go on")
