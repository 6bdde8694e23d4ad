"""Listeners that have seen different things agree on who spoke."""

import asyncio
import contextlib
import itertools
import json
import random
import time
from datetime import UTC, datetime

import pytest
from irctokens import tokenise

import shoal
from shoal.client.feeds.irc import listener, speakers
from shoal.client.feeds.irc.keyholders import Keyholders
from shoal.client.feeds.irc.listener import IrcServer, Listener
from shoal.client.feeds.irc.session import Login, Session
from shoal.client.feeds.spool import Spool

START = 1_767_225_600
NICKS = "ann", "bob", "cat"


class Room:
    """One room, whose lines reach every listener that is there, each by its own server's clock."""

    def __init__(self):
        self.listeners, self.present, self.said, self._seconds = [], [], 0, itertools.count(START, 5)
        self._spools = {}

    def listen(self, names_hosts=True, after=None):
        """`after` is a listener that was stopped, and whose spool this one has."""
        shared, holders = self._spools.pop(after, None) or ({}, Keyholders())
        session = Session("irc.test:6667", Login("me"), [], shared, holders=holders)
        self._spools[session] = shared, holders
        session.records += after.records if after else []
        tags = ":message-tags account-tag"
        for line in (f":s CAP * LS {tags}", f":s CAP * ACK {tags}", ":s 001 me :hi", "@msgid=x :me!i@h PRIVMSG me :?"):
            session.hear(tokenise(line))
        session.hear(tokenise(f":s 353 me = #a :{' '.join(nick + '!home@h' * names_hosts for nick in self.present)}"))
        self.listeners.append(session)
        return session

    @contextlib.contextmanager
    def first_listener_down(self):
        stopped = self.listeners.pop(0)
        yield
        self.listen(after=stopped)

    def do(self, nick, command, tags=""):
        ts = next(self._seconds)
        for number, session in enumerate(self.listeners):
            stamp = datetime.fromtimestamp(ts - 0.04 * number, UTC).isoformat()
            told = tags if "account-tag" in session._capabilities.enabled else ""
            session.hear(tokenise(f"@msgid=m{ts};time={stamp}{told} :{nick}!home@h {command}"))

    def wait(self, seconds):
        self._seconds = itertools.count(next(self._seconds) + seconds, 5)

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

    def users(self, last=None):
        """How many people are counted in all messages, or in the `last` few, once each is shown to count once."""
        earlier = {f"line {self.said - back}" for back in range(last or self.said, self.said)}
        records = (record for session in self.listeners for record in session.records)
        result = shoal.analyze([record for record in records if record.get("text") not in earlier])
        assert result.messages == (last or self.said)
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


@pytest.mark.parametrize(("leaving", "people"), [("PART #a", 2), ("QUIT :east.test west.test", 2), ("QUIT :bye", 3)])
def test_clones_stay_apart_when_one_is_alone_for_a_while(room, leaving, people):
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
    assert room.users() == people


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


def test_clones_whose_host_changed_unannounced_are_different_people(room):
    for nick in NICKS:
        room.listeners[0].hear(tokenise(f":{nick}!home@uncloaked JOIN #a"))
    for nick in NICKS:
        room.wait(350 * bool(room.said))
        room.say(nick)
    assert room.users() == len(NICKS)


def test_clones_that_the_server_named_without_hosts_are_different_people():
    room = Room()
    room.join(*NICKS)
    room.listen(names_hosts=False)
    for nick in NICKS:
        room.wait(350 * bool(room.said))
        room.say(nick)
    room.rename("ann", "anna")
    room.say("anna")
    assert room.users() == len(NICKS)


def test_clones_whose_joins_are_hidden_are_different_people_and_a_later_nick_is_not(room):
    room.say(*NICKS, *NICKS)
    assert room.users() == len(NICKS)
    room.wait(350)
    room.say("dan")
    assert room.users() == len(NICKS)


def test_a_speaker_keeps_their_account_while_the_server_tells_none(room):
    room.listen()
    room.join("ann")
    room.say("ann", tags=";account=anna")
    room.listeners[0].hear(tokenise(":s CAP me DEL :account-tag"))
    room.say("ann", tags=";account=anna")
    assert room.users() == 1


def test_nobody_elses_messages_go_to_an_account_while_the_server_tells_none(room):
    room.join("ann", "bob")
    (session := room.listeners[0]).hear(tokenise(":s CAP me DEL :account-tag"))
    room.say("ann")
    session.hear(tokenise(":s 330 me ann anna :is logged in as"))
    room.leave("ann")
    room.join("ann")
    room.say("ann")
    assert "account:anna" not in json.dumps(session.records)


@pytest.fixture
def clones(room):
    """Two listeners have heard two clones, and one of those under a second nick."""
    room.listen()
    room.join("ann", "bob")
    room.say("ann", "bob")
    room.rename("ann", "anna")
    room.say("anna", "bob")
    return room


def test_a_restarted_listener_does_not_split_a_clone_that_took_its_first_nick_back(clones):
    with clones.first_listener_down():
        clones.rename("anna", "ann")
    clones.say("ann", "bob")
    assert clones.users() == 2


def test_a_restarted_listener_does_not_renew_the_alias_of_a_nick_that_changed_hands(clones):
    with clones.first_listener_down():
        clones.rename("anna", "annie")
        clones.rename("bob", "anna")
    clones.say("anna")
    clones.wait(900)
    clones.say("anna", "annie")
    assert clones.users() == clones.users(last=2) == 2


@pytest.mark.parametrize(("leaving", "people"), [("PART #a", 2), ("QUIT :bye", 3)])
def test_a_restarted_listener_does_not_give_a_clone_that_is_left_alone_to_whoever_was_last_alone(
    clones, leaving, people
):
    clones.leave("bob", leaving)
    clones.say("anna")
    clones.join("bob")
    clones.say("bob")
    with clones.first_listener_down():
        clones.rename("bob", "rob")
        clones.say("anna")
        clones.leave("anna")
    clones.wait(900)
    clones.say("rob")
    assert (clones.users(), clones.users(last=2)) == (people, 2)


def test_a_restarted_listener_does_not_give_the_address_to_a_clone_that_first_spoke_while_it_was_down(room):
    room.listen()
    room.join("ann")
    room.say("ann")
    with room.first_listener_down():
        room.join("bob")
        room.say("bob")
    room.say("ann")
    room.leave("ann")
    room.say("bob")
    assert room.users() == room.users(last=2) == 2


@pytest.mark.parametrize("bob_was_there", [False, True])
def test_a_clone_that_is_renamed_before_it_speaks_to_a_restarted_listener_is_who_it_was(room, bob_was_there):
    room.join("ann", *["bob"] * bob_was_there)
    room.say("ann")
    with room.first_listener_down():
        room.join(*["bob"] * (not bob_was_there))
    room.rename("ann", "ann_away")
    room.rename("ann_away", "anna")
    room.say("anna")
    assert room.users() == 1


def test_a_nick_that_is_passed_on_before_a_restarted_listener_hears_either_clone_makes_no_two_one(room):
    room.join("ann", "bob")
    room.say("ann")
    with room.first_listener_down():
        pass
    room.rename("ann", "anna")
    room.rename("bob", "ann")
    room.say("ann")
    assert room.users() == 2
    room.say("anna")
    assert room.users() == room.users(last=2) == 2


def test_a_clone_that_comes_back_and_is_renamed_before_it_speaks_is_who_it_was(clones):
    clones.leave("bob", "PART #a")
    clones.join("bob")
    clones.rename("bob", "rob")
    clones.say("rob")
    assert clones.users() == 2


def heard_by_listeners(*runs):
    """Each run is a spool's folder, and the lines of each connection that a listener makes before it is ended."""
    renewal = (time.time() // speakers.RENEW_S - 1) * speakers.RENEW_S  # always falls at the same line of a long run
    seconds, records = itertools.count(int(renewal) - 130, 5), []

    async def listen(spool, connections):
        done = asyncio.Event()

        async def serve(reader, writer):
            with contextlib.closing(writer):
                if not connections:
                    done.set()
                    return
                writer.write(b":s CAP * LS :message-tags\r\n:s CAP * ACK :message-tags\r\n:s 001 me :hi\r\n")
                for line in connections.pop(0):
                    stamp = datetime.fromtimestamp(ts := next(seconds), UTC).isoformat()
                    writer.write(f"@msgid=m{ts};time={stamp} :{line.replace(' ', '!home@h ', 1)}\r\n".encode())
                writer.write_eof()
                await reader.read()

        async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
            address = IrcServer(*server.sockets[0].getsockname())
            listening = asyncio.create_task(Listener(address, Login("me"), "r", ["#a"], spool).run())
            await asyncio.wait([listening, asyncio.create_task(done.wait())], return_when=asyncio.FIRST_COMPLETED)
            assert listening.cancel()

    for folder, *connections in runs:
        with Spool.open(folder) as spool:
            asyncio.run(listen(spool, connections))
            spool.remove(chunks := dict(spool.oldest_first()))
        records += [json.loads(line) for chunk in chunks.values() for line in chunk.body.splitlines()]
    return records


EACH_ALONE = ["ann JOIN #a", "ann PRIVMSG #a :one", "ann QUIT :bye", "bob JOIN #a", "bob PRIVMSG #a :two"]
TOGETHER = ["ann JOIN #a", "bob JOIN #a", "ann PRIVMSG #a :three", "bob PRIVMSG #a :four"]


@pytest.mark.parametrize("restarts", [False, True])
def test_clones_that_each_spoke_alone_are_two_people_after_a_reconnect_or_a_restart(tmp_path, restarts):
    connections = EACH_ALONE, TOGETHER, TOGETHER
    runs = [(tmp_path, each) for each in connections] if restarts else [(tmp_path, *connections)]
    result = shoal.analyze(heard_by_listeners(*runs))
    assert (result.messages, result.users) == (6, 2)


def comings_and_goings(chance):
    """The lines of several connections of a listener. Each starts with whoever is in the room, as NAMES would."""
    present, connections = [], []
    for _ in range(4):
        connections.append(lines := [f"{nick} JOIN #a" for nick in present])
        for _ in range(6):
            if (nick := chance.choice(NICKS)) not in present:
                present.append(nick)
                lines += [f"{nick} JOIN #a", f"{nick} PRIVMSG #a :hi"]
            else:
                present.remove(nick)
                lines.append(f"{nick} QUIT :bye")
    return connections


@pytest.mark.parametrize("seed", range(10))
def test_connections_that_speak_together_are_different_people_after_any_restarts(tmp_path, seed, monkeypatch):
    monkeypatch.setattr(listener, "FIRST_RETRY_S", 0)
    connections = comings_and_goings(random.Random(seed))
    last = [f"{nick} {command}" for command in ("JOIN #a", "PRIVMSG #a :last") for nick in NICKS]
    records = heard_by_listeners(*((tmp_path, each) for each in [*connections, last]))
    result = shoal.analyze([each for each in records if each.get("text") != "hi"])
    assert result.users == result.messages == len(NICKS)


def test_people_leave_the_spool_once_they_are_forgotten(tmp_path, monkeypatch):
    heard_by_listeners((tmp_path, EACH_ALONE, TOGETHER))
    assert b"ann!home@h" in (tmp_path / "spool-1.db").read_bytes()
    monkeypatch.setattr(speakers, "REMEMBER_S", 0)
    heard_by_listeners((tmp_path, []))
    assert b"home@h" not in (tmp_path / "spool-1.db").read_bytes()


# Two truths that give a listener the same lines.


@pytest.mark.parametrize("nick", ["bob", "guest1"])
@pytest.mark.parametrize("restarted", [False, True])
def test_whoever_follows_a_clone_that_has_quit_may_be_it_or_a_stranger_and_is_a_new_person(clones, nick, restarted):
    if restarted:
        with clones.first_listener_down():
            pass
    clones.leave("bob")
    clones.join("bob")
    clones.rename("bob", nick)
    clones.say(nick, nick)
    assert clones.users() == 3


def test_a_clone_that_has_quit_is_who_it_was_when_it_comes_back_alone(clones):
    clones.leave("bob")
    clones.leave("anna")
    clones.join("bob")
    clones.say("bob")
    assert clones.users() == 2


def after_a_gap(unseen, *speakers):
    """Ann and bob have spoken from one address. Something happens while the only listener is away."""
    room = Room()
    room.listen()
    room.join("ann", "bob")
    room.say("ann", "bob")
    with room.first_listener_down():
        unseen(room)
        room._seconds = itertools.count(START + 1000, 5)
    room.say(*speakers)
    return room


def test_a_clone_under_a_new_nick_may_be_renamed_or_new_and_is_a_new_person(capsys):
    renamed = after_a_gap(lambda room: room.rename("bob", "rob"), "rob")
    replaced = after_a_gap(lambda room: (room.leave("bob"), room.join("rob")), "rob")
    assert renamed.listeners[0].records == replaced.listeners[0].records
    assert renamed.users() == 3
    assert "one may be counted as several people" in capsys.readouterr().err


def test_a_clone_under_an_old_nick_may_have_kept_it_or_taken_it_and_gets_no_alias_to_its_last_wearer(capsys):
    """So it is that person only until the old aliases lapse, or another listener says otherwise."""
    kept = after_a_gap(lambda room: None, "bob")
    taken = after_a_gap(lambda room: (room.leave("bob"), room.join("bob")), "bob")
    assert (records := kept.listeners[0].records) == taken.listeners[0].records
    assert [each["user"] for each in records if each["ts"] > START + 900] == ["bob!home@h"]
    assert kept.users() == 2
    assert "or be taken for another at that address" in capsys.readouterr().err


def test_a_clone_under_the_former_nick_of_another_may_be_renamed_or_new_and_is_a_new_person(clones):
    with clones.first_listener_down():
        clones.rename("bob", "ann")
    clones.say("ann", "anna")
    assert (clones.users(), clones.users(last=2)) == (3, 2)


def test_a_clone_that_took_the_last_nick_of_another_unseen_is_not_that_person(room):
    room.join("ann", "bob")
    room.say("ann")
    with room.first_listener_down():
        room.leave("ann")
        room.rename("bob", "ann")
    room.say("ann")
    assert room.users() == 2


@pytest.mark.parametrize("restarts", [False, True])
def test_a_clone_whose_address_lost_a_connection_unseen_may_be_either_and_is_a_new_person(tmp_path, restarts):
    """Cat may have left. Or ann has, and cat has taken her nick."""
    connections = ["cat JOIN #a", *TOGETHER[:3]], TOGETHER[:3], TOGETHER[:3]
    runs = [(tmp_path, each) for each in connections] if restarts else [(tmp_path, *connections)]
    result = shoal.analyze(heard_by_listeners(*runs))
    assert (result.messages, result.users) == (3, 2)


def test_a_message_with_no_account_tag_may_have_an_account_or_none_and_is_sent_with_a_report():
    def heard(tags):
        (session := (room := Room()).listen()).hear(tokenise(":s CAP me DEL :account-tag"))
        room.join("ann")
        room.say("ann", tags=tags)
        return session

    assert heard(";account=anna").records == heard("").records
    assert heard("").records[-1]["user"] == "ann!home@h"
    assert heard("").troubles == ["the server has withdrawn account-tag, so copies may count twice"]


@pytest.mark.parametrize("tags", [";draft/relaymsg=bridge", ";draft/relaymsg=bridge;account=bridge", ";account=bridge"])
def test_people_whom_a_bridge_speaks_for_are_each_their_own(room, tags):
    room.listeners[0].hear(tokenise(":s CAP me NEW :draft/relaymsg=/"))
    for nick in ("ann/web", "bob/web", "cat/web", "ann/web"):
        room.say(nick, tags=tags)
        room.wait(400)
    assert room.users() == 3
