"""Seeded, uneven traffic. About half of the messages are sighted once, so that no copy can hide their loss.

Each line carries the truth about it for the oracle, where its own fields do not tell that.
"""

import itertools
import json
import random
from collections import defaultdict

from tests.promises.people import NEVER_TOLD, Guests

TICK_S = 0.25
DRIFT_S = 0.5  # how far two copies may disagree on `ts`
ECHOES_A_TICK = 2  # messages with a second copy up to 1.3 horizons later, most of them in another period
RELAYS = ["r0", "r1", "r2", "r3", "r4"]
RELAY_WEIGHTS = list(zip(RELAYS, [8, 4, 2, 1, 1], strict=True))
SILENCED = "r4"  # sights nothing in two slots of every five
SLOW, SLOW_S = "slow", 3  # a relay whose clock is behind, and which cuts texts
REPEAT_S = 3  # an alias that says the same as one this recent may be taken for another report of it
ROOMS = [f"#room{number}" for number in range(30)]
FULL_WIDTH = {code: code + 0xFEE0 for code in range(0x21, 0x7F)}


def _zipf(count):
    return list(itertools.accumulate(1 / rank for rank in range(2, count + 2)))


class Traffic:
    """Names and ids carry the origin, so runs on one cluster do not meet."""

    def __init__(self, seed, origin, settings, rate):
        self.random = random.Random(seed)
        self.origin, self.rate = origin, rate
        self.window_s, self.every_s = settings["window_s"], settings["every_s"]
        self.tag = f"{int(origin) % 100_000}"
        stems = ["user", "Straße", "ñu", "Юля"]
        self.users = [f"{stems[number % 4]}{self.tag}x{number}" for number in range(600)]
        self.user_weights, self.word_weights = _zipf(len(self.users)), _zipf(2000)
        self.words = [f"w{number}" for number in range(2000)]
        self.groups, self.planted = {}, itertools.count()
        self.plant_groups()
        self.as_released = False  # then it sends only what every release counts rightly
        self.has_slow_relay = True  # which the input contract allows from format level 5 on
        self.guests, self.held = [], Guests()  # the names with an alias, and who holds them
        self.aliased_at = {}  # by the two names of an alias
        self.seen_until = {}  # the latest time of a copy under each guest's name
        self.ids = itertools.count(int(origin) * 10**8)
        self.due = defaultdict(lambda: defaultdict(list))  # tick -> stream -> lines
        self.echoes = defaultdict(list)  # tick -> messages that are sighted again then, with that time
        self.horizon_s, self.tick = settings["horizon_s"], 0

    def plant_groups(self):
        """Three new ones take the place of those so far."""
        sizes = {next(self.planted): size for size in (12, 18, 25)}
        self.groups = {group: [f"bot{self.tag}g{group}m{n}" for n in range(size)] for group, size in sizes.items()}

    def backlog(self, start, end, count, padding=0):
        """Lines that a relay has kept since then. Each text ends in `padding` random characters."""
        messages = [self._message(round(self.random.uniform(start, end), 3)) for _ in range(count)]
        for message in messages if padding else ():
            message["text"] += f" {self.random.randbytes(padding // 2).hex()}"
        return [json.dumps(message | {"relay": "spool"}) for message in messages]

    def far_copies(self, at, count):
        """Messages of three horizons ago, and another relay's copies of them, which it stamped as it sent them."""
        said = at - 3 * self.horizon_s
        lines = self.backlog(said - self.window_s, said, count)
        return lines + [json.dumps(json.loads(line) | {"ts": round(at, 3), "relay": "stamper"}) for line in lines]

    def flood(self, user, start, end, count, words):
        """One user's lines of that many words, through many relays."""
        lines = []
        for number in range(count):
            text = " ".join(self.random.choices(self.words, k=words))
            message = self._message(round(self.random.uniform(start, end), 3))
            lines.append(json.dumps(message | {"user": user, "text": text, "relay": f"loud{number % 200}"}))
        return lines

    def next_batches(self):
        """What is to be sent one tick after this tick's start."""
        start = self.origin + self.tick * TICK_S
        if self.random.random() < 0.4:
            self._rename(self._moment(start))
        for _ in range(int(self.rate * TICK_S * self.random.lognormvariate(-0.3, 0.8))):
            self._chat(self._moment(start))
        if self.has_slow_relay and start > self.origin + SLOW_S:
            self._seen_by_a_slow_relay(self._moment(start))
        if self.random.random() < 0.05:
            self._bad_line(start)
        for number, members in self.groups.items():
            if self.random.random() < 3 * TICK_S / self.every_s:
                self._turn(number, members, start)
        for _ in range(ECHOES_A_TICK):
            self._first_of_two(self._moment(start))
        for message, first_relay, guest in self.echoes.pop(self.tick, ()):
            ts = self._moment(start)
            name = guest if guest and self.held.holding(guest, ts).person == message["user"] else message["user"]
            self._sight(message | {"ts": ts, "user": name}, but=first_relay)
        batches = list(self.due.pop(self.tick, {}).values())
        self.tick += 1
        return batches

    def held_back(self):
        return [lines for streams in self.due.values() for lines in streams.values()]

    def _moment(self, start):
        edge = -(-start // self.window_s) * self.window_s
        on_edge = edge < start + TICK_S and self.random.random() < 0.2
        return edge if on_edge else round(start + 0.001 + self.random.random() * (TICK_S - 0.002), 3)

    def _message(self, ts):
        [user] = self.random.choices(self.users, cum_weights=self.user_weights)
        words = self.random.choices(self.words, cum_weights=self.word_weights, k=self.random.randint(1, 9))
        room = ROOMS[int(len(ROOMS) * self.random.random() ** 2)]
        return {"id": next(self.ids), "ts": ts, "room": room, "user": user, "text": " ".join(words)}

    def _chat(self, ts):
        chance, message = self.random.random, self._message(ts)
        if is_guests := bool(self.guests and chance() < 0.1):
            message["user"] = self.random.choice(self.guests[-30:])
            if (known_as := self._own_name(message["user"], ts)) and chance() < 0.5:
                self._sight(message | {"user": known_as})
        self._sight(message)
        may_differ = not is_guests or not (self.as_released or self.held.last_change(message["user"]) > ts - DRIFT_S)
        for _ in range(self.random.choice([0, 0, 0, 1, 1, 4])):
            self._sight(message | (self._disagreement(message) if chance() < 0.1 and may_differ else {}))

    def _own_name(self, guest, ts):
        """The lasting name of whoever has the guest's name then, if they have one."""
        holding = self.held.holding(guest, ts)
        return holding.person if holding.person in self.users and NEVER_TOLD not in holding.told_by else None

    def _seen_by_a_slow_relay(self, ts):
        message = self._message(ts)
        message["text"] = whole = " ".join(self.random.choices(self.words, k=12))
        for relay in RELAYS[:3]:
            self._send(message, relay)
        altered = {"ts": round(ts - SLOW_S, 3), "text": whole[: self.random.choice([30, len(whole)])]}
        self._send(message | altered | {"truth": {"whole": whole, "is_slow": True}}, SLOW)

    def _first_of_two(self, ts):
        """Another relay stamps it later. Either copy may be under a guest's name, and the first often comes last."""
        user, first, second = self.random.choice(self.users), None, None
        if self.guests and self.random.random() < 0.3 and not self.as_released:
            guest = self.random.choice(self.guests[-30:])
            if known_as := self._own_name(guest, ts):
                user, (first, second) = known_as, self.random.sample([guest, None], 2)
        message = {"id": next(self.ids), "ts": ts, "room": self.random.choice(ROOMS), "user": user, "text": "again"}
        relay = self._sight(message | {"user": first or user}, 0.3)
        ticks = self.random.randint(1, int(1.3 * self.horizon_s / TICK_S))
        self.echoes[self.tick + ticks].append((message, relay, second))

    def _disagreement(self, message):
        shifted = max(self.origin, round(message["ts"] + self.random.uniform(-DRIFT_S, 0.4 * DRIFT_S), 3))
        other_user = self.random.choice(self.users)  # the same id from another person is another message
        changes = [{"ts": shifted}, {"room": self.random.choice(ROOMS)}, {"text": "edited"}, {"user": other_user}]
        return self.random.choice(changes[::3] if self.as_released else changes)

    def _rename(self, ts):
        guest, user, other = f"Guest{self.tag}x{len(self.guests)}", *self.random.sample(self.users, 2)
        is_quick = not self.as_released and self.random.random() < 0.3  # it follows the name's last alias at once
        settled = [
            name
            for name in self.guests[-2 if is_quick else -30 :]
            if self.held.last_change(name) < ts - (0 if is_quick else REPEAT_S)
            and self.seen_until.get(name, 0) < ts
            and all(self.aliased_at.get((name, to), 0) < ts - REPEAT_S for to in (name, user))
        ]
        shape = self.random.choice([*["new"] * 4, "chain", "changes hands", "given back", "tie", "loop"])
        if shape == "tie":
            self._alias(guest, user, ts), self._alias(guest, other, ts)
            self.held.contest(guest, ts, (user, other))
        elif shape == "loop":
            for name, same_as in (guest, guest + "b"), (guest + "b", guest):
                self._alias(name, same_as, ts)
                self.held.contest(name, ts, (guest, guest + "b"))
        elif shape == "new" or not settled:
            self.held.give(guest, ts, user, self._alias(guest, user, ts))
        elif shape == "given back" and not self.as_released:
            earlier = self.random.choice(settled)
            self.held.free(earlier, ts, self._alias(earlier, earlier, ts))
        else:
            earlier = self.random.choice(settled)
            name, to = (guest, earlier) if shape == "chain" else (earlier, user)
            self.held.give(name, ts, to, self._alias(name, to, ts))

    def _alias(self, name, same_as, ts):
        """Returns its id."""
        self.guests.append(name)
        self.aliased_at[name, same_as] = ts
        self._sight({"id": (id := next(self.ids)), "ts": ts, "user": name, "same_as": self._spelling(same_as)}, 0.15)
        return str(id)

    def _turn(self, number, members, start):
        text = " ".join(f"signal{number}{letter}" for letter in "abcd")
        for member in members:
            room = self.random.choice(ROOMS)
            self._sight({"id": next(self.ids), "ts": self._moment(start), "room": room, "user": member, "text": text})

    def _bad_line(self, start):
        nameless = json.dumps({"id": "bad", "ts": start, "room": ROOMS[0], "text": "no user"})
        self.due[self.tick][RELAYS[0]].append(self.random.choice(['{"id": "cut', nameless]))

    def _sight(self, record, late_share=0.02, but=None):
        """Through any relay `but` that one, which is returned."""
        is_silenced = (record["ts"] // self.window_s) % 5 < 2
        weights = [
            weight * (relay != but and (relay != SILENCED or not is_silenced)) for relay, weight in RELAY_WEIGHTS
        ]
        [relay] = self.random.choices(RELAYS, weights)
        self._send(record, relay, late_share)
        return relay

    def _send(self, record, relay, late_share=0.02):
        if "text" in record and (holding := self.held.holding(name := record["user"], record["ts"])).told_by:
            record = record | {"truth": {key: getattr(holding, key) for key in ("person", "told_by", "perhaps")}}
            self.seen_until[name] = max(record["ts"], self.seen_until.get(name, 0))
        record = record | {"relay": relay, "user": self._spelling(record["user"])}
        if self.random.random() < 0.7:
            record["id"] = str(record["id"])
        line = json.dumps(record, ensure_ascii=False)
        if self.random.random() < late_share:  # in batches of their own, since an answer only counts its late lines
            delay = int(self.random.uniform(0.2, 1.5) * self.every_s / TICK_S)
            self.due[(self.tick + delay) // 4 * 4 + 4]["late"].append(line)
        else:
            self.due[self.tick + (self.random.random() < 0.1)][relay].append(line)

    def _spelling(self, name):
        return self.random.choices([name, name.upper(), name.translate(FULL_WIDTH)], [8, 1, 1])[0]
