"""A version without the people who have been erased. Nothing is analysed again, so no other group changes. No I/O."""

from bisect import bisect_right
from collections.abc import Mapping
from types import MappingProxyType
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from shoal.refresh.archive.entries import Published
from shoal.refresh.archive.memory import Memory
from shoal.refresh.archive.tracking import Known
from shoal.refresh.result import CoveredWindow, Erasures, Result, ShortCoverage, Track
from shoal.windows.erasures import Counts, Erased

R = TypeVar("R", bound=Result)


class Resealed(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """What a window's seal says, now that records have been taken out of it, and its digest and records `before`."""

    digest: str
    records: int
    holders: list[str]
    before: tuple[str, int] | None = None


ResealedWindows = Mapping[tuple[int, int], Resealed]  # by lane and start


def known_without(known: Known, erased: Erased) -> Known:
    ends = [each.end for each in known.appearances]

    def left_of(name: str, bits: int) -> int:
        return bits & ~sum(1 << at for at, end in enumerate(ends) if bits >> at & 1 and erased.is_member(name, end))

    suspects = erased.maybe_members(known.members)
    members = {name: left_of(name, bits) if name in suspects else bits for name, bits in known.members.items()}
    notes = {
        name: note
        for name, note in known.notes.items()
        if members[name] == known.members[name] and not erased.maybe_members(note.names)
    }
    return replace(known, members={name: bits for name, bits in members.items() if bits}, notes=notes)


def result_without(
    result: R, erased: Erased, resealed: ResealedWindows, ends: Mapping[int, int] = MappingProxyType({})
) -> R:
    """A group goes only if it has nobody left. `ends` are those of the versions that it is compared with."""

    def left(track: Track) -> list[str]:
        """These are as an earlier range called them. If that is not known, a name that was ever theirs goes."""
        suspects, end = erased.maybe_members(track.left), ends.get(track.compared_with or -1)
        return [name for name in track.left if name not in suspects or (end and not erased.is_member(name, end))]

    def stays(name: str) -> bool:
        return not erased.is_member(name, result.end)

    def as_now(window: CoveredWindow) -> CoveredWindow:
        now = resealed.get((window.lane, window.start))
        if now and window.digest and (window.digest, window.records) != (now.digest, now.records):
            return replace(window, digest=now.digest, records=now.records, holders=now.holders)
        return window

    groups = [replace(group, members=list(filter(stays, group.members))) for group in result.groups]
    windows, before = list(map(as_now, result.coverage.windows)), result.erased or Erasures(messages=0, users=0)
    records = sum(each.records for each in result.coverage.windows) - sum(each.records for each in windows)
    smaller = {new.id for new, old in zip(groups, result.groups, strict=True) if new != old}
    emptied = {group.id for group in groups if not group.members}
    taken = replace(before, records=before.records + records, groups=sorted({*before.groups, *smaller}))
    short = result.coverage.short
    if (long := result.long) and (news := [each for each in erased.each if each.number > long.erasure]):
        long = replace(long, erasure=news[-1].number)
        if short and (thinned := _thinned(short, result.coverage.windows, resealed)):
            short, records = (
                thinned,
                records + sum(a.records - b.records for a, b in zip(short.runs, thinned.runs, strict=True)),
            )
        else:
            records = max(sum(each.messages for each in news), 1)  # at most, since its runs do not say whose went
        if records or smaller:
            taken = replace(taken, records=before.records + records, messages=None, users=None)
    elif records:  # only once, however often this is done
        taken = _with_counts(taken, [each.counted.get(result.version or 0) for each in erased.each])
    elif smaller and not before.records:
        taken = replace(taken, messages=None, users=None)  # their windows have expired
    return replace(
        result,
        groups=[group for group in groups if group.members],
        surges=[rest for each in result.surges if (rest := each.only(stays)).members],
        other_names={name: others for name, others in result.other_names.items() if stays(name)},
        nicks={name: nicks for name, nicks in result.nicks.items() if stays(name)},
        names_among_nicks={name: both for name, both in (result.names_among_nicks or {}).items() if stays(name)}
        or msgspec.UNSET,
        sent_as=result.sent_as and {name: ids for name, ids in result.sent_as.items() if stays(name)},
        held_since={name: since for name, since in result.held_since.items() if stays(name)},
        tracking={
            id: replace(track, joined=list(filter(stays, track.joined)), left=left(track))
            for id, track in result.tracking.items()
            if id not in emptied
        },
        coverage=replace(result.coverage, windows=windows, short=short),
        capped=replace(result.capped, loudest=[each for each in result.capped.loudest if stays(each.user)]),
        long=long,
        erased=taken if records or smaller else result.erased,
    )


def _thinned(short: ShortCoverage, listed: list[CoveredWindow], resealed: ResealedWindows) -> ShortCoverage | None:
    """With the runs' sums as the windows are now. None if it is not known what some window was before."""
    runs, apart = list(short.runs), {(each.lane, each.start) for each in listed}
    for (lane, start), now in resealed.items():
        place = bisect_right(runs, start, key=lambda run: run.start) - 1
        if place >= 0 and start < (run := runs[place]).end and (lane, start) not in apart:
            if now.before is None:
                return None
            digest = int(run.digest, 16) ^ int(now.before[0], 16) ^ (int(now.digest, 16) if now.records else 0)
            runs[place] = replace(run, records=run.records - now.before[1] + now.records, digest=f"{digest:032x}")
    return replace(short, runs=runs)


def _with_counts(taken: Erasures, more: list[Counts | None]) -> Erasures:
    if taken.messages is None or taken.users is None or None in more:
        return replace(taken, messages=None, users=None)
    messages, users = map(sum, zip((taken.messages, taken.users), *filter(None, more), strict=True))
    return replace(taken, messages=messages, users=users)


def published_without(value: bytes, erased: Erased, resealed: ResealedWindows) -> bytes:
    """The same bytes, if it has nothing of theirs."""
    published = msgspec.json.decode(value, type=Published)
    result, memory = (
        msgspec.json.decode(published.result, type=Result),
        msgspec.json.decode(published.memory, type=Memory),
    )
    groups = [known_without(each, erased) for each in memory.groups]
    ends = {each.version: each.end for known in memory.groups for each in known.appearances}
    if (left := result_without(result, erased, resealed, ends)) != result:
        published.result = msgspec.Raw(msgspec.json.encode(left))
    elif groups == memory.groups:
        return value
    published.memory = msgspec.Raw(msgspec.json.encode(replace(memory, groups=groups)))
    return msgspec.json.encode(published)
