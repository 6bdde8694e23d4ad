"""The network itself: what any set of relays sends for any range of seconds, made without the rest."""

from collections.abc import Iterator
from functools import lru_cache
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.traffic import spelling, text
from shoal.traffic.cast import gather_decoys, plant_groups
from shoal.traffic.chance import About, Bits, Chance, Ints, Mask, happens, mix, quarter
from shoal.traffic.clocks import RelayClocks, without_times
from shoal.traffic.population import Population
from shoal.traffic.scenario import OUTAGES, Scenario
from shoal.traffic.script import Script
from shoal.traffic.spelling import Posts, TokenizedTexts
from shoal.traffic.styles import PERIOD_S
from shoal.traffic.weather import NEVER, Spell, Split, Weather

DELAY_MS = 250
STRAGGLERS, STRAGGLER_MS = 0.02, 1_000
RESENT, RESEND_MS = 0.02, 5_000
CATCH_UP = 2  # a healed relay sends this many seconds of its backlog each second
LAST_SECOND = (1 << 32) - 1


class Dispatch(NamedTuple):
    """JSON Lines that a relay sends together at `due_ms`. Leaving out repeats, the oldest was said at `oldest_ms`."""

    due_ms: int
    relay: int
    lines: int
    body: bytes
    oldest_ms: int = NEVER


class Records(NamedTuple):
    """Messages or aliases, with their unclosed lines as most relays spell them and as a split's witnesses do."""

    key: Bits
    ms: Ints
    cohort: Ints
    lines: NDArray[np.object_]
    witnessed_lines: NDArray[np.object_]


def relay_name(relay: int) -> str:
    return f"r{relay:03}"


def check_range(start: int, end: int) -> None:
    if not 0 <= start <= end <= LAST_SECOND:
        raise ValueError(f"times must run forward, in epoch seconds from 0 to {LAST_SECOND}")


class Network:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        self._chance = Chance(scenario.seed)
        self.groups = plant_groups(scenario, self._chance)
        self._puppets = np.array([user for g in self.groups if not g.style.chats for user in g.members], np.int64)
        self.people = Population(scenario, self._chance, self._puppets)
        self.weather = Weather(OUTAGES[scenario.outages], self.people, self._chance)
        self.clocks = RelayClocks(self.people, self._chance) if scenario.own_times else None
        self.script = lru_cache(4)(self._write_script)  # a backlog's period, the present one and the next

    def _write_script(self, period: int) -> Script:
        decoys = gather_decoys(self.people, self._puppets, self._chance, period) if self.scenario.decoys else []
        return Script(self.groups + decoys, self.people, self._chance, period)

    def seconds_for(self, messages: int) -> int:
        """About how long the network takes to say so many messages, from one second to one period."""
        return max(1, min(PERIOD_S, int(messages * PERIOD_S / max(1, self.scenario.users * self.scenario.messages))))

    def check_relays(self, relays: range) -> None:
        if relays.step != 1 or not 0 <= relays.start < relays.stop <= self.scenario.relays:
            raise ValueError(f"relays are numbered from 0 to {self.scenario.relays - 1}")

    def parcels(self, start: int, end: int, relays: range, every_ms: int, opening: bool = False) -> list[Dispatch]:
        """Every sighting by `relays` of what is said from `start` to `end`. Some fall due long after `end`.

        Each relay sends every `every_ms`. A stream's `opening` call also announces the renames already in force.
        """
        check_range(start, end)
        self.check_relays(relays)
        parcels: list[Dispatch] = []
        for spell in self.weather.spells(start, end):
            sight = spell.sight(self.people, relays)
            records = self._records(spell, np.logical_or.reduce(sight), opening and spell.start == start)
            if self.clocks:
                lines = without_times(records.lines)
                witnessed = without_times(records.witnessed_lines) if spell.has_renames else lines
                records = records._replace(lines=lines, witnessed_lines=witnessed)
            nearest = self.clocks.nearest(spell, records.cohort) if self.clocks else records.cohort
            for relay, cohorts in zip(relays, sight, strict=True):
                rows = np.flatnonzero(cohorts[records.cohort])
                parcels += self._deliver(records, rows, nearest, spell, relay, every_ms)
        return parcels

    def _records(self, spell: Spell, cohorts: Mask, opening: bool) -> Records:
        chatter = self.people.chatter(spell.start, spell.end, np.flatnonzero(cohorts))
        scripted = self.script(spell.period).between(spell.start, spell.end, cohorts)
        ordinary = text.chat(scripted.posts, self.people, self._chance)
        planted = text.with_keywords(scripted.posts, ordinary, scripted.filler, scripted.keywords)
        talk = text.with_walls(chatter, text.chat(chatter, self.people, self._chance), self.people, self._chance)
        parts = [self._messages(chatter, talk, spell), self._messages(scripted.posts, planted, spell)]
        if spell.split and spell.has_renames:
            parts.append(self._aliases(spell.split, spell.split.start if opening else spell.start, spell.end, cohorts))
        return Records(*(np.concatenate(column) for column in zip(*parts, strict=True)))

    def _messages(self, posts: Posts, texts: TokenizedTexts, spell: Spell) -> Records:
        lines = witnessed = np.array(spelling.open_lines(posts, texts), object)
        if spell.split and spell.has_renames:
            renames = spell.split.renames(posts.user, posts.ms)
            rows = np.flatnonzero(renames)
            theirs = TokenizedTexts(texts.lengths[rows], texts.tokens[np.repeat(renames > 0, texts.lengths)])
            witnessed = lines.copy()
            witnessed[rows] = np.array(spelling.open_lines(posts.take(rows), theirs, renames[rows]), object)
        return Records(posts.key, posts.ms, posts.user % self.people.cohorts, lines, witnessed)

    def _aliases(self, split: Split, start: int, end: int, cohorts: Mask) -> Records:
        """The renames from `start` to `end`, which only witnesses have a line for."""
        row, step = np.nonzero((start * 1000 <= split.rename_ms) & (split.rename_ms < end * 1000))
        seen = cohorts[split.renamed[row] % self.people.cohorts]
        row, step = row[seen], step[seen]
        users, times = split.renamed[row], split.rename_ms[row, step]
        suffix = spelling.RENAME_SUFFIXES
        lines = [
            f'{{"id":"a{ms}-{name}","ts":{ms / 1000},"user":"{name}{suffix[n + 1]}","same_as":"{name}{suffix[n]}"'
            for name, ms, n in zip(spelling.names(users), times.tolist(), step.tolist(), strict=True)
        ]
        witnessed = np.array([line.encode() for line in lines], object)
        return Records(mix(times + users), times, users % self.people.cohorts, np.full(len(lines), None), witnessed)

    def _deliver(
        self, records: Records, rows: Ints, nearest: Ints, spell: Spell, relay: int, every_ms: int
    ) -> Iterator[Dispatch]:
        """One relay's copies of some rows: delayed, out of order, a few twice, and all held back while it is cut."""
        split = spell.split
        lines = records.witnessed_lines if split and split.witnesses[relay] else records.lines
        if spell.has_renames:
            rows = rows[lines[rows].astype(bool)]
        said_ms = sent_ms = records.ms[rows]
        lines = lines[rows]
        if self.clocks:
            sent_ms = said_ms + self.clocks.travel_ms(relay, records.key[rows], nearest[rows])
            lines = np.array(self.clocks.stamped(relay, lines.tolist(), sent_ms), object)
        if split and split.cut[relay]:
            sent_ms = split.heal * 1000 + (sent_ms - split.start * 1000) // CATCH_UP
        luck = self._chance.bits(About.DELAY, records.key[rows] + np.uint64(relay))
        sent_ms = sent_ms + (quarter(luck, 0) * DELAY_MS >> 16) + happens(luck, 1, STRAGGLERS) * STRAGGLER_MS
        again = happens(luck, 2, RESENT)
        lines, sent_ms = np.concatenate([lines, lines[again]]), np.concatenate([sent_ms, sent_ms[again] + RESEND_MS])
        said_ms = np.concatenate([said_ms, np.full(np.count_nonzero(again), NEVER)])
        order = np.argsort(sent_ms, kind="stable")
        return _pack(lines[order].tolist(), said_ms[order], sent_ms[order], relay, every_ms)


def _pack(lines: list[bytes], said_ms: Ints, sent_ms: Ints, relay: int, every_ms: int) -> Iterator[Dispatch]:
    """Closes the lines, and cuts them at the relay's ticks. Relays tick out of step with one another."""
    due_ms = sent_ms + (relay * 149 - sent_ms) % every_ms
    cuts = [*np.flatnonzero(np.diff(due_ms, prepend=-1)).tolist(), len(lines)]
    closing = f',"relay":"{relay_name(relay)}"}}\n'.encode()
    oldest_ms = np.minimum.reduceat(said_ms, cuts[:-1]).tolist() if lines else []
    for (first, last), oldest in zip(pairwise(cuts), oldest_ms, strict=True):
        yield Dispatch(int(due_ms[first]), relay, last - first, closing.join([*lines[first:last], b""]), oldest)
