"""The calls that search messages, and show a conversation or an account. They need an investigator."""

import contextlib
import math
from collections.abc import AsyncIterator
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec.structs import replace

from shoal.node.http.auditing import note_speakers
from shoal.node.http.records import Epoch
from shoal.node.http.results import Range
from shoal.node.http.rooms import ROOMS
from shoal.node.http.web import Refusal, allow, json, read_parameters
from shoal.node.parts import Parts, parts_of
from shoal.records.facts import Tag
from shoal.records.readers.layout import PADDING
from shoal.records.typed_terms import phrases_in
from shoal.search.account import account
from shoal.search.conversation import MOST_AROUND, USUAL_AROUND, conversation
from shoal.search.leads import leads
from shoal.search.service import LONGEST_PAGE, USUAL_PAGE, SearchAsked
from shoal.search.tally import PagePlace
from shoal.search.typed import Meanings

MOST_KEYWORDS = 64

Name = Annotated[str, msgspec.Meta(min_length=1)]

routes = web.RouteTableDef()


class SearchParameters(msgspec.Struct, forbid_unknown_fields=True):
    """A message must have every word, link and site in `q`, and every phrase that is between quotes there.
    It must also have any `tag`, exactly.

    With `at`, `user` is the person whom a range that ends then calls so.
    """

    q: str = ""
    user: Name | None = None
    at: Epoch | None = None
    room: str | None = None
    tag: Tag | None = None
    start: Epoch | None = msgspec.field(name="from", default=None)
    end: Epoch | None = msgspec.field(name="to", default=None)
    limit: Annotated[int, msgspec.Meta(ge=1, le=LONGEST_PAGE)] = USUAL_PAGE
    before: str | None = None
    allow_missing: bool = False

    def asked(self) -> SearchAsked:
        if self.start is not None and self.end is not None:
            Range(self.start, self.end)
        phrases = tuple(phrases_in(self.q))
        if self.q.strip() and not 0 < sum(map(len, phrases)) <= MOST_KEYWORDS:
            raise Refusal(400, f"give from 1 to {MOST_KEYWORDS} words, links or sites; punctuation is not searched")
        wanted = self.start, self.end, self.allow_missing, self.limit, self._place()
        tag = self.tag and self.tag.strip(PADDING)
        return SearchAsked(phrases, self.room, frozenset(), *wanted, tag=tag, is_prompt=True)

    def _place(self) -> PagePlace:
        try:
            return PagePlace(math.inf) if self.before is None else PagePlace.parse(self.before)
        except ValueError:
            raise Refusal(400, "before must be the `next` of an earlier page") from None


class ConversationParameters(msgspec.Struct, forbid_unknown_fields=True):
    """It gives up to `around` messages on each side of the one with this `ts` and `id`, or of just that time."""

    room: str
    ts: Epoch
    id: str = ""
    around: Annotated[int, msgspec.Meta(ge=1, le=MOST_AROUND)] = USUAL_AROUND
    allow_missing: bool = False


class AccountParameters(msgspec.Struct, forbid_unknown_fields=True):
    """With `at`, it is the person whom a range that ends then calls so."""

    name: Name
    at: Epoch | None = None
    allow_missing: bool = False


@contextlib.asynccontextmanager
async def admitted(request: web.Request) -> AsyncIterator[Parts]:
    with request.app[ROOMS].searches.share() as take:
        take(1)
        async with request.app[ROOMS].searching:
            yield parts_of(request)


@routes.get("/v1/search")
@allow("investigator", "admin")
async def search_messages(request: web.Request) -> web.Response:
    given = read_parameters(request, SearchParameters)
    async with admitted(request) as parts:
        if (user := given.user) and given.at:
            user = (
                await parts.search.person_called(parts.casework.settings.as_shown(user), given.at, given.allow_missing)
            ).shown
        found = await Meanings(parts.search).result(given.asked(), user)
    note_speakers(request, (each.user for each in (*found.messages, found.first) if each))
    return json(found)


@routes.get("/v1/conversation")
@allow("investigator", "admin")
async def read_conversation(request: web.Request) -> web.Response:
    given = read_parameters(request, ConversationParameters)
    async with admitted(request) as parts:
        meanings, place = Meanings(parts.search), (given.ts, given.id, given.around, given.allow_missing)
        found = await conversation(parts.search, given.room, *place)
        if not found.messages and (room := await meanings.room(given.room)) != given.room:
            found = await conversation(parts.search, room, *place)
    note_speakers(request, (each.user for each in found.messages))
    return json(replace(found, notes=meanings.notes))


@routes.get("/v1/account")
@allow("investigator", "admin")
async def read_account(request: web.Request) -> web.Response:
    given = read_parameters(request, AccountParameters)
    async with admitted(request) as parts:
        return json(await account(parts.search, parts.casework, given.name, given.allow_missing, given.at))


@routes.get("/v1/account/leads")
@allow("investigator", "admin")
async def read_leads(request: web.Request) -> web.Response:
    given = read_parameters(request, AccountParameters)
    async with admitted(request) as parts:
        name = parts.casework.settings.as_shown(given.name)
        return json(await leads(parts.search, name, given.at, given.allow_missing))
