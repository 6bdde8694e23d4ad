"""Randomness that any relay can recompute alone: every draw is a hash of what it is about."""

from enum import IntEnum, auto
from typing import Any

import numpy as np
from numpy.typing import NDArray

from shoal.records.record import mixed

Bits = NDArray[np.uint64]
Ints = NDArray[np.int64]
Mask = NDArray[np.bool_]


class About(IntEnum):
    """Keeps the draws for different purposes apart."""

    PEOPLE = auto()
    RELAYS = auto()
    CAST = auto()
    BEATS = auto()
    ACT = auto()
    DECOY = auto()
    SILENCE = auto()
    SPLIT = auto()
    COUNT = auto()
    MESSAGE = auto()
    PRESENCE = auto()
    SECOND_ROOM = auto()
    LIVELINESS = auto()
    SHAPE = auto()
    JARGON = auto()
    TOPIC = auto()
    THOUGHT = auto()
    PARTNER = auto()
    CANNED = auto()
    DELAY = auto()
    CLOCK = auto()
    EVENT = auto()
    WALL = auto()


def mix(values: NDArray[Any]) -> Bits:
    """Scrambles 64-bit integers one to one. The odd factor first spreads out those that are consecutive."""
    return mixed(values.view(np.uint64) * np.uint64(0x9E3779B97F4A7C15))


def pair(high: Ints, low: Ints | int) -> Ints:
    """One integer for two that each fit in 32 bits."""
    return (high << 32) + low


def quarter(bits: Bits, which: int) -> Ints:
    """One of the four independent 16-bit numbers in each draw."""
    return bits.view(np.uint16)[which::4].astype(np.int64)


def happens(bits: Bits, which: int, probability: float) -> Mask:
    return bits.view(np.uint16)[which::4] < round(probability * 65536)


def below(bits: Bits, limit: Ints | int) -> Ints:
    """Uniform in `range(limit)`. One float product, which every machine rounds alike."""
    return ((bits >> np.uint64(12)).view(np.int64) * 2.0**-52 * limit).astype(np.int64)


def runs(counts: Ints) -> tuple[Ints, Ints]:
    """For runs of the given lengths laid end to end: each item's run, and its place in that run."""
    run = np.repeat(np.arange(len(counts)), counts)
    return run, np.arange(len(run)) - (np.cumsum(counts) - counts)[run]


class Chance:
    """All the randomness of one seed."""

    def __init__(self, seed: int) -> None:
        self._seed = seed
        self._salts = np.random.SeedSequence(seed).generate_state(len(About) + 1, np.uint64)

    def bits(self, about: About, values: NDArray[Any]) -> Bits:
        """One draw for each 64-bit value; distinct values get distinct draws."""
        return mix(values.view(np.uint64) ^ self._salts[about])

    def stream(self, about: About, *subject: int) -> np.random.Generator:
        """A sequence of draws, for the small things that every relay makes in full."""
        return np.random.default_rng([self._seed, about, *subject])
