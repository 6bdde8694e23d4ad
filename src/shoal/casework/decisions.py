"""Analysts' verdicts and allowlist. They live in the ledger, and making the same change twice changes nothing."""

from collections.abc import Callable, Iterable
from typing import Annotated, Literal

import msgspec
from msgspec.structs import replace

from shoal.ledger.interface import Ledger
from shoal.records.parse import LONGEST_NAME
from shoal.records.record import fold
from shoal.refresh.archive.restored import RestoredIds

ALLOWLIST = "allowlist"
VERDICTS = "verdict/"
MOST_ALLOWLIST_BYTES = 1 << 20
MOST_RULINGS = 20

Finding = Literal["coordinated", "benign", "watch"]
Name = Annotated[str, msgspec.Meta(min_length=1, max_length=LONGEST_NAME)]
Reason = Annotated[str, msgspec.Meta(max_length=1000)]
Author = Annotated[str, msgspec.Meta(max_length=100)]


class BadDecision(ValueError):
    pass


class NewVerdict(msgspec.Struct, forbid_unknown_fields=True):
    """`by` is whatever the analyst signs with: a token names only a role."""

    verdict: Finding
    reason: Reason
    by: Author = ""

    def __post_init__(self) -> None:
        if not self.reason.strip():
            raise ValueError("a verdict needs a reason")


class Ruling(msgspec.Struct):
    """A verdict, or with none, the undoing of one. `at` is in epoch seconds."""

    verdict: Finding | None
    reason: str
    by: str
    at: int


class Verdicts(msgspec.Struct):
    """A group's last 20 rulings, oldest first. The last one stands."""

    group: str
    rulings: list[Ruling]
    format: Literal[1] = 1

    @property
    def standing(self) -> Ruling | None:
        return self.rulings[-1] if self.rulings and self.rulings[-1].verdict else None


_decode_verdicts = msgspec.json.Decoder(Verdicts).decode


class AllowlistChange(msgspec.Struct, forbid_unknown_fields=True):
    """Names to add, with the reason, and names to take off."""

    add: list[Name] = []
    remove: list[Name] = []
    reason: Reason = ""
    by: Author = ""

    def __post_init__(self) -> None:
        if self.add and not self.reason.strip():
            raise ValueError("adding to the allowlist needs a reason")


class Allowance(msgspec.Struct):
    """Folded names that were added together."""

    users: list[str]
    reason: str
    by: str
    at: int


class Allowlist(msgspec.Struct):
    """People whom reports leave out. Only the name that results show counts, so no alias can hide anybody."""

    entries: list[Allowance] = []
    format: Literal[1] = 1

    @property
    def users(self) -> set[str]:
        return {user for entry in self.entries for user in entry.users}


def _merged(group: str, stored: Iterable[Verdicts]) -> Verdicts:
    """One past from those of a group's ids, with the newest standing verdict last.

    An undoing under one id does not withdraw a verdict under another, which its author never saw.
    """
    rulings: list[Ruling] = []
    for each in sorted(stored, key=lambda each: (bool(each.standing), each.rulings[-1].at)):
        rulings = [ruling for ruling in rulings if ruling not in each.rulings] + each.rulings
    return Verdicts(group, rulings[-MOST_RULINGS:])


class Decisions:
    """A group that had a stop-gap id has the same verdicts under each of its ids."""

    def __init__(self, ledger: Ledger, restored: RestoredIds, wall: Callable[[], float]) -> None:
        self._ledger, self._restored, self._wall = ledger, restored, wall

    async def verdicts(self) -> list[Verdicts]:
        entries, same = await self._ledger.scan(VERDICTS, VERDICTS + "~"), await self._restored.read()
        stored = {key.removeprefix(VERDICTS): _decode_verdicts(entry.value) for key, entry in entries.items()}
        groups = sorted({id for group in stored for id in same.ids_of(group)})
        return [_merged(group, (stored[id] for id in same.ids_of(group) if id in stored)) for group in groups]

    async def verdicts_on(self, group: str) -> Verdicts:
        return _merged(group, (verdicts for verdicts, _ in await self._stored(group)))

    async def rule(self, group: str, new: NewVerdict | None) -> Verdicts:
        """None undoes the standing verdict. One write gives the whole past to each of the group's ids that has any."""
        now = int(self._wall())
        undoing = Ruling(None, "", "", now)
        ruling = Ruling(new.verdict, new.reason, new.by, now) if new else undoing
        while True:
            stored = await self._stored(group)
            old = _merged(group, (verdicts for verdicts, _ in stored))
            if replace(old.rulings[-1] if old.rulings else undoing, at=now) == ruling:
                return old
            rulings = [*old.rulings, ruling][-MOST_RULINGS:]
            revisions = {verdicts.group: revision for verdicts, revision in stored} or {group: 0}
            values = {VERDICTS + id: msgspec.json.encode(Verdicts(id, rulings)) for id in revisions}
            first = min(revisions)
            if await self._ledger.swap(VERDICTS + first, revisions[first], values.pop(VERDICTS + first), values):
                return Verdicts(group, rulings)

    async def _stored(self, group: str) -> list[tuple[Verdicts, int]]:
        """What each of the group's ids holds at one moment, and its revision."""
        keys = [VERDICTS + id for id in (await self._restored.read()).ids_of(group)]
        entries = await self._ledger.scan(keys[0], keys[-1] + " ")
        return [(_decode_verdicts(entries[key].value), entries[key].revision) for key in keys if key in entries]

    async def allowlist(self) -> Allowlist:
        return (await self._allowlist())[0]

    async def change_allowlist(self, asked: AllowlistChange) -> Allowlist:
        removed = set(map(fold, asked.remove))

        def change(old: Allowlist) -> Allowlist:
            added = Allowance(sorted(set(map(fold, asked.add)) - old.users), asked.reason, asked.by, int(self._wall()))
            entries = [
                replace(entry, users=users)
                for entry in (*old.entries, added)
                if (users := [user for user in entry.users if user not in removed])
            ]
            if len(msgspec.json.encode(entries)) > MOST_ALLOWLIST_BYTES:
                raise BadDecision(f"the allowlist would be over {MOST_ALLOWLIST_BYTES >> 20} MiB; take some names off")
            return Allowlist(entries)

        while True:
            old, revision = await self._allowlist()
            if (new := change(old)) == old or await self._ledger.swap(ALLOWLIST, revision, msgspec.json.encode(new)):
                return new

    async def _allowlist(self) -> tuple[Allowlist, int]:
        entry = await self._ledger.get(ALLOWLIST)
        return (msgspec.json.decode(entry.value, type=Allowlist), entry.revision) if entry else (Allowlist(), 0)
