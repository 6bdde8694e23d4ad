"""What a perfect detector would report for a range, worked out without making any text."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import Literal

import msgspec
import numpy as np

from shoal.traffic import spelling
from shoal.traffic.cast import Troupe
from shoal.traffic.chance import Ints, Mask
from shoal.traffic.network import CATCH_UP, Network, check_range, relay_name
from shoal.traffic.weather import Spell

CHUNK_MESSAGES = 50_000


class Decoy(msgspec.Struct):
    name: str
    kind: str
    members: list[str]


class Planted(Decoy):
    """`members` are those sighted acting for the group in the range. `keywords` is empty when they rotate."""

    difficulty: Literal["plain", "hard"]
    keywords: list[str] = []
    rooms: list[str] = []


class Truth(msgspec.Struct, kw_only=True):
    """`unique_messages` and `users` count exactly what some relay sighted, sooner or later.

    `wrong_clocks` has the seconds by which each relay's clock is ahead, if any is wrong.
    """

    format: int = 1
    start: int
    end: int
    unique_messages: int = 0
    users: int = 0
    groups: list[Planted]
    decoys: list[Decoy]
    wrong_clocks: dict[str, int] | msgspec.UnsetType = msgspec.UNSET


def truth(
    network: Network, start: int, end: int, workers: int = 1, relays: Sequence[int] = (), chatter: bool = True
) -> Truth:
    """Of what these relays sighted, or else any. Without `chatter`, which takes long, the counts leave that out."""
    check_range(start, end)
    spoke = np.zeros(network.scenario.users, bool)
    messages = 0
    acted: dict[str, tuple[Troupe, set[int]]] = {}
    with ThreadPoolExecutor(workers) as threads:
        for spell in network.weather.spells(start, end):
            sight = spell.sight(network.people, range(network.scenario.relays))
            sighted = np.logical_or.reduce(sight[list(relays)] if relays else sight)
            if chatter:
                messages += _count_chatter(network, spell, np.flatnonzero(sighted), spoke, threads)
            script = network.script(spell.period)
            lines = script.between(spell.start, spell.end, sighted)
            messages += len(lines.troupe)
            spoke[lines.posts.user] = True
            for index in np.unique(lines.troupe).tolist():
                troupe = script.troupes[index]
                acted.setdefault(troupe.name, (troupe, set()))[1].update(lines.posts.user[lines.troupe == index])
    groups = [acted.pop(group.name) for group in network.groups if group.name in acted]
    errors = network.clocks.error_s.tolist() if network.clocks else []
    wrong = {relay_name(relay): error for relay, error in enumerate(errors) if error}
    return Truth(
        start=start,
        end=end,
        unique_messages=messages,
        users=int(spoke.sum()),
        groups=[_planted(group, members) for group, members in groups if len(members) > 1],
        decoys=[Decoy(decoy.name, decoy.kind, _names(members)) for decoy, members in acted.values()],
        wrong_clocks=wrong if network.clocks else msgspec.UNSET,
    )


def held_back(network: Network, start: int, end: int, at: int) -> int:
    """How many of the range's messages no relay has sent by `at`, because those that sighted them were cut off."""
    held = 0
    with ThreadPoolExecutor(1) as threads:
        for spell in network.weather.spells(start, end):
            if (split := spell.split) and (sent_to := split.start + (at - split.heal) * CATCH_UP) < spell.end:
                spell = replace(spell, start=max(spell.start, sent_to))
                sight = spell.sight(network.people, range(network.scenario.relays))
                behind = np.logical_or.reduce(sight) & ~np.logical_or.reduce(sight[~split.cut])
                spoke = np.zeros(network.scenario.users, bool)
                held += _count_chatter(network, spell, np.flatnonzero(behind), spoke, threads)
                held += len(network.script(spell.period).between(spell.start, spell.end, behind).troupe)
    return held


def _count_chatter(network: Network, spell: Spell, cohorts: Ints, spoke: Mask, threads: ThreadPoolExecutor) -> int:
    """Counts a few cohorts at a time, which keeps their users in the processor's cache, and marks who spoke."""

    def count(some: Ints) -> int:
        users = network.people.chatter(spell.start, spell.end, some).user
        spoke[users] = True
        return len(users)

    chunks = -(-(spell.end - spell.start) // network.seconds_for(CHUNK_MESSAGES))
    return sum(threads.map(count, np.array_split(cohorts, chunks)))


def _names(users: set[int]) -> list[str]:
    return sorted(spelling.names(np.fromiter(users, np.int64)))


def _planted(group: Troupe, members: set[int]) -> Planted:
    style = group.style
    keywords = [] if style.rotates else spelling.words(group.pool)
    rooms = spelling.room_names(np.array([group.room])) if style.where == "one room" else []
    return Planted(group.name, group.kind, _names(members), style.difficulty(len(group.members)), keywords, rooms)
