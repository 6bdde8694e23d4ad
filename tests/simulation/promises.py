"""The promises, checked at each event that could break one."""

from collections import defaultdict

import msgspec
from msgspec.structs import replace

from shoal.native.blobs import unlisted
from shoal.records.record import HEARD_PREFIX, STAMP_PREFIX, decode, stable_hashes
from shoal.refresh.archive.entries import Head, Pointer
from shoal.refresh.groups.files import GroupFiles
from shoal.refresh.groups.storage import GroupStorage
from shoal.refresh.lead.retention import LONGEST_WAIT_S
from shoal.refresh.work.scope import listed_in_full
from shoal.windows.calendar import decode_page
from shoal.windows.placement import Roster
from shoal.windows.save.owner import Save
from shoal.windows.seal.manifests import ManifestList
from shoal.windows.seal.seals import Seal, seals_in
from shoal.windows.settings import Window
from tests.simulation.history import Batches, History, as_parsed, counted_in
from tests.simulation.timetable import Terms

NOT_IN_SEAL = "an acknowledged record is not in its seal"
ASTRAY = "a record was acknowledged in another lane than its name's"
NOT_SYNCED = "a record was acknowledged before two nodes had synced it"
TOO_FEW_COPIES = "a sealed object would not survive one failure"
SEAL_CHANGED = "a seal changed"
MISCOUNTED = "a result does not count each window once or list it missing"
MISSING = "one fault made a window missing"
FORGOT_EARLY = "the floor passed a retained range or its look-back"
UNCOUNTED = "an acknowledged message is in no range's newest version"
FAILED = "a range was published as failed, though no analysis had"
WENT_BACK = "something went back"
INVENTED = "the cluster is said to have been down while it ran"
NOTICED_WITHIN_S = 8  # an outage is listed from the last heartbeat before it, to the first one after
RETUNED = "the settings changed for the past, or to what nobody asked for"
MISTIMED = "a range does not have the settings of its time"
UNSEALED = "an unsealed window was answered for"


class Promises:
    """`faulty` names whatever has failed since the cluster was last whole.

    `spoiled` are the nodes whose disks have, and `unlinked` those whose links have.
    """

    def __init__(self, world):
        self.history, self.faulty, self.spoiled, self.unlinked = History(world.settings), set(), set(), set()
        self._world, self._settings = world, world.settings
        self.may_fail = False
        self._batches = defaultdict(Batches)

    def _check(self, holds, promise, *details):
        if not holds:
            self._world.fail(promise, " ".join(map(str, details)))

    def node_started(self, node):
        """A new node that starts after a slot was opened for it looks just like one that has restarted."""
        calendar = node.calendar
        if any(calendar.placement(span.first).lanes_of(node.name) for span in calendar.page.openings.spans[-1:]):
            self.faulty.add(node.name)

    # Saving

    def batch_synced(self, machine, window, batch):
        for record in self._batches[window].records_in(unlisted(batch), self._settings.window_s):
            self.history.synced[window, record].add(machine.name)
            if (
                machine.name not in self.history.page.notes.absences
            ):  # an absent node stores a batch, and confirms nothing
                self.history.confirmable[window, record].add(machine.name)

    def call_answered(self, call, unsaved):
        if isinstance(call, Save):
            for window, records in call.parcels.items():
                if window not in unsaved:
                    of_relays = HEARD_PREFIX, STAMP_PREFIX
                    saved = as_parsed(records)
                    self._acknowledged(window, [each for each in saved if not each.startswith(of_relays)])

    def _acknowledged(self, window, records):
        """A copy of a record that an earlier window has sealed is acknowledged as that window's."""
        for earlier in [each for each in self.history.seals if each.lane == window.lane and each.slot < window.slot]:
            sealed = [each for each in records if each in self.history.contents(earlier)]
            if sealed := [each for each in sealed if len(self.history.confirmable[window, each]) < 2]:
                self.history.acknowledged[earlier].update(sealed)
                records = [each for each in records if each not in sealed]
        self.history.acknowledged[window].update(records)
        self._check_seal_is_whole(window)
        lanes = self.history.page.settings.lanes_in(window.slot)
        for record in records:
            self._check(lanes.of(stable_hashes([decode(record).user])) == window.lane, ASTRAY, window, decode(record))
            self._check(len(self.history.synced[window, record]) >= 2, NOT_SYNCED, window, decode(record))

    def receipted(self, records):
        somewhere = set().union(*self.history.acknowledged.values())
        self._check(somewhere.issuperset(records), NOT_SYNCED, "a client got a receipt that no owner gave")
        self.history.receipted.update(records)

    def _check_seal_is_whole(self, window):
        if window in self.history.seals:
            lost = self.history.acknowledged[window] - self.history.contents(window)
            self._check(not lost, NOT_IN_SEAL, window, [decode(record) for record in sorted(lost)])

    def batches_discarded(self, window):
        needless = window in self.history.seals or window.slot < self.history.page.alias_floor
        self._check(needless, NOT_IN_SEAL, window, "was discarded unsealed")

    # Keeping

    def object_synced(self, machine, copy, blob):
        self.history.blobs[copy.digest] = blob
        self.history.synced[copy.digest].add(machine.name)

    def object_removed(self, copy, blob):
        history = self.history
        item = history.pointers.get(copy.serial) if copy.kind == "result" else history.seals.get(copy[1:3])
        if copy.kind in GroupStorage.kinds:
            item = history.is_retained(copy) and history.group_files
        if copy.kind == "manifest":
            item = next((each for each in history.manifests() if each.copies == [copy]), None)
        if item and blob == history.blobs[copy.digest]:
            self._check_copies(item)

    def keepers(self, digest):
        """The listed nodes that have a sound copy."""
        blob = self.history.blobs.get(digest)
        return {machine.name for machine in self._world.listed() if blob in machine.platter.blobs_of(digest)}

    def _check_copies(self, item):
        """A disk that has gone bad may have taken one of the two."""
        for copy in filter(self.history.is_retained, item.copies):
            keepers = self.keepers(copy.digest) | (self.spoiled & self.history.synced[copy.digest])
            self._check(len(keepers) >= 2, TOO_FEW_COPIES, item, "is on", sorted(self.keepers(copy.digest)))

    # The ledger

    def ledger_changed(self, key, value):
        kinds = {
            "roster": (Roster, self._roster_written),
            "seal": (Seal, self._seal_written),
            "manifests": (ManifestList, lambda listed: self._list_written(int(numbers[0]), listed)),
            "result": (Pointer, self._pointer_written),
            "head": (Head, self._head_written),
            "groups": (GroupFiles, self._group_files_written),
        }
        kind, *numbers = key.split("/")
        if kind in ("life", "roll", "folded", "ruled"):
            return
        if kind == "seal" and self.history.manifest_of(Window(*map(int, numbers))):
            self.history.void_seals += value is not None
            return  # whoever believed it would be caught by what it then counted
        if kind == "past":
            was = self.history.blocks.setdefault(key, value)
            self._check(value in (None, was), WENT_BACK, key, "was changed")
        elif value is None:
            page = self.history.page
            oldest_roster = min([page.roster, *(span.roster for span in page.openings.spans)])
            floors = {"seal": page.alias_floor, "result": self.history.head.oldest, "roster": oldest_roster}
            self._check(kind == "range" or int(numbers[-1]) < floors[kind], WENT_BACK, key, "was deleted")
        elif kind == "calendar":
            self._world.tell(f"    {key} = {value.decode().partition('},')[2]}")
            blocks = {key: each.value for key, each in self._world.book.entries.items() if key.startswith("past/")}
            self._page_written(decode_page(value, blocks))
        elif kind in kinds:
            self._world.tell(f"    {key} = {value.decode().rpartition('},')[2]}")
            shape, written = kinds[kind]
            written(msgspec.json.decode(value, type=shape))

    def _group_files_written(self, files):
        before, self.history.group_files = self.history.group_files, files
        self._check(not before or files.generation >= before.generation, WENT_BACK, files)
        self._check_copies(files)

    def _page_written(self, page):
        history, before = self.history, self.history.page or page
        opened = set(page.opened_in(page.alias_floor, 1 << 62))
        if before.closed < before.first and not history.opened:  # nothing has come of the founder's clock yet
            before = page if page.first < before.first else before
        self._check(page.closed >= before.closed and page.floor >= before.floor, WENT_BACK, page)
        for start, stop in page.held:
            was_kept = start >= before.floor or any(a <= start and stop <= b for a, b in before.held)
            self._check(was_kept, WENT_BACK, page)
        self._check_settings(before, page)
        kept_from = history.timetable.kept_from(history.head.done)
        kept_from -= history.timetable.at(kept_from + 1).horizon_s
        self._check(page.floor <= max(before.floor, self._settings.slot(kept_from)), FORGOT_EARLY, page, history.head)
        self._check(all(slot > before.closed for slot in opened - history.opened), WENT_BACK, "a closed slot opened")
        for slot in before.opened_in(page.alias_floor, 1 << 62):
            was, now = before.openings.span(slot), page.openings.span(slot)
            if not page.is_sealed(slot):
                is_same = was and now and (now.roster, now.away) == (was.roster, was.away)
                self._check(is_same, WENT_BACK, "crews changed", slot)
            elif was:
                unsealed = set(page.settings.windows_in([slot])) - history.seals.keys()
                self._check(not unsealed, WENT_BACK, "the crews were forgotten of", unsealed)
        for slot in (*range(before.first - 1, before.closed + 1), *before.opened_in(before.closed, 1 << 62)):
            self._check(page.settings.lanes_in(slot) == before.settings.lanes_in(slot), WENT_BACK, "lanes of", slot)
        if page.kept != before.kept and not self.may_fail:
            uncounted = history.uncounted(page.floor, page.held)
            self._check(not uncounted or self._has_waited(), UNCOUNTED, uncounted, "and has expired")
        for outage in set(page.outages[-1:]) - set(before.outages):
            most_s = min(NOTICED_WITHIN_S, outage.end - outage.start - 1)
            self._check(history.was_up_between(outage.start, outage.end) <= most_s, INVENTED, outage)
        history.page = page
        history.opened |= opened

    def _check_settings(self, before, page):
        """Only the time of a change is taken from the calendar, and no range may have begun that ends after it."""
        was, now, timetable = before.settings, page.settings, self.history.timetable
        terms = Terms(now.every_s, now.horizon_s, now.retain_s)
        if terms == (was.every_s, was.horizon_s, was.retain_s):
            return self._check(now.earlier_timings == was.earlier_timings, RETUNED, now)
        begun, known = (before.closed + 2) * now.window_s, dict(timetable.changes)
        after = now.earlier_timings[-1].until if now.earlier_timings else None
        if after is None or known.get(after) == terms:  # a change that was still to come is called off
            kept = [each for each in timetable.changes if each[0] < begun or (after and each[0] <= after)]
        else:
            standing = {each.until for each in now.earlier_timings[:-1]}
            kept = [*(each for each in timetable.changes if each[0] < begun or each[0] in standing), (after, terms)]
            self._check(after >= begun, RETUNED, now)
        timetable.changes = kept
        self.history.changes_of_settings += 1
        self._check(kept[-1][1] == terms and all(timetable.is_end(time) for time, _ in kept[1:]), RETUNED, now, kept)
        return self._check(any(all(getattr(terms, k) == v for k, v in each) for each in timetable.asked), RETUNED, now)

    def _has_waited(self):
        """For nodes to come back, as long as the floor ever does."""
        since, now = self.history.head.held_since, self.history.page.clock or self._world.wall()
        return since is not None and now >= since + LONGEST_WAIT_S

    def _roster_written(self, roster):
        self.history.roster = roster
        for item in self.history.entries:
            self._check_copies(item)

    def _seal_written(self, seal):
        history, window = self.history, seal.window
        if window.slot < history.page.alias_floor:
            return  # forgotten: nothing reads it
        before = history.seals.get(window, seal)
        self._check(replace(before, holders=()) == replace(seal, holders=()), SEAL_CHANGED, before, seal)
        self._check(window.slot <= history.page.closed, UNSEALED, window, "was sealed while open")
        history.seals[window] = seal
        self._check_copies(seal)
        self._check_seal_is_whole(window)

    def _list_written(self, lane, listed):
        """Each retained window of a manifest has there the one seal that it has always had."""
        history, before = self.history, self.history.lists.get(lane, ManifestList())
        history.lists[lane], page = listed, history.page
        self._check(listed.generation >= before.generation, WENT_BACK, before, listed)
        for slot in (slot for each in before.manifests for slot in each.slots if slot >= page.alias_floor):
            self._check(history.manifest_of(Window(lane, slot)), WENT_BACK, "slot", slot, "is no longer folded")
        for manifest in listed.manifests:
            history.folded_runs.add((lane, manifest.first, manifest.stop))
            self._check(manifest.stop <= page.closed + 1, UNSEALED, manifest, "has an open slot")
            folded = {seal.slot: seal for seal in seals_in(history.blobs[manifest.digest], manifest.holders)}
            opened = page.opened_in(max(manifest.first, page.alias_floor), manifest.stop)
            for slot in page.settings.slots_with(lane, opened):
                self._check(slot in folded and (lane, slot) in history.seals, SEAL_CHANGED, slot, "in", manifest)
                if slot in folded and history.seals.get((lane, slot)) != folded[slot]:
                    self._seal_written(folded[slot])
        for each in history.manifests():
            self._check_copies(each)

    def _pointer_written(self, pointer):
        history = self.history
        before = history.pointers.get(pointer.version, pointer)
        self._check(replace(before, holders=()) == replace(pointer, holders=()), WENT_BACK, before, pointer)
        history.pointers[pointer.version] = pointer
        self._check_copies(pointer)
        if pointer.version not in history.results:
            self._published(history.result_in(pointer.digest))

    def _head_written(self, head):
        history = self.history
        self._check(head.version == len(history.results) and head.term >= history.head.term, WENT_BACK, head)
        newest = history.newest[max(history.newest)].version if history.newest else 0
        self._check(head.latest == newest, WENT_BACK, "latest is not the newest version of the newest range", head)
        history.head = head

    # Results

    def _published(self, result):
        history = self.history
        self._check(result.version == len(history.results) + 1, WENT_BACK, "version", result.version)
        self._check(not result.coverage.open_windows, UNSEALED, "version", result.version)
        every_s, horizon_s, _ = history.timetable.at(result.end)
        is_timed = history.timetable.is_end(result.end) and result.start == result.end - horizon_s
        self._check(is_timed, MISTIMED, result.start, result.end, history.timetable.changes)
        self._check(result.failure or result.since == result.start - horizon_s, FORGOT_EARLY, "version", result.version)
        if result.failure:
            self._check(self.may_fail, FAILED, result.failure)
        else:
            self._check_coverage(result, may_miss=len(self.faulty) > 1)
        self._check(not result.interim or horizon_s >= 10 * every_s, MISTIMED, "interim")
        if last := history.newest.get(result.end):
            self._check(not (last.interim or result.interim), MISTIMED, "an interim range was reissued", result.end)
            dropped = self._windows(last, "sealed") - self._windows(result, "sealed")
            self._check(not dropped and counted_in(last) <= counted_in(result), WENT_BACK, "reissue", result.version)
        history.results[result.version] = history.newest[result.end] = result

    def latest_read(self, result, version_before):
        """`version_before` was the ledger's latest when the client asked."""
        if before := self.history.results.get(version_before):
            holds = result and (result.end, result.version) >= (before.end, before.version)
            self._check(holds, WENT_BACK, "latest was", version_before, "and then", result and result.version)
        if result:
            self._check(result == self.history.results[result.version], WENT_BACK, "a version changed")

    def query_answered(self, node, result, allow_missing, acknowledged_before):
        """`allow_missing` asks for whatever the node can reach, which may be little if its own links have failed."""
        self._check_coverage(result, may_miss=len(self.faulty) > 1 or (allow_missing and node.name in self.unlinked))
        self._check(allow_missing or not result.coverage.missing, UNSEALED, result.coverage.missing)
        timetable = self.history.timetable
        horizon_s = min(timetable.at(time).horizon_s for time in range(result.start + 1, result.end + 1))
        self._check(result.since <= result.start - horizon_s, FORGOT_EARLY, "a query", result.start, result.since)
        unread = result.coverage.unread_windows(self._settings)
        saved = set().union(*(records for window, records in acknowledged_before.items() if window not in unread))
        omitted = self.history.countable(saved, result.start, result.end) - counted_in(result)
        self._check(not omitted, MISCOUNTED, "a query omits", sorted(omitted))
        self.history.open_queries += bool(result.coverage.open_windows)

    def _check_was_down(self, window, name):
        """By the machines and the weather, and not by the calendar. An opened slot is down only if all of it was."""
        history, start, end = self.history, window.start, window.start + self._settings.window_s
        if self._settings.slot(start) in history.opened:
            was_up = history.was_up_between(start, end) > NOTICED_WITHIN_S
        else:
            start, end = start - NOTICED_WITHIN_S, end + NOTICED_WITHIN_S
            was_up = history.was_up_between(start, end) >= end - start
        self._check(not was_up and not window.records, INVENTED, name, window)

    def _windows(self, result, state):
        slot = self._settings.slot
        return {Window(each.lane, slot(each.start)) for each in result.coverage.windows if each.state == state}

    def _check_coverage(self, result, may_miss):
        history, settings = self.history, self._settings
        slots, name = settings.slots(result.start, result.read_through), (result.version, result.start, result.end)
        listed = [Window(each.lane, settings.slot(each.start)) for each in result.coverage.windows]
        terms = history.timetable.at(result.end)
        in_full = listed_in_full(result.start, result.end, result.read_through, replace(settings, **terms._asdict()))
        expected = set(history.page.settings.windows_in(in_full))
        self._check(
            sorted(listed) == sorted(expected.union(listed))
            and all(window.slot in slots for window in listed)
            and all(window.lane in history.page.settings.lanes_in(window.slot).all for window in listed)
            and result.read_through >= result.end,
            MISCOUNTED,
            name,
            listed,
        )
        self._check(slots[-1] <= history.page.closed, UNSEALED, name)
        gaps = {Window(gap.lane, settings.slot(gap.start)) for gap in result.coverage.alias_gaps}
        missing = gaps.union(result.coverage.unread_windows(settings))
        self._check(may_miss or not missing, MISSING, name, sorted(missing), "with", sorted(self.faulty), "faulty")
        for window, each in zip(listed, result.coverage.windows, strict=True):
            if each.state == "down":
                self._check_was_down(each, name)
            if each.state in ("sealed", "down") and window.slot in history.opened:
                seal = history.seals.get(window)
                self._check(seal and (seal.digest, seal.records) == (each.digest, each.records), UNSEALED, name, window)
        read = [window for window in history.acknowledged if window.slot < slots.stop and window not in missing]
        due = history.countable(set().union(*map(history.acknowledged.get, read)), result.start, result.end)
        sealed = [window for window in history.seals if window.slot < slots.stop and window not in missing]
        exact = history.countable(set().union(*map(history.contents, sealed)), result.start, result.end)
        peeked = {Window(each.lane, settings.slot(each.start)) for each in result.coverage.open_windows}
        waiting = [key[1] for key in history.synced if key[0] in peeked] if peeked else ()
        counted = counted_in(result) - (history.countable(waiting, result.start, result.end) - exact)
        self._check(due <= counted == exact, MISCOUNTED, name, "differs in", sorted((due - counted) | counted ^ exact))
