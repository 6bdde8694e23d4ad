"""A listener that was given a plain port, and a server that asks for TLS."""

import asyncio
import contextlib
import ipaddress
import ssl
from datetime import UTC, datetime, timedelta

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from shoal.client.feeds.irc import listener
from shoal.client.feeds.irc.listener import IrcServer, Listener
from shoal.client.feeds.irc.session import Login
from shoal.client.feeds.spool import Spool


@pytest.fixture
def certificate(tmp_path):
    key, name, now = ec.generate_private_key(ec.SECP256R1()), x509.Name.from_rfc4514_string("CN=irc"), datetime.now(UTC)
    host = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))])
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now - timedelta(1), now + timedelta(1))
    pem, form = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    public = builder.add_extension(host, critical=False).sign(key, hashes.SHA256()).public_bytes(pem)
    (path := tmp_path / "irc.pem").write_bytes(public + key.private_bytes(pem, form, serialization.NoEncryption()))
    return path


@contextlib.asynccontextmanager
async def server(certificate, duration):
    """Its plain port, and a queue of what each connection sent. It hangs up on a secure one at its password."""
    (context := ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)).load_cert_chain(certificate)
    connections = asyncio.Queue()

    async def serve(reader, writer):
        is_secure, commands = bool(writer.get_extra_info("ssl_object")), []
        policy = f"duration={duration}" if is_secure else f"port={secure.sockets[0].getsockname()[1]}"
        with contextlib.closing(writer):
            writer.write(f":s CAP * LS :message-tags sts={policy}\r\n".encode())
            while "REQ" not in commands and (line := await reader.readline()):
                commands += line.decode().split()[:2]
        connections.put_nowait((is_secure, "secret" in commands))

    async with (
        await asyncio.start_server(serve, "127.0.0.1", ssl=context) as secure,
        await asyncio.start_server(serve, "127.0.0.1") as plain,
    ):
        yield IrcServer(*plain.sockets[0].getsockname()), connections


@contextlib.asynccontextmanager
async def listening(address, folder):
    with Spool.open(folder) as spool:
        task = asyncio.create_task((running := Listener(address, Login("me", "secret"), "r", [], spool)).run())
        try:
            yield running
        finally:
            task.cancel()
            await asyncio.wait([task])


@pytest.mark.parametrize("duration", [0, 3600])
async def test_the_password_goes_only_by_tls_and_the_demand_is_kept(tmp_path, certificate, monkeypatch, duration):
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate))
    monkeypatch.setattr(listener, "FIRST_RETRY_S", 3600)
    async with server(certificate, duration) as (address, connections):
        async with listening(address, tmp_path / "spool"):
            assert {await connections.get(), await connections.get()} == {(False, False), (True, True)}
        async with listening(address, tmp_path / "spool"):
            expected = {(True, True)} if duration else {(False, False), (True, True)}
            assert {await connections.get() for _ in expected} == expected
        assert connections.empty()


async def test_a_certificate_that_is_not_trusted_gets_no_password_on_either_port(tmp_path, certificate, monkeypatch):
    monkeypatch.setattr(listener, "FIRST_RETRY_S", 0)
    async with server(certificate, 3600) as (address, connections), listening(address, tmp_path / "spool") as running:
        assert [await connections.get() for _ in range(3)] == [(False, False)] * 3
        assert "certificate verify failed" in running.trouble
