"""Serves the console's files and the OpenAPI description. They hold no data, so they need no token."""

from pathlib import Path

from aiohttp import web

from shoal.node.http.openapi import document
from shoal.node.http.web import json

FOLDER = Path(__file__).parents[1] / "console"
CONTENT_TYPES = {".html": "text/html", ".js": "text/javascript", ".css": "text/css", ".svg": "image/svg+xml"}
POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; base-uri 'none'; "
    "form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)
GUARDS = {"Content-Security-Policy": POLICY, "X-Content-Type-Options": "nosniff", "Cache-Control": "no-store"}

routes = web.RouteTableDef()


async def add_guards(_: web.Request, response: web.StreamResponse) -> None:
    """For every answer, so that a browser neither runs nor keeps anything that users wrote."""
    for name, value in GUARDS.items():
        response.headers.setdefault(name, value)


@routes.get("/")
@routes.get(r"/console/{file:[a-z-]+\.(?:js|css|svg)}")
async def read_console(request: web.Request) -> web.StreamResponse:
    path = FOLDER / request.match_info.get("file", "index.html")
    if not path.is_file():
        raise web.HTTPNotFound
    headers = {"Content-Type": f"{CONTENT_TYPES[path.suffix]}; charset=utf-8", "Cache-Control": "no-cache"}
    return web.FileResponse(path, headers=headers)


@routes.get("/openapi.json")
async def read_description(_: web.Request) -> web.Response:
    return json(document())
