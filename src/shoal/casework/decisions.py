"""Analysts' verdicts and allowlist. They live in the ledger, and making the same change twice changes nothing."""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence, Set
from functools import partial
from types import MappingProxyType
from typing import Annotated, Literal, NamedTuple

import msgspec
import xxhash
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from shoal.casework.basis import Basis
from shoal.casework.events.log import EventLog, Logged, LoggedKind, entries_for
from shoal.casework.repeats import MOST_CALLS, noting_call
from shoal.detector.findings import Group
from shoal.identity.events import SAME_EVENT_S
from shoal.identity.names import SHOWN_S, as_shown, founding_name, held_until
from shoal.ledger.calls import ENTRIES_FOR_A_CALL, MOST_KEYS
from shoal.ledger.interface import Entry, Ledger
from shoal.ledger.rewriting import rewrite_entries
from shoal.records.parse import LONGEST_NAME
from shoal.refresh.archive.restored import RestoredIds, SameGroups
from shoal.refresh.groups.markers import unfiled_marker
from shoal.refresh.result import Result
from shoal.runtime.tasks import in_thread_if_large, together
from shoal.runtime.terminal import moment
from shoal.windows.erasures import Erased

ALLOWLIST = "allowlist"
VERDICTS, BASES = "verdict/", "basis/"
MOST_ALLOWLIST_BYTES = 1 << 20  # with the names taken off, this fits in one write to the ledger
MOST_REMOVED_BYTES = 64 << 10
LAPSED = "It has passed to somebody else, and the cluster has no room to remember when."
MOST_IDS = MOST_KEYS - 3  # one write also has the event, its stamp and a marker
MOST_RULINGS = 20  # each is under 13 kB, so a group's entry is under 260 kB

Finding = Literal["coordinated", "benign", "watch"]
Name = Annotated[str, msgspec.Meta(min_length=1, max_length=LONGEST_NAME)]
Reason = Annotated[str, msgspec.Meta(max_length=1000)]
Author = Annotated[str, msgspec.Meta(max_length=100)]


class BadDecision(ValueError):
    pass


class Conflict(Exception):
    """Somebody else has ruled since the verdicts were read."""


class NewVerdict(msgspec.Struct, forbid_unknown_fields=True):
    """`by` is free text, for those who share a token. It is kept as the ruling's `signed`.

    It covers the members that the group shows now, or those of them that are in `shown`, but not those in `except`.
    If it is the standing verdict, it also goes on covering whoever it did. Whoever has been left out by name stays
    out, unless `include` names them.
    """

    verdict: Finding
    reason: Reason
    by: Author = ""
    excepted: list[str] = msgspec.field(name="except", default_factory=list)
    shown: list[str] | None = None
    include: list[str] = []

    def __post_init__(self) -> None:
        if not self.reason.strip():
            raise ValueError("a verdict needs a reason")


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

    @property
    def member_list_id(self) -> str:
        """One that was given without a member list gets one from its case."""
        if self.member_list:
            return self.member_list.id
        as_given = replace(self.basis, also_links=UNSET) if self.basis else 0
        return xxhash.xxh3_128_hexdigest(msgspec.json.encode([self.at, as_given]))

    def with_later(self, basis: Basis | None) -> "Ruling":
        """With a basis that was found afterwards, if it has none or that one only adds links."""
        is_its = basis and self.verdict and (not self.basis or self.basis == replace(basis, also_links=UNSET))
        return replace(self, basis=basis) if is_its else self

    @property
    def has_exceptions(self) -> bool:
        return bool(self.member_list and self.member_list.excepted)

    def without(self, erased: Erased) -> "Ruling":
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

    @property
    def last_given(self) -> Ruling | None:
        """The standing verdict, or else the one that was withdrawn last. Its exceptions still hold."""
        return next((each for each in reversed(self.rulings) if each.verdict), None)

    @property
    def taken_back(self) -> Ruling | None:
        """The newest verdict, if an earlier one has been restored in its place. Its exceptions hold for later ones."""
        newest = next((each for each in reversed(self.rulings) if each.verdict and not each.restored), None)
        return None if newest is self.last_given else newest

    @property
    def excepting(self) -> list[Ruling]:
        """The rulings whose exceptions still hold."""
        return [each for each in (self.last_given, self.taken_back) if each and each.has_exceptions]

    @property
    def overruled(self) -> Ruling | None:
        """The verdict that would stand if the standing one had never been given."""
        stack = list[Ruling]()
        for ruling in self.rulings:
            stack = [*(stack[:-2] if ruling.restored else stack), ruling] if ruling.verdict else []
        return stack[-2] if stack[1:] else None


class ChangedVerdicts(Verdicts):
    """`released` are those whom the verdict before the last ruling covered, and who no longer have that verdict.

    It is absent if there are none, and null if they cannot be read.
    """

    released: list[str] | UnsetType | None = UNSET


class VerdictChange(msgspec.Struct):
    """What the event log keeps when a `ruling` is given or withdrawn. `other_ids` are the group's stop-gaps."""

    sequence: int
    ruling: Ruling
    overruled: Ruling | None
    by: str
    at: int
    other_ids: list[str]


class _Stored(msgspec.Struct):
    """`sequence` is that of the group's last event. `calls` are the keys of the last calls that changed it."""

    group: str
    rulings: list[Ruling]
    format: Literal[1] = 1
    sequence: int | UnsetType = UNSET
    calls: list[str] | UnsetType = UNSET


class _LaterBasis(msgspec.Struct):
    """Found afterwards for the ruling given `at` this time. It is kept apart, so the verdicts' revision stays."""

    at: int
    basis: Basis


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

    @property
    def meant_at(self) -> float:
        """Release 0.3.0 noted only the wall clock, which is the chat's time in a live cluster."""
        return self.at if self.as_of is None else self.as_of

    def means(self, since: float | None, end: float) -> bool:
        """Whether it is for the holder whom a range that ends then shows, with this `held_since`.

        A range knows no later freeing, so only its end tells of an earlier holder, unless they took the name back.
        """
        if since is not None and since > self.meant_at:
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
        return {
            user: entry.meant_at for entry in reversed(self.entries) if not entry.were_nicks for user in entry.users
        }

    def hiding(self, held_since: Mapping[str, float], end: float) -> list[Allowance]:
        """The entries as they apply to a range. They hide no other holder of a name, nor one who has freed it."""

        def applies(entry: Allowance, user: str) -> bool:
            return entry.means(held_since.get(entry.shown_as(user, end)), end)

        return [replace(each, users=[user for user in each.users if applies(each, user)]) for each in self.entries]

    def hidden_in(self, result: Result) -> set[str]:
        return self.hidden_among(result.held_since, result.end)

    def hidden_among(self, held_since: Mapping[str, float], end: float) -> set[str]:
        return {each.shown_as(user, end) for each in self.hiding(held_since, end) for user in each.users}


class ChangedAllowlist(Allowlist):
    """`notes` says, for each name of the change that may not do what was meant, why not."""

    notes: dict[str, str] = {}


def author(decision: Ruling | Allowance) -> str:
    return f"{decision.by} ({decision.signed})" if decision.signed else decision.by


def _merged(group: str, same: SameGroups, entries: Mapping[str, Entry]) -> Verdicts:
    """One past from those of a group's ids, with the newest standing verdict last.

    An undoing under one id does not withdraw a verdict under another, which its author never saw.
    """
    own = [entries[VERDICTS + id] for id in same.ids_of(group) if VERDICTS + id in entries]
    pasts = [msgspec.json.decode(entry.value, type=_Stored).rulings for entry in own]
    rulings: list[Ruling] = []
    for past in sorted(pasts, key=lambda past: (bool(past[-1].verdict), (past[-1].restored or past[-1]).at, len(past))):
        rulings = [ruling for ruling in rulings if ruling not in past] + past
    found = (entries[BASES + id].value for id in same.ids_of(group) if BASES + id in entries)
    bases = {each.at: each.basis for each in (msgspec.json.decode(value, type=_LaterBasis) for value in found)}
    rulings = [each.with_later(bases.get(each.at)) for each in rulings]
    revision = sum(entry.revision for entry in own)
    return Verdicts(group, rulings[-MOST_RULINGS:], revision=revision, current_id=same.current(group))


def _stored_in(entries: Mapping[str, Entry]) -> list[_Stored]:
    return [msgspec.json.decode(each.value, type=_Stored) for key, each in entries.items() if key.startswith(VERDICTS)]


async def _all_merged(groups: Collection[str], same: SameGroups, entries: Mapping[str, Entry]) -> list[Verdicts]:
    size = sum(len(entry.value) for entry in entries.values())
    return await in_thread_if_large(size, lambda: [_merged(group, same, entries) for group in groups])


def _conflict(verdicts: Verdicts) -> Conflict:
    if not verdicts.rulings:
        return Conflict("nothing was changed: the group has no rulings, so its revision is 0")
    last = verdicts.rulings[-1]
    who, at, deed = author(last), last.at, f"ruled it {last.verdict}" if last.verdict else "withdrew its verdict"
    if last.restored:
        who, at, deed = last.restored.by, last.restored.at, f"went back to the verdict {last.verdict}"
    return Conflict(f"nothing was changed: since you read it, {who or 'somebody'} {deed}, at {moment(at)}")


class _Step(NamedTuple):
    """One event of a change."""

    kind: LoggedKind
    ruling: Ruling
    overruled: Ruling | None
    deed: Ruling | Reversal

    def logged(self, number: int, id: str, ids: Iterable[str] = ()) -> Logged:
        change = VerdictChange(number, self.ruling, self.overruled, self.deed.by, self.deed.at, sorted({*ids} - {id}))
        return Logged(f"{id}/verdict/{number}", self.kind, id, msgspec.Raw(msgspec.json.encode(change)))


def _steps(old: Verdicts, new: Ruling) -> list[_Step]:
    """Those of one more ruling. Going back withdraws one verdict, and gives another again."""
    deed, steps = new.restored or new, list[_Step]()
    if old.standing and (new.restored or not new.verdict):
        steps.append(_Step("verdict.withdrawn", old.standing, None, deed))
    if new.verdict:
        steps.append(_Step("verdict.given", new, None if steps else old.standing, deed))
    return steps


def _writes(
    group: str,
    same: SameGroups,
    stored: Iterable[str],
    rulings: list[Ruling],
    steps: list[_Step],
    sequence: int,
    calls: Sequence[str] = (),
) -> dict[str, bytes]:
    """The whole past goes to the first of the group's ids that is `stored`, and its end to the rest.

    That entry comes first. The events are numbered from `sequence`.
    """
    ids = same.ids_of(group)
    first, *rest = sorted({VERDICTS + each for each in ids}.intersection(stored)) or [VERDICTS + group]
    if len(rest) >= MOST_IDS:
        raise BadDecision(f"the group has verdicts under more than {MOST_IDS} ids, too many to change")
    events = [step.logged(number, same.current(group), ids) for number, step in enumerate(steps, sequence)]
    entry = partial(
        _Stored, sequence=sequence + len(events) - 1 if events else UNSET, calls=[*calls[-MOST_CALLS:]] or UNSET
    )
    pasts = {first: rulings} | dict.fromkeys(rest, rulings[-1:])
    values = {key: msgspec.json.encode(entry(key.removeprefix(VERDICTS), past)) for key, past in pasts.items()}
    return values | entries_for(events) | unfiled_marker(group, values[first])


def events_going_back(
    group: str, restored: bytes | None, later: Sequence[bytes | None], now: float
) -> dict[str, bytes]:
    """What a restore must log if any `later` entry of the group has had an event since. None is an unreadable one."""
    own, *others = (msgspec.json.decode(it, type=_Stored) if it else _Stored(group, []) for it in (restored, *later))
    newest = max(others, key=lambda each: each.sequence or 0)
    if all(later) and (newest.sequence or 0) <= (own.sequence or 0):
        return {}
    deed, told = Ruling(None, "", "shoal", int(now)), Verdicts(group, newest.rulings or own.rulings)
    undone = replace(deed, verdict=last.verdict, member_list=last.member_list) if (last := told.last_given) else deed
    step = _Step("verdict.withdrawn", undone, None, deed)
    if standing := Verdicts(group, own.rulings).standing:
        step = _Step("verdict.given", standing, undone if newest.rulings and told.standing else None, deed)
    return entries_for([step.logged(max(int(1000 * now), *((it.sequence or 0) + 1 for it in (own, newest))), group)])


def _event_without(event: Logged, erased: Erased) -> Logged:
    if not event.kind.startswith("verdict."):
        return event
    old = msgspec.json.decode(event.content, type=VerdictChange)
    new = replace(old, ruling=old.ruling.without(erased), overruled=old.overruled and old.overruled.without(erased))
    return replace(event, content=msgspec.Raw(msgspec.json.encode(new)))


def _followed_by(old: Verdicts, ruling: Ruling | None) -> list[Ruling] | None:
    return None if ruling is None else [*old.rulings, ruling][-MOST_RULINGS:]


def _without(entries: Iterable[Allowance], names: set[str]) -> list[Allowance]:
    return [replace(each, users=users) for each in entries if (users := [u for u in each.users if u not in names])]


def allowances_without(entries: list[Allowance], erased: Erased) -> list[Allowance]:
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
    """A group that had a stop-gap id has the same verdicts under each of its ids.

    While the cluster `logs_events`, each change of a verdict is written together with its event.
    """

    def __init__(
        self,
        ledger: Ledger,
        restored: RestoredIds,
        wall: Callable[[], float],
        logs_events: Callable[[], Awaitable[bool]],
    ) -> None:
        self._ledger, self._restored, self._wall, self._logs_events = ledger, restored, wall, logs_events
        self._groups_ruled_on = 0  # when they were last all read

    async def verdicts(self) -> list[Verdicts]:
        entries, bases = await together(self._ledger.scan(prefix, prefix + "~") for prefix in (VERDICTS, BASES))
        same = await self._restored.read()
        groups = sorted({id for key in entries for id in same.ids_of(key.removeprefix(VERDICTS))})
        self._groups_ruled_on = len(groups)
        entries |= bases
        return await _all_merged(groups, same, entries)

    async def verdicts_of(self, groups: Collection[str]) -> list[Verdicts]:
        """Of each of these groups. While few others have any, one scan costs less than a call for each."""
        same = await self._restored.read()
        if len(groups) > 1 and self._groups_ruled_on <= ENTRIES_FOR_A_CALL * len(groups):
            every = {each.group: each for each in await self.verdicts()}
            return [every.get(group) or _merged(group, same, {}) for group in groups]
        keys = [prefix + id for group in groups for id in same.ids_of(group) for prefix in (VERDICTS, BASES)]
        found = zip(keys, await together(map(self._ledger.get, keys)), strict=True)
        return await _all_merged(groups, same, {key: entry for key, entry in found if entry})

    async def verdicts_on(self, group: str) -> Verdicts:
        return _merged(group, *await self._stored(group))

    async def rule(
        self,
        group: str,
        new: NewVerdict | None,
        by: str,
        seen: int | None = None,
        basis: Basis | None = None,
        member_list: MemberListSize | UnsetType = UNSET,
        call: str | None = None,
    ) -> Verdicts:
        """None withdraws the standing verdict. Raises Conflict unless the revision is `seen`.

        Without a `basis`, the verdict has that of the last one, and covers the same people.
        A `call` that has already made its change makes none, whoever has ruled since.
        """
        now = int(self._wall())

        def next_ruling(old: Verdicts) -> Ruling | None:
            if new is None:
                return old.standing and Ruling(None, "", by, now)
            standing, last = old.standing, next(((r.basis, r.member_list) for r in old.rulings[::-1] if r.basis), None)
            given, covered = (basis, member_list) if basis else last or (UNSET, UNSET)
            if given and standing and standing.basis and standing.verdict == new.verdict == "benign":
                given = given.after(standing.basis)
            ruling = Ruling(new.verdict, new.reason, by, now, new.by, given, member_list=covered)
            return None if standing and replace(standing, at=now, restored=UNSET) == ruling else ruling

        return await self._change(group, seen, lambda old: _followed_by(old, next_ruling(old)), call=call)

    async def revert(self, group: str, by: str, seen: int, call: str | None = None) -> Verdicts:
        """Takes back the standing verdict, so that the one which it overruled stands, if there was one."""
        now = int(self._wall())

        def reverted(old: Verdicts) -> list[Ruling] | None:
            if not old.standing or (old.revision != seen and old.standing.restored and old.standing.restored.by == by):
                return None  # a repeat of this call
            earlier = old.overruled
            ruling = replace(earlier, restored=Reversal(by, now)) if earlier else Ruling(None, "", by, now)
            return _followed_by(old, ruling)

        return await self._change(group, seen, reverted, call=call)

    async def give_basis(self, group: str, ruling: Ruling, basis: Basis) -> None:
        """For a verdict from an earlier release, or one that was given while its version could not be read."""
        entry, value = await self._ledger.get(BASES + group), msgspec.json.encode(_LaterBasis(ruling.at, basis))
        await self._ledger.swap(BASES + group, entry.revision if entry else 0, value, unfiled_marker(group, value))

    async def with_rivals(self) -> list[tuple[Verdicts, list[Ruling]]]:
        """The groups under whose other ids older verdicts still stand, as far as any webhook knows, with those."""
        same, found = await self._restored.read(), list[tuple[Verdicts, list[Ruling]]]()
        entries = await self._ledger.scan(VERDICTS, VERDICTS + "~") if same.stop_gaps else {}
        for group in sorted(set(map(same.current, same.stop_gaps))):
            own = [entries[VERDICTS + id] for id in same.ids_of(group) if VERDICTS + id in entries]
            if own[1:] and (verdicts := _merged(group, same, entries)).standing:
                lasts = (msgspec.json.decode(each.value, type=_Stored).rulings[-1] for each in own)
                if rivals := [each for each in lasts if each.verdict and each != verdicts.standing]:
                    found.append((verdicts, sorted(rivals, key=lambda each: each.at)))
        return found

    async def restate(
        self, verdicts: Verdicts, member_list: MemberListSize | UnsetType, overruled: Ruling | None = None
    ) -> None:
        """Gives every id the standing verdict, now with this list, and logs that. Raises Conflict if it has changed."""
        ruling = replace(verdicts.rulings[-1], member_list=member_list)
        steps = [_Step("verdict.given", ruling, overruled, ruling)]
        await self._change(verdicts.group, verdicts.revision, lambda old: [*old.rulings[:-1], ruling], steps)

    async def part(
        self, verdicts: Verdicts, pasts: Mapping[str, list[Ruling]], same: SameGroups, parting: dict[str, bytes]
    ) -> None:
        """Writes the entry `parting`, after which the group's ids are as in `same`, with their `pasts` and events."""
        joined, entries = await self._stored(verdicts.group)
        if (old := _merged(verdicts.group, joined, entries)).revision != verdicts.revision:
            raise _conflict(old)
        stored = {key: entry.revision for key, entry in entries.items() if key.startswith(VERDICTS)}
        told_of = {same.current(id) for id in (old.current_id, *(key.removeprefix(VERDICTS) for key in stored))}
        none, writes = Ruling(None, "", "shoal", int(self._wall())), dict(parting)
        for id in sorted({*pasts, *told_of}) if stored else ():
            past, steps = pasts.get(id, [none]), list[_Step]()
            if past[-1].verdict:
                steps.append(_Step("verdict.given", past[-1], None, past[-1]))
            elif old.standing and id in told_of:
                steps.append(_Step("verdict.withdrawn", old.standing, None, none))
            writes |= _writes(id, same, stored, past[-MOST_RULINGS:], steps, self._next_sequence(entries))
        ((key, value),) = parting.items()
        if not await self._ledger.swap(key, 0, value, writes, stored or {VERDICTS + old.current_id: 0}):
            raise Conflict("somebody has ruled on the group meanwhile")

    async def mark_unfiled(self, groups: Iterable[str]) -> None:
        """For those whose records have been made anew."""
        for group in groups:
            marker = unfiled_marker(group, repr(self._wall()).encode())
            await self._ledger.swap(next(iter(marker)), 0, b"1", marker)

    async def _change(
        self,
        group: str,
        seen: int | None,
        change: Callable[[Verdicts], list[Ruling] | None],
        steps: list[_Step] | None = None,
        call: str | None = None,
    ) -> Verdicts:
        while True:
            same, entries = await self._stored(group)
            old = _merged(group, same, entries)
            calls = list(dict.fromkeys(each for stored in _stored_in(entries) for each in stored.calls or ()))
            if call in calls or (rulings := change(old)) is None:
                return old
            if seen not in (None, old.revision):
                raise _conflict(old)
            told = steps or _steps(old, rulings[-1]) if await self._logs_events() else []
            writes = _writes(
                group, same, entries, rulings, told, self._next_sequence(entries), [*calls, call] if call else calls
            )
            first = next(iter(writes))
            expected = entries[first].revision if first in entries else 0
            if revision := await self._ledger.swap(first, expected, writes[first], writes):
                return _merged(group, same, {key: Entry(value, revision) for key, value in writes.items()})

    def _next_sequence(self, entries: Mapping[str, Entry]) -> int:
        """It is at least the time in milliseconds, so it still rises after a restore has undone some verdicts."""
        return max([int(1000 * self._wall()), *((each.sequence or 0) + 1 for each in _stored_in(entries))])

    async def _stored(self, group: str) -> tuple[SameGroups, dict[str, Entry]]:
        """What each of the group's ids holds at one moment."""
        same = await self._restored.read()
        ids = same.ids_of(group)
        scans = await together(
            self._ledger.scan(prefix + ids[0], f"{prefix}{ids[-1]} ") for prefix in (VERDICTS, BASES)
        )
        return same, {key: entry for scan in scans for key, entry in scan.items() if key.partition("/")[2] in ids}

    async def with_unsent_events(self) -> set[str]:
        """The current ids of the groups whose member lists a webhook may still need."""
        subjects = await EventLog(self._ledger).owed_subjects()
        return set(map((await self._restored.read()).current, subjects))

    async def allowlist(self) -> Allowlist:
        return (await self._allowlist())[0]

    async def change_allowlist(
        self,
        asked: AllowlistChange,
        by: str,
        as_of: float | None = None,
        passed_on: Set[str] = frozenset(),
        nicks: Set[str] = frozenset(),
        meant: Mapping[str, Meant] = MappingProxyType({}),
        call: str | None = None,
    ) -> Allowlist:
        """The names that were `passed_on` since they were listed are listed for their present holders too."""
        adding, removing = set(map(as_shown, asked.add)), set(map(as_shown, asked.remove))

        def change(old: Allowlist) -> Allowlist:
            new = adding - (old.users - passed_on)
            added = Allowance([], asked.reason, by, int(self._wall()), asked.by, as_of)
            alike = defaultdict[tuple[bool, Meant], list[str]](list)
            for name in sorted(new):
                alike[name in nicks, meant.get(name, Meant(as_of))].append(name)
            apart = (replace(added, users=some, were_nicks=are, **who._asdict()) for (are, who), some in alike.items())
            entries = _without([*old.entries, *apart], removing)
            if len(msgspec.json.encode(entries)) > MOST_ALLOWLIST_BYTES:
                raise BadDecision(f"the allowlist would be over {MOST_ALLOWLIST_BYTES >> 20} MiB; take some names off")
            removed = [*_without(old.removed, adding - removing), replace(added, users=sorted(removing & old.users))]
            return Allowlist(entries, removed=_newest([each for each in removed if each.users]))

        while True:
            old, revision = await self._allowlist()
            if (also := await noting_call(self._ledger, ALLOWLIST, call)) is None:
                return old
            if (new := change(old)) == old or await self._ledger.swap(
                ALLOWLIST, revision, msgspec.json.encode(new), also
            ):
                return new

    async def lapse(self, freed_at: Mapping[str, float]) -> None:
        """Takes these names off the allowlist, where they were listed for a holder from before those times."""

        def change(_: str, value: bytes) -> bytes:
            old = msgspec.json.decode(value, type=Allowlist)
            last_meant = {user: each.meant_at for each in old.entries for user in each.users}
            if not (gone := {name for name, ts in freed_at.items() if last_meant.get(name, ts) < ts}):
                return value
            removal = Allowance(sorted(gone), LAPSED, "shoal", int(self._wall()))
            return msgspec.json.encode(Allowlist(_without(old.entries, gone), removed=_newest([*old.removed, removal])))

        await rewrite_entries(self._ledger, ALLOWLIST, change)

    async def erase(self, erased: Erased) -> None:
        """Takes people off the allowlist, and their names out of what analysts wrote."""

        def rewritten(key: str, value: bytes) -> bytes:
            if key == ALLOWLIST:
                old = msgspec.json.decode(value, type=Allowlist)
                entries, removed = (allowances_without(some, erased) for some in (old.entries, old.removed))
                new = Allowlist(entries, removed=removed)
                return value if new == old else msgspec.json.encode(new)
            stored = msgspec.json.decode(value, type=_Stored)
            rulings = [each.without(erased) for each in stored.rulings]
            return value if rulings == stored.rulings else msgspec.json.encode(replace(stored, rulings=rulings))

        for prefix in (ALLOWLIST, VERDICTS):
            await rewrite_entries(self._ledger, prefix, rewritten)
        await EventLog(self._ledger).rewrite(partial(_event_without, erased=erased))

    async def _allowlist(self) -> tuple[Allowlist, int]:
        entry = await self._ledger.get(ALLOWLIST)
        return (msgspec.json.decode(entry.value, type=Allowlist), entry.revision) if entry else (Allowlist(), 0)
