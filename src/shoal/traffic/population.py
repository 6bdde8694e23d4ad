"""Who there is, where they chat, how much, and which relays see them.

A room is a run of user numbers. A cohort is every user with one remainder modulo the number of cohorts, and its users
share one set of relays. So a relay can list its own speakers directly, and sees only a part of each room.
"""

import numpy as np

from shoal.traffic.chance import About, Bits, Chance, Ints, Mask, below, happens, pair, quarter, runs
from shoal.traffic.scenario import EVENT_ROOMS, Scenario
from shoal.traffic.spelling import Posts
from shoal.traffic.styles import PERIOD_S

MOST_COHORTS = 2048
LEAST_RELAYS = 3
HOT_RELAY_EVERY, HOT_RELAY_LOAD = 50, 3
ACTIVITY_SIGMA = 1.15
BOT_SHARE, BOT_ACTIVITY = 0.002, 10  # activity is in multiples of the mean
HYPERACTIVE_SHARE, HYPERACTIVE_ACTIVITY = 0.0003, 40
ROOM_ZIPF = 0.9
SECOND_ROOM_SHARE = 0.15
PRESENT, STAY_S = 0.6, 128  # a user is at the keyboard for this share of their stays
QUIETEST, MOOD_S = 0.5, 64  # a room's pace changes with each mood, down to this share of its liveliest
_KEPT = PRESENT * (1 + QUIETEST) / 2
_ONE = 1 << 24  # rates are fixed-point, so that every machine adds them alike


class Population:
    def __init__(self, scenario: Scenario, chance: Chance, puppets: Ints) -> None:
        """`puppets` are the users who take no part in ordinary chat."""
        self.users = scenario.users
        self.cohorts = min(scenario.users, MOST_COHORTS)
        self._chance, self._rises, self._event = chance, np.array(scenario.rises, np.int64), scenario.event_span
        self.room_starts = _room_starts(scenario)
        self.home = np.repeat(np.arange(scenario.room_count, dtype=np.int32), np.diff(self.room_starts))
        self.cohort_relays = _choose_relays(self.cohorts, scenario, chance.stream(About.RELAYS))
        self.sees: Mask = np.zeros((scenario.relays, self.cohorts), bool)
        self.sees[self.cohort_relays, np.arange(self.cohorts)[:, None]] = True
        rates, self.is_bot = _rates(scenario, puppets, chance.stream(About.PEOPLE))
        self._depth = -(-self.users // self.cohorts)
        self._by_cohort = np.zeros(self._depth * self.cohorts + 1, np.int64)  # running totals of rates, as is _by_user
        self._by_cohort[1:].reshape(self.cohorts, self._depth).T.flat[: self.users] = rates
        np.cumsum(self._by_cohort, out=self._by_cohort)
        self._by_user = np.cumulative_sum(rates, include_initial=True)

    def chatter(self, start: int, end: int, cohorts: Ints) -> Posts:
        """The ordinary messages of some cohorts. Candidates come at a steady rate, and are thinned into bursts."""
        key, second, user = self._candidates(start, end, cohorts)
        stay = self._chance.bits(About.PRESENCE, pair(user, (second + user * 37) // STAY_S))
        present = np.flatnonzero(happens(stay, 0, PRESENT))
        key, second, user, stay = key[present], second[present], user[present], stay[present]
        away = np.flatnonzero(happens(stay, 1, SECOND_ROOM_SHARE))
        room = self.home[user].astype(np.int64)
        room[away] = self.home[below(self._chance.bits(About.SECOND_ROOM, user[away]), self.users)]
        during = np.flatnonzero(self.is_event(second))
        lot = self._chance.bits(About.EVENT, key[during])
        drawn = during[below(lot, self._halves(second[during])) < 2]
        room[drawn] = below(self._chance.bits(About.EVENT, user[drawn]), EVENT_ROOMS)
        mood = self._chance.bits(About.LIVELINESS, pair(room, (second + room * 37) // MOOD_S))
        pace = QUIETEST * 65536 + (1 - QUIETEST) * quarter(mood, 0)
        posts = Posts(key, second * 1000 + (quarter(key, 0) * 1000 >> 16), user, room)
        return posts.take(np.flatnonzero(quarter(key, 1) < pace))

    def is_event(self, seconds: Ints) -> Mask:
        return (seconds >= self._event.start) & (seconds < self._event.stop)

    def _halves(self, seconds: Ints) -> Ints:
        """The rate of chat, in halves of the usual one. An event adds two, and those go to its rooms."""
        halves: Ints = 2 + 2 * self.is_event(seconds) + (seconds[:, None] >= self._rises).sum(axis=1)
        return halves

    def _candidates(self, start: int, end: int, cohorts: Ints) -> tuple[Bits, Ints, Ints]:
        cohort, second = np.repeat(cohorts, end - start), np.tile(np.arange(start, end), len(cohorts))
        floor = self._by_cohort[cohort * self._depth]
        rate = self._by_cohort[(cohort + 1) * self._depth] - floor
        cell = pair(second, cohort << 20)
        run, place = runs(
            (rate * self._halves(second) // 2 + below(self._chance.bits(About.COUNT, cell), _ONE)) // _ONE
        )
        key = self._chance.bits(About.MESSAGE, cell[run] + place)
        seat = np.searchsorted(self._by_cohort, floor[run] + below(key, rate[run]), "right") - 1
        cohort = cohort[run]
        return key, second[run], (seat - cohort * self._depth) * self.cohorts + cohort

    def speakers(self, rooms: Ints, bits: Bits) -> Ints:
        """One regular of each room, the talkative more often."""
        first, end = self.room_starts[rooms], self.room_starts[rooms + 1]
        floor = self._by_user[first]
        found = np.searchsorted(self._by_user, floor + below(bits, self._by_user[end] - floor), "right") - 1
        return np.minimum(found, end - 1)


def _room_starts(scenario: Scenario) -> Ints:
    """Zipf sizes, largest first, with nobody's room empty."""
    shares = np.cumulative_sum(np.arange(2, scenario.room_count + 2) ** -ROOM_ZIPF, include_initial=True)
    spare = scenario.users - scenario.room_count
    starts: Ints = np.rint(shares / shares[-1] * spare).astype(np.int64) + np.arange(scenario.room_count + 1)
    return starts


def _choose_relays(cohorts: int, scenario: Scenario, random: np.random.Generator) -> Ints:
    """Each cohort's relays, drawn by popularity. The first is the one that its users connect through."""
    relays = scenario.relays
    popularity = random.lognormal(0, 0.2, relays)
    popularity[random.choice(relays, -(-relays // HOT_RELAY_EVERY), replace=False)] = HOT_RELAY_LOAD
    count = max(LEAST_RELAYS, round(scenario.seen_by * relays))
    return np.argsort(random.exponential(size=(cohorts, relays)) / popularity)[:, :count].copy()


def _rates(scenario: Scenario, puppets: Ints, random: np.random.Generator) -> tuple[Ints, Mask]:
    """Each user's candidate messages a second, and who is a service bot."""
    users = scenario.users
    activity = random.lognormal(-(ACTIVITY_SIGMA**2) / 2, ACTIVITY_SIGMA, users)
    activity[random.choice(users, round(users * HYPERACTIVE_SHARE), replace=False)] = HYPERACTIVE_ACTIVITY
    is_bot = np.zeros(users, bool)
    is_bot[random.choice(users, round(users * BOT_SHARE), replace=False)] = True
    activity[is_bot] = BOT_ACTIVITY
    activity[puppets] = 0
    activity *= scenario.messages * users / PERIOD_S / _KEPT * _ONE / (activity.sum() or 1)
    return activity.astype(np.int64), is_bot
