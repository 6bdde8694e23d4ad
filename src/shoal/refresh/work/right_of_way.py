"""Shares a node's core between jobs: only a few queries run, and they stand still while a refresh does."""

import threading

from shoal.refresh.work.plan import Plan

MOST_QUERIES = 4


class RightOfWay:
    def __init__(self) -> None:
        self._seated: list[Plan] = []
        self._no_refresh = threading.Event()
        self._no_refresh.set()

    def has_room_for(self, query: Plan) -> bool:
        return len({query.attempt, *(plan.attempt for plan in self._seated if plan.job.is_query)}) <= MOST_QUERIES

    def enter(self, plan: Plan) -> threading.Event | None:
        """For a query, the event that is set whenever it may run."""
        self._seated.append(plan)
        self._update()
        return self._no_refresh if plan.job.is_query else None

    def leave(self, plan: Plan) -> None:
        self._seated.remove(plan)
        self._update()

    def _update(self) -> None:
        """Nobody is waiting on the clock for a reissue, so it holds no query up."""
        if any(not plan.job.is_query and plan.job.unless is None for plan in self._seated):
            self._no_refresh.clear()
        else:
            self._no_refresh.set()
