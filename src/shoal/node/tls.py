"""TLS contexts for a node. Only the cluster's own authority is trusted."""

import ssl

from shoal.node.config import Tls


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
