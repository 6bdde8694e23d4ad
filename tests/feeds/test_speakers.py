"""Listeners that have seen different things agree on who spoke."""

import itertools
from datetime import UTC, datetime

import pytest
from irctokens import tokenise

import shoal
from shoal.client.feeds.irc.session import Login, Session

START = 1_767_225_600


class Room:
    """One room, whose lines reach every listener that is there, each by its own server's clock."""

    def __init__(self):
        self.listeners, self.present, self.said, self._seconds = [], [], 0, itertools.count(START, 5)

    def listen(self):
        session = Session("irc.test:6667", Login("me"), [], {})
        tags = ":message-tags account-tag"
        for line in (f":s CAP * LS {tags}", f":s CAP * ACK {tags}", ":s 001 me :hi", "@msgid=x :me!i@h PRIVMSG me :?"):
            session.hear(tokenise(line))
        session.hear(tokenise(f":s 353 me = #a :{' '.join(f'{nick}!home@h' for nick in self.present)}"))
        self.listeners.append(session)
        return session

    def do(self, nick, command, tags=""):
        ts = next(self._seconds)
        for number, session in enumerate(self.listeners):
            time = datetime.fromtimestamp(ts - 0.04 * number, UTC).isoformat()
            told = tags if "account-tag" in session._capabilities.enabled else ""
            session.hear(tokenise(f"@msgid=m{ts};time={time}{told} :{nick}!home@h {command}"))

    def join(self, *nicks):
        for nick in nicks:
            self.present.append(nick)
            self.do(nick, "JOIN #a")

    def leave(self, nick, command="QUIT :bye"):
        self.present.remove(nick)
        self.do(nick, command)

    def rename(self, old, new):
        self.present[self.present.index(old)] = new
        self.do(old, f"NICK {new}")

    def say(self, *nicks, tags=""):
        for nick in nicks:
            self.said += 1
            self.do(nick, f"PRIVMSG #a :line {self.said}", tags)

    def users(self):
        """How many people are counted, once each message is shown to count once."""
        result = shoal.analyze([record for session in self.listeners for record in session.records])
        assert result.messages == self.said
        return result.users


@pytest.fixture
def room():
    room = Room()
    room.listen()
    return room


@pytest.mark.parametrize("leaving", ["PART #a", "QUIT :east.test west.test", "QUIT :bye"])
def test_a_listener_that_never_saw_the_clone_agrees_with_one_that_did(room, leaving):
    room.join("ann", "bob")
    room.leave("bob", leaving)
    room.listen()
    room.say("ann", "ann", "ann")
    assert room.users() == 1


@pytest.mark.parametrize("leaving", ["PART #a", "QUIT :bye"])
def test_clones_stay_two_people_when_one_is_alone_for_a_while(room, leaving):
    room.join("ann")
    room.say("ann")
    room.join("bob")
    room.say("bob", "ann")
    room.leave("ann", leaving)
    room.listen()
    room.say("bob")
    room.join("ann")
    room.rename("bob", "rob")
    room.say("rob")
    room.say("ann")
    assert room.users() == 2


@pytest.mark.parametrize("speaks_meanwhile", [False, True])
def test_one_overlapping_reconnect_makes_no_new_people(room, speaks_meanwhile):
    room.join("ann", "ann_")
    room.say(*["ann_"] * speaks_meanwhile)
    room.leave("ann")
    room.say(*["ann_"] * speaks_meanwhile)
    room.leave("ann_")
    for nick in ("ann", "ann", "anna", "ann"):
        room.join(nick)
        room.say(nick)
        room.leave(nick)
    assert room.users() == 1


def test_a_speaker_keeps_their_account_while_the_server_tells_none(room):
    room.listen()
    room.join("ann")
    room.say("ann", tags=";account=anna")
    room.listeners[0].hear(tokenise(":s CAP me DEL :account-tag"))
    room.say("ann", tags=";account=anna")
    assert room.users() == 1


@pytest.mark.xfail(strict=True, reason="a listener that is told no account cannot know one that it never saw")
def test_a_first_message_counts_once_while_the_server_tells_no_accounts(room):
    room.listen()
    room.join("ann")
    room.listeners[0].hear(tokenise(":s CAP me DEL :account-tag"))
    room.say("ann", tags=";account=anna")
    assert room.users() == 1


@pytest.mark.xfail(strict=True, reason="IRC shows nothing but the nick that tells two clones apart")
def test_a_clone_that_is_renamed_unseen_is_the_same_person(room):
    room.join("ann", "bob")
    room.say("ann", "bob")
    room.leave("bob", "PART #a")
    room.join("rob")
    room.say("rob")
    assert room.users() == 2
