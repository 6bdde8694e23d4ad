"""What an answer may say, worked out from what the traffic really was and from what was acknowledged.

It knows none of the rules by which Shoal tells people and copies apart. A line says what it really is in its field
`truth`, which Shoal ignores:

| `truth`                        | Means                                            | Without it                |
|--------------------------------|--------------------------------------------------|---------------------------|
| `person`, `told_by`, `perhaps` | Who spoke, as in `people.Holding`                | `user` is the person.     |
| `whole`                        | The text that was said, which this relay has cut | `text` was said.          |
| `is_slow`                      | This relay's clock is wrong                      | `ts` is when it was seen. |

A message is one person's id, room and text. It counts once, in the range in which a right clock first saw it. A record
that was sent but not yet acknowledged may or may not count, so the oracle gives bounds. They meet when nothing is in
doubt, as in the read-back.
"""

import bisect
import json
import math
import re
import unicodedata
from collections import defaultdict
from dataclasses import dataclass, field, replace
from datetime import datetime

from tests.promises.history import RECEIPTS, periods_with
from tests.promises.traffic import SLOW_S

# Just after a crew is lost, its records pass over the slots opened ahead with it. See docs/internals/testing.md.
REROUTED_FOR_S, OPENED_AHEAD_S = 16, 6


def fold(name):
    return unicodedata.normalize("NFKC", str(name)).casefold()


def called(person):
    """The name that a person began under, from an answer's name for them or from ours."""
    return re.sub(r"(#\d+| \(until .*\))$", "", person)


def holder(name):
    """Whom a name in an answer means: the name that they began under, and when they freed it."""
    if former := re.fullmatch(r"(.*) \(until (.*)\)", name):
        return former[1], round(datetime.fromisoformat(former[2]).timestamp(), 3)
    return name, math.inf


def parsed(line):
    """None for a line that must be rejected."""
    try:
        record = json.loads(line)
    except ValueError:
        return None
    return record if "user" in record else None


@dataclass(slots=True)
class Sighting:
    id: str
    ts: float
    name: str
    relay: str
    content: tuple | None  # (ts, room, text), or None for an alias
    same_as: str | None
    sent: float = math.inf  # when the first call began that could have saved it
    acknowledged: float = math.inf
    on_time: bool = False  # acknowledged as saved in the window of its own ts
    copied_by: tuple = ()  # any of these relays may have sent it, in place of `relay`
    truth: dict = field(default_factory=dict)


def message_key(id, content):
    return id, *content[1:]


@dataclass
class Expected:
    """One id, room and text in one range: the (person, content) pairs that may count, and how many of them do."""

    least: int
    most: int
    choices: set
    certain_people: set
    copies: list = field(repr=False)


class Oracle:
    def __init__(self, history):
        self.settings = history.settings
        self.window_s = history.settings["window_s"]
        self.horizon_s = history.settings["horizon_s"]
        self.life_s = history.settings.get("alias_s") or history.settings["retain_s"]
        self.clock_lead_s = history.clock_lead_s()
        self._twins_sought_from = history.newest_level_from()
        self._ordeals = [each["at"] for each in history.of("fault") if "which leaves" in each["what"]]
        self._passed_over = _slots_with_an_idle_lane(history) if self._ordeals else set()
        sightings = sorted(_sightings(history), key=lambda sighting: sighting.ts)
        self.messages = [sighting for sighting in sightings if sighting.content]
        self.aliases = {sighting.id: sighting for sighting in sightings if not sighting.content}
        self._aliases_of = defaultdict(list)
        for alias in self.aliases.values():
            self._aliases_of[alias.name].append(alias)
        self._copies = defaultdict(list)
        for sighting in self.messages:
            self._copies[_said(sighting)].append(sighting)

    def between(self, start, end):
        low, high = (bisect.bisect_left(self.messages, ts, key=lambda sighting: sighting.ts) for ts in (start, end))
        return self.messages[low:high]

    def periods(self):
        """Every range that holds an acknowledged message, however old."""
        return periods_with(self.settings, (each.ts for each in self.messages if each.acknowledged < math.inf))

    def may_have_expired(self, ts, at):
        return ts < at + self.clock_lead_s - self.settings["retain_s"]

    def has_expired_any(self, at):
        return any(self.may_have_expired(each.ts, at) for each in self.messages if each.acknowledged < math.inf)

    def saved_by(self, sighting, read_through, asked=-math.inf):
        """Whether it was acknowledged by `asked`, or is surely in a window before `read_through`, if its own ts is."""
        if sighting.on_time or read_through == math.inf or sighting.acknowledged < asked:
            return sighting.acknowledged < math.inf
        open_slot = (sighting.acknowledged + self.clock_lead_s) // self.window_s
        if any(0 <= sighting.acknowledged - began <= REROUTED_FOR_S for began in self._ordeals):
            ahead = (open_slot + step + 1 for step in range(math.ceil(OPENED_AHEAD_S / self.window_s)))
            open_slot = max(self._passed_over.intersection(ahead), default=open_slot)
        return (open_slot + 2) * self.window_s <= read_through  # one slot of slack, for a clock that is a little ahead

    def holders(self, person, end, read_through, has_gaps=False, asked=-math.inf):
        """Each `holder` that an answer may call a person. A freeing that it may not have read leaves it a choice."""
        name, _, turn = person.partition("#")
        times = sorted({alias.ts for alias in self._aliases_of[name]})[int(turn or -1) + 1 :]
        ends = set()
        for alias in self._aliases_of[name]:
            if alias.same_as == name and alias.ts in times and alias.ts < end:
                ends.add((name, alias.ts))
                if self.saved_by(alias, read_through, asked) and not has_gaps:
                    return ends
        return ends | {(name, math.inf)}

    def _is_twin(self, sighting):
        """Whether its later copies are under its name, and from other relays. One relay's may well be a repeat."""
        copies = self._copies[_said(sighting)]
        if any(each.sent < self._twins_sought_from for each in copies):
            return False
        relays = set(), set()
        for each in copies:
            relays[each.ts > sighting.ts + self.window_s].update(each.copied_by or [each.relay])
        return all(each.name == sighting.name for each in copies) and relays[0].isdisjoint(relays[1])

    def expect(self, start, end, answered, read_through, has_gaps=False, asked=-math.inf):
        """By `message_key`, for an answer that came at `answered` and read from `start` to `read_through`.

        With `asked`, it also read whatever had been acknowledged by then.
        """

        def is_saved(sighting):
            return self.saved_by(sighting, read_through, asked)

        def people(sighting):
            aliases = [self.aliases.get(id) for id in sighting.truth.get("told_by", ())]
            if all(
                each and is_saved(each) and not has_gaps and sighting.ts < each.ts + self.life_s for each in aliases
            ):
                return {fold(sighting.truth.get("person", sighting.name))}
            return set(map(fold, sighting.truth["perhaps"]))

        def is_read(sighting):
            """A copy after the range may be missed until all is settled, and so may a twin before the look-back."""
            if sighting.ts >= end:
                return is_saved(sighting) and not has_gaps and read_through == math.inf
            if read_through == math.inf and not has_gaps and not self.may_have_expired(sighting.ts, answered):
                return is_saved(sighting) and (sighting.ts >= start - self.horizon_s or self._is_twin(sighting))
            return is_saved(sighting) and sighting.ts >= start - (0 if has_gaps else self.horizon_s)

        expected = {}
        for key in {_said(sighting) for sighting in self.between(start, end)}:
            sent = [each for each in self._copies[key] if each.sent <= answered or is_saved(each)]
            right = [each for each in sent if not each.truth.get("is_slow")]
            if right == sent or (not has_gaps and len({each.relay for each in right if is_read(each)}) > 1):
                copies = [(each, people(each), is_read(each)) for each in right if each.ts < end]
                expected[key] = _expected(copies, start)
            else:
                times = [*sent, *(replace(each, ts=each.ts + SLOW_S) for each in sent if each not in right)]
                expected |= _unsettled(key, [each for each in times if start <= each.ts < end], people)
        return expected


def _slots_with_an_idle_lane(history):
    """A lane whose records passed over a slot has none there."""
    windows = (window for call in history.results() for window in call["answer"]["coverage"]["windows"])
    return {window["start"] // history.settings["window_s"] for window in windows if not window.get("records")}


def _said(sighting):
    _, room, text = sighting.content
    return sighting.id, room, sighting.truth.get("whole", text)


def _unsettled(key, copies, people):
    """Too few right relays are sure to have been read to outweigh a wrong one.

    So any copy's time may stand, and a slow one's may have had its error taken off.
    """
    id, room, whole = key
    speakers = set().union(*map(people, copies))
    return {
        (id, room, text): Expected(
            0, 1, {(who, (each.ts, room, text)) for who in speakers for each in copies}, set(), copies
        )
        for text in {whole, *(each.content[2] for each in copies)}
        if copies
    }


def _expected(copies, start):
    """A copy before `start` never counts, and keeps its person's other copies from counting."""
    smallest = {}  # of each person's certain copies
    for sighting, people, certain in copies:
        if certain and len(people) == 1:
            [person] = people
            smallest[person] = min(sighting.content, smallest.get(person, sighting.content))
    choices = {
        (person, sighting.content)
        for sighting, people, _ in copies
        for person in people
        if sighting.ts >= start and sighting.content <= smallest.get(person, sighting.content)
    }
    earlier = {person for sighting, people, _ in copies if sighting.ts < start for person in people}
    certain_people = set(smallest) - earlier
    least = max(len(certain_people), any(certain and earlier.isdisjoint(people) for _, people, certain in copies))
    inside = {(copy.name, copy.ts) for copy, *_ in copies if copy.ts >= start}
    most = min(len({person for person, _ in choices}), len(inside))
    return Expected(least, most, choices, certain_people, [sighting for sighting, *_ in copies])


def count_bounds(expected, rooms=None):
    """((least, most) messages, (least, most) users)."""
    least = most = 0
    certain_people, possible_people = set(), set()
    for message in expected.values():
        outside = {person for person, (_, room, _) in message.choices if rooms and room not in rooms}
        inside = {person for person, (_, room, _) in message.choices if not rooms or room in rooms}
        least += len(message.certain_people - outside) if outside else message.least
        most += min(message.most, len(inside))
        certain_people |= message.certain_people - outside
        possible_people |= inside
    return (least, most), (len(certain_people), len(possible_people))


def _sightings(history):
    batches = {
        batch["number"]: [_sighting(line, batch.get("copied_by", ())) for line in batch["lines"]]
        for batch in history.of("batch")
    }
    erased = {erasure["user"] for erasure in history.erasures}  # their messages may count or not
    for call in history.of("send"):
        if call["status"] is None and call["answer"].startswith("ClientConnectorError"):
            continue  # nothing was sent
        receipt = call["answer"] if call["status"] in RECEIPTS else None
        rejected = {entry["line"] for entry in receipt["rejected"]} if receipt else ()
        for line, sighting in enumerate(batches[call["request"]], 1):
            if sighting and line not in rejected:
                sighting.sent = min(sighting.sent, call["began"])
                if receipt and sighting.name not in erased:
                    sighting.acknowledged = min(sighting.acknowledged, call["ended"])
                    sighting.on_time |= receipt["late"] == 0
    return [sighting for batch in batches.values() for sighting in batch if sighting and sighting.sent < math.inf]


def _sighting(line, copied_by):
    if not (record := parsed(line)):
        return None
    same_as = fold(record["same_as"]) if "same_as" in record else None
    content = None if same_as else (record["ts"], record["room"], record["text"])
    name = fold(record["user"])
    return Sighting(
        str(record["id"]),
        record["ts"],
        name,
        record["relay"],
        content,
        same_as,
        copied_by=copied_by,
        truth=record.get("truth", {}),
    )
