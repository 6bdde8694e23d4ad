import base64
import time
from collections import Counter
from types import SimpleNamespace

import pytest
from irctokens import tokenise

from shoal.client.feeds.irc import rooms
from shoal.client.feeds.irc.session import Login, Session, WantsTls
from shoal.runtime.errors import CommandError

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
    usual = {"id": "m1", "ts": 1767225601.5, "room": "#a{", "user": "ann!id@host", "nick": "Ann", "text": "hi"}
    aliases = [] if "user" in differences else [{"user": "ann!id@host", "ts": 1767225601.0, "same_as": "id@host"}]
    assert session.records == [*aliases, usual | differences]


def test_a_join_is_under_the_name_that_its_persons_messages_lead_to(session):
    timed = "@time=2026-01-01T00:00:01.500Z"
    lines = f"{TAGS} :Ann!id@Host JOIN #A[", f"{timed} :Bo!id@Host JOIN #a", f"{timed};account=cy :Cy!c@h JOIN :#a"
    hear(session, ":me!i@h JOIN #a", ":s 353 me = #a :old!o@h", *lines, f"{timed} :Bo!id@Host PART #a", lines[1])
    first, *others = session.records
    usual = {"id": "m1", "ts": 1767225601.5, "room": "#a{", "user": "id@host"}
    assert first == usual | {"kind": "join", "tags": ["host:host"]}
    assert [each["user"] for each in others] == ["bo!id@host", "account:cy", "bo!id@host"]
    assert len({each["id"] for each in others}) == 3


def test_a_bridges_message_says_which_bridge_carried_it(session):
    hear(session, f"{TAGS};draft/relaymsg=bot :ann/d!relay@h PRIVMSG #a :hi")
    assert [(each["user"], each["via"]) for each in session.records] == [("ann/d!relay@h", "bot")]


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


def requests(session):
    return [line.format() for line in iter(session.rooms.next_request, None)]


def listing(session, *rooms_and_sizes):
    """Answers the next LIST, and returns what the listener then asks for."""
    session.rooms.list_again()
    assert requests(session) == ["LIST"]
    hear(session, *(f":s 322 me {each} :" for each in rooms_and_sizes), ":s 323 me :end")
    return requests(session)


def test_a_room_with_only_listeners_is_left_and_not_joined_again(session, monkeypatch, capsys):
    monkeypatch.setattr(rooms, "DESERTED_S", 0)
    hear(session, *(f":me!shoal@h JOIN {room}" for room in ("#dead", "#live")), ":two!~shoal@h JOIN #dead")
    assert listing(session, "#dead 2", "#live 2") == ["PART #dead"]
    hear(session, ":me!shoal@h PART #dead")
    assert listing(session, "#dead 1", "#live 2") == []
    assert listing(session, "#dead 2", "#live 2") == ["JOIN #dead"]
    assert "not heard" not in capsys.readouterr().err


@pytest.mark.parametrize(
    ("tokens", "joins", "parts"),
    [
        ("MAXTARGETS=2", [5], [2, 2, 1]),
        ("TARGMAX=JOIN:3,PART:4,PRIVMSG:1", [3, 2], [4, 1]),
        ("MAXTARGETS=1 TARGMAX=JOIN:,PART:", [5], [5]),
    ],
)
def test_no_request_names_more_rooms_than_the_server_takes(session, monkeypatch, tokens, joins, parts):
    monkeypatch.setattr(rooms, "DESERTED_S", 0)
    hear(session, f":s 005 me {tokens} :are supported", ":s 005 me NICKLEN=30 :are supported")
    assert [line.count("#") for line in listing(session, *(f"#{name} 1" for name in "abcde"))] == joins
    hear(session, *(f":me!shoal@h JOIN #{name}" for name in "abcde"))
    assert [line.count("#") for line in listing(session, *(f"#{name} 1" for name in "abcde"))] == parts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the hidden member may be somebody who has yet to speak")
def test_a_room_whose_other_listener_is_hidden_is_left(session, monkeypatch):
    monkeypatch.setattr(rooms, "DESERTED_S", 0)
    hear(session, ":me!shoal@h JOIN #dead", ":s 353 me = #dead :me!shoal@h")
    assert listing(session, "#dead 2") == ["PART #dead"]


def test_listeners_leave_a_deserted_room_together(session):
    hear(session, ":me!shoal@h JOIN #dead", ":two!shoal@h JOIN #dead")
    assert listing(session, "#dead 2") == []
    hear(session, ":two!shoal@h PART #dead")
    assert requests(session) == ["PART #dead"]


def test_a_room_that_it_left_to_another_listener_is_in_doubt_until_it_closes_and_is_then_new(session, monkeypatch):
    monkeypatch.setattr(rooms, "DESERTED_S", 0)
    hear(session, ":me!shoal@h JOIN #main", ":me!shoal@h JOIN #dead", ":two!shoal@h JOIN #dead")
    assert listing(session, "#main 9", "#dead 2") == ["PART #dead"]
    sure_at = session.rooms.listed_at
    assert listing(session, "#main 9", "#dead 1") == [] and session.rooms.listed_at == sure_at
    assert listing(session, "#main 9") == [] and session.rooms.listed_at > sure_at
    assert listing(session, "#main 9", "#dead 1") == ["JOIN #dead"]


def test_at_the_servers_limit_deserted_rooms_make_way_at_once(session):
    hear(session, ":me!shoal@h JOIN #live", ":me!shoal@h JOIN #other")
    assert listing(session, "#live 2", "#other 2", "#new 1") == ["JOIN #new"]
    hear(session, ":s 405 me #new :too many")
    assert session.troubles == ["the server lets it join no more rooms"]
    assert listing(session, "#live 2", "#other 1", "#new 1") == ["PART #other", "JOIN #new"]
    hear(session, ":me!shoal@h JOIN #new")
    assert session.troubles == []


@pytest.mark.parametrize(
    "answer",
    [[":s NOTICE me :not yet", ":s 323 me :end"], [":s 263 me LIST :not yet"], [":s 481 me :not yet"]],
    ids=["empty", "263", "481"],
)
def test_a_refused_list_is_a_trouble_until_one_comes(session, answer):
    assert requests(session) == ["LIST"]
    hear(session, *answer)
    assert session.troubles == ["the server lists no room, so it finds no new ones (not yet)"]
    assert listing(session, "#a 1") == ["JOIN #a"]
    assert session.troubles == []


def test_one_refused_capability_does_not_cost_the_others():
    session = Session("irc.test:6667", Login("me"), [], {})
    hear(session, ":s CAP * LS :message-tags batch")
    assert hear(session, ":s CAP * NAK :message-tags batch") == ["CAP REQ message-tags", "CAP REQ batch"]
    assert hear(session, ":s CAP * ACK :message-tags") == []
    assert hear(session, ":s CAP * NAK :batch") == ["CAP END"]


def test_a_server_that_refuses_tags_cannot_be_used():
    session = Session("irc.test:6667", Login("me"), [], {})
    with pytest.raises(CommandError, match="msgid"):
        hear(session, ":s CAP * LS :message-tags", ":s CAP * NAK :message-tags")


def test_a_withdrawn_capability_is_a_trouble_until_it_is_back(session):
    hear(session, ":s CAP me ACK :message-tags", ":s CAP me DEL :message-tags", ":a!i@h PRIVMSG #a :untagged")
    assert session.troubles == ["the server has withdrawn message-tags, so copies may count twice"]
    alias, sighting = session.records
    assert (alias["user"], alias["same_as"], sighting["text"]) == ("a!i@h", "i@h", "untagged")
    assert hear(session, ":s CAP me NEW :message-tags other") == ["CAP REQ message-tags"]
    assert hear(session, ":s CAP me ACK :message-tags") == []
    assert session.troubles == []


def test_a_refused_operator_goes_on_listening():
    session = Session("irc.test:6667", Login("me", operator=("guard", "word")), [], {})
    replies = hear(session, ":s CAP * LS :message-tags", ":s CAP * ACK :message-tags", ":s 001 me :hi")
    assert replies[-1] == "OPER guard word"
    hear(session, ":s 464 me :Password incorrect")
    assert session.troubles == ["the server refused it as an operator (Password incorrect)"]


def test_a_room_that_no_list_shows_is_asked_for_after_a_kick_until_it_relents(session, monkeypatch):
    hear(session, ":me!i@h JOIN #den", ":op!i@h KICK #den me :out")
    assert listing(session, "#lobby 0") == ["JOIN #lobby"]
    monkeypatch.setattr(rooms, "REJOIN_S", 0)
    for answer in (":s 474 me #den :banned", ":me!i@h JOIN #den"):
        assert session.rooms.next_request().format() == "JOIN #den"
        hear(session, answer)
    assert requests(session) == []


@pytest.mark.parametrize("numeric", ["437", "474", "480", "926"])
def test_any_error_about_a_named_room_is_a_trouble(numeric):
    session = Session("irc.test:6667", Login("me"), ["#a"], {})
    hear(session, ":s CAP * LS :message-tags", ":s 001 me :hi")
    assert requests(session) == ["JOIN #a"]
    hear(session, f":s {numeric} me #a :not now")
    assert session.troubles == ["it is kept out of #a"]


def test_an_invitation_just_after_a_refusal_is_taken_up():
    session = Session("irc.test:6667", Login("me"), [], {}, ["#den"])
    hear(session, ":s CAP * LS :message-tags", ":s 001 me :hi")
    assert requests(session) == ["JOIN #den", "LIST"]
    hear(session, ":s 473 me #den :invite only", ":op!i@h INVITE me #den")
    assert requests(session) == ["JOIN #den"]


@pytest.mark.parametrize(("program", "asked"), [("InspIRCd-3", ["JOIN #a^"]), ("solanum-1", [])])
def test_rooms_are_told_apart_as_the_server_does(session, program, asked):
    hear(session, f":s 004 me s {program} i n", ":s 005 me CASEMAPPING=rfc1459 :ok", ":me!i@h JOIN #a~")
    assert listing(session, "#a~ 2", "#a^ 2") == asked


def heard_on_inspircd(session, *said):
    hear(session, ":s 004 me s InspIRCd-3 i n", ":s 005 me CASEMAPPING=rfc1459 :ok")
    hear(session, *(f"@msgid=m{number} :{line}" for number, line in enumerate(said)))
    return [(each["user"], each["room"]) for each in session.records if "text" in each]


def test_two_rooms_that_the_server_keeps_apart_have_two_names(session):
    heard = heard_on_inspircd(session, "A^!i@h PRIVMSG #A^[ :hi", "A^!i@h PRIVMSG #A~[ :hi")
    assert heard == [("a~!i@h", "#a^{"), ("a~!i@h", "#a~{")]


def test_a_speaker_stays_in_one_of_two_rooms_that_are_spelt_alike(session):
    comings = "a!i@h JOIN #a^", "a!i@h JOIN #a~", "a!i@h PART #a~", "b!i@h JOIN #a~"
    heard = heard_on_inspircd(session, *comings, "a!i@h PRIVMSG #a^ :hi", "b!i@h PRIVMSG #a~ :hi")
    assert heard == [("a!i@h", "#a^"), ("b!i@h", "#a~")]
    assert not [each for each in session.records if "same_as" in each]


@pytest.mark.parametrize(("stamp", "ts"), [("2016-12-31T23:59:60.250Z", 1483228799.25), ("soon", None), ("", None)])
def test_a_message_is_kept_whatever_its_time_says(session, stamp, ts):
    began = time.time() - 0.001
    hear(session, f"@msgid=m2;time={stamp} :a!i@h PRIVMSG #a :hi")
    assert session.records[-1]["ts"] == ts if ts else began <= session.records[-1]["ts"] <= time.time() + 0.001


@pytest.mark.parametrize("login", [Login("me", "secret"), Login("me", "secret", "account")])
def test_no_password_goes_in_the_clear_to_a_server_that_asks_for_tls(login):
    session = Session("irc.test:6667", login, [], {})
    session.hear(tokenise(":s CAP * LS * :message-tags sasl"))
    with pytest.raises(WantsTls, match="port 6697"):
        session.hear(tokenise(":s CAP * LS :sts=port=6697,duration=60"))
    assert {each.command for each in session.replies} <= {"CAP", "NICK", "USER"}
    assert session.tls_only_for_s is None


@pytest.mark.parametrize("sts", ["", "sts=duration=60", "sts=port=0", "sts=port=x"])
def test_the_servers_password_follows_a_list_that_does_not_ask_for_tls(sts):
    replies = hear(Session("irc.test:6667", Login("me", "secret"), [], {}), f":s CAP * LS :message-tags {sts}")
    assert [each.split()[0] for each in replies] == ["CAP", "PASS", "NICK", "USER"]


@pytest.mark.parametrize("answer", [":s 421 * CAP :Unknown command", ":s 451 * :You have not registered"])
def test_a_server_that_does_not_know_capabilities_is_not_waited_for(answer):
    with pytest.raises(CommandError, match="msgid"):
        hear(Session("irc.test:6667", Login("me", "secret"), [], {}), answer)


def test_a_listener_does_not_hear_all_while_it_is_out_of_a_room_in_use(session):
    hear(session, ":s CAP * ACK :message-tags")
    assert session.rooms.next_request().command == "LIST"
    for lines, hears_all in [
        ([":s 322 me #a 2 :", ":s 322 me #b 2 :", ":s 323 me :end", ":me!i@h JOIN #a"], False),
        ([":me!i@h JOIN #b"], True),
        ([":op!i@h KICK #b me :out"], False),
        ([":me!i@h JOIN #b"], True),
        ([":s 322 me #new 1 :"], False),
    ]:
        hear(session, *lines)
        assert session.hears_all == hears_all, lines


@pytest.mark.parametrize("are_remembered", [False, True])
def test_a_new_room_is_soon_joined_beside_thousands_of_locked_ones_which_all_get_their_turn(
    monkeypatch, are_remembered
):
    locked, clock, asked = [f"#private-{number:05}" for number in range(3000)], SimpleNamespace(now=1000.0), Counter()
    monkeypatch.setattr(rooms, "time", SimpleNamespace(monotonic=lambda: clock.now, time=lambda: clock.now))
    session, public = Session("irc.test:6667", Login("me"), [], {}, locked * are_remembered), []
    hear(session, ":s CAP * LS :message-tags", ":s 001 me :hi")

    def serve(seconds):
        for _ in range(2 * seconds):
            clock.now += 0.5
            request = session.rooms.next_request()
            if request and request.command == "LIST":
                hear(session, *(f":s 322 me {room} 2 :" for room in (*public, *locked)), ":s 323 me :end")
            for room in request.params[0].split(",") if request and request.command == "JOIN" else ():
                asked[room] += 1
                hear(session, f":me!i@h JOIN {room}" if room in public else f":s 473 me {room} :invite only")

    for number in range(6):
        serve(5)
        public.append(f"#new{number}")
        serve(40)
        assert list(session.rooms.joined) == public
    assert min(asked[room] for room in locked) >= 2


def test_a_list_of_made_up_rooms_is_a_trouble_until_the_real_one_comes(session):
    assert listing(session, "#fake1 2") == ["JOIN #fake1"]
    hear(session, ":me!shoal@h JOIN #fake1")
    sure_at = session.rooms.listed_at
    for number in (2, 3):
        assert listing(session, f"#fake{number} 2") == []
        assert "its list seems made up" in session.troubles[0] and session.rooms.listed_at == sure_at
    assert listing(session, "#fake1 1", "#real 9") == ["JOIN #real"]
    assert session.troubles == []


def test_a_room_that_two_lists_show_is_joined_although_they_lack_the_listeners_own(session):
    assert listing(session, "#hidden 2") == ["JOIN #hidden"]
    hear(session, ":me!shoal@h JOIN #hidden")
    assert listing(session, "#real 2") + listing(session, "#real 2") == ["JOIN #real"]
    hear(session, ":me!shoal@h JOIN #real")
    assert listing(session, "#real 3") == session.troubles == []
