"""The pure function from the log of decisions to who is covered by what. It knows people only as numbers.

1. A verdict adds those who were shown to its label's cover. A different verdict or a withdrawal first empties that.
2. An exception to a `coordinated` verdict spares a person. They leave every cover, and later verdicts pass over them
   until one includes them. An exception to another verdict only keeps them out of that one.
3. A release spares a person too, and takes them only out of the `coordinated` covers.
4. An undo brings back the earlier cover, less the spared. It takes back no naming.
5. When two ids turn out to be one group's, the newer verdict replaces a different one only if it was given on all of
   that one's people, and on few others. Otherwise each goes on standing under its own id.
6. The ban list is the union of the `coordinated` covers.
7. A verdict with an intake gains newcomers until that ends, as it does at its cap and with the label's next ruling.
   They stay newcomers until an analyst is shown them with the same verdict. Until then they may be let go, and nothing
   but such a verdict covers them again: no addition, and no undo. Whoever was left out of a made group starts so.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Literal, assert_never

import msgspec
from msgspec import UNSET
from msgspec.structs import replace

from shoal.casework.decisions import MOST_RULINGS, Intake, IntakeEnd, MemberListSize, Reversal, Ruling
from shoal.casework.verdicts.entries import (
    ClusterRestored,
    IdsJoined,
    IntakeEnded,
    IntakeTerms,
    LogEntry,
    NewcomersDropped,
    NewcomersTaken,
    PeopleErased,
    PeopleIncluded,
    PeopleLeftOut,
    PeopleReleased,
    VerdictGiven,
    VerdictsImported,
    VerdictUndone,
    VerdictWithdrawn,
)
from shoal.casework.verdicts.numbers import NOBODY, Numbers

StepKind = Literal["given", "withdrawn", "undone", "in doubt", "unannounced"]


class CoveringVerdict(msgspec.Struct, frozen=True):
    """A verdict, and whom it covers at some point of the log."""

    ruling: Ruling
    list_id: str
    cover: Numbers
    left_out: Numbers
    """Those who were shown or covered, and whom a naming keeps out."""
    shown: Numbers
    """Those who were shown when it was last given."""
    namings: Numbers
    excepted: Numbers = NOBODY
    """Those of the left out whom only this verdict keeps out."""
    overruled: "CoveringVerdict | None" = None
    """What an undo brings back."""
    is_known: bool = True
    intake: Intake | None = None
    intake_id: int = 0
    """The sequence of the verdict that asked for that."""
    newcomers: Numbers = NOBODY
    """Those of the cover whom no analyst has been shown."""
    let_go: Numbers = NOBODY
    """Those who were newcomers, or whom its group's maker left out, and who now wait for an analyst."""

    @property
    def bans(self) -> bool:
        return self.ruling.verdict == "coordinated"

    @property
    def listed(self) -> Numbers:
        return self.cover | self.left_out

    @property
    def counted(self) -> Ruling:
        """Its ruling, with the counts of its member list."""
        if not self.is_known:
            return self.ruling
        size = MemberListSize(self.list_id, len(self.cover), len(self.left_out), len(self.listed - self.shown))
        intake = replace(self.intake, covered=len(self.newcomers)) if self.intake else UNSET
        return replace(self.ruling, member_list=size, newcomers=intake)

    def leaving_out(self, people: Numbers) -> "CoveringVerdict":
        return replace(self.forgetting(people), left_out=self.left_out | (self.cover & people))

    def forgetting(self, people: Numbers) -> "CoveringVerdict":
        cover = self.cover - people
        return replace(self, cover=cover, left_out=self.left_out - people, newcomers=self.newcomers & cover)

    def room_in(self, intake_id: int) -> int:
        """How many more newcomers that intake may take."""
        intake = self.intake
        return intake.most - intake.taken if intake and not intake.ended and self.intake_id == intake_id else 0

    def ending(self, why: IntakeEnd) -> "CoveringVerdict":
        return replace(self, intake=replace(self.intake, ended=why)) if self.intake and not self.intake.ended else self

    def letting_go(self, people: Numbers) -> "CoveringVerdict":
        return replace(self.forgetting(gone := self.newcomers & people), let_go=self.let_go | gone)


class CoverStep(msgspec.Struct, frozen=True):
    """What one entry does to one label. Its `kind` says how webhooks are told."""

    entry: LogEntry
    group: str
    kind: StepKind
    after: CoveringVerdict | None
    overruled: CoveringVerdict | None = None
    """The verdict that its event says has given way."""
    sequence: int = 0
    """That of its last event."""

    @property
    def first(self) -> int:
        """The sequence of its first event. An undo has two: one withdraws a verdict, and one gives the earlier."""
        return self.sequence - (self.kind == "undone")


@dataclass(slots=True)
class IntakeRecord:
    group: str
    terms: IntakeTerms
    additions: list[NewcomersTaken] = field(default_factory=list)


@dataclass(slots=True)
class LabelHistory:
    steps: list[CoverStep] = field(default_factory=list)
    past: list[CoveringVerdict | Ruling] = field(default_factory=list)
    """Its last rulings, oldest first. A bare ruling is a withdrawal."""
    revision: int = 0
    ever_listed: Numbers = NOBODY

    @property
    def last_given(self) -> CoveringVerdict | None:
        return next((each for each in reversed(self.past) if isinstance(each, CoveringVerdict)), None)


class Standing:
    """The log so far, folded. `steps_of` says what one more entry would do, and `apply` does it."""

    def __init__(self) -> None:
        self.labels = dict[str, LabelHistory]()
        self.applied = list[tuple[LogEntry, Sequence[CoverStep]]]()
        """Every entry so far, with what it did."""
        self.sequence = 0
        self.spared = self.erased = NOBODY
        self.spared_by = dict[int, LogEntry]()
        self.calls = dict[str, Sequence[CoverStep]]()
        """What each request that may be repeated has done."""
        self.shown_in = dict[int, Numbers]()
        """Who has been shown with a verdict, by the end of its range."""
        self.restored: ClusterRestored | None = None
        self.joined = dict[str, str]()
        """The label that has taken over from each stop-gap id."""
        self.apart = set[str]()
        """The stop-gap ids that have kept a verdict of their own."""
        self.unchosen = dict[str, Numbers]()
        """Whom the maker of each made group left out."""
        self.intakes = dict[int, IntakeRecord]()
        """By the sequence of the verdict that asked for each."""
        self._listing = dict[int, tuple[str, ...]]()  # the labels that have ever listed each person
        self._circles = dict[str, str]()  # each leads to a label with which it has shared somebody, or to a namesake
        self._namesakes = set[int]()

    def verdict(self, group: str, at: int | None = None) -> CoveringVerdict | None:
        """The one that stands, or that stood once the events up to that sequence had happened."""
        steps = self.labels[group].steps if group in self.labels else []
        count = len(steps) if at is None else bisect_right(steps, at, key=lambda each: each.sequence)
        return steps[count - 1].after if count else None

    def steps_at(self, group: str, sequence: int) -> list[CoverStep]:
        """The group's step that has this event, if any, and then any others that happened at the same point."""
        steps = self.labels[group].steps if group in self.labels else []
        place = bisect_left(steps, sequence, key=lambda each: each.sequence)
        if place == len(steps) or (step := steps[place]).first > sequence:
            return []
        if isinstance(step.entry, IdsJoined):
            return [step, replace(step, group=step.entry.stop_gap, kind="unannounced", after=None)]
        return [step]

    def listing(self, person: int) -> tuple[str, ...]:
        """Every label that may cover them, now or at an earlier point."""
        return self._listing.get(person, ())

    def covering(self, person: int) -> dict[str, CoveringVerdict]:
        verdicts = ((group, self.verdict(group)) for group in self.listing(person))
        return {group: verdict for group, verdict in verdicts if verdict and person in verdict.cover}

    def is_banned(self, person: int) -> bool:
        return any(each.bans for each in self.covering(person).values())

    def circle_of(self, group: str) -> str:
        """The same for all labels that have ever shared people or their names, even by way of others."""
        while (onward := self._circles.get(group, group)) != group:
            self._circles[group], group = self._circles.get(onward, onward), onward
        return group

    def note_namesakes(self, pairs: Iterable[tuple[int, int]]) -> None:
        """A ban tool knows two such people as one id, so the order of their labels' events matters."""
        for pair in pairs:
            self._namesakes.update(pair)
            self._join(*(f"#{person}" for person in pair))
            for person in filter(self.listing, pair):
                self._join(f"#{person}", self.listing(person)[0])

    def _join(self, one: str, other: str) -> None:
        self._circles[self.circle_of(one)] = self.circle_of(other)

    def steps_of(self, entry: LogEntry) -> list[CoverStep]:
        """Each with its sequence. Those of a join happen at once, so they share one."""
        steps, sequence = list[CoverStep](), entry.sequence - 1
        for step in self._unnumbered_steps_of(entry):
            if not (steps and isinstance(entry, IdsJoined)):
                sequence += 1 + (step.kind == "undone")
            steps.append(replace(step, sequence=sequence))
        return steps

    def _unnumbered_steps_of(self, entry: LogEntry) -> Iterator[CoverStep]:
        match entry:
            case VerdictGiven():
                yield CoverStep(entry, entry.group, "given", self._given(entry), self.verdict(entry.group))
                if entry.verdict == "coordinated":
                    yield from (each for each in self._sparing(entry, entry.excepted) if each.group != entry.group)
            case NewcomersTaken():
                if (standing := self.verdict(entry.group)) and (more := self._taken(standing, entry)):
                    yield CoverStep(entry, entry.group, "given", more)
            case NewcomersDropped():
                if (standing := self.verdict(entry.group)) and standing.newcomers & entry.people:
                    yield CoverStep(entry, entry.group, "given", standing.letting_go(entry.people), standing)
            case IntakeEnded():
                if (standing := self.verdict(entry.group)) and entry.intake in (None, standing.intake_id):
                    if entry.why == "undone" and standing.newcomers and standing.intake:
                        undone = replace(standing.intake, ended="undone")
                        fewer = replace(standing.letting_go(standing.newcomers), intake=undone)
                        yield CoverStep(entry, entry.group, "given", fewer, standing)
                    elif standing.room_in(standing.intake_id):
                        yield CoverStep(entry, entry.group, "unannounced", standing.ending(entry.why))
            case VerdictWithdrawn() | VerdictUndone():
                if standing := self.verdict(entry.group):
                    earlier = self._undone(standing, entry) if isinstance(entry, VerdictUndone) else None
                    yield CoverStep(entry, entry.group, "undone" if earlier else "withdrawn", earlier, standing)
            case PeopleReleased():
                yield from (each for each in self._sparing(entry, entry.people) if each.after and each.after.bans)
            case PeopleErased():
                for group, verdict in self._listing_any(entry.people):
                    is_news = verdict.cover & entry.people and not entry.is_repeat
                    yield CoverStep(
                        entry, group, "given" if is_news else "unannounced", verdict.forgetting(entry.people)
                    )
            case IdsJoined():
                if step := self._joined(entry):
                    yield from (step, CoverStep(entry, entry.stop_gap, "unannounced", None))
            case ClusterRestored():
                for group, standing in ((group, self.verdict(group)) for group in entry.groups):
                    if not (standing and standing.bans):  # the lost decisions may include an appeal
                        yield CoverStep(entry, group, "given" if standing else "withdrawn", standing)
                yield CoverStep(entry, "", "in doubt", None)
            case VerdictsImported():
                last = _imported(entry)[-1]
                yield CoverStep(entry, entry.group, "unannounced", last if isinstance(last, CoveringVerdict) else None)
            case PeopleIncluded() | PeopleLeftOut():
                pass
            case _:
                assert_never(entry)

    def _given(self, entry: VerdictGiven) -> CoveringVerdict:
        standing, history = self.verdict(entry.group), self.labels.get(entry.group)
        same = standing if standing and standing.ruling.verdict == entry.verdict else None
        last, basis = standing or (history and history.last_given), entry.basis
        excepted = ((same.excepted if same else NOBODY) - entry.included) | entry.excepted
        passed_over = (entry.shown & self.spared) - entry.included
        cover = ((same.cover if same else NOBODY) | (entry.shown - passed_over)) - excepted
        still_out = (last.left_out & self.spared) - entry.included if last else NOBODY
        if basis and same and same.ruling.basis and entry.verdict == "benign":
            basis = basis.after(same.ruling.basis)
        newcomers = (same.newcomers & cover) - entry.shown if same else NOBODY
        carried = same and same.intake and newcomers and replace(same.intake, ended="verdict")
        return CoveringVerdict(
            Ruling(entry.verdict, entry.reason, entry.by, entry.at, entry.signed, basis or UNSET),
            list_id=f"{entry.sequence:032x}",
            cover=cover - self.erased,
            left_out=(still_out | passed_over | excepted) - cover - self.erased,
            shown=entry.shown,
            namings=(same.namings if same else NOBODY) | entry.namings,
            excepted=NOBODY if entry.verdict == "coordinated" else excepted,
            overruled=standing and standing.ending("verdict"),
            intake=Intake(entry.intake.until, entry.intake.most) if entry.intake else carried or None,
            intake_id=entry.sequence,
            newcomers=newcomers,
            let_go=same.let_go if same else self.unchosen.get(entry.group, NOBODY),
        )

    def _taken(self, standing: CoveringVerdict, entry: NewcomersTaken) -> CoveringVerdict | None:
        """Whoever wrote the entry, it takes nobody of whom something has been decided, and never passes the cap."""
        people = entry.people - standing.listed - standing.let_go - self.spared - self.erased
        if not (standing.intake and 0 < len(people) <= standing.room_in(entry.intake)):
            return None
        intake = replace(standing.intake, taken=standing.intake.taken + len(people))
        more = replace(standing, cover=standing.cover | people, newcomers=standing.newcomers | people, intake=intake)
        more = replace(more, namings=standing.namings | entry.namings)
        return more.ending("cap") if intake.taken == intake.most else more

    def _undone(self, standing: CoveringVerdict, entry: VerdictUndone) -> CoveringVerdict | None:
        """Somebody who is spared, and whom the same verdict covers all the same, stays covered."""
        if not (earlier := standing.overruled):
            return None
        staying = standing.cover if standing.ruling.verdict == earlier.ruling.verdict else NOBODY
        earlier = replace(earlier, let_go=earlier.let_go | standing.let_go)
        earlier = earlier.letting_go(earlier.newcomers - staying - self.spared)
        earlier = earlier.leaving_out((earlier.cover & self.spared) - staying).forgetting(self.erased)
        return replace(earlier, ruling=replace(earlier.ruling, restored=Reversal(entry.by, entry.at)))

    def _sparing(self, entry: LogEntry, people: Numbers) -> Iterator[CoverStep]:
        for group, verdict in self._listing_any(people):
            if verdict.cover & people:
                yield CoverStep(entry, group, "given", verdict.leaving_out(people), verdict)

    def _listing_any(self, people: Numbers) -> Iterator[tuple[str, CoveringVerdict]]:
        for group in sorted({group for person in people for group in self.listing(person)}):
            if (verdict := self.verdict(group)) and verdict.listed & people:
                yield group, verdict

    def _oldest_first(self, entry: IdsJoined) -> list[str]:
        """A withdrawal under one id does not withdraw a verdict under another, which its author never saw."""
        ruled_on = (group for group in (entry.group, entry.stop_gap) if group in self.labels)
        return sorted(ruled_on, key=lambda group: (bool(self.verdict(group)), self.labels[group].revision))

    def _joined(self, entry: IdsJoined) -> CoverStep | None:
        """None if the labels stay apart. A join never gives anybody a verdict, nor takes one that nobody reviewed."""
        standing = list(filter(None, map(self.verdict, self._oldest_first(entry))))
        if len(standing) < 2:
            return CoverStep(entry, entry.group, "unannounced", standing[0] if standing else None)
        older, newer = standing[0].ending("verdict"), standing[1]
        if older.ruling.verdict == newer.ruling.verdict:
            cover, namings = older.cover | newer.cover, older.namings | newer.namings
            left_out, excepted = (older.listed | newer.listed) - cover, (older.excepted | newer.excepted) - cover
            newer = replace(newer, cover=cover, left_out=left_out, namings=namings, excepted=excepted)
            newcomers = cover - (older.cover - older.newcomers) - (newer.cover - newer.newcomers)
            newer = replace(newer, newcomers=newcomers, let_go=older.let_go | newer.let_go)
            newer = replace(newer, intake=newer.intake or older.intake)
        elif older.cover - newer.cover or 3 * len(older.listed & newer.listed) < 2 * len(newer.listed):
            return None
        return CoverStep(entry, entry.group, "given", replace(newer, overruled=older), older)

    def apply(self, entry: LogEntry) -> None:
        steps = self.steps_of(entry)
        self._note_rulings(entry, steps)
        self._note_namings(entry)
        if isinstance(entry, VerdictGiven) and entry.intake:
            self.intakes[entry.sequence] = IntakeRecord(entry.group, entry.intake)
        elif isinstance(entry, PeopleLeftOut):
            self.unchosen[entry.group] = self.unchosen.get(entry.group, NOBODY) | entry.people
        elif isinstance(entry, NewcomersTaken) and steps:
            self.intakes[entry.intake].additions.append(entry)
        for step in steps:
            self._take(step)
        self.sequence = steps[-1].sequence if steps else entry.sequence
        self.applied.append((entry, steps))
        if entry.call:
            self.calls[entry.call] = steps

    def _note_rulings(self, entry: LogEntry, steps: Sequence[CoverStep]) -> None:
        """A label's past and its revision change only with its own rulings."""
        if isinstance(entry, VerdictGiven | VerdictWithdrawn | VerdictUndone) and steps:
            history = self.labels.setdefault(entry.group, LabelHistory())
            if history.past and isinstance(last := history.past[-1], CoveringVerdict):
                history.past[-1] = last.ending("verdict" if steps[0].after else "withdrawal")
            history.past = [*history.past[1 - MOST_RULINGS :], steps[0].after or Ruling(None, "", entry.by, entry.at)]
            history.revision = steps[0].sequence
        elif isinstance(entry, VerdictsImported):
            history = self.labels.setdefault(entry.group, LabelHistory())
            history.past, history.revision = _imported(entry), entry.revision
            self.calls |= dict.fromkeys(entry.calls, ())
            for each in entry.rulings:
                self._note_listed(entry.group, each.covered | each.left_out)
        elif isinstance(entry, IdsJoined) and not steps:
            self.apart.add(entry.stop_gap)
        elif isinstance(entry, IdsJoined):
            parts = [self.labels[group] for group in self._oldest_first(entry)]
            past = [ruling for each in parts for ruling in each.past][-MOST_RULINGS:]
            revision = parts[0].revision if len(parts) == 1 else entry.sequence
            for part in parts:
                part.past, part.revision = [], 0
                self._note_listed(entry.group, part.ever_listed)
            history = self.labels.setdefault(entry.group, LabelHistory())
            history.past, history.revision = past, revision
            self.joined[entry.stop_gap] = entry.group
            self.joined.pop(entry.group, None)
        elif isinstance(entry, ClusterRestored):
            self.restored = entry

    def _note_namings(self, entry: LogEntry) -> None:
        spared = included = NOBODY
        if isinstance(entry, VerdictGiven):
            spared, included = entry.excepted if entry.verdict == "coordinated" else NOBODY, entry.included
            if entry.basis:
                self.shown_in[entry.basis.end] = self.shown_in.get(entry.basis.end, NOBODY) | entry.shown
        elif isinstance(entry, NewcomersTaken | PeopleLeftOut):
            self.shown_in[entry.end] = self.shown_in.get(entry.end, NOBODY) | entry.people
        elif isinstance(entry, VerdictsImported):
            spared = entry.spared
        elif isinstance(entry, PeopleReleased):
            spared = entry.people
        elif isinstance(entry, PeopleIncluded):
            included = entry.people
        elif isinstance(entry, PeopleErased):
            included, self.erased = entry.people, self.erased | entry.people
        self.spared = (self.spared - included) | spared
        self.spared_by |= dict.fromkeys(spared, entry)

    def _take(self, step: CoverStep) -> None:
        history = self.labels.setdefault(step.group, LabelHistory())
        history.steps.append(step)
        if step.after:
            history.past[-1] = step.after
            self._note_listed(step.group, step.after.listed)

    def _note_listed(self, group: str, people: Numbers) -> None:
        history, longer = self.labels.setdefault(group, LabelHistory()), dict[tuple[str, ...], tuple[str, ...]]()
        for person in people - history.ever_listed:
            if (labels := self.listing(person)) not in longer:
                longer[labels] = (*labels, group)
                self._join(group, labels[0] if labels else group)
            if person in self._namesakes:
                self._join(f"#{person}", group)
            self._listing[person] = longer[labels]
        history.ever_listed |= people


def _imported(entry: VerdictsImported) -> list[CoveringVerdict | Ruling]:
    """Each verdict leads to the one that would stand if it had never been given."""
    past, stack = list[CoveringVerdict | Ruling](), list[CoveringVerdict]()
    for each in entry.rulings:
        if not (ruling := each.ruling).verdict:
            past, stack = [*past, ruling], []
            continue
        stack = stack[:-2] if ruling.restored else stack
        lists = each.covered, each.left_out, each.shown, each.namings
        overruled = stack[-1] if stack else None
        stack.append(CoveringVerdict(ruling, ruling.member_list_id, *lists, NOBODY, overruled, each.is_known))
        past.append(stack[-1])
    return past
