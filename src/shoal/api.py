"""What `import shoal` gives. Calls block, and also work inside a running event loop, as in a notebook.

What needs numpy is imported only by the calls that use it, so a script that just asks a cluster starts quickly.
"""

import asyncio
import base64
import contextlib
import itertools
import os
import warnings
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from datetime import datetime
from json import JSONEncoder
from numbers import Integral, Real
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar
from urllib.parse import quote

import msgspec

from shoal.casework.decisions import Finding
from shoal.casework.events.webhook import EventKind, Format, Webhook
from shoal.casework.evidence_answer import Evidence
from shoal.casework.made.answers import GroupDraft, MadeGroup
from shoal.casework.orders import USUAL_DAYS
from shoal.casework.queue.answers import BulkOutcome, DayReport, QueuePage, QueueStanding, VerdictReach
from shoal.casework.report import Report
from shoal.casework.rules.rule import BenignRule, RuleDryRun, RuleRecord
from shoal.casework.surge_answers import SurgeList
from shoal.casework.verdicts.answers import (
    BanList,
    ChangedVerdicts,
    DecisionRow,
    PersonDecided,
    PersonStanding,
    TakenIn,
    VerdictOutcome,
)
from shoal.casework.verdicts.evidence import PersonEvidence
from shoal.casework.watches.watch import TextWatch, WatchList, WatchRecord
from shoal.client import messages
from shoal.client.cluster import PATIENCE_S, Cluster, Params, Refused, Unavailable
from shoal.client.making import drafted, made, members_but
from shoal.client.queue import reach_of, rule_on
from shoal.client.results import node_for, published, queried, reported
from shoal.client.salvage import salvage
from shoal.client.search import asked_when_sealed, typed
from shoal.detector.findings import Group
from shoal.erasure.answer import ErasedPerson
from shoal.node.status import Status
from shoal.records.readers.chunk import BadFile
from shoal.records.readers.layout import OWN_LAYOUT, Layout
from shoal.records.times import epoch_seconds
from shoal.refresh.progress import OnQueryProgress
from shoal.refresh.result import Result
from shoal.runtime.children import scratch_folder
from shoal.runtime.errors import CommandError as Error
from shoal.runtime.terminal import counted
from shoal.search.answers import Account, Conversation, FoundMessage, Leads, SearchResult

if TYPE_CHECKING:
    from shoal.central.factors import Tucker3
    from shoal.client.sender import Sent

__all__ = ["BadFile", "Client", "Error", "Group", "Layout", "Refused", "Result", "Unavailable", "analyze"]

T = TypeVar("T")
File = str | os.PathLike[str]
Source = File | Iterable[File] | Iterable[Mapping[str, Any]]
Time = float | str | datetime

MOST_REJECTS_NAMED = 5


def analyze(
    source: Source, *, layout: Layout = OWN_LAYOUT, processes: int = 1, long: bool = False, exact_ids: bool = False
) -> Result:
    """The groups in a file, several files or some records, as `shoal analyze --central` finds them, or `--long` does.

    Rejected lines give one warning. With more `processes` for reading, a script needs multiprocessing's usual
    `if __name__ == "__main__"`. With `exact_ids`, ids that differ only in case are different people.
    """
    from shoal.central.run import central_result
    from shoal.records.readers.folders import files_in

    named, counter = list[str](), itertools.count()

    def on_rejected(file: str, line: int, reason: str) -> None:
        if next(counter) < MOST_REJECTS_NAMED:
            named.append(f"{os.path.basename(file)}:{line}: {reason}")

    with _as_files(source) as paths:
        result = central_result(
            files_in(paths, layout), on_rejected, layout=layout, processes=processes, long=long, exact_ids=exact_ids
        )
    if named:
        problem = "\n".join([f"{counted(next(counter), 'line')} rejected", *named])
        if not result.messages:
            raise BadFile(problem)
        warnings.warn(problem, stacklevel=2)
    return result


class Client:
    """The cluster that `folder/cluster.json` describes. Calls fail over between its nodes."""

    def __init__(self, folder: File) -> None:
        self.folder = Path(folder)

    def send(
        self, source: Source, *, layout: Layout = OWN_LAYOUT, timeout_s: float = 3 * PATIENCE_S, complete_to: Time = 0
    ) -> "Sent":
        """Returns once each line is saved, or named on standard error as rejected. Sending again is safe.

        Each relay then counts as delivered for the time that its records cover, or for all before `complete_to`.
        """
        from shoal.client.sender import CHUNK_BYTES, send_chunks
        from shoal.records.readers.files import Inputs
        from shoal.records.readers.folders import files_in

        before = _epoch(complete_to)
        with _as_files(source) as paths:
            every_chunk = Inputs(files_in(paths, layout), CHUNK_BYTES, layout)
            return self._call(lambda cluster: send_chunks(cluster, every_chunk, timeout_s, before))

    def result(self, version: int | None = None, *, long: bool = False, wait_s: float = 0) -> Report:
        """A published version, the latest, or the newest `long` result; less the allowlist, and with its verdicts."""
        return self._report(lambda cluster: published(cluster, version or ("long" if long else None), wait_s))

    def query(
        self,
        start: Time,
        end: Time,
        *,
        rooms: Sequence[str] = (),
        allow_missing: bool = False,
        wait_s: float = 10,
        short_coverage: bool = False,
        on_progress: OnQueryProgress | None = None,
    ) -> Report:
        """The same for any sealed range, and maybe only inside some rooms.

        `on_progress` is told how far a long query has come, from another thread.
        """
        rooms = [rooms] if isinstance(rooms, str) else msgspec.json.decode(_encode(rooms))  # they may be numpy's
        query = {"from": _epoch(start), "to": _epoch(end), "rooms": rooms, "allow_missing": allow_missing}
        query |= {"coverage": "short"} if short_coverage else {}
        return self._report(lambda cluster: queried(cluster, query, wait_s, on_progress))

    def evidence(self, group: str, version: int | None = None, *, long: bool = False) -> Evidence:
        """A recount of one published group's messages, with samples."""
        params = {"group": group, **({"version": str(version)} if version else {"long": "true"} if long else {})}
        return self._call(lambda cluster: cluster.get("/v1/evidence", Evidence, params))

    def search(
        self,
        *terms: str,
        user: str | None = None,
        room: str | None = None,
        tag: str | None = None,
        start: Time | None = None,
        end: Time | None = None,
        limit: int | None = None,
        before: str | None = None,
        at: Time | None = None,
        allow_missing: bool = False,
    ) -> SearchResult:
        """The sealed messages that have every term. A term with spaces is a phrase. It needs an investigator.

        Pass a page's `next` as `before` for the one after it. `at` is as for an account.
        """
        times = {name: _epoch(time) for name, time in (("from", start), ("to", end), ("at", at)) if time is not None}
        given = {"q": typed(terms), "user": user, "room": room, "tag": tag, "limit": limit, "before": before, **times}
        return self._call(lambda cluster: asked_when_sealed(cluster, "search", SearchResult, given, allow_missing))

    def messages(
        self,
        *terms: str,
        user: str | None = None,
        room: str | None = None,
        tag: str | None = None,
        start: Time | None = None,
        end: Time | None = None,
        allow_missing: bool = False,
        group: str | None = None,
        version: int | None = None,
    ) -> Iterator[FoundMessage]:
        """Every message that `search` would count, newest first, read as you go. That needs an investigator.

        An analyst may read those of a `group`, as its `version` or its last range has it.
        """
        given = {"q": typed(terms) or None, "user": user, "room": room, "tag": tag, **_span(start, end)}
        if group is None and version is None:
            return messages.searched(self._call, given, allow_missing)
        if group is None or any(each is not None for each in given.values()):
            raise Error("give a group, and perhaps its version, or else terms, a user, a room, a tag and times")
        return messages.of_group(self._call, group, version)

    def conversation(
        self, room: str, ts: Time, id: str | None = None, *, around: int | None = None, allow_missing: bool = False
    ) -> Conversation:
        """So many messages of a room on each side of one message, or of a time. It needs an investigator."""
        given = {"room": room, "ts": _epoch(ts), "id": id, "around": around}
        return self._call(lambda it: asked_when_sealed(it, "conversation", Conversation, given, allow_missing))

    def account(self, name: str, *, at: float | None = None, allow_missing: bool = False) -> Account:
        """One person's names, rooms, pace, messages and groups. It needs an investigator.

        `at` is the end of the range that showed the name, in case it has passed to somebody else.
        """
        return self._call(
            lambda cluster: asked_when_sealed(cluster, "account", Account, {"name": name, "at": at}, allow_missing)
        )

    def leads(self, name: str, *, at: float | None = None, allow_missing: bool = False) -> Leads:
        """The searches that find others who posted one person's links, texts and tags. It needs an investigator."""
        given = {"name": name, "at": at}
        return self._call(lambda cluster: asked_when_sealed(cluster, "account/leads", Leads, given, allow_missing))

    def surges(self, version: int | None = None) -> SurgeList:
        """A version's bursts of arrivals, or the latest's. An investigator also gets a few lines of each."""
        return self._call(lambda cluster: cluster.get("/v1/surges", SurgeList, {"version": version} if version else {}))

    def preview_group(
        self,
        names: Iterable[str] = (),
        *,
        people: Iterable[str] = (),
        search: Iterable[str] = (),
        tag: str | None = None,
        room: str | None = None,
        start: Time | None = None,
        end: Time | None = None,
        near_miss: int | None = None,
        surge: str | None = None,
        version: int | None = None,
        allow_missing: bool = False,
    ) -> GroupDraft:
        """Whom a group would have, if it were made from names, a search, or a version's near miss or surge.

        Nothing is saved. To settle one of its `doubts`, take that name out, or give one of its holders in `people`.
        """
        source = {"names": _texts(names), "people": _texts(people), "q": typed(_texts(search)), "tag": tag}
        times = {name: _epoch(time) for name, time in (("from", start), ("to", end)) if time is not None}
        more = {"room": room, "near_miss": near_miss, "surge": surge, "version": version}
        return self._call(lambda cluster: drafted(cluster, {**source, **times, **more, "allow_missing": allow_missing}))

    def make_group(self, draft: GroupDraft, reason: str, *, excepting: Iterable[str] = (), by: str = "") -> MadeGroup:
        """Makes a group of exactly the draft's people, `excepting` some. It has no verdict yet."""
        members = members_but(draft, _texts(excepting))
        return self._call(lambda cluster: made(cluster, draft, members, reason, by))

    def verdict(
        self,
        group: str,
        verdict: Finding,
        reason: str,
        *,
        excepting: Iterable[str] = (),
        including: Iterable[str] = (),
        seen_in: Report | None = None,
        by: str = "",
        preview: VerdictOutcome | None = None,
        newcomers: int | None = None,
        minutes: float | None = None,
    ) -> ChangedVerdicts:
        """Rules on the members that `seen_in` shows, or else the newest version with the group, `excepting` some.

        An exception to `coordinated` spares that person everywhere, until a verdict is given `including` them.
        With its `preview`, it is refused unless it would still do the same. A `coordinated` one can take in up to
        so many `newcomers` for so many `minutes`, which needs both.
        """
        if (newcomers is None) != (minutes is None):
            raise Error("`newcomers` and `minutes` go together")
        new: dict[str, object] = {"verdict": verdict, "reason": reason, "by": by}
        new |= {"fingerprint": preview.fingerprint} if preview else {}
        new |= {} if minutes is None else {"newcomers": {"most": int(newcomers or 0), "minutes": float(minutes)}}
        answer = self._on_group("PUT", group, "", new, excepting, including, seen_in)
        return msgspec.json.decode(answer, type=ChangedVerdicts)

    def preview_verdict(
        self,
        group: str,
        verdict: Finding,
        *,
        excepting: Iterable[str] = (),
        including: Iterable[str] = (),
        seen_in: Report | None = None,
    ) -> VerdictOutcome:
        """Whom that verdict would add, ban, release and pass over. Nothing is saved."""
        answer = self._on_group("POST", group, "/preview", {"verdict": verdict}, excepting, including, seen_in)
        return msgspec.json.decode(answer, type=VerdictOutcome)

    def _on_group(
        self,
        method: str,
        group: str,
        ending: str,
        verdict: Mapping[str, object],
        excepting: Iterable[str],
        including: Iterable[str],
        seen_in: Report | None,
    ) -> bytes:
        named = {"except": _texts(excepting), "include": _texts(including)}
        new = {**verdict, **{field: names for field, names in named.items() if names}}
        if seen_in:
            new["shown"] = [name for each in seen_in.groups if each.id == group for name in each.members]
        path, source = f"/v1/verdicts/{quote(group, safe='')}{ending}", _source_of(seen_in) if seen_in else None
        node = node_for(seen_in.start) if seen_in else None
        return self._call(lambda cluster: cluster.request(method, path, params=source, json=new, prefer=node))

    def withdraw_verdict(self, group: str) -> ChangedVerdicts:
        """Leaves the group with no verdict."""
        return self._ask(ChangedVerdicts, "DELETE", "verdicts", group)

    def newcomers(self, group: str) -> TakenIn:
        """Whom the group's verdict has taken in by itself, and whether it still does."""
        return self._ask(TakenIn, "GET", "verdicts", group, "newcomers")

    def undo_newcomers(self, group: str, *, keep: bool = False) -> ChangedVerdicts:
        """The verdict takes in no more, and releases all whom it has taken in, unless it is to `keep` them."""
        path, asked = f"/v1/verdicts/{quote(group, safe='')}/newcomers", {"keep": str(bool(keep)).lower()}
        return msgspec.convert(self.request("DELETE", path, params=asked), ChangedVerdicts)

    def bans(self, *, undecided: bool = False) -> BanList:
        """The whole ban list, or only those who were both banned and left out when the cluster was upgraded."""
        return self._call(lambda cluster: cluster.get("/v1/bans", BanList, {"undecided": str(bool(undecided)).lower()}))

    def decisions(self, start: Time | None = None, end: Time | None = None) -> list[DecisionRow]:
        """A row for each person and each decision of that time, in the order of the log."""
        return self._call(lambda cluster: cluster.get("/v1/decisions", list[DecisionRow], _span(start, end)))

    def days(self, start: Time | None = None, end: Time | None = None) -> list[DayReport]:
        """Each day's new groups and their accounts, the waits from alert to verdict, and its bans and releases."""
        return self._call(lambda cluster: cluster.get("/v1/decisions/days", list[DayReport], _span(start, end)))

    def people(self, name: str) -> list[PersonStanding]:
        """How it stands with everybody whom a decision has named under this name or id."""
        return self._call(lambda cluster: cluster.get("/v1/people", list[PersonStanding], {"name": name}))

    def person_evidence(self, who: str | PersonStanding) -> PersonEvidence:
        """One person's verdicts, and their own messages in the kept cases."""
        return self._call(lambda cluster: cluster.get("/v1/people/evidence", PersonEvidence, _person(who)))

    def release_person(self, who: str | PersonStanding, reason: str, *, by: str = "") -> PersonDecided:
        """Answers an appeal: takes one person off the ban list, and spares them until a verdict includes them."""
        return self._ask(PersonDecided, "POST", "releases", json={**_person(who), "reason": reason, "by": by})

    def include_person(self, who: str | PersonStanding, reason: str, *, by: str = "") -> PersonDecided:
        """Spares a person no longer. One who is undecided then stays banned, and nobody else is banned by it."""
        return self._ask(PersonDecided, "POST", "inclusions", json={**_person(who), "reason": reason, "by": by})

    def add_rule(
        self,
        reason: str,
        *,
        links: Iterable[str] = (),
        scripts: Iterable[str] = (),
        like: str | None = None,
        rooms: Iterable[str] = (),
        all_rooms: bool = False,
        days: float = USUAL_DAYS,
    ) -> BenignRule:
        """Raises no alert for crowds that post only these links and texts, or those of a group, in these rooms."""
        given = _rule(links, scripts, like, rooms, all_rooms)
        return self._ask(BenignRule, "POST", "rules", json=given | {"reason": reason, "days": float(days)})

    def try_rule(
        self,
        *,
        links: Iterable[str] = (),
        scripts: Iterable[str] = (),
        like: str | None = None,
        rooms: Iterable[str] = (),
        all_rooms: bool = False,
    ) -> RuleDryRun:
        """Which retained groups that rule would have `hidden`, with `warnings`. Nothing is saved."""
        return self._ask(RuleDryRun, "POST", "rules", "preview", json=_rule(links, scripts, like, rooms, all_rooms))

    def rules(self) -> list[BenignRule]:
        return self._ask(list[BenignRule], "GET", "rules")

    def rule(self, id: str) -> RuleRecord:
        """A rule, with the groups that it `hid`."""
        return self._ask(RuleRecord, "GET", "rules", id)

    def remove_rule(self, id: str) -> None:
        self._ask(object, "DELETE", "rules", id)

    def add_watch(
        self,
        text: str,
        reason: str,
        *,
        days: float = USUAL_DAYS,
        tag: str | None = None,
        user: str | None = None,
        at: Time | None = None,
    ) -> TextWatch:
        """Watches every message from now on for a word, a link or a site. Watches need an investigator.

        With a `tag` a message must have that too, and with a `user` it must be theirs. The text may then be empty.
        If several people have had that name, give a time `at` which this one had it.
        """
        wanted: dict[str, object] = {name: str(it) for name, it in (("tag", tag), ("user", user)) if it is not None}
        wanted |= ({"text": str(text)} if text or not wanted else {}) | ({} if at is None else {"at": _epoch(at)})
        return self._ask(TextWatch, "POST", "watches", json={**wanted, "reason": reason, "days": float(days)})

    def watches(self) -> WatchList:
        return self._ask(WatchList, "GET", "watches")

    def watch(self, id: str) -> WatchRecord:
        """A watch, with its newest `matches`."""
        return self._ask(WatchRecord, "GET", "watches", id)

    def remove_watch(self, id: str) -> None:
        self._ask(object, "DELETE", "watches", id)

    def add_webhook(
        self,
        url: str,
        *,
        format: Format | None = None,
        events: Iterable[EventKind] = (),
        console: str | None = None,
        new_secret: bool = False,
    ) -> Webhook:
        """Posts events to a URL, or changes which and how. The answer has its `secret`. Webhooks need an admin."""
        new = {"url": url, "format": format, "events": _texts(events) or None, "console": console}
        webhooks = self._ask(list[Webhook], "POST", "webhooks", json=new | {"new_secret": new_secret})
        return next(each for each in webhooks if each.url == url)

    def webhooks(self) -> list[Webhook]:
        return self._ask(list[Webhook], "GET", "webhooks")

    def remove_webhook(self, id: str) -> None:
        self._ask(object, "DELETE", "webhooks", id)

    def queue(
        self,
        *,
        since: Time | None = None,
        verdict: QueueStanding | None = None,
        assignee: str | None = None,
        full: bool = False,
        samples: bool = False,
        **filters: str | float,
    ) -> QueuePage:
        """One row for each retained group. The other `filters` are those of `GET /v1/queue`.

        With `samples`, each of the first 100 has one of its group's messages, if you may read those.
        """
        given = {"since": None if since is None else _epoch(since), "verdict": verdict, "assignee": assignee, **filters}
        params = {name: str(value) for name, value in given.items() if value is not None}
        params |= {name: "true" for name, is_asked in (("full", full), ("samples", samples)) if is_asked}
        return self._call(lambda cluster: cluster.get("/v1/queue", QueuePage, params))

    def claim(self, *groups: str, take_over: bool = False) -> None:
        """Says that you are working on these groups. It is refused if a colleague has claimed one."""
        self.request("POST", "/v1/claims", json={"groups": groups, "take_over": take_over})

    def release(self, *groups: str) -> None:
        self._call(lambda cluster: cluster.request("DELETE", "/v1/claims", params={"group": list(groups)}))

    def reach(self, *groups: str) -> VerdictReach:
        """Whom one verdict on these groups would cover."""
        return self._call(lambda cluster: reach_of(cluster, groups))

    def verdict_on_all(self, reach: VerdictReach, verdict: Finding, reason: str, *, by: str = "") -> BulkOutcome:
        """Rules on just the people of a reach. The answer says which groups were `refused`, and why."""
        return self._call(lambda cluster: rule_on(cluster, reach, verdict, reason, by))

    def status(self) -> Status:
        return self._call(lambda cluster: cluster.get("/v1/status", Status))

    def erase(self, name: str, *, at: Time | None = None) -> ErasedPerson:
        """Removes a person's messages and names for good, as an admin. `at` chooses among the name's holders."""
        from shoal.backup.records import erase_for_good

        return self._call(
            lambda cluster: erase_for_good(cluster, Path(self.folder), name, None if at is None else _epoch(at))
        )

    def salvage(self) -> list[dict[str, Any]]:
        """What is left of the windows that cannot be sealed, as records that `send` takes. It needs an admin."""
        pieces = list[bytes]()
        self._call(lambda cluster: salvage(cluster, pieces.append))
        return msgspec.json.Decoder(dict[str, Any]).decode_lines(b"".join(pieces))

    def factors(self, version: int | None = None, *, processes: int = 1) -> "Tucker3":
        """The Tucker3 model of a version. No node ships user factors, so this pools its messages, as an admin."""
        from shoal.central.factors import factors_behind
        from shoal.central.pooling import saved_data
        from shoal.records.workers import Workers

        with scratch_folder() as folder, Workers(folder, processes) as workers:
            return factors_behind(*self._call(lambda cluster: saved_data(cluster, version, folder)), workers)

    def request(self, method: str, path: str, *, params: Mapping[str, str] | None = None, json: object = None) -> Any:
        """Any other call of the HTTP interface that answers with JSON."""
        return msgspec.json.decode(self._call(lambda cluster: cluster.request(method, path, params=params, json=json)))

    def _ask(self, shape: type[T], method: str, *parts: str, json: object = None) -> T:
        path = "/".join(["/v1", *(quote(part, safe="") for part in parts)])
        return msgspec.convert(self.request(method, path, json=json), shape)

    def _report(self, ask: Callable[[Cluster], Awaitable[bytes]]) -> Report:
        async def asked(cluster: Cluster) -> bytes:
            return await reported(cluster, await ask(cluster))

        return msgspec.json.decode(self._call(asked), type=Report)

    def _call(self, work: Callable[[Cluster], Awaitable[T]]) -> T:
        """In a thread, since the caller's may be running a loop. An interrupt cancels the work."""
        interrupted = Future[None]()

        async def call() -> T:
            async with Cluster.open(self.folder) as cluster:
                working = asyncio.ensure_future(work(cluster))
                asyncio.wrap_future(interrupted).add_done_callback(lambda _: working.cancel())
                return await working

        with ThreadPoolExecutor(1) as thread:
            try:
                return thread.submit(asyncio.run, call()).result()
            except KeyboardInterrupt:
                interrupted.set_result(None)
                raise


def _texts(given: Iterable[str]) -> list[str]:
    return [given] if isinstance(given, str) else list(map(str, given))


def _rule(
    links: Iterable[str], scripts: Iterable[str], like: str | None, rooms: Iterable[str], all_rooms: bool
) -> dict[str, object]:
    given = {"links": _texts(links), "scripts": _texts(scripts), "like": like, "rooms": _texts(rooms)}
    return {**given, **({"all_rooms": True} if all_rooms else {})}


def _span(start: Time | None, end: Time | None) -> Params:
    return {name: _epoch(time) for name, time in (("from", start), ("to", end)) if time is not None}


def _person(who: str | PersonStanding) -> Params:
    return {"person": who.person} if isinstance(who, PersonStanding) else {"name": str(who)}


def _source_of(report: Report) -> Params:
    if report.version:
        return {"version": report.version}
    has_gaps = "true" if report.coverage.unread else "false"
    return {"from": report.start, "to": report.end, "room": list(report.rooms or ()), "allow_missing": has_gaps}


@contextlib.contextmanager
def _as_files(source: Source) -> Iterator[list[str]]:
    """Records are written to a file, so that they are read by the same rules."""
    if hasattr(source, "to_dict"):
        source = source.to_dict("records")  # a pandas DataFrame
    items: Iterator[Any] = iter([source] if isinstance(source, str | os.PathLike | Mapping) else source)
    first = list(itertools.islice(items, 1))
    if not first or isinstance(first[0], str | os.PathLike):
        yield [os.fspath(path) for path in itertools.chain(first, items)]
        return
    with scratch_folder() as folder:
        with (folder / "records").open("wb") as file:
            file.writelines(map(_line, itertools.chain(first, items)))
        yield [str(folder / "records")]


def _line(record: object) -> bytes:
    """One that cannot be written is left for the reader to reject, by its number."""
    try:
        with contextlib.suppress(UnicodeEncodeError):
            return f"{_encode(record)}\n".encode()
        return f"{_encode(_with_ids_as_text(record))}\n".encode(errors="backslashreplace")  # as JSON escapes surrogates
    except (TypeError, ValueError, RecursionError):
        return b"null\n"


def _with_ids_as_text(value: object, key: str = "") -> object:
    """An id is only compared, so one that is not text, such as a UUID's bytes, is written in base64."""
    if isinstance(value, Mapping):
        return {name: _with_ids_as_text(inner, str(name)) for name, inner in value.items()}
    if isinstance(value, list | tuple):
        return list(map(_with_ids_as_text, value))
    if isinstance(value, bytes | bytearray | memoryview) and key.lower().endswith("id"):
        try:
            return bytes(value).decode()
        except UnicodeDecodeError:
            return base64.b64encode(value).decode()
    return value


def _plain(value: Any) -> object:
    """What JSON has no type for. Bytes are read as those of a file are."""
    import numpy as np

    if isinstance(value, Mapping):
        return dict(value)
    if isinstance(value, bytes | bytearray | memoryview):
        return bytes(value).decode(errors="surrogateescape")
    if type(value).__name__ in ("NAType", "NaTType"):  # pandas' empty cells
        return None
    if isinstance(value, np.datetime64 | np.longdouble):
        return str(value)
    return value.tolist() if hasattr(value, "tolist") else msgspec.to_builtins(value, enc_hook=str)


_encode = JSONEncoder(skipkeys=True, ensure_ascii=False, default=_plain).encode


def _epoch(time: Time) -> float:
    return epoch_seconds(float(time) if isinstance(time, Real) and not isinstance(time, Integral) else str(time))
