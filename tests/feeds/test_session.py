import base64

import pytest
from irctokens import tokenise

from shoal.client.feeds.irc import rooms
from shoal.client.feeds.irc.session import Login, Session

TAGS = "@msgid=m1;time=2026-01-01T00:00:01.500Z"


def hear(session, *lines):
    session.replies.clear()
    for line in lines:
        session.hear(tokenise(line))
    return [reply.format() for reply in session.replies]


@pytest.fixture
def session():
    session = Session("irc.test:6667", Login("me"), [], {})
    hear(session, ":s CAP * LS :message-tags", ":s 001 me :hi", f"{TAGS} :me!i@h PRIVMSG me :msgid?")
    return session


@pytest.mark.parametrize(
    ("line", "differences"),
    [
        (f"{TAGS} :Ann!id@Host PRIVMSG #A[ :hi", {}),
        (f"{TAGS} :Ann!id@Host NOTICE @#A[ :hi", {}),
        (f"{TAGS} :Ann!id@Host PRIVMSG #A[ :\x01ACTION hi\x01", {}),
        (f"{TAGS};account=anna :Ann!id@Host PRIVMSG #A[ :hi", {"user": "account:anna"}),
        (f"{TAGS} :Ann!id@Host PRIVMSG #A[ :café".encode("latin-1"), {"text": "café"}),
    ],
)
def test_a_message_becomes_a_sighting(session, line, differences):
    hear(session, line)
    usual = {"id": "m1", "ts": 1767225601.5, "room": "#a{", "user": "id@host", "nick": "Ann", "text": "hi"}
    assert session.records == [usual | differences]


def test_private_messages_server_notices_and_replayed_history_are_left(session):
    replay = ":s BATCH +1 chathistory #a", f"{TAGS};batch=1 :a!i@h PRIVMSG #a :old", ":s BATCH -1"
    hear(session, f"{TAGS} :a!i@h PRIVMSG me :secret", ":s.test NOTICE #a :news", *replay)
    assert session.records == []


def test_an_account_logs_in_by_sasl():
    session = Session("irc.test:6667", Login("me", "word", "shoal"), [], {})
    assert hear(session, ":s CAP * LS * :sasl=PLAIN x", ":s CAP * LS :message-tags") == ["CAP REQ :message-tags sasl"]
    replies = hear(session, ":s CAP * ACK :message-tags sasl", "AUTHENTICATE +", ":s 903 me :done")
    secret = base64.b64encode(b"\0shoal\0word").decode()
    assert replies == ["AUTHENTICATE PLAIN", f"AUTHENTICATE {secret}", "CAP END"]


def test_a_kick_is_reported_and_the_room_joined_again(session, monkeypatch, capsys):
    monkeypatch.setattr(rooms, "REJOIN_S", 0)
    hear(session, ":me!i@h JOIN #a", ":s 322 me #A 2 :", ":s 322 me #b 2 :")
    assert session.rooms.next_request().format() == "JOIN #b"
    hear(session, ":op!i@h KICK #a me :out", ":s 322 me #a 2 :")
    assert session.rooms.next_request().format() == "JOIN #a"
    assert "#a is not heard" in capsys.readouterr().err
