"""What becomes of the rows of a pool and its parts. No I/O."""

from collections.abc import Container, Mapping

from shoal.refresh.archive.restored import SameGroups
from shoal.refresh.archive.tracking import LEAST_CREW
from shoal.refresh.groups.keys import is_reworded
from shoal.refresh.groups.record import GroupSummary
from shoal.refresh.result import is_long


class PooledRows:
    """Among the `groups` that the queue has, of which rules keep some `hidden`."""

    def __init__(self, groups: Mapping[str, GroupSummary], hidden: Container[str], same: SameGroups) -> None:
        self._groups, self._hidden, self._same = groups, hidden, same

    def rests(self, pool: GroupSummary) -> bool:
        """Whether it needs no analyst: some part has been dealt with, and it adds nothing to the rows of the others.

        A harmless crowd always has a few stragglers, whom no period has counted in.
        """
        parts = self._parts_of(pool)
        if len(parts) == len(pool.parts) and not any(each.verdict or each.id in self._hidden for each in parts):
            return False
        is_suspect = any(each.verdict in ("coordinated", "watch") for each in parts)
        has_link = {*pool.links, *pool.added_links}.difference(*(each.said for each in parts))
        has_script = is_reworded(pool.script, (word for each in parts for word in each.script))
        return pool.outside_parts < (1 if is_suspect else LEAST_CREW) and not (parts and (has_link or has_script))

    def taken_in(self) -> set[str]:
        """The groups that only long results have shown, that nobody has ruled on, and that are now in a pool's row."""
        return {
            part.id
            for pool in self._groups.values()
            if pool.parts and (pool.verdict or not (pool.id in self._hidden or self.rests(pool)))
            for part in self._parts_of(pool)
            if is_long(part.version) and part.version < pool.version and part.size <= pool.size
            if not (part.is_in_both_series or part.was_ruled_on or part.ruling)
        }

    def _parts_of(self, pool: GroupSummary) -> list[GroupSummary]:
        """Without those that have expired, or that the allowlist hides."""
        return [self._groups[id] for id in map(self._same.current, pool.parts) if id in self._groups]
