"""What analysts decide: the form of their rulings, and the allowlist, which lives in the ledger."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Set
from types import MappingProxyType
from typing import TYPE_CHECKING, Annotated, Literal, NamedTuple

import msgspec
import xxhash
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from shoal.casework.basis import Basis
from shoal.detector.findings import Group
from shoal.identity.names import SAME_EVENT_S, SHOWN_S, founding_name, held_until
from shoal.ledger.interface import Ledger
from shoal.ledger.repeats import noting_call
from shoal.ledger.rewriting import rewrite_entries
from shoal.records.folding import LONGEST_NAME
from shoal.refresh.result import Result

if TYPE_CHECKING:
    from shoal.windows.erasures import Erased

ALLOWLIST = "allowlist"
MOST_ALLOWLIST_BYTES = 1 << 20  # with the names taken off, this fits in one write to the ledger
MOST_REMOVED_BYTES = 64 << 10
LAPSED = "It has passed to somebody else, and the cluster has no room to remember when."
MOST_RULINGS = 20  # of one group, in an answer
MOST_NEWCOMERS, MOST_INTAKE_MINUTES = 250_000, 7 * 24 * 60

IntakeEnd = Literal["time", "cap", "stopped", "undone", "verdict", "withdrawal", "restore"]
Finding = Literal["coordinated", "benign", "watch"]
Name = Annotated[str, msgspec.Meta(min_length=1, max_length=LONGEST_NAME)]
Reason = Annotated[str, msgspec.Meta(max_length=1000)]
Author = Annotated[str, msgspec.Meta(max_length=100)]


class BadDecision(ValueError):
    pass


class Conflict(Exception):
    """What was asked for does not fit how things stand now, as when a colleague has ruled meanwhile."""


class IntakeAsked(msgspec.Struct, forbid_unknown_fields=True):
    """A `coordinated` verdict is to take in newcomers for so many `minutes`, and at `most` so many."""

    minutes: Annotated[float, msgspec.Meta(gt=0, le=MOST_INTAKE_MINUTES)]
    most: Annotated[int, msgspec.Meta(ge=1, le=MOST_NEWCOMERS)]


class Intake(msgspec.Struct, frozen=True):
    """A verdict takes in at `most` so many who post its script before the chat's time `until`. It has `taken` these.

    `ended` says why it takes no more. `covered` counts the newcomers whom it covers now, and whom no analyst has seen.
    """

    until: int
    most: int
    taken: int = 0
    ended: IntakeEnd | None = None
    covered: int = 0


class NewVerdict(msgspec.Struct, forbid_unknown_fields=True):
    """`by` is free text, for those who share a token. It is kept as the ruling's `signed`.

    It covers the members that the group shows now, or those of them that are in `shown`, but not those in `except`.
    If it is the standing verdict, it also goes on covering whoever it did. It passes over whoever is spared, unless
    `include` names them. An exception to a `coordinated` verdict spares that person in every group. With the
    `fingerprint` of its preview, it is refused unless it would still do the same.
    It takes in `newcomers` only if it is asked to.
    """

    verdict: Finding
    reason: Reason
    by: Author = ""
    excepted: list[str] = msgspec.field(name="except", default_factory=list)
    shown: list[str] | None = None
    include: list[str] = []
    fingerprint: Annotated[str, msgspec.Meta(max_length=32)] | None = None
    newcomers: IntakeAsked | None = None

    def __post_init__(self) -> None:
        if not self.reason.strip():
            raise ValueError("a verdict needs a reason")
        if self.newcomers and self.verdict != "coordinated":
            raise ValueError("only a coordinated verdict can take in newcomers")


class DraftVerdict(NewVerdict):
    """A verdict whose outcome is only to be shown, and which needs no reason yet."""

    reason: Reason = ""

    def __post_init__(self) -> None:
        self.reason = self.reason.strip() or "a preview"
        super().__post_init__()


class Reversal(msgspec.Struct):
    by: str
    at: int


class MemberListSize(msgspec.Struct, frozen=True, omit_defaults=True):
    """The `id` of the list of whom a verdict covers, how many `members` that was, and how many were `excepted`.

    So many of both were not shown this time, but come from `earlier` verdicts.
    """

    id: str
    members: int
    excepted: int
    earlier: int = 0


class Ruling(msgspec.Struct):
    """A verdict, or with none, the withdrawal of one. `by` is the token's name, and `at` in epoch seconds.

    One that was `restored` is an earlier verdict, which stands again because the one after it was taken back.
    One `needs_review` if its id was found to stand for several groups, and it is not clear which of them was meant.
    One has `newcomers` if it was asked to take them in, or still covers some whom an earlier one took.
    """

    verdict: Finding | None
    reason: str
    by: str
    at: int
    signed: str = ""
    basis: Basis | UnsetType = UNSET
    restored: Reversal | UnsetType = UNSET
    member_list: MemberListSize | UnsetType = UNSET
    needs_review: bool | UnsetType = UNSET
    newcomers: Intake | UnsetType = UNSET

    @property
    def member_list_id(self) -> str:
        """One that an earlier release gave without a member list gets one from its basis."""
        if self.member_list:
            return self.member_list.id
        as_given = replace(self.basis, also_links=UNSET) if self.basis else 0
        return xxhash.xxh3_128_hexdigest(msgspec.json.encode([self.at, as_given]))

    def without(self, erased: "Erased") -> "Ruling":
        return replace(self, reason=erased.from_text(self.reason))

    def covers(self, group: Group, result: Result) -> bool:
        """Whether it holds for the group as it is in that result."""
        basis = self.verdict == "benign" and self.basis
        return not (basis and basis.is_departed_from(group, result.end, result.version))


class Verdicts(msgspec.Struct):
    """A group's last 20 rulings, oldest first. The last one stands.

    `revision` changes with every ruling. `current_id` differs from `group` if that was a stop-gap id.
    """

    group: str
    rulings: list[Ruling]
    format: Literal[1] = 1
    revision: int = 0
    current_id: str = ""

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


class Meant(NamedTuple):
    """Which of a name's holders is to be listed, in the fields of an Allowance."""

    as_of: float | None
    held_since: float | None = None
    remembered_until: float | None = None


class Allowance(msgspec.Struct, omit_defaults=True):
    """Folded names that were added, or taken off, together. Each means whoever had it at the chat's time `as_of`.

    They `were_nicks` if somebody had shown each as a nick by then. Names that have been freed were theirs from
    `held_since`, or 0, and the cluster keeps the alias that says so until `remembered_until`.
    A name in `spoke_at` means whoever had it at that earlier time, whatever renames arrive later.
    """

    users: list[str]
    reason: str
    by: str
    at: int
    signed: str = ""
    as_of: float | None = None
    were_nicks: bool = False
    held_since: float | None = None
    remembered_until: float | None = None
    spoke_at: dict[str, float] = {}

    @property
    def listed_at(self) -> float:
        """An old entry has only the wall clock, which is the chat's time in a live cluster."""
        return self.at if self.as_of is None else self.as_of

    def meant_at(self, user: str) -> float:
        return self.spoke_at.get(user, self.listed_at)

    def only(self, users: list[str]) -> "Allowance":
        return replace(self, users=users, spoke_at={it: self.spoke_at[it] for it in users if it in self.spoke_at})

    def means(self, user: str, since: float | None, end: float) -> bool:
        """Whether it is for the holder whom a range that ends then shows, with this `held_since`.

        A range knows no later freeing, so only its end tells of an earlier holder, unless they took the name back.
        """
        if since is not None and since > self.meant_at(user):
            return False
        if self.held_since is None:
            return True
        is_earlier = since is not None and since < self.held_since - SAME_EVENT_S
        return self.held_since < end and not (is_earlier and end <= (self.remembered_until or 0))

    def shown_as(self, user: str, end: float) -> str:
        """A former holder has the bare name in a range that ended before they freed it."""
        until = None if self.held_since is None else held_until(user)
        return founding_name(user) if until and end <= until + SHOWN_S else user


class Allowlist(msgspec.Struct):
    """People whom reports leave out. Only the name that results show counts, so no alias can hide anybody.

    `removed` has the names most recently taken off, oldest first, with who did so and when.
    """

    entries: list[Allowance] = []
    format: Literal[1] = 1
    removed: list[Allowance] = []

    @property
    def users(self) -> set[str]:
        return {user for entry in self.entries for user in entry.users}

    @property
    def accounts(self) -> dict[str, float]:
        """When each name was first listed, unless it was somebody's nick then."""
        return {user: each.listed_at for each in reversed(self.entries) if not each.were_nicks for user in each.users}

    def hiding(self, held_since: Mapping[str, float], end: float) -> list[Allowance]:
        """The entries as they apply to a range. They hide no other holder of a name, nor one who has freed it."""

        def applies(entry: Allowance, user: str) -> bool:
            return entry.means(user, held_since.get(entry.shown_as(user, end)), end)

        return [each.only([user for user in each.users if applies(each, user)]) for each in self.entries]

    def hidden_in(self, result: Result) -> set[str]:
        return self.hidden_among(result.held_since, result.end)

    def hidden_among(self, held_since: Mapping[str, float], end: float) -> set[str]:
        return {each.shown_as(user, end) for each in self.hiding(held_since, end) for user in each.users}


class ChangedAllowlist(Allowlist):
    """`notes` says, for each name of the change that may not do what was meant, why not."""

    notes: dict[str, str] = {}


def author(decision: Ruling | Allowance) -> str:
    return f"{decision.by} ({decision.signed})" if decision.signed else decision.by


def _without(entries: Iterable[Allowance], names: set[str]) -> list[Allowance]:
    return [each.only(users) for each in entries if (users := [u for u in each.users if u not in names])]


def allowances_without(entries: list[Allowance], erased: "Erased") -> list[Allowance]:
    names = {user for entry in entries for user in entry.users if erased.unlists(user)}
    return [replace(each, reason=erased.from_text(each.reason)) for each in _without(entries, names)]


def _newest(removed: list[Allowance]) -> list[Allowance]:
    """As many as fit, counting from the end."""
    kept, room = list[Allowance](), MOST_REMOVED_BYTES
    for entry in reversed(removed):
        room -= len(msgspec.json.encode(replace(entry, users=[]))) + 1
        if users := [user for user in entry.users if (room := room - len(msgspec.json.encode(user)) - 1) >= 0]:
            kept.append(replace(entry, users=users))
    return kept[::-1]


class Decisions:
    """The allowlist. Making the same change twice changes nothing."""

    def __init__(self, ledger: Ledger, wall: Callable[[], float]) -> None:
        self._ledger, self._wall = ledger, wall

    async def allowlist(self) -> Allowlist:
        return (await self.allowlist_with_revision())[0]

    async def change_allowlist(
        self,
        asked: AllowlistChange,
        by: str,
        as_of: float | None = None,
        passed_on: Set[str] = frozenset(),
        nicks: Set[str] = frozenset(),
        meant: Mapping[str, Meant] = MappingProxyType({}),
        call: str | None = None,
        spoke_at: Mapping[str, float] = MappingProxyType({}),
    ) -> Allowlist:
        """The names that were `passed_on` since they were listed are listed for their present holders too."""
        adding, removing = set(asked.add), set(asked.remove)

        def change(old: Allowlist) -> Allowlist:
            new = adding - (old.users - passed_on)
            added = Allowance([], asked.reason, by, int(self._wall()), asked.by, as_of)
            alike = defaultdict[tuple[bool, Meant], list[str]](list)
            for name in sorted(new):
                alike[name in nicks, meant.get(name, Meant(as_of))].append(name)
            timed = replace(added, spoke_at=dict(spoke_at))
            apart = (replace(timed.only(some), were_nicks=are, **who._asdict()) for (are, who), some in alike.items())
            entries = _without([*old.entries, *apart], removing)
            if len(msgspec.json.encode(entries)) > MOST_ALLOWLIST_BYTES:
                raise BadDecision(f"the allowlist would be over {MOST_ALLOWLIST_BYTES >> 20} MiB; take some names off")
            removed = [*_without(old.removed, adding - removing), replace(added, users=sorted(removing & old.users))]
            return Allowlist(entries, removed=_newest([each for each in removed if each.users]))

        while True:
            old, revision = await self.allowlist_with_revision()
            if (also := await noting_call(self._ledger, ALLOWLIST, call)) is None:
                return old
            is_idle = (new := change(old)) == old and not also
            if is_idle or await self._ledger.swap(ALLOWLIST, revision, msgspec.json.encode(new), also):
                return new

    async def lapse(self, freed_at: Mapping[str, float]) -> None:
        """Takes these names off the allowlist, where they were listed for a holder from before those times."""

        def change(_: str, value: bytes) -> bytes:
            old = msgspec.json.decode(value, type=Allowlist)
            last_meant = {user: each.meant_at(user) for each in old.entries for user in each.users}
            if not (gone := {name for name, ts in freed_at.items() if last_meant.get(name, ts) < ts}):
                return value
            removal = Allowance(sorted(gone), LAPSED, "shoal", int(self._wall()))
            return msgspec.json.encode(Allowlist(_without(old.entries, gone), removed=_newest([*old.removed, removal])))

        await rewrite_entries(self._ledger, ALLOWLIST, change)

    async def erase(self, erased: "Erased") -> None:
        """Takes people off the allowlist, and their names out of its reasons."""

        def rewritten(_: str, value: bytes) -> bytes:
            old = msgspec.json.decode(value, type=Allowlist)
            entries, removed = (allowances_without(some, erased) for some in (old.entries, old.removed))
            new = Allowlist(entries, removed=removed)
            return value if new == old else msgspec.json.encode(new)

        await rewrite_entries(self._ledger, ALLOWLIST, rewritten)

    async def allowlist_with_revision(self) -> tuple[Allowlist, int]:
        entry = await self._ledger.get(ALLOWLIST)
        return (msgspec.json.decode(entry.value, type=Allowlist), entry.revision) if entry else (Allowlist(), 0)
