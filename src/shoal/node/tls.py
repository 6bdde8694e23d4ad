"""TLS contexts for a node. Only the cluster's own authority is trusted."""

import ipaddress
import ssl
from pathlib import Path
from typing import Any, NamedTuple

from cryptography import x509
from yarl import URL

from shoal.access.revoked import serial_in
from shoal.node.config import Tls


class Shown(NamedTuple):
    """A certificate that the other end has proved to be its own. `serial` is in hexadecimal."""

    serial: str
    hosts: frozenset[str]

    @classmethod
    def of(cls, certificate: dict[str, Any]) -> "Shown":
        """From `getpeercert`."""
        names = certificate.get("subjectAltName", ())
        hosts = (str(ipaddress.ip_address(name.strip())) if kind == "IP Address" else name for kind, name in names)
        return cls(serial_in(certificate), frozenset(hosts))

    def is_for(self, url: str) -> bool:
        return URL(url).raw_host in self.hosts


def serial_of(certificate: str | Path) -> str:
    return f"{x509.load_pem_x509_certificate(Path(certificate).read_bytes()).serial_number:x}"


def server_context(tls: Tls) -> ssl.SSLContext:
    """Client certificates are optional: API clients share the port, and only the peer endpoint demands one."""
    context = _context(ssl.Purpose.CLIENT_AUTH, tls)
    context.verify_mode = ssl.CERT_OPTIONAL
    return context


def client_context(tls: Tls) -> ssl.SSLContext:
    """For calls to other nodes and to etcd. It checks the host's name, and presents this node's certificate."""
    return _context(ssl.Purpose.SERVER_AUTH, tls)


def _context(purpose: ssl.Purpose, tls: Tls) -> ssl.SSLContext:
    context = ssl.create_default_context(purpose, cafile=tls.ca)
    context.load_cert_chain(tls.cert, tls.key)
    return context
