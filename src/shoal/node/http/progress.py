"""Shows a caller who asks for it how far a long query has come. That also keeps an idle connection from being cut."""

import asyncio

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from shoal.node.http.web import errors_as_json, write
from shoal.refresh.progress import PROGRESS_HEADER, WATCHER, ProgressLine, QueryProgress

EVERY_S = 0.5


@web.middleware
async def showing_progress(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Only for reads, since a change must be audited with its true status. Without a long query, nothing differs."""
    if PROGRESS_HEADER not in request.headers or not (request.method == "GET" or request.path == "/v1/queries"):
        return await handler(request)
    latest, first = list[QueryProgress](), asyncio.get_running_loop().create_future()

    def note(progress: QueryProgress) -> None:
        latest[:] = [progress]
        if not first.done():
            first.set_result(None)

    async def answer() -> web.StreamResponse:
        WATCHER.set(note)
        return await errors_as_json(request, handler)

    answering = asyncio.ensure_future(answer())
    try:
        await asyncio.wait([answering, first], return_when=asyncio.FIRST_COMPLETED)
        return await (_streamed(request, latest, answering) if latest else answering)
    finally:
        answering.cancel()


async def _streamed(
    request: web.Request, latest: list[QueryProgress], answering: asyncio.Future[web.StreamResponse]
) -> web.StreamResponse:
    stream = web.StreamResponse(headers={"Content-Type": "application/jsonl", PROGRESS_HEADER: "1"})
    await stream.prepare(request)
    while not answering.done():
        await write(request, stream, msgspec.json.encode(ProgressLine(latest[0])) + b"\n")
        await asyncio.wait([answering], timeout=EVERY_S)
    answer = answering.result()
    assert isinstance(answer, web.Response)
    assert isinstance(answer.body, bytes)
    last = ProgressLine(status=answer.status, headers={str(name): value for name, value in answer.headers.items()})
    await write(request, stream, msgspec.json.encode(last) + b"\n" + answer.body)
    return stream
