"""Asks for a search, a conversation or an account."""

from collections.abc import Iterable, Mapping
from functools import partial
from http import HTTPStatus
from typing import TypeVar

import msgspec

from shoal.client.cluster import Cluster
from shoal.client.results import when_ready
from shoal.records.typed_terms import QUOTES

T = TypeVar("T")

WAIT_S = 10  # for a window that has just closed, or whose node has just failed


def typed(terms: Iterable[str]) -> str:
    """The terms as one would type them in the console. One with spaces is a phrase, unless it has quotes of its own."""
    return " ".join(f'"{each}"' if each.split()[1:] and set(QUOTES).isdisjoint(each) else each for each in terms)


async def asked_when_sealed(
    cluster: Cluster, call: str, shape: type[T], given: Mapping[str, object], allow_missing: bool
) -> T:
    params = {name: str(value) for name, value in given.items() if value is not None}
    ask = partial(
        cluster.request, "GET", f"/v1/{call}", params=params | ({"allow_missing": "true"} if allow_missing else {})
    )
    return msgspec.json.decode(await when_ready(ask, HTTPStatus.CONFLICT, WAIT_S), type=shape)
