"""The events of the log of decisions. Only a reference waits to be sent, and the rest is read from the book. No I/O."""

from collections.abc import Iterable

import msgspec

from shoal.casework.decisions import Ruling
from shoal.casework.events.bodies import NewcomersNews, Overruled, RuledGroup, VerdictEvent
from shoal.casework.events.log import IN_DOUBT, Logged, LoggedKind
from shoal.casework.member_list import MemberList
from shoal.casework.verdicts.book import BanChanges, Book
from shoal.casework.verdicts.entries import ClusterRestored, IdsJoined, IntakeEnded, NewcomersDropped, NewcomersTaken
from shoal.casework.verdicts.standing import CoverStep, StepKind
from shoal.refresh.archive.restored import SameGroups

_KINDS: dict[StepKind, tuple[LoggedKind, ...]] = {
    "given": ("verdict.given",),
    "withdrawn": ("verdict.withdrawn",),
    "undone": ("verdict.withdrawn", "verdict.given"),
    "in doubt": (IN_DOUBT,),
    "unannounced": (),
}


class StepNotice(msgspec.Struct):
    """What waits for a webhook."""

    sequence: int
    other_ids: list[str]
    """The stop-gap ids that the group was known to have had."""
    bans: bool
    """Whether it gives a `coordinated` verdict, which a restore must not send."""


def notices_of(book: Book, steps: Iterable[CoverStep], same: SameGroups) -> list[Logged]:
    logged = list[Logged]()
    for step in steps:
        joining = {step.entry.stop_gap} if isinstance(step.entry, IdsJoined) else set()
        other_ids = sorted(joining.union(book.other_ids(step.group, same)))
        for sequence, kind in enumerate(_KINDS[step.kind], step.first):
            notice = StepNotice(sequence, other_ids, kind == "verdict.given" and bool(step.after and step.after.bans))
            id = f"{step.group}/verdict/{sequence}" if step.group else f"bans/{sequence}"
            logged.append(Logged(id, kind, step.group, msgspec.Raw(msgspec.json.encode(notice))))
    return logged


def event_of(book: Book, logged: Logged) -> VerdictEvent | None:
    """None if its entry has been lost."""
    notice, group = msgspec.json.decode(logged.content, type=StepNotice), logged.subject
    if not (steps := book.standing.steps_at(group, notice.sequence)):
        return None
    step, is_given = steps[0], logged.kind == "verdict.given"
    verdict, bans = step.after if is_given else step.overruled, book.ban_changes(steps)
    if step.kind == "undone":  # those whom the earlier verdict bans too have never left the list
        bans = bans._replace(released=[], released_ids=[]) if is_given else bans._replace(banned=[], banned_ids=[])
    ruling = verdict.ruling if verdict else Ruling(None, "", "", 0)
    event = verdict_event(logged, notice.sequence, notice.other_ids, ruling, book.member_list(group, verdict), bans)
    event.by, event.at = step.entry.by, step.entry.at
    if step.kind == "given" and step.overruled:
        earlier = book.member_list(group, step.overruled)
        event.overruled = Overruled(step.overruled.ruling.verdict, earlier.covered if earlier else None)
    if isinstance(entry := step.entry, NewcomersTaken) and verdict:
        event.newcomers = NewcomersNews("taken", book.names_in(verdict, entry.people), entry.version)
        event.url = f"/#/group?group={entry.found_in[0]}&version={entry.version}"
    elif isinstance(entry, NewcomersDropped | IntakeEnded) and verdict and step.overruled:
        gone = book.names_in(step.overruled, step.overruled.cover - verdict.cover)
        is_undone = isinstance(entry, IntakeEnded)
        event.newcomers = NewcomersNews("undone" if is_undone else "dropped", gone, getattr(entry, "version", None))
    if step.kind == "in doubt" and isinstance(step.entry, ClusterRestored):
        event.url, event.in_doubt_after = "/", step.entry.in_doubt_after
    return event


def verdict_event(
    logged: Logged, sequence: int, other_ids: list[str], ruling: Ruling, listed: MemberList | None, bans: BanChanges
) -> VerdictEvent:
    other_names, ids = dict[str, list[str]](), dict[str, list[str]]()
    for person in (each for each in (listed.people if listed else ()) if not each.is_excepted):
        first, *later = person.names
        ids[first] = sorted({*ids.get(first, ()), *person.sent_as})
        if later:
            other_names[first] = later
    source = f"version={ruling.basis.version}" if ruling.basis and ruling.basis.version else "kept=true"
    group = RuledGroup(
        id=logged.subject,
        other_ids=other_ids,
        members=listed.covered if listed else [],
        other_names=other_names,
        ids=ids,
        excepted=listed.excepted if listed else [],
        is_known=listed is not None,
        keywords=ruling.basis.keywords if ruling.basis else (),
    )
    return VerdictEvent(
        event=logged.kind,
        id=logged.id,
        url=f"/#/group?group={logged.subject}&{source}",
        sequence=sequence,
        group=group,
        verdict=ruling.verdict,
        reason=ruling.reason,
        by=ruling.by,
        at=ruling.at,
        overruled=None,
        **bans._asdict(),
    )
