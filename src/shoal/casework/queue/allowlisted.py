"""Applies the allowlist to many groups, at a cost for each that does not depend on the list's length. No I/O."""

from collections import defaultdict
from functools import cached_property

from msgspec.structs import replace

from shoal.casework.decisions import Allowance, Allowlist
from shoal.identity.names import founding_name
from shoal.refresh.archive.tracking import Appearance, Known
from shoal.refresh.groups.record import with_founding_names


class Allowlisted:
    def __init__(self, allowlist: Allowlist) -> None:
        self._allowlist = allowlist

    def among(self, known: Known, appearance: Appearance | None = None) -> set[str]:
        """Those of a group's members whom the allowlist hides, by default in its last range."""
        members = known.roster(last := appearance or max(known.appearances))
        own = Allowlist(
            [each for name in self._by_name.keys() & with_founding_names(members) for each in self._by_name[name]]
        )
        held_since = {name: note.since for name, note in known.notes.items() if note.since}
        return members & own.hidden_among(held_since, last.end)

    @cached_property
    def _by_name(self) -> dict[str, list[Allowance]]:
        by_name = defaultdict[str, list[Allowance]](list)
        for entry in self._allowlist.entries:
            for user in entry.users:
                by_name[founding_name(user)].append(replace(entry, users=[user]))
        return by_name
