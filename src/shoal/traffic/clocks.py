"""The times that relays give their copies, when each stamps them by its own clock as they arrive."""

import re
from math import ceil

import numpy as np
from numpy.typing import NDArray

from shoal.traffic.chance import About, Bits, Chance, Ints, below
from shoal.traffic.population import Population
from shoal.traffic.weather import Spell

LONGEST_TRAVEL_MS = 400  # from the relay that is nearest to the speaker
WRONG_BY_S = (-30, 4, -7, -95, 3)  # one clock each
RELAYS_FOR_A_WRONG_CLOCK = 80
LEAST_RELAYS = 3  # with fewer, nobody could tell which clock is wrong
_TIME = re.compile(rb',"ts":[0-9.]+')


class RelayClocks:
    """`error_s` is how far each relay's clock is ahead."""

    def __init__(self, people: Population, chance: Chance) -> None:
        self._people, self._chance, relays = people, chance, len(people.sees)
        errors = WRONG_BY_S[: ceil(relays / RELAYS_FOR_A_WRONG_CLOCK) * (relays >= LEAST_RELAYS)]
        self.error_s: Ints = np.zeros(relays, np.int64)
        self.error_s[chance.stream(About.CLOCK).choice(relays, len(errors), replace=False)] = errors

    def nearest(self, spell: Spell, cohorts: Ints) -> Ints:
        """For each cohort, the relay that its messages reach at once. Its clock is right, so the truth's times hold."""
        relays = self._people.cohort_relays[cohorts]
        is_fit = spell.listening[relays] & (self.error_s[relays] == 0)
        is_prompt = is_fit
        if split := spell.split:
            is_fit = is_fit & (split.cut[relays] | ~split.stranded[cohorts, None])
            is_prompt = is_fit & split.witnesses[relays]
        nearest: Ints = relays[np.arange(len(relays)), np.argmax(is_fit.astype(np.int8) + is_prompt, axis=1)]
        return nearest

    def travel_ms(self, relay: int, keys: Bits, nearest: Ints) -> Ints:
        """How long after each message was said it reaches the relay."""
        travel = 1 + below(self._chance.bits(About.CLOCK, keys + np.uint64(relay)), LONGEST_TRAVEL_MS)
        return np.where(nearest == relay, 0, travel)

    def stamped(self, relay: int, lines: list[bytes], arrived_ms: Ints) -> list[bytes]:
        """These unclosed lines, which have no times, with those that the relay's clock showed."""
        seconds, ms = np.divmod(np.maximum(arrived_ms + 1000 * self.error_s[relay], 1), 1000)
        return [b'%b,"ts":%d.%03d' % each for each in zip(lines, seconds.tolist(), ms.tolist(), strict=True)]


def without_times(lines: NDArray[np.object_]) -> NDArray[np.object_]:
    return np.array([line and _TIME.sub(b"", line, 1) for line in lines.tolist()], object)
