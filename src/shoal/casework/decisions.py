"""Analysts' verdicts and allowlist. They live in the ledger, and making the same change twice changes nothing."""

from collections.abc import Callable
from typing import Annotated, Literal, TypeVar

import msgspec
from msgspec.structs import replace

from shoal.ledger.interface import Ledger
from shoal.records.parse import LONGEST_NAME
from shoal.records.record import fold

T = TypeVar("T")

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


class Decisions:
    def __init__(self, ledger: Ledger, wall: Callable[[], float]) -> None:
        self._ledger, self._wall = ledger, wall

    async def verdicts(self) -> list[Verdicts]:
        entries = await self._ledger.scan(VERDICTS, VERDICTS + "~")
        return [msgspec.json.decode(entry.value, type=Verdicts) for entry in entries.values()]

    async def verdicts_on(self, group: str) -> Verdicts:
        return (await self._read(VERDICTS + group, Verdicts(group, [])))[0]

    async def rule(self, group: str, new: NewVerdict | None) -> Verdicts:
        """None undoes the standing verdict."""
        now = int(self._wall())
        undoing = Ruling(None, "", "", now)
        ruling = Ruling(new.verdict, new.reason, new.by, now) if new else undoing

        def change(old: Verdicts) -> Verdicts:
            last = old.rulings[-1] if old.rulings else undoing
            is_repeat = replace(last, at=now) == ruling
            return old if is_repeat else Verdicts(group, [*old.rulings, ruling][-MOST_RULINGS:])

        return await self._update(VERDICTS + group, Verdicts(group, []), change)

    async def allowlist(self) -> Allowlist:
        return (await self._read(ALLOWLIST, Allowlist()))[0]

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

        return await self._update(ALLOWLIST, Allowlist(), change)

    async def _read(self, key: str, absent: T) -> tuple[T, int]:
        entry = await self._ledger.get(key)
        return (msgspec.json.decode(entry.value, type=type(absent)), entry.revision) if entry else (absent, 0)

    async def _update(self, key: str, absent: T, change: Callable[[T], T]) -> T:
        while True:
            old, revision = await self._read(key, absent)
            if (new := change(old)) == old or await self._ledger.swap(key, revision, msgspec.json.encode(new)):
                return new
