"""What has truly happened, as no node can know it: every ledger write, every sync and every acknowledgement."""

import bisect
import itertools
from collections import defaultdict, namedtuple

import msgspec
import zstandard

from shoal.native.blobs import split
from shoal.records.marks import unmarked
from shoal.records.record import NOTES_PREFIX, SIGHTED_PREFIX, Alias, Message, decode, encode
from shoal.records.reported import plain, relays_of, with_relays
from shoal.records.sightings import Sightings, sighted, united
from shoal.refresh.archive.entries import Head, Published
from shoal.refresh.groups.storage import GroupStorage
from shoal.refresh.result import Result
from shoal.windows.seal.contents import unpack
from tests.simulation.timetable import Timetable

_NOBODY = 0  # is no relay's mark

Listed = namedtuple("Listed", "lane holders copies")


def as_parsed(blob):
    """Each record as it was parsed. A sighted message gives one for each of its sightings."""
    for record in split(blob):
        if record.startswith(SIGHTED_PREFIX):
            _, marks, times = Sightings.of_blob(record)
            yield from (
                encode(msgspec.structs.replace(decode(record), ts=ts)) for ts in times[marks != _NOBODY].tolist()
            )
        else:
            yield unmarked(record)


class Batches:
    """Reads a window's batches in the order that they are first synced, so that it knows what their notes are on."""

    def __init__(self):
        self._messages = set()

    def records_in(self, blob, window_s):
        whole = (decode(record) for record in split(blob) if record.startswith(SIGHTED_PREFIX))
        self._messages.update(sighted(each, [(_NOBODY, each.ts)]) for each in whole)
        has_notes = any(record.startswith(NOTES_PREFIX) for record in split(blob))
        return as_parsed(united(b"".join([blob, *self._messages]), window_s) if has_notes else blob)


def as_sent(aliases):
    """The records that sealed aliases stand for: each one, and a note for each of its relays."""
    notes = (with_relays(each, f"{relay}\0") for each in aliases for relay in relays_of(each))
    return map(encode, (*plain(aliases), *notes))


class History:
    def __init__(self, settings):
        self.settings, self.timetable = settings, Timetable(settings)
        self.page, self.roster, self.head = None, None, Head()
        self.opened = set()  # slots, kept after the calendar forgets them
        self.blocks = {}  # of the calendar's past, by key
        self.seals, self.pointers = {}, {}  # by window, and by version
        self.group_files = None
        self.lists, self.folded_runs, self.void_seals = {}, set(), 0  # the manifests by lane, and what there has been
        self.blobs = {}  # by digest
        self.results, self.newest = {}, {}  # by version, and by the range's end
        self.synced = defaultdict(set)  # the names of those who ever synced a (window, record), or a digest
        self.confirmable = defaultdict(set)  # the same for a (window, record), less those who were absent then
        self.acknowledged = defaultdict(set)  # the records of each window
        self.receipted = set()  # the records that a client was told are saved
        self.open_queries = self.changes_of_settings = 0
        self.up_at = []  # each second at which the machines and the weather let the cluster run
        self._contents = {}

    def contents(self, window):
        """A sealed window's messages and aliases, encoded."""
        if window not in self._contents:
            parts = [unpack(self.blobs[copy.digest]) for copy in self.seals[window].copies]
            self._contents[window] = {
                record for part in parts for record in (*as_parsed(part.blob), *as_sent(part.aliases))
            }
        return self._contents[window]

    def manifest_of(self, window):
        manifests = self.lists[window.lane].manifests if window.lane in self.lists else ()
        return next((each for each in manifests if each.first <= window.slot < each.stop), None)

    def manifests(self):
        """The retained ones, each as an entry that points at its own object."""
        listed = (each for some in self.lists.values() for each in some.manifests)
        return [Listed(each.lane, each.holders, [each.copy]) for each in listed if each.stop > self.page.alias_floor]

    def was_up_between(self, start, end):
        """For how many seconds in a row."""
        times = self.up_at[bisect.bisect_left(self.up_at, start) : bisect.bisect_left(self.up_at, end)]
        runs = itertools.groupby(round(at - place) for place, at in enumerate(each - times[0] for each in times))
        return max((len(list(run)) for _, run in runs), default=0)

    def result_in(self, digest):
        published = msgspec.json.decode(zstandard.decompress(self.blobs[digest]), type=Published)
        return msgspec.json.decode(published.result, type=Result)

    def countable(self, records, start, end):
        """The labels of those records that a result over the range should count."""
        records, earliest = list(map(decode, records)), self.timetable.aliases_from(start)
        return {each.id for each in records if isinstance(each, Message) and start <= each.ts < end} | {
            each.same_as for each in records if isinstance(each, Alias) and earliest <= each.ts < end
        }

    def uncounted(self, before_slot, but_for=()):
        """The acknowledged messages of earlier slots that a range holds, and the newest version of none counts."""
        settings = self.settings
        messages = (decode(record) for records in self.acknowledged.values() for record in records)
        due = {
            each.id
            for each in messages
            if isinstance(each, Message)
            and settings.slot(each.ts) < before_slot
            and not any(start <= settings.slot(each.ts) < stop for start, stop in but_for)
            and self.timetable.is_in_a_range(each.ts)
        }
        return sorted(due.difference(*map(counted_in, self.newest.values())))

    @property
    def entries(self):
        """All that point at objects."""
        return [*self.seals.values(), *self.pointers.values(), *filter(None, [self.group_files]), *self.manifests()]

    def is_retained(self, copy):
        if copy.kind in GroupStorage.kinds:
            return bool(self.group_files) and copy in self.group_files.copies
        if copy.kind == "result":
            return copy.serial >= self.head.oldest
        if copy.kind == "manifest":
            return True
        if copy.kind == "late":
            return any(
                part.digest == copy.digest and any(map(self.is_kept, range(part.first, part.last + 1)))
                for part in self.seals[copy[1:3]].parts
            )
        return copy.serial >= self.page.alias_floor if copy.kind == "aliases" else self.is_kept(copy.serial)

    def is_kept(self, slot):
        return slot >= self.page.floor or any(start <= slot < stop for start, stop in self.page.held)


def counted_in(result):
    return {*result.other_names.get("messages", ()), *result.other_names.get("aliases", ())}
