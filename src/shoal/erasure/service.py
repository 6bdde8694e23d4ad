"""One node's part in erasing, wired together."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

from shoal.access.audit import Audit
from shoal.access.audit_parts import PARTS
from shoal.casework.service import Casework
from shoal.erasure.answer import ErasedPerson
from shoal.erasure.contents import predates
from shoal.erasure.debts import keep_collecting, read_debts
from shoal.erasure.finding import Finder, InDoubt, Request, Subject
from shoal.erasure.following import CLEARED_FILE, ErasureFollower
from shoal.erasure.keyring import Keyring
from shoal.erasure.late_names import LateNames
from shoal.erasure.leftovers import LeftoverSearch
from shoal.erasure.rewriting import Rewriter
from shoal.erasure.room import ErasureRoom
from shoal.erasure.steps import Steps
from shoal.erasure.suspects import Suspects
from shoal.erasure.withdrawn import keep_withdrawn_file
from shoal.ledger.calls import MOST_BYTES
from shoal.refresh.service import Refresher
from shoal.runtime.duties import Duties
from shoal.runtime.network import Handlers, RetryLater
from shoal.runtime.tasks import Once, keep_trying, or_none, spawn
from shoal.windows.erasures import STEPS, Erased, Erasure, due_step, number_at
from shoal.windows.keeper import Keeper
from shoal.windows.store.disk import Store

ANSWER_WITHIN_S = 120.0
LONGEST_PAUSE_S = 60.0
MOST_ENTRY_BYTES = MOST_BYTES * 2 // 3  # it is written with the calendar, and is hardly larger once it is sealed


class CannotErase(Exception):
    pass


class Eraser:
    def __init__(
        self,
        keeper: Keeper,
        store: Store,
        refresher: Refresher,
        casework: Casework,
        audit: Audit,
        keyring: Keyring,
        folder: Path,
    ) -> None:
        name, calendar, ledger, network = keeper.name, keeper.calendar, keeper.ledger, keeper.network
        self._keeper, self._calendar, self._store, self._audit = keeper, calendar, store, audit
        self._refresher, self._casework, self.keyring = refresher, casework, keyring
        self._keep_withdrawn_file = partial(keep_withdrawn_file, name, calendar, ledger, folder)
        self._finder = Finder(calendar, casework, refresher.archive, ledger)
        keeper.intake.under_late_names = LateNames(calendar, ledger, self._finder.new_survey).among
        self._leftovers = LeftoverSearch(calendar, ledger, self._finder.new_survey)
        self._beginning = Once[Request, Subject | CannotErase]()
        self._steps = Steps(name, calendar, ledger, network, refresher.archive, self._rewrite_ledger, self._find_again)
        self.follower = ErasureFollower(
            name, calendar, network, folder / CLEARED_FILE, self._clear_memory, self._clear_disk
        )
        stored = keeper.objects, keeper.seals, keeper.sealer, keeper.storage.catalogs
        room = ErasureRoom(keeper, store, self._clear_memory, self._steps.outlast_lead)
        work = Suspects(calendar, refresher), room, refresher.pool, lambda: keeper.load.is_refreshing
        rewriter = Rewriter(calendar, ledger, *stored, *work)
        self.handlers: Handlers = rewriter.handlers | room.handlers | self.follower.handlers | keyring.handlers

    def duties(self) -> Duties:
        return {
            "take an erasure's steps": self._take_steps,
            "follow erasures": self.follower.keep_memory_clear,
            "erase its disk": self.follower.keep_disk_clear,
            "look for what an erasure has missed": self._look_for_leftovers,
            "erase from objects that have come back": partial(keep_collecting, self._keeper, self._may_begin_one),
            "note what has been withdrawn": self._keep_withdrawn_file,
            "keep the ledger's key": self.keyring.run,
        }

    def _may_begin_one(self) -> bool:
        """Those that a restore has brought along have the next numbers."""
        due = self.follower.due_step
        return self._steps.is_ours and due is not None and self._calendar.page.erasure_step >= due

    async def _take_steps(self) -> None:
        self.follower.due_step = step = await due_step(self._keeper.ledger)
        await self._steps.run(step)

    async def _look_for_leftovers(self) -> None:
        async def look() -> None:
            if self._steps.is_ours and not self._calendar.page.is_erasing:
                await self._leftovers.look()

        while True:
            seen = self._calendar.changed.count
            await keep_trying(look, "look for what an erasure has missed", LONGEST_PAUSE_S)
            await self._calendar.changed.after(seen)

    async def erase(self, name: str, at: float | None, on_begun: Callable[[int], Awaitable[None]]) -> ErasedPerson:
        """Raises RetryLater if it takes long. It goes on all the same, and asking again waits for it."""

        async def begin() -> Subject | CannotErase:
            if isinstance(found := await self._beginning.run(asked, partial(self._begin, asked)), Subject):
                await on_begun(found.erasure.number)
            return found

        asked = Request.of(self._calendar.settings.as_shown(name), at)
        try:
            async with asyncio.timeout(ANSWER_WITHIN_S):
                if isinstance(found := await asyncio.shield(spawn(begin())), CannotErase):
                    raise found
                away = await self._until_ended((erasure := found.erasure).number)
        except TimeoutError:
            raise RetryLater(
                "the erasure is still under way; ask again to wait for it, and see `shoal status`"
            ) from None
        if left := await self._finder.what_is_left(found):
            raise CannotErase(f"erasure {erasure.number} has left {left}; erase them again")
        for entry, debts in (await read_debts(self._keeper.ledger)).items():
            if entry.startswith(PARTS) and any(each.erasure.number == erasure.number for each in debts):
                raise CannotErase(
                    f"erasure {erasure.number} has ended, but a part of the audit log ({entry}) cannot be read, "
                    "and may name the person; the cluster takes them out of it if it comes back"
                )
        counts = erasure.messages, len(erasure.names), len(erasure.shared)
        others = found.spared, found.nicks_unlisted, found.still_listed
        return ErasedPerson(erasure.number, erasure.until, *counts, away, *others, *await self._orders_with(erasure))

    async def _orders_with(self, erasure: Erasure) -> tuple[list[str], list[str]]:
        """The ids of those that it has ended, and of the others that have one of its words."""
        books, erased = (self._casework.rules.book, self._casework.watches.book), Erased([erasure])
        orders = [each for book in books for each in await book.read()]
        ended = [each.id for each in orders if each.erasure == erasure.number]
        return ended, [each.id for each in orders if each.id not in ended and any(map(erased.words_in, each.all_words))]

    async def purge_ledger(self) -> None:
        await self._steps.purge()

    async def _begin(self, asked: Request) -> Subject | CannotErase:
        """Erasures take turns, since each is worked out from what the last has left.

        It runs in the background, where a refusal that was raised would count as a fault of the node.
        """
        ended = (await self._calendar.refresh()).erasure_step // STEPS
        while True:
            page = await self._calendar.refresh()
            erasure = self._finder.earlier_erasure(asked, ended)
            if erasure and (erasure.number > ended or not await self._finder.has_spoken_since(asked, erasure)):
                return Subject(erasure, {asked.name})
            last = number_at(page.erasure_step)
            await self._until_ended(last)
            try:
                found = await self._finder.find(asked, last + 1, self._keeper.liveness.now())
            except InDoubt as doubt:
                return CannotErase(doubt)
            if len(found.erasure.encoded) > MOST_ENTRY_BYTES:
                return CannotErase(f"nothing was erased: {len(found.names):,} names are too many for one erasure")
            await self._steps.require_readable(found.erasure)
            if await self._calendar.begin_erasure(found.erasure):
                return found

    async def _find_again(self, erasure: Erasure) -> Erasure:
        wider = await self._finder.find_again(erasure)
        return wider if len(wider.encoded) <= MOST_ENTRY_BYTES else erasure

    async def _until_ended(self, number: int) -> list[str]:
        last_step = STEPS * number
        while self._calendar.page.erasure_step < last_step:
            await self._calendar.changed.after(self._calendar.changed.count)
        return await self._steps.until_followed(last_step) if last_step else []

    async def _rewrite_ledger(self, erased: Erased) -> None:
        await self._refresher.archive.long.fence()
        await self._casework.erase(erased)
        await self._refresher.archive.ruled.erase(erased)
        await self._refresher.filing.erase(erased)
        await self._audit.erase(erased)

    async def _clear_memory(self) -> None:
        seals, refresher = self._keeper.seals, self._refresher
        await seals.reread()
        sealed = {copy.digest for seal in seals.known.values() for copy in seal.copies}
        refresher.tables.forget_all_but(sealed)
        refresher.residences.dismiss_all()
        refresher.reader.aliases.forget_all_but(sealed)
        refresher.twins.forget_all_but(sealed)
        refresher.archive.forget()
        self._keeper.sealer.sealed.fire()  # the tables that went are made again now, and not in the next refresh
        self._casework.forget(self._store.copies())
        self._audit.count_repeats()
        await self._audit.flush()

    async def _drop_unpublished(self, erased: Erased) -> None:
        """A result that still has them is from a lead that has been replaced, and will never be published."""
        archive = self._refresher.archive
        newest = {"result": (await archive.fresh_head()).version, "long": (await archive.long.fresh_head()).version}
        for copy in list(self._store.copies().values()):
            if copy.serial > newest.get(copy.kind, copy.serial):
                blob = await or_none(self._keeper.objects.read(copy.digest))
                is_theirs = blob is not None and await asyncio.to_thread(partial(predates, blob, erased))
                if is_theirs:
                    await self._store.remove(copy.digest)

    async def _clear_disk(self, erased: Erased) -> None:
        # An erasure may be narrowed meanwhile, and a record that it then spares be appended.
        await self._store.rewrite_batches(lambda batch: self._calendar.erased.from_batch(batch))
        await self._keeper.objects.finish_outdated_writes()
        await self._drop_unpublished(erased)
        await self.keyring.refresh()  # without the key, the cases would be passed over
        self._casework.catalog.expect(await self._casework.cases.last_number())  # or the newest would be passed over
        await self._keeper.storage.drop_replaced()
        await self._keeper.derived.drop_stale()
        self._casework.forget(self._store.copies())
        for erasure in erased.each:
            await self._casework.sightings.erase(erasure.sightings)
        if await self._audit.erase(erased, only_own=True):  # it was cut off, and wrote them before it knew
            await self._keeper.ledger.drop_history()
        await self.keyring.destroy_obsolete()
