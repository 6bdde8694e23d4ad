"""What WHOIS, ranks and a server's stalls do to who is speaking."""

from datetime import UTC, datetime

import pytest

import shoal
from shoal.client.feeds.irc import connections
from shoal.client.feeds.irc.keyholders import COMPANY_PREFIX, NOTE_PREFIX, SIGN_PREFIX, Keyholders
from shoal.client.feeds.irc.session import Login, Session
from tests.feeds.test_session import hear
from tests.feeds.test_speakers import START


def listening(names, holders=None, server="1AA"):
    session = Session("irc.test:6667", Login("me"), [], {}, holders=holders)
    hear(session, ":s CAP * LS :message-tags", ":s 001 me :hi", ":s 004 me s InspIRCd-3")
    hear(session, f"@msgid={server}~5~0 :me!i@h PRIVMSG me :?", *whois("me", server))
    hear(session, ":s 005 me PREFIX=(yo)*@ :are supported", f":s 353 me = #a :{names}")
    return session


def whois(nick, server="1AA", signed_on=5):
    return f":s 312 me {nick} {server} :x", f":s 317 me {nick} 0 {signed_on} :x", f":s 318 me {nick} :end"


def at(second, mask, command, id=None):
    return (
        f"@msgid={id or command[-1]};time={datetime.fromtimestamp(START + second, UTC).isoformat()} :{mask} {command}"
    )


def counted(*sessions):
    result = shoal.analyze([record for session in sessions for record in session.records])
    return result.messages, result.users


@pytest.mark.parametrize(("names", "signed_on", "people"), [("ann bob cy", 9, 2), ("ann bob", 5, 1)])
def test_after_a_restart_a_nick_is_its_last_wearers_if_it_signed_on_then(names, signed_on, people):
    first = listening("ann!w@h bob!w@h cy!w@h", holders := Keyholders())
    hear(first, at(1, "ann!w@h", "PRIVMSG #a :1"), *whois("ann"))
    notes, kinds = holders.changes(), (NOTE_PREFIX, COMPANY_PREFIX, SIGN_PREFIX)
    kept = Keyholders(*([note for name, note in notes.items() if note and name.startswith(kind)] for kind in kinds))
    second = listening(" ".join(f"{nick}!w@h" for nick in names.split()), kept)
    hear(second, at(20, "ann!w@h", "PRIVMSG #a :2"), *whois("ann", signed_on=signed_on))
    assert counted(first, second) == (2, people)


def said_by_a_service(server, second):
    session = listening("bot!b@h", server=server)
    said = (at(second, "bot!b@h", "PRIVMSG #a :hi", f"{server}~5~{number}") for number in (1, 2))
    hear(session, *said, *whois("bot", "services"))
    return session


def test_listeners_agree_on_the_id_of_a_line_that_came_without_one():
    assert counted(said_by_a_service("1AA", 1.99), said_by_a_service("2AA", 2.01)) == (2, 1)


@pytest.mark.parametrize(
    ("tag", "ids"), [("", ["1AA~5~1", "1AA~5~1"]), (";inspircd.org/service", ["1AA~5~1", "2AA~5~1"])]
)
def test_listeners_agree_on_ids_where_the_network_hides_its_servers(tag, ids):
    sessions = [listening("ann!w@h", server=server) for server in ("1AA", "2AA")]
    for session, id in zip(sessions, ids, strict=True):
        hear(session, at(1, "ann!w@h", "PRIVMSG #a :hi", id + tag), *whois("ann", "s"))
    assert counted(*sessions) == (1, 1)


def test_a_server_that_stops_answering_loses_no_line_and_is_not_flooded(monkeypatch):
    session, now, asked = listening(" ".join(f"u{n}!w@h" for n in range(9))), [0], []
    monkeypatch.setattr(connections, "time", type("Clock", (), {"monotonic": lambda: now[0]}))
    for n in range(9):
        asked += hear(session, at(n, f"u{n}!w@h", f"PRIVMSG #a :{n}"))
        now[0] += 3
    assert (counted(session), len(asked)) == ((9, 9), connections.MOST_OPEN)


def test_a_nick_that_passes_on_within_one_stamp_joins_nobody():
    session = listening("ann!w@h bob!w@h")
    hear(session, at(1, "ann!w@h", "PRIVMSG #a :1"), *whois("ann"), at(1, "bob!w@h", "PRIVMSG #a :2"), *whois("bob"))
    hear(session, at(5, "ann!w@h", "NICK x"), at(12, "x!w@h", "PRIVMSG #a :3"), at(12, "bob!w@h", "NICK ann"))
    session.records[:] = [each for each in session.records if "text" not in each]
    hear(session, at(22, "x!w@h", "NICK y"), at(26, "y!w@h", "PRIVMSG #a :4"), at(27, "ann!w@h", "PRIVMSG #a :5"))
    assert counted(session) == (2, 2)


@pytest.mark.parametrize(("second", "since"), [(10.2, 8), (1.7, 0)])
def test_a_first_alias_covers_an_earlier_copy_of_its_message_unless_that_slot_has_closed(second, since):
    session = listening("ann!a@h")
    session.speakers.window_s = 150
    hear(session, at(second, "ann!a@h", "PRIVMSG #a :1"))
    assert session.records[0]["ts"] == START + since


def test_a_rank_that_the_server_announces_is_no_part_of_a_name():
    session = listening("*@ann!a@h")
    hear(session, at(1, "ann!a@h", "PRIVMSG *#a :1"))
    assert [each.get("same_as") or each["room"] for each in session.records] == ["a@h", "#a"]
