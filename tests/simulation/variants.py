"""Tempting changes that lose data. Each patches the real code, and the simulator must catch it."""

from functools import partial
from unittest.mock import patch

import msgspec

from shoal.native.blobs import split, unlisted
from shoal.records.lifetime import Lifetime
from shoal.records.marks import unmarked
from shoal.records.record import encode
from shoal.refresh.lead import retention, review
from shoal.windows import outages, retuning
from shoal.windows.calendar import Page
from shoal.windows.save.crew import CrewMember
from shoal.windows.seal.contents import unpack
from shoal.windows.seal.sealer import Sealer
from shoal.windows.seal.seals import Seals
from shoal.windows.settings import Settings
from shoal.windows.store.objects import Objects
from shoal.windows.store.packs import PACKED_KINDS
from tests.simulation.history import as_sent

_append, _put = CrewMember.append, Objects._put


async def _confirm_in_no_epoch(self, call):
    return None if await _append(self, call) is None else 0


def _vouch_once_closed(self, slot):
    return not self._page_at_start.was_opened(slot) or slot <= self._page_at_start.closed


async def _put_in_place(self, call):
    has_all = await _put(self, call)
    places = {copy[:3]: copy for copy, _ in call.objects}
    for held in list(self._disk.copies().values()):
        if held.kind in PACKED_KINDS and places.get(held[:3], held) != held:
            await self._disk.remove(held.digest)
    return has_all


async def _confirm_what_is_held(self, call):
    """Batches alone would be harmless, since a seal has whatever two members' batches do. A rival's object is not."""
    if (epoch := await _append(self, call)) is not None:
        return epoch
    held = {record for batch in (await self._disk.read(call.window))[0] for record in split(unlisted(batch))}
    for copy, blob in list(self._disk._platter.objects.values()):
        if (
            copy.kind in PACKED_KINDS
            and copy[1:3] == call.window
            and blob == self._disk._world.promises.history.blobs[copy.digest]
        ):
            contents = unpack(blob)
            held.update(contents.messages, as_sent(contents.aliases), map(encode, contents.heard))
    return (
        self._calendar.page.epoch
        if set(map(unmarked, held)).issuperset(map(unmarked, split(unlisted(call.batch))))
        else None
    )


async def _confirm_before_sync(self, call):
    page = self._calendar.page
    if call.window.slot <= page.closed or not page.was_opened(call.window.slot):
        return await _append(self, call)
    self._disk.append(call.window, call.batch)
    return page.epoch


async def _trust_the_draft(self, draft):
    return draft


async def _trust_a_free_key(self, seal, _erasure_step):
    is_first = await self._ledger.swap(seal.key, 0, msgspec.json.encode(seal))
    return self.learn(seal) if is_first else await self.get(seal.window)


def _oldest_by_the_setting_of_now(self, now):
    return now - next((seconds for until, seconds in self.earlier if now <= until), self.seconds)


VARIANTS = {
    "longer-horizon-at-once": partial(patch.object, retuning, "_first_with_look_back", lambda *_: 0),
    "longer-life-brings-back": partial(patch.object, Lifetime, "oldest_at", _oldest_by_the_setting_of_now),
    "newest-horizon-for-all": partial(patch.object, Settings, "start_of", lambda self, end: end - self.horizon_s),
    "catch-up-without-epoch": partial(patch.object, CrewMember, "append", _confirm_in_no_epoch),
    "vouch-once-closed": partial(patch.object, CrewMember, "was_present_for", _vouch_once_closed),
    "store-in-place": partial(patch.object, Objects, "_put", _put_in_place),
    "fenced-member-confirms": partial(patch.object, CrewMember, "append", _confirm_what_is_held),
    "acknowledge-before-sync": partial(patch.object, CrewMember, "append", _confirm_before_sync),
    "reissue-only-the-published": partial(patch.object, review, "_owed", lambda *_: ()),
    "expire-on-time": partial(patch.object, retention, "floor", lambda head, page: page.settings.floor_at(head.done)),
    "trust-a-free-key": partial(patch.object, Seals, "propose", _trust_a_free_key),
    "publish-the-draft": partial(patch.object, Sealer, "confirm", _trust_the_draft),
    "idleness-is-an-outage": partial(patch.object, outages, "BEAT_EVERY_S", 60.0),
    "every-rest-is-an-outage": partial(patch.object, outages, "DOWN_AFTER_S", 1.0),
    "empty-is-down": partial(patch.object, Page, "was_down_in", lambda *_: True),
    "query-only-the-closed": partial(patch.object, Page, "open_to_late_records", lambda _: ()),
}
