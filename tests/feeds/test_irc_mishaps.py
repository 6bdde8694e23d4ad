"""The listener on a real server, with users and settings that are not tidy."""

import contextlib
import json
import os
import sqlite3
import subprocess
import time

from tests.support.cluster import SHOAL, rig, wait_for
from tests.support.irc import network


@contextlib.contextmanager
def listening(irc, directory, *flags, **variables):
    argv = [*SHOAL, "listen", "irc", f"127.0.0.1:{irc.ports['east']}", "--relay", "r", "--cluster", directory]
    with subprocess.Popen([*argv, "--spool", directory / "spool", *flags], env=os.environ | variables) as process:
        try:
            yield
        finally:
            process.kill()


def spooled(directory):
    with contextlib.closing(sqlite3.connect(directory / "spool" / "spool-1.db", 60)) as spool:
        bodies = [body for (body,) in spool.execute("SELECT body FROM waiting")]
    return list(map(json.loads, b"".join(bodies).splitlines()))


def await_listener(user, *rooms):
    wait_for(lambda: all("shoal-r" in user.names(room) for room in rooms), f"the listener to join {rooms!a}")


def test_bytes_that_are_not_utf8_lose_nothing(tmp_path):
    with network(tmp_path) as irc:
        irc.start("east")
        (ann,) = irc.users(("east", "ann", "ann"))
        for line in ("CAP REQ message-tags", "JOIN #café,#lat\udce9", "TOPIC #café :d\udce9j\udce0"):
            ann.do(line)
        with listening(irc, tmp_path):
            await_listener(ann, "#café", "#lat\udce9")
            ann.do("@+x=\udcff PRIVMSG #café :tagged")
            ann.do("PRIVMSG #lat\udce9 :th\udce9")
            ann.do("PRIVMSG #café :привет \udcd0")
            wait_for(lambda: sum("text" in each for each in spooled(tmp_path)) == 3, "three messages")
    records, expected, quarter = spooled(tmp_path), [], None
    said = [("#café", "tagged"), ("#laté", "thé"), ("#café", "привет Ð")]
    for ts, message in zip([each["ts"] for each in records if "text" in each], said, strict=True):
        # One alias comes before the speaker's first message in each quarter hour.
        expected += [*[("ann!ann@127.0.0.1", "ann@127.0.0.1")] * (ts // 900 != quarter), message]
        quarter = ts // 900
    assert [
        (each["user"], each["same_as"]) if "same_as" in each else (each["room"], each["text"]) for each in records
    ] == expected


def test_an_operator_hears_secret_rooms(tmp_path):
    with network(tmp_path) as irc:
        irc.start("east")
        (ann,) = irc.users(("east", "ann", "ann"))
        ann.do("JOIN #den\r\nMODE #den +s")
        with listening(irc, tmp_path, "--oper", "admin", SHOAL_IRC_OPER_PASSWORD="secret"):
            await_listener(ann, "#den")


def test_while_list_is_refused_status_says_so_and_known_rooms_are_heard(tmp_path):
    def deafness():
        return [each["text"] for each in cluster.status()["troubles"] if each["cause"] == "listeners_deaf"]

    with network(tmp_path, more=["securelist"]) as irc, rig(3, clock=time.time()) as cluster:
        irc.start("east")
        (ann,) = irc.users(("east", "ann", "ann"))
        ann.do("JOIN #docks")
        with listening(irc, cluster.directory):
            (said,) = wait_for(deafness, "status to name the listener")
            assert said.startswith("1 listener is unable to hear (r: the server lists no room")
        with listening(irc, cluster.directory, "--oper", "admin", SHOAL_IRC_OPER_PASSWORD="secret"):
            await_listener(ann, "#docks")
            wait_for(lambda: not deafness(), "status to clear", patience_s=30)
            with contextlib.closing(sqlite3.connect(cluster.directory / "spool" / "spool-1.db", 60)) as spool:
                wait_for(lambda: (b"#docks",) in spool.execute("SELECT value FROM remembered").fetchall(), "its rooms")
        wait_for(lambda: "shoal-r" not in ann.names("#docks"), "the listener to go")
        with listening(irc, cluster.directory):
            wait_for(lambda: "shoal-r" in ann.names("#docks"), "it to come back before LIST is allowed", patience_s=45)
