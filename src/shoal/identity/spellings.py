"""Gathers the nicks and the ids under which people's messages were sent."""

import math
from collections import defaultdict
from collections.abc import Set

import numpy as np

from shoal.arrays.runs import is_in
from shoal.records.presences import Presences
from shoal.records.record import stable_hashes
from shoal.records.spelling import nick_and_spelling
from shoal.records.table import Table

MOST_NICKS = 100  # for one person: more than anybody shows, but a bot may take a new one for each message


class Spellings:
    """Gathers some people's latest nicks, and the ids that they were `sent_as`, from their messages in any order."""

    def __init__(self) -> None:
        self._shown_at = defaultdict[str, dict[str, float]](dict)
        self.sent_as = defaultdict[str, dict[str, float]](dict)  # each with the time of its last message

    def add(self, table: Table) -> None:
        latest = dict[tuple[str, str, str], float]()  # most people show the same in every message
        for user, each in zip(table.user.tolist(), table.decoded(np.arange(len(table))), strict=True):
            if each.ts > latest.get(key := (table.names[user], each.user, each.shown), -math.inf):
                latest[key] = each.ts
        for (person, name, shown), ts in latest.items():
            nick, spelling = nick_and_spelling(shown)
            ids, id = self.sent_as[person], spelling or name
            ids[id] = max(ts, ids.get(id, ts))
            if nick:
                own = self._shown_at[person]
                own[nick] = max(ts, own.get(nick, ts))
                if len(own) > MOST_NICKS:
                    del own[min(zip(own.values(), own, strict=True))[1]]

    def add_silent(self, presences: Presences, people: Set[str]) -> None:
        """Last, the ids of those of these people who only joined or left."""
        silent = stable_hashes(people - self.sent_as.keys())
        for each in presences.decoded(np.flatnonzero(is_in(presences.name, silent))):
            self.sent_as[each.user][each.sent_as] = 0.0

    def ids(self) -> dict[str, list[str]]:
        """In the order of their last messages, for those who have any beside their name."""
        others = ((person, own) for person, own in self.sent_as.items() if own.keys() != {person})
        return {person: sorted(sorted(own), key=own.__getitem__) for person, own in others}

    def nicks(self) -> dict[str, list[str]]:
        """Sorted, for those who showed any."""
        return {person: sorted(own) for person, own in self._shown_at.items()}
