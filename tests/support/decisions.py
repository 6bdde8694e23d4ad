"""The log of decisions on a bare ledger, with no cluster around it."""

import contextlib
import os
from types import SimpleNamespace

from shoal.casework.basis import Basis
from shoal.casework.decisions import Decisions, NewVerdict
from shoal.casework.events.log import EventLog
from shoal.casework.verdicts.answers import PersonDecision
from shoal.casework.verdicts.deciding import ChangeAsked, Deciding
from shoal.casework.verdicts.entries import IntakeTerms, PeopleReleased, decode_segment, encode
from shoal.casework.verdicts.intakes import IntakeWrites
from shoal.casework.verdicts.log import DecisionLog
from shoal.casework.verdicts.script import RuledScript
from shoal.casework.verdicts.store import VerdictStore
from shoal.detector.findings import Group
from shoal.ledger.opening import open_ledger
from shoal.refresh.archive.restored import RestoredIds
from shoal.refresh.result import Coverage, Result
from shoal.runtime.network import RetryLater
from shoal.windows.erasures import Erased
from tests.support.etcd import closing, patiently


def with_small_tail(folder, monkeypatch):
    """Nodes started from now on move the log to a segment with every second write."""
    (folder / "sitecustomize.py").write_text("from shoal.casework.verdicts import log\nlog.MOST_TAIL_WRITES = 1\n")
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)


class Segments:
    """Implements `SegmentStore`. While it `is_down`, no node can take or give one."""

    def __init__(self):
        self.stored, self.is_down, self._last = {}, False, 0

    def _require_up(self):
        if self.is_down:
            raise RetryLater("its holders are down")

    async def add_segment(self, segment, ended, now):
        self._require_up()
        self._last += 1
        self.stored[self._last] = encode(segment)
        return self._last

    async def read_segment(self, number):
        self._require_up()
        return decode_segment(self.stored[number]) if number in self.stored else None

    async def forget_segment(self, number):
        del self.stored[number]


class _Calendar:
    page, erased = SimpleNamespace(erasure_step=0), Erased()
    settings = SimpleNamespace(as_shown=str.lower)

    async def refresh(self):
        return self.page


def found(id, members, end=900, **more):
    """The group in a result of its own."""
    group = Group(id=id, members=sorted(members), keywords=["zork"], rooms=[], score=9)
    counts = {"messages": 1, "users": 1, "fit": 0.0, "coverage": Coverage([], [])}
    return Result(
        version=end // 900, start=end - 900, end=end, read_through=end, groups=[group], **counts, **more
    ), group


def taking_in(most):
    return IntakeTerms(RuledScript(frozenset([1])), 10**9, most, 1, 900, 0)


class Node:
    """One node's part. All that share a `site` have the same ledger and objects."""

    def __init__(self, site):
        self.site, self.restored, self.calendar = site, RestoredIds(site.ledger), _Calendar()
        self.store = VerdictStore(
            DecisionLog(site.ledger, site.segments, self._now), self.restored, self.calendar, self._now
        )
        self.decisions = Decisions(site.ledger, self._now)
        self.deciding = Deciding(self.store, self.decisions, self.calendar, site.ledger)
        self.intakes = IntakeWrites(self.store, self.decisions)

    def _now(self):
        return self.site.now

    async def rule(self, id, verdict, members, reason="why", by="ann", excepting=(), including=(), end=900, **asked):
        where = found(id, members, end, **asked.pop("result", {}))
        new = NewVerdict(verdict, reason, "", list(excepting), asked.pop("shown", None), list(including))
        return await self.deciding.give(ChangeAsked(id, by, 0, **asked), new, where, Basis.of(*where))

    async def take_in(self, intake, names, end=1800, **more):
        """`intake` is the revision that the verdict got."""
        result, group = found("g-f0", names, end, **more)
        await self.intakes.add(intake, result, [group], list(names), result.end, 0)

    async def preview(self, id, verdict, members):
        return await self.deciding.preview(ChangeAsked(id, "ann", 0), NewVerdict(verdict, "why"), found(id, members))

    async def withdraw(self, id, by="ann", revert=False, **asked):
        return await self.deciding.withdraw(ChangeAsked(id, by, 0, **asked), revert=revert)

    async def release(self, name=None, call=None, **who):
        asked = PersonDecision(name=name, reason="an appeal", **who)
        return await self.deciding.decide_on(asked, PeopleReleased, "ann", call)

    async def bans(self):
        return await self.store.ban_list()

    async def banned(self):
        return {each.name for each in (await self.bans()).people}

    async def covered(self, id):
        _, lists = await self.store.with_member_lists([id])
        return {name for each in lists for name in each.covered}

    async def events(self):
        """Every one so far, each made now."""
        log, logged = EventLog(self.site.ledger), {}
        last = await log.collect()
        while len(logged) < last:
            logged |= await log.page(len(logged), last)
        return [await self.store.event(each) for each in logged.values()]


@contextlib.asynccontextmanager
async def bare_node(folder):
    async with closing(open_ledger(str(folder / "ledger.db"), None, folder / "seen")) as ledger:
        await patiently(ledger.get, "any")
        yield Node(SimpleNamespace(ledger=ledger, segments=Segments(), now=100))
