"""What an answer may say, worked out from the documented rules and from what was sent and acknowledged.

A record that was sent but not yet acknowledged may or may not count, so the oracle gives bounds. They meet when
nothing is in doubt, as in the read-back.
"""

import bisect
import json
import math
import unicodedata
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import UTC, datetime
from itertools import combinations

from tests.promises.history import RECEIPTS, periods_with


def fold(name):
    return unicodedata.normalize("NFKC", str(name)).casefold()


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


def resolve(name, at, aliases, life_s, end=math.inf, since=math.inf, spoke=lambda name: ()):
    """What a range that ends at `end` calls the person. `aliases` maps a name to its (ts, same_as) pairs.

    `spoke` gives the times of a name's messages from `since`, where the range's look-back starts, to `end`.
    """

    def events(name):
        """Each is (ts, same_as, when `same_as` is resolved)."""
        kept = []
        for ts, same_as in sorted(each for each in set(aliases.get(name, ())) if each[0] < end):
            same = [each for each in kept if each[1] == same_as and ts - each[0] <= (1 if same_as == name else 2)]
            if not same or any(same[-1][0] < each[0] < ts for each in kept):
                kept.append((ts, same_as, same[-1][2] if same else ts))
        for ts in sorted(ts for ts, to, _ in kept if to == name and ts >= since):
            if sum(each[0] == ts for each in kept) == 2 and not shows_holder(name, ts, kept):
                kept = [(math.nextafter(ts, math.inf), name, ts) if each[:2] == (ts, name) else each for each in kept]
        return kept

    def shows_holder(name, ts, known):
        before = max((at for at, *_ in known if at < ts), default=-math.inf)
        after = min((at for at, *_ in known if at > ts), default=math.inf)
        return (
            any(at == before and to != name and ts < at + life_s for at, to, _ in known)
            or [to for at, to, _ in known if at == after] == [name]
            or any(before <= at < after and at != ts for at in spoke(name))
        )

    def is_freed_again(name, at):
        """Whether a freeing at this time is ignored as a repeat."""
        is_kept = any(each[1] == name and at in (each[0], each[2]) for each in events(name))
        return at < end and (at, name) in aliases.get(name, ()) and not is_kept

    def lent(name, at):
        """The alias in force as another alias finds it, to which a freeing at that very time is still to come."""
        known = events(name)
        is_freed = any(each[:2] == (at, name) for each in known)
        live = [each for each in known if at < each[0] + life_s and (each[0] < at if is_freed else each[0] <= at)]
        if is_freed_again(name, at):
            was_just_given = any(to != name and 0 < at - ts <= 1 for ts, to in aliases[name])
            live = [each for each in known if was_just_given and each[1] != name and each[0] < at]
        latest = min(live, key=lambda alias: (-alias[0], alias[1] == name, alias[1]), default=None)
        return latest if latest and latest[1] != name else None

    def person(name, at):
        """The name that they began under, and when they freed it."""
        path = []
        while (name, at) not in path and (alias := lent(name, at)):
            path.append((name, at))
            _, name, at = alias
        if (name, at) in path:
            name = min(looped for looped, _ in path[path.index((name, at)) :])
        if is_freed_again(name, at):
            return name, at
        return name, min((ts for ts, to, _ in events(name) if to == name and ts >= at), default=math.inf)

    is_freed = any(each[:2] == (at, name) for each in events(name)) or is_freed_again(name, at)
    name, until = person(name, math.nextafter(at, math.inf) if is_freed else at)
    holder = person(name, end)
    if holder == (name, until) or (until == math.inf and holder[0] != name):
        return name
    until = lent(name, end)[0] if until == math.inf else until
    return f"{name} (until {datetime.fromtimestamp(until, UTC).isoformat().replace('+00:00', 'Z')})"


def standing(sightings):
    """Each name's (ts, same_as) pairs, less those that other relays' reports of the same event replace."""
    relays, known = defaultdict(lambda: defaultdict(set)), defaultdict(list)
    for each in sightings:
        relays[each.name][each.ts, each.same_as].add(each.relay)
    for name, own in relays.items():
        ordered = sorted(sorted(own, reverse=True), key=lambda each: (each[0], each[1] != name))
        event = []
        for (ts, to), following in zip(ordered, [*ordered[1:], (math.inf, None)], strict=True):
            if to == name:
                is_rounded = following[1] == name and math.floor(following[0]) == ts
                event, is_replaced = [], is_rounded and not own[ts, to] & own[following]
            else:
                is_again = any(own[each] & own[ts, to] and ts - each[0] > 2 for each in event)
                if not event or event[0][1] != to or is_again or ts - event[0][0] > 60:
                    event = []
                event.append((ts, to))
                is_replaced = ts - event[0][0] > 2
            known[name] += [(ts, to)] * (not is_replaced)
    return known


def message_key(id, content):
    """What copies share. The trials' relays cut no text short, and no two of them outvote a third's clock."""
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
        sightings = sorted(_sightings(history), key=lambda sighting: sighting.ts)
        self.messages = [sighting for sighting in sightings if sighting.content]
        self.aliases = defaultdict(list)
        for sighting in sightings:
            if not sighting.content:
                self.aliases[sighting.name].append(sighting)

    def between(self, start, end):
        low, high = (bisect.bisect_left(self.messages, ts, key=lambda sighting: sighting.ts) for ts in (start, end))
        return self.messages[low:high]

    def periods(self):
        """Every range that holds an acknowledged message, however old."""
        return periods_with(self.settings, (each.ts for each in self.messages if each.acknowledged < math.inf))

    def may_have_expired(self, ts, at):
        return ts < at + self.clock_lead_s - self.settings["retain_s"]

    def saved_by(self, sighting, read_through, asked=-math.inf):
        """Whether it was acknowledged by `asked`, or is surely in a window before `read_through`, if its own ts is."""
        if sighting.on_time or read_through == math.inf or sighting.acknowledged < asked:
            return sighting.acknowledged < math.inf
        open_slot = (sighting.acknowledged + self.clock_lead_s) // self.window_s
        return (open_slot + 2) * self.window_s <= read_through  # one slot of slack, for a clock that is a little ahead

    def expect(self, start, end, answered, read_through, aliases_in_doubt=False, asked=-math.inf):
        """By `message_key`, for an answer that came at `answered` and read from `start` to `read_through`.

        With `asked`, it also read whatever had been acknowledged by then.
        """

        def is_saved(sighting):
            return self.saved_by(sighting, read_through, asked)

        def is_known(alias):
            return is_saved(alias) and not aliases_in_doubt

        copies = defaultdict(list)
        ids = {sighting.id for sighting in self.between(start, end)}
        for sighting in self.between(start - self.horizon_s, end):
            if sighting.id not in ids:
                continue
            unread = aliases_in_doubt and sighting.ts < start  # a gap may hide an earlier copy too
            certain = is_saved(sighting) and not unread
            if certain or sighting.sent <= answered:
                same = copies[message_key(sighting.id, sighting.content)]
                times = _said_at(sighting, same)
                people = set().union(*(self._people(sighting, ts, start, end, answered, is_known) for ts in times))
                same.append((sighting, people, certain))
        return {id: _expected(same_id, start) for id, same_id in copies.items()}

    def _people(self, sighting, at, start, end, answered, is_known):
        """Whom its name may resolve to at that time, over every choice of the aliases that are in doubt."""
        if sighting.name not in self.aliases:
            return {sighting.name}
        certain, doubtful = [], []
        for alias in self._reachable(sighting.name, start - self.horizon_s - self.life_s, end):
            if is_known(alias):
                certain.append(alias)
            elif alias.sent <= answered:
                doubtful.append(alias)
        spoke, since = defaultdict(list), start - self.horizon_s
        instants = {(alias.name, alias.ts, alias.name == alias.same_as) for alias in (*certain, *doubtful)}
        if contested := {name for name, ts, frees in instants if (name, ts, not frees) in instants}:
            for each in self.between(since, end):
                if each.name in contested and each.sent <= answered:
                    spoke[each.name].append(each)
        heard = [  # with and without the messages that are in doubt
            lambda name: [each.ts for each in spoke[name]],
            lambda name: [each.ts for each in spoke[name] if is_known(each)],
        ]
        people = set()
        for count in range(len(doubtful) + 1):
            for chosen in combinations(doubtful, count):
                known = standing((*certain, *chosen))
                for times in heard[: 1 + bool(spoke)]:
                    people.add(resolve(sighting.name, at, known, self.life_s, end, since, times))
        return people

    def _reachable(self, name, since, end):
        """Later aliases too, since a freeing changes what the name's earlier holder is called."""
        found, pending = [], [name]
        while pending:
            its_own = self.aliases.get(pending.pop(), ())
            new = [alias for alias in its_own if since <= alias.ts < end and alias not in found]
            found += new
            pending += [alias.same_as for alias in new]
        return found


def _said_at(sighting, earlier):
    """When its name may be resolved: at the name's earliest saved copy, if that is within two whole seconds."""
    times = set()
    for copy, _, certain in earlier:
        if copy.name == sighting.name:
            times.add(copy.ts if int(sighting.ts) - int(copy.ts) <= 2 else sighting.ts)
            if certain:
                return times
    return times | {sighting.ts}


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
    return Sighting(str(record["id"]), record["ts"], name, record["relay"], content, same_as, copied_by=copied_by)
