"""Who really holds each guest's name in the trials' traffic, as its renames are made up."""

from collections import defaultdict
from typing import NamedTuple


class Holding(NamedTuple):
    """From `since`, a name is `person`'s. A person who was the n-th to begin under a name is `name#n`.

    A cluster can know that only from the aliases in `told_by`, which are ids. Without them it may take the name for
    any of `perhaps`.
    """

    since: float
    person: str
    told_by: tuple = ()
    perhaps: tuple = ()


NEVER_TOLD = "nobody"  # the id of no alias


class Guests:
    def __init__(self):
        self._holdings = defaultdict(list)

    def holding(self, name, at):
        past = (each for each in reversed(self._holdings.get(name, ())) if each.since <= at)
        return next(past, Holding(float("-inf"), name, (), (name,)))

    def last_change(self, name):
        return self.holding(name, float("inf")).since

    def give(self, name, at, to, id):
        """To the person who holds the name `to`."""
        taker = self.holding(to, at)
        self._note(name, at, taker.person, (id, *taker.told_by), taker.perhaps)

    def free(self, name, at, id):
        """A stranger takes it."""
        stranger = f"{name}#{len(self._holdings[name])}"
        self._note(name, at, stranger, (id,), (stranger,))

    def contest(self, name, at, people):
        """Relays contradict each other about it, so no answer is wrong that names one of these."""
        self._note(name, at, people[0], (NEVER_TOLD,), people)

    def _note(self, name, at, person, told_by, perhaps):
        perhaps = tuple(dict.fromkeys((*self.holding(name, at).perhaps, *perhaps)))
        self._holdings[name].append(Holding(at, person, told_by, perhaps))
