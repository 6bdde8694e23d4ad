"""What is sent to a receiver on a real socket, and what is made of its answer."""

import asyncio
import contextlib
import re
import ssl
import time

import pytest
import uvloop

from shoal.casework.events import posting
from shoal.casework.events.receiver import post
from shoal.casework.events.webhook import NewWebhook, Webhook
from shoal.deploy.certificates import FILES, Authority

DISCORD = "/api/webhooks/1/token"


async def called(answer, path="/", format="json", user="", *, hangs_up=False, tls=None):
    """The call's failure if any, and the head of its request."""
    heads = []

    async def serve(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            heads.append((await reader.readuntil(b"\r\n\r\n{}")).decode())
            writer.write(answer.encode())
            await (writer.drain() if hangs_up else reader.read())

    async with await asyncio.start_server(serve, "127.0.0.1", 0, ssl=tls) as server:
        url = f"http{'s' * bool(tls)}://{user}127.0.0.1:{server.sockets[0].getsockname()[1]}{path}"
        return await post(url, format, {}, b"{}"), "".join(heads)


@pytest.mark.parametrize("hangs_up", [False, True])
@pytest.mark.parametrize(
    "answer",
    [
        "HTTP/1.1 204 No Content\r\n\r\nok",
        "HTTP/1.1 204 No Content\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
        pytest.param(f"HTTP/1.1 200 OK\r\nPolicy: {'a' * 400_000}\r\n\r\n", id="a long header"),
        "HTTP/1.1 200 OK\r\nContent-Length: 1\r\nContent-Length: 1\r\n\r\nokay",
        "HTTP/1.1 200 OK\r\nContent-Encoding: br\r\nContent-Length: 2\r\n\r\nok",
        "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Hints\r\nLink: x\r\n\r\nHTTP/1.1 202 Accepted\r\n\r\n",
        "HTTP/1.0 200\n",
    ],
)
async def test_a_call_is_taken_once_its_status_is_2xx(answer, hangs_up):
    assert (await called(answer, hangs_up=hangs_up))[0] is None


@pytest.mark.parametrize(
    ("answer", "trouble"),
    [
        ("", "hung up"),
        ("200 OK\r\n\r\n", "not HTTP"),
        ("HTTP/1.1 2000 OK\r\n\r\n", "not HTTP"),
        ("HTTP/1.1 100 Continue\r\n\r\n", "hung up"),
        ("HTTP/1.1 302 Found\r\nLocation: /\r\n\r\n", "answered 302"),
        ("HTTP/1.1 500 Oops\r\n\r\nHTTP/1.1 200 OK\r\n\r\n", "answered 500"),
    ],
)
async def test_no_other_answer_takes_it(answer, trouble):
    assert trouble in (await called(answer, hangs_up=True))[0].trouble


@pytest.mark.parametrize(
    ("given", "format", "sent"),
    [
        (
            "/a%2fb/../%7E?sp=%2Ftriggers%2Fmanual&sig=a+b%3D#x",
            "json",
            "/a%2fb/../%7E?sp=%2Ftriggers%2Fmanual&sig=a+b%3D",
        ),
        ("?room=é", "slack", "/?room=%C3%A9"),
        (DISCORD, "discord", f"{DISCORD}?wait=true"),
        (f"{DISCORD}?wait=false&thread_id=7", "discord", f"{DISCORD}?thread_id=7&wait=true"),
    ],
)
async def test_a_url_is_sent_as_given_but_discord_must_confirm(given, format, sent):
    _, head = await called("HTTP/1.1 200 OK\r\n\r\n", given, format, "ann:p%40ss@")
    assert head.startswith(f"POST {sent} HTTP/1.1\r\n") and "\r\nAuthorization: Basic YW5uOnBAc3M=\r\n" in head
    assert re.search(r"\r\nHost: 127.0.0.1:\d+\r\n", head)


@pytest.mark.parametrize(
    ("path", "format", "headers", "pause_s"),
    [
        (DISCORD, "discord", "Retry-After: 1900\r\nX-RateLimit-Reset-After: 2", 2),
        (DISCORD, "discord", "Retry-After: 43000\r\nX-RateLimit-Reset-After: 2", 43),
        (f"{DISCORD}/slack", "slack", "Retry-After: 3000\r\nVia: 1.1 google", 3),
        (DISCORD, "discord", "Retry-After: 3000", 3000),
        ("/api/v10/webhooks/1/token", "discord", "Retry-After: 43\r\nX-RateLimit-Reset-After: 2", 43),
        (DISCORD, "json", "Retry-After: 1900\r\nX-RateLimit-Reset-After: 2", 1900),
    ],
)
async def test_a_pause_is_in_the_receivers_unit(path, format, headers, pause_s):
    failure, _ = await called(f"HTTP/1.1 429 Slow\r\n{headers}\r\n\r\n", path, format)
    assert failure.retry_after_s == pytest.approx(pause_s)


@pytest.mark.parametrize(("host", "is_trusted"), [("127.0.0.1", True), ("127.0.0.1", False), ("other.example", True)])
def test_only_a_trusted_certificate_for_the_host_gets_a_call(host, is_trusted, tmp_path, monkeypatch):
    Authority.create().issue(tmp_path, host)
    (tls := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(tmp_path / FILES.cert, tmp_path / FILES.key)
    monkeypatch.setattr(posting, "_tls", posting._tls.__wrapped__)
    if is_trusted:
        monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / FILES.ca))
    failure, head = uvloop.run(called("HTTP/1.1 200 OK\r\n\r\n", tls=tls))
    if is_trusted and host == "127.0.0.1":
        assert failure is None and head
    else:
        assert "certificate verify failed" in failure.trouble and not head


def test_a_pause_ends_when_the_url_is_added_again():
    paused = Webhook(id="1", url=f"http://127.0.0.1{DISCORD}", by="", through=0, paused_until=time.time() + 1800)
    assert paused.changed_by(NewWebhook(paused.url)).paused_until is None


@pytest.mark.parametrize("status", [400, 401, 404, 410, 429, 500])
@pytest.mark.parametrize("format", ["json", "slack", "discord"])
async def test_only_a_chat_service_can_say_that_its_webhook_is_gone(format, status):
    failure, _ = await called(f"HTTP/1.1 {status} No\r\n\r\n", DISCORD, format)
    assert failure.is_gone == (format != "json" and status in (401, 404, 410))
