"""What must hold of a whole cluster. It goes by what clients have sent, the ledger's writes and the disks' bytes."""

import re

import msgspec
import xxhash

from shoal.collectives.team import Team
from shoal.detector.agreement import compare
from shoal.detector.long_range import detect_in_range
from shoal.ledger.cipher import is_encrypted
from shoal.ledger.key_file import KeyFile
from shoal.native import blobs
from shoal.records.parse import parse
from shoal.records.question import Question
from shoal.records.table import Table
from shoal.refresh.archive.entries import Head, Pointer
from shoal.refresh.result import is_long
from shoal.windows.placement import Roster
from shoal.windows.seal.manifests import ManifestList
from shoal.windows.seal.seals import Seal, seals_in
from tests.simulation.history import History
from tests.support.traces import unpacked

NOT_CENTRAL = "a result differs from the central run on the windows that it lists"
NOT_ONCE = "a publication does not have exactly one version"
FAILED = "a range was published as failed"
NOT_ERASED = "something of an erased person has stayed"
FAULT = "a node has answered with an error of its own"

MESSAGE_ID = re.compile(rb"msg[0-9a-f]{12}")


def label(kind, number):
    """No two are alike, or the pieces of one in compressed bytes could spell another."""
    return kind + xxhash.xxh3_64_hexdigest(f"{kind} {number}".encode())[:12]


def own_word(person):
    """Only they ever say it."""
    return label("hush", person)


class Checker:
    """`sent` has every message by its id, and `saved` the ids that have a receipt.

    Somebody is `erasing` from the first request, and also `erased` once one has been answered.
    """

    def __init__(self, world):
        self._world, self.history = world, History(world.settings)
        self.faulty, self.spoiled, self.unlinked = set(), set(), set()
        self.sent, self.saved, self.erasing, self.erased = {}, set(), [], []
        self.counted = {}  # the ids in the newest version of each range, by its end
        self._seals, self._central = {}, {}

    def check(self, holds, promise, *details):
        if not holds:
            self._world.fail(promise, " ".join(map(str, details)))

    def words_of(self, person):
        return person.encode(), own_word(person).encode()

    def object_synced(self, machine, copy, blob):
        self.history.blobs[copy.digest] = blob

    def _unchecked(self, *_):
        """Saving and keeping are checked in `promises.py`, on far more seeds."""

    node_started = batch_synced = batches_discarded = object_removed = call_answered = _unchecked

    def answered(self, call, answer, erased_before):
        self.check(answer.status < 500, FAULT, call, answer)
        if answer.status == 200 and not call.startswith(("GET backup", "GET objects", "POST objects")):
            shown = [each for each in erased_before if any(word in answer.body for word in self.words_of(each))]
            self.check(not shown, NOT_ERASED, call, "shows", shown)

    def ledger_changed(self, key, value):
        history, kind = self.history, key.partition("/")[0]
        if value is None:
            return
        if kind == "roster":
            history.roster = msgspec.json.decode(value, type=Roster)
        elif kind == "head":
            history.head = msgspec.json.decode(value, type=Head)
        elif kind == "seal":
            self._sealed(msgspec.json.decode(value, type=Seal))
        elif kind == "manifests":
            for each in msgspec.json.decode(value, type=ManifestList).manifests:
                for seal in seals_in(history.blobs[each.digest], each.holders):
                    self._sealed(seal)
        elif kind == "result":
            self._pointer_written(msgspec.json.decode(value, type=Pointer))

    def restored(self):
        """The versions after the backup are lost, so their ranges are published anew."""
        self.history.newest = {}

    def _sealed(self, seal):
        """An erasure gives a window another seal, and a result may list either."""
        self._seals[seal.lane, seal.slot, seal.digest, seal.records] = seal

    def _pointer_written(self, pointer):
        history, world = self.history, self._world
        before = history.pointers.get(pointer.version)
        history.pointers[pointer.version] = pointer
        if before:
            is_same = (before.start, before.end) == (pointer.start, pointer.end)
            self.check(is_same and (self.erasing or before.digest == pointer.digest), NOT_ONCE, before, pointer)
            return
        result = history.result_in(pointer.digest)
        world.tell(f"version {result.version}: {result.messages} messages, {len(result.groups)} groups")
        self.check(not result.failure, FAILED, result.failure)
        if is_long(pointer.version):
            world.done["long results"] += 1
            return
        self.check(result.version == history.head.version + 1 or self._follows(result), NOT_ONCE, result.version)
        if last := history.newest.get(result.end):
            is_news = (last.signature, last.coverage.delivery) != (result.signature, result.coverage.delivery)
            self.check(is_news, NOT_ONCE, "versions", last.version, "and", result.version, "are the same")
        history.results[result.version] = history.newest[result.end] = result
        self.counted[result.end] = self.check_result(f"version {result.version}", result)
        world.done.update({"versions": 1, "reissues": bool(last), "groups": len(result.groups)})

    def _follows(self, result):
        """The head may have come first in the same write, and a restore skips numbers."""
        head, last = self.history.head, max(self.history.results, default=0)
        return result.version > last and (result.version == last + 1 or bool(head.skipped))

    def check_result(self, name, result):
        """Returns the ids that it has counted. An erasure that is under way may or may not have taken its person's."""
        ids = set()
        for window in (each for each in result.coverage.windows if each.state == "sealed" and each.records):
            place = window.lane, self._world.settings.slot(window.start), window.digest, window.records
            self.check(place in self._seals, NOT_CENTRAL, name, "lists what was never sealed:", window)
            for copy in self._seals[place].copies if place in self._seals else ():
                ids |= self._ids_in(unpacked(self.history.blobs.get(copy.digest, b"")))
        messages = [self.sent[id] for id in sorted(ids) if result.start <= self.sent[id]["ts"] < result.end]
        for gone in range(len(self.erasing) + 1):
            left = [each for each in messages if each["user"] not in self.erasing[:gone]]
            if (len(left), len({each["user"] for each in left})) == (result.messages, result.users):
                groups, fit = self._central_run(left, Question(result.start, result.end))
                agreement = compare(result.groups, result.fit, groups, fit)
                self.check(agreement.agrees, NOT_CENTRAL, name, agreement.summary)
                return {each["id"] for each in left}
        self.check(False, NOT_CENTRAL, name, "counts", result.messages, "messages of", len(messages))
        return set()

    def _ids_in(self, content):
        return self.sent.keys() & map(bytes.decode, MESSAGE_ID.findall(content))

    def _central_run(self, messages, question):
        if (key := (question, *(each["id"] for each in messages))) not in self._central:
            table = Table.of_blob(blobs.ordered(parse(b"\n".join(map(msgspec.json.encode, messages))).blob))
            findings = detect_in_range(table, question, Team.solo())
            self._central[key] = findings.groups, findings.fit
        return self._central[key]

    def uncounted(self):
        """The messages with a receipt that the newest version of no range has."""
        due = (id for id in self.saved if self.sent[id]["user"] not in self.erasing)
        return sorted(set(due).difference(*self.counted.values()))

    def _stored(self, but_on):
        """Every place that holds bytes, with them unpacked. The ledger is read with any key that a disk still has."""
        world, keys = self._world, []
        for machine in (each for each in world.machines.values() if each.name not in but_on):
            platter, folder = machine.platter, world.folder_of(machine.platter)
            keys += KeyFile(folder).keys.values()
            yield from (
                (f"{copy.kind} {copy[1:]} on {machine}", unpacked(blob)) for copy, blob in platter.objects.values()
            )
            for window, batches in platter.batches.items():
                yield f"the batches of {window} on {machine}", unpacked(b"".join(filter(None, batches)))
            for path in filter(type(folder).is_file, sorted(folder.rglob("*"))):
                yield f"{path.relative_to(folder)} on {machine}", unpacked(path.read_bytes())
        for key, (value, _) in world.book.entries.items():
            opened = (
                next(filter(None, (each.decrypt(value) for each in keys)), None) if is_encrypted(key, value) else None
            )
            yield f"the ledger's {key}", unpacked(key.encode() + (opened.value if opened else value))

    def leftovers(self, expired_before=0, but_on=()):
        """What is stored of erased people, and of messages from before that time. Only a kept case may have those."""
        words = [word for person in self.erased for word in self.words_of(person)]
        for place, content in self._stored(but_on):
            if found := [word for word in words if word in content]:
                yield NOT_ERASED, f"{place} has {found}"
            ids = () if place.startswith("case ") else self._ids_in(content)
            if old := {id for id in ids if self.sent[id]["ts"] < expired_before}:
                yield "an expired message has stayed", f"{place} has {sorted(old)}"
