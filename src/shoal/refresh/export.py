"""Lists each counted message of a range once, a lane at a time."""

import asyncio
from collections.abc import AsyncIterator, Sequence

from msgspec.structs import replace

from shoal.analysis.findings import Question
from shoal.analysis.people import counted
from shoal.analysis.team import Team
from shoal.records.record import Alias, Message
from shoal.records.table import Table
from shoal.refresh.reading import Reader, Reading, Scope
from shoal.windows.keeper import Keeper
from shoal.windows.sealed import unpack
from shoal.windows.seals import Seal
from shoal.windows.tasks import together


async def survey(keeper: Keeper, reader: Reader, scope: Scope) -> list[Reading[Seal]]:
    """Every lane's aliases, and the seals of the windows that hold its messages, each shown to be readable."""

    async def readable(seal: Seal) -> Seal:
        await keeper.objects.locate(seal.digest, seal.holders, seal.lane)
        return seal

    return await together(reader.lane(lane, scope, readable) for lane in range(keeper.calendar.settings.lanes))


async def messages(keeper: Keeper, scope: Scope, lanes: Sequence[Reading[Seal]]) -> AsyncIterator[list[Message]]:
    """Only a name in an alias can have a copy in another lane, so only those wait until every lane has been read."""
    aliases = [alias for lane in lanes for alias in lane.aliases]
    aliased = {name for alias in aliases for name in (alias.user, alias.same_as)}
    question, life_s = Question(scope.start, scope.end), keeper.calendar.settings.alias_life_s
    waiting: list[Table] = []

    def count(tables: list[Table], known: list[Alias]) -> list[Message]:
        table = counted(tables, known, question, life_s, Team.solo()).table
        people = table.user.tolist()
        return [replace(table.message(row), user=table.names[person]) for row, person in enumerate(people)]

    def count_lane(blobs: list[bytes]) -> list[Message]:
        table = Table.of([record for blob in blobs for record in unpack(blob).messages])
        waits = [table.names[person] in aliased for person in table.user.tolist()]
        waiting.append(Table.of([table.record(row) for row, wait in enumerate(waits) if wait]))
        return count([table.take([row for row, wait in enumerate(waits) if not wait])], [])

    for lane in lanes:
        blobs = [await keeper.objects.fetch(seal.digest, seal.holders, seal.lane) for seal in lane.parts]
        yield await asyncio.to_thread(count_lane, blobs)
    yield await asyncio.to_thread(count, waiting, aliases)
