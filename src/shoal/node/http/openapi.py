"""The OpenAPI description, made from the shapes that the handlers use. Running this module prints it."""

import functools
import re
import sys
from collections.abc import Callable, Iterator
from typing import Any

import msgspec

from shoal.node.http.operations import OPERATIONS, Operation

Json = dict[str, Any]

_SCHEMAS = "#/components/schemas/"
_PATH_PARAMETERS = {
    "version": "A version's number, or `latest`, or `long` for the newest long result",
    "group": "A group's id",
    "made": "The id that a preview has given",
    "name": "A node's name",
    "token": "A token's name",
    "webhook": "A webhook's id",
    "rule": "A benign rule's id",
    "watch": "A watch's id",
    "digest": "A sealed object's digest",
    "file": "A file's name",
}
_ERRORS = {
    400: "The request is not what this call takes",
    401: "There is no valid token",
    403: "The token's role may not make this call",
    404: "There is no such thing",
    408: "The body stopped arriving",
    409: "A window is open or missing (see `Retry-After`), somebody ruled since `seen`, or the change cannot be made",
    410: "The messages are no longer retained",
    412: "The answer would no longer have the `fingerprint` that was asked for",
    413: "The body is too large",
    415: "The body's `Content-Encoding` is neither `identity` nor `gzip`",
    422: "Every line is rejected, and the body has a receipt's fields too; or the range cannot be analysed",
    503: "This node cannot answer now, or the outcome is unknown. It is safe to send the call again, to any node",
}


class Error(msgspec.Struct):
    error: str


@functools.cache
def document() -> Json:
    used = [shape for each in OPERATIONS for shape in (each.body, each.answer) if shape is not None]
    shapes = list(dict.fromkeys([Error, *(shape for shape in used if not isinstance(shape, str))]))
    references, schemas = msgspec.json.schema_components(shapes, ref_template=_SCHEMAS + "{name}")

    def content(shape: Any) -> Json:
        if isinstance(shape, str):
            return {shape: {}}
        return {"application/json": {"schema": references[shapes.index(shape)]}}

    paths: Json = {}
    for each in OPERATIONS:
        paths.setdefault(each.path, {})[each.method.lower()] = _operation(each, content)
    return {
        "openapi": "3.1.0",
        "info": {
            "title": "Shoal",
            "version": "1",
            "description": "Every node answers every call. Times are epoch seconds. Any call is safe to repeat.",
        },
        "paths": paths,
        "components": {
            "schemas": schemas,
            "responses": {
                str(code): {"description": text, "content": content(Error)} for code, text in _ERRORS.items()
            },
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _operation(each: Operation, content: Callable[[Any], Json]) -> Json:
    parameters = list(_parameters(each))
    answers: Json = content(each.answer) | {kind: {} for kind in each.also_answers}
    return {
        "operationId": each.id,
        "summary": each.summary,
        "security": [{"token": [role]} for role in each.roles],
        **({"parameters": parameters} if parameters else {}),
        **({"requestBody": {"required": True, "content": content(each.body)}} if each.body else {}),
        "responses": {"200": {"description": "Done", "content": answers}}
        | {str(code): {"$ref": f"#/components/responses/{code}"} for code in sorted(_errors(each))},
    }


def _errors(each: Operation) -> set[int]:
    errors = set(each.errors)
    if each.roles:
        errors |= {401, 403, 503}
    if each.query:
        errors.add(400)
    if each.body:
        errors |= {400, 408, 413, 415}
    return errors


def _parameters(each: Operation) -> Iterator[Json]:
    for name in re.findall(r"{(\w+)}", each.path):
        meaning = _PATH_PARAMETERS[name]
        yield {"name": name, "in": "path", "required": True, "description": meaning, "schema": {"type": "string"}}
    if each.query:
        (shape,) = msgspec.json.schema_components([each.query])[1].values()
        for name, schema in shape["properties"].items():
            given = schema.get("anyOf", [schema])[0]  # a parameter is never null, only absent
            yield {"name": name, "in": "query", "required": name in shape["required"], "schema": given}


if __name__ == "__main__":
    sys.stdout.buffer.write(msgspec.json.format(msgspec.json.encode(document()), indent=1) + b"\n")
