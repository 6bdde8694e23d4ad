"""Hosts as an operator writes them: `host[:port]`, then a zone after a comma or a space."""

import ipaddress
import re
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import msgspec
from yarl import URL

from shoal.runtime.errors import CommandError

HOST = re.compile(
    r"(?:\[(?P<v6>[0-9a-f]*:[0-9a-f:.]+)\]|(?P<name>[a-z0-9][a-z0-9_.-]{0,239}))(?::(?P<port>[0-9]{1,5}))?"
    r"(?:[,\s]\s*(?P<zone>[\w.-]+))?",
    re.IGNORECASE | re.ASCII,
)
LABEL = re.compile(r"[a-z0-9_-]{1,63}")
NODE_PORT = 7400
LAST_PORT = 65_535


class Host(msgspec.Struct, frozen=True):
    """`port` is None where the operator gave none."""

    address: str
    port: int | None = None
    zone: str = ""

    def url(self, port: int | None = None) -> str:
        return str(URL.build(scheme="https", host=self.address, port=port or self.port or NODE_PORT))

    @property
    def folder(self) -> str:
        address = self.address.replace(":", "-")  # scp reads a colon as the end of a host's name
        return address if self.port in (None, NODE_PORT) else f"{address}_{self.port}"

    @property
    def listen(self) -> str:
        """Every interface, since a host's own may not carry the address that others use. Loopback stays loopback."""
        try:
            address = ipaddress.ip_address("127.0.0.1" if self.address == "localhost" else self.address)
        except ValueError:
            return "0.0.0.0"
        return str(address) if address.is_loopback else {4: "0.0.0.0", 6: "::"}[address.version]


def parse_host(text: str) -> Host:
    match = HOST.fullmatch(text.strip())
    try:
        if not match:
            raise ValueError("write host[:port][,zone], with an IPv6 address in brackets")
        port = None if match["port"] is None else int(match["port"])
        if port is not None and not 0 < port <= LAST_PORT:
            raise ValueError(f"a port is from 1 to {LAST_PORT}")
        return Host(_address((match["v6"] or match["name"]).lower()), port, match["zone"] or "")
    except ValueError as error:
        raise CommandError(f"{text!r} is not a host: {error}") from None


def read_hosts(path: Path) -> list[Host]:
    """One a line. `#` starts a comment."""
    hosts = []
    for number, line in enumerate(path.read_text(encoding="utf-8-sig", errors="replace").splitlines(), 1):
        if text := line.partition("#")[0].strip():
            try:
                hosts.append(parse_host(text))
            except CommandError as error:
                raise CommandError(f"{path}, line {number}: {error}") from None
    return hosts


def require_distinct(hosts: Sequence[Host]) -> None:
    folder, count = Counter(host.folder for host in hosts).most_common(1)[0]
    if count > 1:
        raise CommandError(f"{folder} is listed {count} times")


def _address(text: str) -> str:
    if ":" in text or text.replace(".", "").isdecimal():
        if (address := ipaddress.ip_address(text)).is_unspecified:
            raise ValueError("other machines cannot reach that address")
        return str(address)
    name = text.removesuffix(".")
    if not all(LABEL.fullmatch(label) for label in name.split(".")):
        raise ValueError("each part of a name has 1 to 63 characters")
    return name
