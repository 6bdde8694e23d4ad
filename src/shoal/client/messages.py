"""Reads many messages a page at a time, by the calls that the token's role may make. Each page can be asked again."""

import math
import warnings
from collections.abc import Awaitable, Callable, Iterator, Mapping
from functools import partial
from http import HTTPStatus
from typing import Any

import msgspec

from shoal.casework.case import CaseFile
from shoal.casework.made.answers import is_made
from shoal.client.cluster import Cluster, Refused
from shoal.client.queue import reach_of
from shoal.client.results import when_ready
from shoal.client.search import WAIT_S, asked_when_sealed
from shoal.runtime.terminal import counted
from shoal.search.answers import FoundMessage, SearchResult

Call = Callable[[Callable[[Cluster], Awaitable[Any]]], Any]
"""Does some work on the open cluster, and waits for it."""

PAGE, LISTED_AT_ONCE = 1_000, 100_000


def searched(call: Call, given: Mapping[str, object], allow_missing: bool) -> Iterator[FoundMessage]:
    """Newest first. The first page fixes the range, so that the messages which come meanwhile do not prolong it."""

    def page(**more: object) -> SearchResult:
        asked = {**given, "limit": PAGE, **more}
        found: SearchResult = call(lambda it: asked_when_sealed(it, "search", SearchResult, asked, allow_missing))
        return found

    try:
        found = page()
    except Refused as refusal:
        if refusal.status != HTTPStatus.FORBIDDEN:
            raise
        raise Refused(refusal.status, f"{refusal.reason}; an analyst may read the messages of a `group`", 0) from None
    for note in found.notes:
        warnings.warn(note, stacklevel=2)
    is_whole = all(given.get(each) is None for each in ("q", "user", "room", "tag"))
    if found.next and is_whole and call(lambda it: it.get("/v1/me", dict[str, str]))["role"] == "admin":
        yield from _listed(call, found, allow_missing)
        return
    yield from found.messages
    while found.next:
        yield from (found := page(to=found.end, before=found.next)).messages


def _listed(call: Call, whole: SearchResult, allow_missing: bool) -> Iterator[FoundMessage]:
    """An admin's listing is far cheaper than so many searches. A stretch that is too large for a node is halved."""
    start, end = max(whole.start, whole.timeline.start), whole.end
    length_s = math.ceil((end - start) * min(LISTED_AT_ONCE / whole.total, 1))

    async def listing(cluster: Cluster, since: float, until: float) -> bytes:
        params = {"from": str(since), "to": str(until), "allow_missing": str(allow_missing).lower()}
        ask = partial(cluster.request, "GET", "/v1/messages", params=params)
        return await when_ready(ask, HTTPStatus.CONFLICT, WAIT_S)

    while start < end:
        try:
            lines = call(partial(listing, since=(since := max(end - length_s, start)), until=end))
        except Refused as refusal:
            if refusal.status != HTTPStatus.BAD_REQUEST or length_s == 1:
                raise
            length_s //= 2
        else:
            messages = msgspec.json.Decoder(FoundMessage).decode_lines(lines)
            yield from sorted(messages, key=lambda each: -each.ts)
            end = since


def of_group(call: Call, group: str, version: int | None) -> Iterator[FoundMessage]:
    """Newest first. With no version, they are from where a verdict on the group would be given."""

    async def read(cluster: Cluster) -> CaseFile:
        if is_made(group):
            return await cluster.get("/v1/case", CaseFile, {"group": group})
        shown_in = version or (await reach_of(cluster, [group])).groups[0].version
        source = {"version": str(shown_in)} if shown_in else {"kept": "true"}
        return await cluster.get("/v1/case", CaseFile, {"group": group, **source})

    case: CaseFile = call(read)
    if case.messages is None:
        raise Refused(HTTPStatus.GONE, f"the messages of {group} have expired", 0)
    if case.messages_omitted:
        warnings.warn(f"the case of {group} leaves out {counted(case.messages_omitted, 'message')}", stacklevel=2)
    for it in reversed(case.messages):
        yield FoundMessage(it.user, it.id, it.ts, it.room, it.text, it.nick or "", it.name * (it.name != it.user))
