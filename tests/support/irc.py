"""InspIRCd servers on loopback, and scripted users."""

import contextlib
import os
import shutil
import socket
import subprocess
import threading

import pytest

from shoal.client.feeds.irc.wire import line_from
from shoal.deploy.local.ports import Ports
from tests.support.cluster import wait_for

MODULES = "cap ircv3 ircv3_ctctags ircv3_msgid ircv3_servertime ircv3_accounttag ircv3_batch uhnames spanningtree"
CONFIG = """
<server name="{name}.test" description="test" network="Test" id="{number}AA">
<bind address="127.0.0.1" port="{port}" type="clients">
<bind address="127.0.0.1" port="{link_port}" type="servers">
<connect allow="*" localmax="999" globalmax="999" maxchans="99" threshold="99999" commandrate="9999999" fakelag="no"
    recvq="1M" hardsendq="16M" resolvehostnames="no" useident="no" timeout="120" pingfreq="600">
<class name="all" commands="*" privs="*"><type name="Admin" classes="all">
<oper name="admin" password="secret" host="*@*" type="Admin">
<link name="{other}.test" ipaddr="127.0.0.1" port="{other_port}" sendpass="link" recvpass="link">
<dns server="127.0.0.1"><pid file="{folder}/{name}.pid"><path datadir="{folder}" logdir="{folder}">
<performance clonesonconnect="no" timeskipwarn="1h"><options casemapping="rfc1459" serverpingfreq="10m">
"""


def inspircd():
    if found := shutil.which("inspircd", path=f"{os.environ['PATH']}:/usr/sbin"):
        return found
    assert not os.environ.get("CI"), "inspircd is not installed"
    return pytest.skip("inspircd is not installed")


class Network:
    """Two servers, "east" and "west", which start unlinked."""

    def __init__(self, stack, folder, modules, settings):
        self._stack, self._folder, self._processes = stack, folder, {}
        ports = stack.enter_context(Ports()).take_free(4)
        self.ports = {"east": ports[0], "west": ports[1]}
        for number, (name, other) in enumerate([("east", "west"), ("west", "east")]):
            links = {"link_port": ports[2 + number], "other_port": ports[3 - number]}
            config = CONFIG.format(name=name, other=other, number=number, port=ports[number], folder=folder, **links)
            config += settings + "".join(f'<module name="{each}">' for each in modules)
            (folder / f"{name}.conf").write_text(config)

    def start(self, name):
        argv = [inspircd(), "--nofork", "--runasroot", "--config", self._folder / f"{name}.conf"]
        process = self._processes[name] = subprocess.Popen(argv, stdout=subprocess.DEVNULL)
        self._stack.callback(self.stop, name)

        def accepts():
            assert process.poll() is None, "inspircd has ended"
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", self.ports[name])) == 0

        wait_for(accepts, f"{name} to start")

    def signal(self, name, number):
        self._processes[name].send_signal(number)

    def stop(self, name):
        self._processes[name].kill()
        self._processes[name].wait()

    def users(self, *specifications):
        """One for each (server, nick, ident). They register together, which takes a server up to a second."""
        users = [User(self.ports[server], nick, ident) for server, nick, ident in specifications]
        for user in users:
            self._stack.callback(user.close)
            user.expect("001")
        return users


@contextlib.contextmanager
def network(folder, without=(), more=(), settings=""):
    inspircd()
    with contextlib.ExitStack() as stack:
        yield Network(stack, folder, [each for each in MODULES.split() if each not in without] + [*more], settings)


class User:
    def __init__(self, port, nick, ident):
        self.nick, self.port = nick, port
        self._socket = socket.create_connection(("127.0.0.1", port))
        self._heard, self._arrival = [], threading.Condition()
        threading.Thread(target=self._read, daemon=True).start()
        self.send(f"NICK {nick}\r\nUSER {ident} 0 * :{ident}")

    def _read(self):
        with contextlib.suppress(OSError), self._socket.makefile("rb") as lines:
            for line in (line_from(each.rstrip(b"\n")) for each in lines):
                if line.command != "PRIVMSG":
                    with self._arrival:
                        self._heard.append(line)
                        self._arrival.notify()

    def close(self):
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)
        self._socket.close()

    def send(self, line):
        self._socket.sendall(f"{line}\r\n".encode(errors="surrogateescape"))

    def expect(self, command):
        """The lines heard, once one is this command."""
        with self._arrival:
            assert self._arrival.wait_for(lambda: any(each.command == command for each in self._heard), 120), command
            heard, self._heard = self._heard, []
        return heard

    def do(self, line):
        """Returns the server's answers once it has dealt with the line."""
        self.send(f"{line}\r\nPING done")
        return self.expect("PONG")

    def rename(self, nick):
        self.do(f"NICK {nick}")
        self.nick = nick

    def names(self, room):
        lines = [each for each in self.do(f"NAMES {room}") if each.command == "353"]
        return {name.lstrip("@+") for line in lines for name in line.params[3].split()}
