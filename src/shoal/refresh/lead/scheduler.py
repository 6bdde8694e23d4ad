"""Decides which jobs this node runs, and when. It does no I/O and reads no clock. See journal/scheduler.md.

`step` takes the state, what the node sees and one event, and returns the next state and the actions for `driver.py`.

| Priority | Job                       | Runs                                                                    |
|----------|---------------------------|-------------------------------------------------------------------------|
| 1        | probe, claim              | On a stand-in whose turn has come                                       |
| 2        | refresh                   | On the lead, as soon as it is due                                       |
| 3        | review, reissue, recovery | On the lead, one at a time. These are its upkeep                        |
| 4        | query                     | On the node that was asked, a few at a time, with askers served in turn |
| 5        | long check, long          | On one node, once the reissues of the range are done                    |

Only the lead writes the head, and only one of its jobs at a time. Upkeep computes from the head at which it began, and
then waits for its turn to write. So a refresh neither waits for that computing nor ends it: a lead that is busy with
upkeep stays, and makes the refresh too. Otherwise nodes take turns. A wrong decision here costs time, but never an
answer, since every write is a compare-and-swap that fails for a lead that has been replaced.
"""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import Literal, NamedTuple

from shoal.refresh.archive.entries import Head, LongHead
from shoal.refresh.lead import retention, schedule
from shoal.refresh.lead.twin_review import has_twin_work
from shoal.refresh.long.schedule import newest_end
from shoal.windows.calendar import Page

TURN_S = 0.5  # between one stand-in and the next
SHEDDING_TURN_S = 2.0  # between their questions to a lead that is at work, while each costs the refresh time
SILENT_AFTER_S = 0.75  # a refresh outlives its lead, so replacing one that was only slow loses little
TRAVELS_TO_DIAL = 8  # one-way trips that a first question takes, with its link's handshakes
LONGEST_REST_S = 10.0
LONGEST_UNREVIEWED_S, LONGEST_UNREVIEWED_WHEN_BEHIND_S = 30, 120
LONGEST_REVIEW_S = 900  # or a period. A step takes seconds, and no refresh would end one that hangs
REISSUE_WAITS_IN_OVERLOAD_S = 60  # beside a refresh it doubles the lag, and more late records are coming
MOST_IDLE_SHARE = 0.25  # of a period, that reissues give up in order to stay clear of the next refresh
TIMER_SLACK_S = 0.002

QUERIES_AT_ONCE, MOST_QUERIES = 2, 256

LONG_QUIET_S, LONG_WAITS_FOR_REISSUES_S, LONG_WAITS_FOR_CPU_S = 1.0, 120.0, 3_600.0
LONG_SHARE = 0.1  # of the time, at most
LONG_FIRST_PAUSE_S, LONG_LONGEST_PAUSE_S, LONG_LONGEST_REST_S = 0.5, 30.0, 3_600.0
BRIEF_S, REST_FOR_A_WASTED_S = 30.0, 10  # a second try that fails after longer than that is paid for with rest

Kind = Literal["probe", "claim", "refresh", "review", "reissue", "recovery", "query", "long check", "long"]
UPKEEP: tuple[Kind, ...] = "review", "reissue", "recovery"
LEADING: tuple[Kind, ...] = "refresh", *UPKEEP
LONG: tuple[Kind, ...] = "long check", "long"


class JobKey(NamedTuple):
    kind: Kind
    end: int = 0  # of its range, or a query's serial number
    term: int = 0  # that a probe asks about, or a claim is for
    asker: str = ""  # of a query


class JobState(NamedTuple):
    phase: Literal["queued", "running", "ready", "writing"]  # it is ready once it waits to write the head
    since: float  # when it was queued or started


class Observation(NamedTuple):
    """What the node sees at the moment of an event."""

    now: float  # by its steady clock, as are all times in the state
    time: float  # by the cluster's wall clock
    page: Page
    head: Head
    long: LongHead
    changes: int  # of the page and the head, so far
    members: Sequence[str]
    may_lead: bool = True  # it has company, and is not stopping
    may_lead_long: bool = False
    is_shedding: bool = False
    is_overloaded: bool = False  # it is offered more live records than it can save in time
    travel_s: float = 0.0  # to its farthest mate


class Tick(NamedTuple):
    """What the node sees may have changed, or `wake_at` has come."""


class Submitted(NamedTuple):
    job: JobKey


class Ready(NamedTuple):
    job: JobKey


class Finished(NamedTuple):
    job: JobKey
    answer: bool = False  # a probe's: the lead is at work. A long check's: a pass is due


class Failed(NamedTuple):
    job: JobKey
    reason: str | None = None  # None if another node has changed the head


Event = Tick | Submitted | Ready | Finished | Failed


class Action(NamedTuple):
    """A job starts from the head that was observed, and writes over the one that was observed."""

    verb: Literal["start", "write", "stop"]
    job: JobKey


@dataclass
class State:
    name: str
    jobs: dict[JobKey, JobState] = field(default_factory=dict)  # in order of arrival
    wake_at: float = math.inf  # when a tick is wanted, if nothing happens sooner

    # What every node notes of the head.
    head: Head = field(default_factory=Head)
    changed_at: float = 0.0
    due_since: float | None = None  # a refresh has been due, and none published
    front_since: float = 0.0  # the first of the reissues has been first
    passed_over: frozenset[int] = frozenset()  # the ranges among them that newer ones went before
    passed_since: float = 0.0  # there have been such
    reviewed_queue: tuple[int, ...] = ()  # the reissues that were waiting when the review was last complete
    first_term: int = 0  # in which the range that is claimed was first claimed

    # As the lead.
    term: int | None = None
    served: int = 0  # jobs of upkeep that have finished since the last refresh
    has_just_reviewed: bool = False
    analysis_s: float = 0.0  # that the last refresh or reissue took

    # As a stand-in.
    awaited: tuple[int, int, bool] | None = None  # the range that needs a lead, the term, and whether this is slow
    rank: int = 0  # how many stand-ins go first
    acts_at: float = 0.0
    is_vacant: bool = False
    rest_s: float = 0.0  # after its last failure
    rests_until: float = 0.0
    setback: tuple[object, str] | None = None  # that failure's reason, with how far leads had got

    askers: tuple[str, ...] = ()  # who have queries here, the one that was served last at the end

    long_checked: int = -1  # at so many changes
    long_due_since: float | None = None
    long_pause_s: float = LONG_FIRST_PAUSE_S
    long_rests_until: float = 0.0

    def find(self, *kinds: Kind) -> JobKey | None:
        return next((job for job in self.jobs if job.kind in kinds), None)

    def is_at_work(self, term: int) -> bool:
        """A stand-in may see a claim, and ask, before its answer has come here."""
        return term == self.term or any(job.kind == "claim" and job.term == term for job in self.jobs)

    def reason_to_stand_back(self, page: Page) -> str | None:
        """Why this node last did, if no lead has got any further since."""
        head = self.head
        is_waiting = head.stale or head.reviewed < head.done or schedule.due(head.done, page)
        return self.setback[1] if self.setback and self.setback[0] == _progress(head) and is_waiting else None


def step(state: State, seen: Observation, event: Event) -> tuple[State, list[Action]]:
    decision = _Step(replace(state, jobs=dict(state.jobs), wake_at=math.inf), seen)
    decision.note_head()
    decision.note(event)
    decision.lead()
    decision.stand_by()
    decision.admit_queries()
    decision.lead_long()
    return decision.state, decision.actions


class _Step:
    """Changes its own copy of the state."""

    def __init__(self, state: State, seen: Observation) -> None:
        self.state, self.seen, self.actions = state, seen, list[Action]()
        self.now, self.head, self.page = seen.now, seen.head, seen.page
        self.is_live = seen.page.settings.clock is None
        self.is_behind = bool(schedule.due(self.head.done, self.page))  # a range has closed, and has no result
        self.has_upkeep = _has_upkeep(self.head, self.page)
        self.due = self._refresh_due()

    def _refresh_due(self) -> int | None:
        """Work on a range begins in its last slot's grace, so that the nodes are waiting when that closes."""
        head, page = self.head, self.page
        is_reissuing = bool(head.stale or head.gapped) or head.reviewed < head.done
        self.lead_in_s = schedule.lead_in_at(page, is_reissuing, len(self.seen.members)) - self.seen.time
        if self.lead_in_s > 0:
            self._wake(self.now + self.lead_in_s + TIMER_SLACK_S)
        if self.is_behind:
            return schedule.newest_due(head.done, page, self.seen.is_shedding)
        is_closing = -page.settings.window_s < self.lead_in_s <= 0  # after an outage, many close at once
        return schedule.due_next(head.done, page) if is_closing or _is_claimed(head) else None  # clocks may differ

    def _start(self, job: JobKey) -> None:
        self.state.jobs[job] = JobState("running", self.now)
        self.actions.append(Action("start", job))

    def _stop(self, job: JobKey) -> None:
        del self.state.jobs[job]
        self.actions.append(Action("stop", job))

    def _wake(self, at: float) -> None:
        self.state.wake_at = min(self.state.wake_at, at)

    def _has_come(self, at: float) -> bool:
        if self.now < at:
            self._wake(at + TIMER_SLACK_S)
        return self.now >= at

    # Events

    def note_head(self) -> None:
        state, head, before = self.state, self.head, self.state.head
        if head is not before:
            state.head, state.changed_at = head, self.now
        if head.done != before.done or not self.is_behind:
            state.due_since = None
        if self.is_behind and state.due_since is None:
            state.due_since = self.now
        if head.stale is not before.stale:
            state.passed_since = state.passed_since if state.passed_over else self.now
            passed = (end for end in head.stale if end in state.passed_over or 0 < before.done < end < head.done)
            state.passed_over = frozenset(passed)
        if head.stale[:1] != before.stale[:1]:
            state.front_since = self.now
        if head.reviewed >= head.done or head.reviewed != before.reviewed:
            state.reviewed_queue = head.stale
        if head.claimed_for != before.claimed_for and not (_is_claimed(before) and head.done == before.done):
            state.first_term = head.term

    def note(self, event: Event) -> None:
        """A job that has been stopped has nothing more to say."""
        jobs = self.state.jobs
        if isinstance(event, Submitted):
            jobs[event.job] = JobState("queued", self.now)
            if sum(job.kind == "query" for job in jobs) > MOST_QUERIES:
                self._stop(event.job)
        elif isinstance(event, Tick) or event.job not in jobs:
            pass
        elif isinstance(event, Ready):
            jobs[event.job] = jobs[event.job]._replace(phase="ready")
            if event.job.kind == "reissue":
                self.state.analysis_s = self.now - jobs[event.job].since
        elif isinstance(event, Finished):
            self._finished(event.job, event.answer, self.now - jobs.pop(event.job).since)
        else:
            self._failed(event.job, event.reason, self.now - jobs.pop(event.job).since)

    def _finished(self, job: JobKey, answer: bool, took_s: float) -> None:
        state = self.state
        if job.kind == "probe":
            self._note_answer(answer)
        elif job.kind == "claim" and job.term != state.term:
            state.term, state.served, state.has_just_reviewed = job.term, 0, False
        elif job.kind == "refresh":
            state.served, state.analysis_s = 0, took_s
        elif job.kind in UPKEEP:
            state.served += 1
            state.has_just_reviewed = job.kind == "review" and self.head.reviewed >= job.end
        elif job.kind == "long check" and answer:
            state.long_due_since = self.now
        elif job.kind in LONG:
            state.long_pause_s = LONG_FIRST_PAUSE_S
        if job.kind == "long" and self.is_live:  # a backlog would otherwise have one range made again without pause
            rest_s = min(took_s * (1 / LONG_SHARE - 1), self.page.settings.long_every_s / 2)
            state.long_rests_until = self.now + rest_s

    def _failed(self, job: JobKey, reason: str | None, took_s: float) -> None:
        state = self.state
        if job.kind in LONG:
            wasted_s = max(took_s - BRIEF_S, 0) * bool(reason and state.long_pause_s > LONG_FIRST_PAUSE_S)
            state.long_pause_s = min(2 * state.long_pause_s, LONG_LONGEST_PAUSE_S) if reason else LONG_FIRST_PAUSE_S
            rest_s = state.long_pause_s + min(wasted_s * REST_FOR_A_WASTED_S, LONG_LONGEST_REST_S)
            state.long_checked, state.long_rests_until = -1, self.now + rest_s
        elif reason is None:
            state.awaited = None
            if job.kind != "claim" or state.term is not None:
                self._resign()
        else:
            state.awaited, state.setback = None, (_progress(self.head), reason)
            state.rest_s = min(2 * state.rest_s + TURN_S, LONGEST_REST_S)
            state.rests_until = self.now + state.rest_s

    # The lead

    def lead(self) -> None:
        state, head = self.state, self.head
        if state.term is None:
            return
        is_busy = state.find("claim", "refresh") is not None
        if head.term != state.term or state.name in self.page.away or (not is_busy and self.now < state.rests_until):
            self._resign()
        elif not is_busy and _is_claimed(head):
            self._start(JobKey("refresh", head.claimed_for))
        elif not is_busy:
            self._lead_between_refreshes()

    def _lead_between_refreshes(self) -> None:
        state, head = self.state, self.head
        upkeep = self._keep_up()
        if upkeep and state.jobs[upkeep].phase == "writing":
            return
        if upkeep and self.due and self._is_fit:
            self._start(JobKey("claim", self.due, head.term))
        elif self.due or not (upkeep or (self.has_upkeep and self._is_fit)):
            self._resign()

    @property
    def _is_fit(self) -> bool:
        """A slow node leads only if no other has. So it begins no refresh without the others being asked first."""
        return self.seen.may_lead and not (self.due and self.state.name in self.page.avoided)

    def _resign(self) -> None:
        self.state.term = self.state.awaited = None
        while job := self.state.find("claim", *LEADING):
            self._stop(job)

    def _keep_up(self) -> JobKey | None:
        """The job of upkeep that goes on. However late the refreshes are, one may write and one begin between two."""
        state = self.state
        if job := state.find(*UPKEEP):
            is_its_turn = not state.served or self.seen.is_shedding
            is_in_the_way = self.is_behind and state.jobs[job].phase == "writing" and not is_its_turn
            running_s = (self.now - state.jobs[job].since) * (state.jobs[job].phase == "running")
            is_stuck = job.kind == "review" and running_s > max(LONGEST_REVIEW_S, self.page.timing.every_s)
            if is_in_the_way or is_stuck or (job.kind == "recovery" and self.due):
                self._stop(job)
                return None
            if state.jobs[job].phase == "ready" and (is_its_turn or not self.due):
                state.jobs[job] = state.jobs[job]._replace(phase="writing")
                self.actions.append(Action("write", job))
        elif self._is_fit and (job := self._next_upkeep()) and self._has_room_for(job):
            self._start(job)
        return state.find(*UPKEEP)

    def _next_upkeep(self) -> JobKey | None:
        """A review goes first, so that one reissue has all the late records. But reviews must not fill the time."""
        state, head = self.state, self.head
        if head.stale:
            front, troubled = head.stale[0], {*head.gapped, *(each.end for each in head.failed)}
            is_recent = head.done - head.reviewed < LONGEST_UNREVIEWED_S and front in state.reviewed_queue
            is_recent |= self.seen.is_shedding and front in state.passed_over and not self._is_review_overdue
            is_in_order = is_recent and (front in troubled or not troubled)
            if head.reviewed >= head.done or state.has_just_reviewed or is_in_order:
                return JobKey("reissue", front)
        if head.reviewed < head.done:
            return JobKey("review", head.done)
        return JobKey("recovery") if self.has_upkeep else None

    @property
    def _is_review_overdue(self) -> bool:
        return self.head.done - self.head.reviewed >= LONGEST_UNREVIEWED_WHEN_BEHIND_S

    def _has_room_for(self, job: JobKey) -> bool:
        """A replay makes all its first results first, unless that keeps messages on the disks well past their time."""
        state, page = self.state, self.page
        if self.due:
            can_wait = job.kind == "reissue" and self.now < state.front_since + REISSUE_WAITS_IN_OVERLOAD_S
            if can_wait and self.seen.is_overloaded and self.seen.is_shedding:
                return False
            may_overlap = self.is_live or retention.is_starved(self.head, page)
            return job.kind != "recovery" and state.served <= 1 and may_overlap
        if job.kind != "reissue" or state.served <= 1 or not self.is_live:
            return True
        left_s = page.settings.end_after(self.head.done) + page.settings.grace_s - self.seen.time
        return not 0 < left_s < state.analysis_s <= MOST_IDLE_SHARE * page.timing.every_s

    # The stand-ins

    def stand_by(self) -> None:
        """Each waits a little longer than the last, and then steps in unless the lead says that it is at work."""
        state, head = self.state, self.head
        if state.term is not None or state.find("claim"):
            return
        probe, duty = state.find("probe"), self.due or (head.done if self.has_upkeep else None)
        if probe and (duty is None or probe.term != head.term):
            self._stop(probe)
        if duty is None:
            state.awaited, state.rest_s = None, 0.0
            return
        awaited = head.claimed_for if _is_claimed(head) else duty, head.term, state.name in self.page.avoided
        if state.awaited != awaited:
            state.awaited, state.is_vacant = awaited, head.lead in ("", state.name) or not self._may_be_led
            state.rank = self._rank(awaited[0])
            state.acts_at = self.now + TURN_S * max(state.rank, 0.5 * (_is_claimed(head) and not state.is_vacant))
        if not state.is_vacant and self._has_lost_its_lead():
            self._note_answer(False)
        if state.find("probe") or not self._has_come(max(state.acts_at, state.rests_until)):
            return
        if not self.seen.may_lead or state.name in self.page.away:
            self._wake(self.now + TURN_S)
        elif state.is_vacant:
            self._start(JobKey("claim", duty, head.term + 1))
        else:
            self._start(JobKey("probe", term=head.term))
            self._wake(self.now + self._patience_s + TIMER_SLACK_S)

    @property
    def _patience_s(self) -> float:
        return SILENT_AFTER_S + TRAVELS_TO_DIAL * self.seen.travel_s

    @property
    def _may_be_led(self) -> bool:
        return _is_claimed(self.head) or self.has_upkeep

    def _rank(self, end: int) -> int:
        """A lead that may be at work is not waited for twice, and a slow node goes last."""
        name, lead, candidates = self.state.name, self.head.lead, schedule.candidates(self.seen.members, self.page)
        if name not in candidates:
            return 2 * len(candidates)  # each of them may take a turn to ask, and another to claim
        own, leads = (
            schedule.turn(each, candidates, end // self.page.settings.at(end).every_s) for each in (name, lead)
        )
        return own - (not self.state.is_vacant and lead in candidates and leads < own)

    def _has_lost_its_lead(self) -> bool:
        """A refresh that is waited for leaves a slow lead, without waiting for the link to be given up.

        It does so only once, so leads cannot keep ousting each other. Nor does it if all are slow, or if the next lead
        could not go on with the analysis.
        """
        state, head, page = self.state, self.head, self.page
        if head.lead in page.away:
            return True
        is_first = head.term == state.first_term or not _is_claimed(head)
        if not (self.is_behind and is_first) or self.seen.is_shedding or page.is_upgrading or page.is_erasing:
            return False
        if head.lead in page.avoided and state.name not in page.avoided:
            return True
        probe = state.find("probe")
        return probe is not None and self._has_come(state.jobs[probe].since + self._patience_s)

    def _note_answer(self, is_at_work: bool) -> None:
        """Later stand-ins ask less often, so a thousand of them together ask about twenty times a second."""
        state = self.state
        if probe := state.find("probe"):
            self._stop(probe)
        state.is_vacant = not is_at_work
        turn_s = SHEDDING_TURN_S if is_at_work and self.seen.is_shedding else TURN_S
        state.acts_at = self.now + turn_s * max(state.rank, (0.5 if self.due else 1) * is_at_work)

    # Queries and long results

    def admit_queries(self) -> None:
        """The next is that of the asker with the fewest running, and of those the one who was served longest ago."""
        state = self.state
        queries = [job for job in state.jobs if job.kind == "query"]
        waiting = [job for job in queries if state.jobs[job].phase == "queued"]
        running = Counter(job.asker for job in queries) - Counter(job.asker for job in waiting)
        present = dict.fromkeys(job.asker for job in queries)
        askers = [each for each in dict.fromkeys((*state.askers, *present)) if each in present]
        while waiting and running.total() < QUERIES_AT_ONCE:
            job = min(waiting, key=lambda job: (running[job.asker], askers.index(job.asker)))
            waiting.remove(job)
            running[job.asker] += 1
            askers.append(askers.pop(askers.index(job.asker)))
            self._start(job)
        state.askers = tuple(askers)

    def lead_long(self) -> None:
        """Whether a pass is due takes reading, so that is a job too."""
        state, seen = self.state, self.seen
        if not seen.may_lead_long or self.page.is_erasing:
            state.long_checked, state.long_due_since = -1, None
        elif state.find(*LONG) or not self._has_come(state.long_rests_until):
            pass
        elif state.long_due_since is None:
            if state.long_checked != seen.changes:
                state.long_checked = seen.changes
                self._start(JobKey("long check"))
        elif seen.is_shedding and self.now < state.long_due_since + LONG_WAITS_FOR_CPU_S:
            self._wake(self.now + LONG_QUIET_S)
        elif self._is_quiet(state.long_due_since) or self._has_come(state.long_due_since + LONG_WAITS_FOR_REISSUES_S):
            state.long_due_since = None
            self._start(JobKey("long"))

    def _is_quiet(self, since: float) -> bool:
        """Reissues measure the clocks in late records. And a replay may be about to outdate the range."""
        head, end = self.head, newest_end(self.head, self.seen.long, self.page)
        if any(each <= end for each in head.stale):
            return False
        has_paused = self.is_live or self._has_come(max(since, self.state.changed_at) + LONG_QUIET_S)
        return has_paused and (self.is_live or head.claimed_for <= head.reviewed)


def _is_claimed(head: Head) -> bool:
    return head.claimed_for > head.done


def _has_upkeep(head: Head, page: Page) -> bool:
    return bool(head.reviewed < head.done or head.stale or head.gapped) or has_twin_work(head, page)


def _progress(head: Head) -> object:
    return head.version, head.reviewed, head.stale
