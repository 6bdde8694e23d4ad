"""TLS contexts for a node. Only the cluster's own authority is trusted, and only its own hosts.

Each founding and restore gives a cluster a random identity, which its hosts' certificates carry. That of a cluster from
before identities is empty, and so differs from every new one.
"""

import ipaddress
import ssl
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple

from cryptography import x509
from cryptography.x509.oid import NameOID
from yarl import URL

from shoal.access.revoked import serial_in
from shoal.node.config import Tls

CLUSTER_PREFIX = "Shoal cluster "


class Stranger(ssl.SSLError):
    """The other end is a host of another cluster."""


class Shown(NamedTuple):
    """A certificate that the other end has proved to be its own. `serial` is in hexadecimal."""

    serial: str
    hosts: frozenset[str]
    cluster: str = ""

    @classmethod
    def of(cls, certificate: dict[str, Any]) -> "Shown":
        """From `getpeercert`."""
        names = certificate.get("subjectAltName", ())
        hosts = (str(ipaddress.ip_address(name.strip())) if kind == "IP Address" else name for kind, name in names)
        subject = (pair for part in certificate.get("subject", ()) for pair in part)
        units = (value for kind, value in subject if kind == "organizationalUnitName")
        return cls(serial_in(certificate), frozenset(hosts), _cluster_in(units))

    def is_for(self, url: str) -> bool:
        return URL(url).raw_host in self.hosts


def serial_of(certificate: str | Path) -> str:
    return f"{x509.load_pem_x509_certificate(Path(certificate).read_bytes()).serial_number:x}"


def cluster_of(certificate: str | Path) -> str:
    subject = x509.load_pem_x509_certificate(Path(certificate).read_bytes()).subject
    return _cluster_in(str(each.value) for each in subject.get_attributes_for_oid(NameOID.ORGANIZATIONAL_UNIT_NAME))


def _cluster_in(units: Iterable[str]) -> str:
    return next((unit.removeprefix(CLUSTER_PREFIX) for unit in units if unit.startswith(CLUSTER_PREFIX)), "")


def server_context(tls: Tls) -> ssl.SSLContext:
    """Client certificates are optional: API clients share the port, and only the peer endpoint demands one."""
    context = _context(ssl.Purpose.CLIENT_AUTH, tls)
    context.verify_mode = ssl.CERT_OPTIONAL
    return context


def client_context(tls: Tls) -> ssl.SSLContext:
    """For calls to other nodes and to etcd. It checks the host's name and cluster, and shows a certificate."""
    context, own = _context(ssl.Purpose.SERVER_AUTH, tls), cluster_of(tls.cert)

    class Checked(ssl.SSLObject):
        def do_handshake(self) -> None:
            super().do_handshake()
            if (shown := self.getpeercert()) and (theirs := Shown.of(shown).cluster) != own:
                names = f"{theirs or 'one with no identity'}, and this host to {own or 'one with no identity'}"
                raise Stranger(ssl.SSL_ERROR_SSL, f"it belongs to another cluster, {names}")

    context.sslobject_class = Checked
    return context


def _context(purpose: ssl.Purpose, tls: Tls) -> ssl.SSLContext:
    context = ssl.create_default_context(purpose, cafile=tls.ca)
    context.load_cert_chain(tls.cert, tls.key)
    return context
