"""What one process of a seat does: it takes its users' records from the windows that were read, and analyses them."""

from dataclasses import replace
from functools import partial

import msgspec
import xxhash

from shoal.detector.long_range import detect_in_range
from shoal.refresh.result import Result
from shoal.refresh.short_coverage import runs_until
from shoal.refresh.work.examine import Holdings, examine, examine_early
from shoal.refresh.work.handover import Handover, SeatReading
from shoal.refresh.work.long_query import LongQuery
from shoal.refresh.work.mail import SeatPost
from shoal.refresh.work.plan import Job, Plan
from shoal.refresh.work.seat_memo import SeatMemo, resident_memo
from shoal.refresh.work.stretch_loader import StretchLoader
from shoal.refresh.work.stretches import MOST_LISTED_WINDOWS, stretches_of
from shoal.refresh.work.tables import TooLarge
from shoal.refresh.work.warming import cool_down
from shoal.runtime.processes.child import Notes
from shoal.windows.erasures import Erased
from shoal.windows.seal.contents import ALL
from shoal.windows.settings import Settings


def sit(
    plan: Plan,
    member: int,
    settings: Settings,
    erased: Erased,
    readings: list[SeatReading],
    reading_s: float,
    is_resident: bool,
    notes: Notes,
) -> Result | None:
    """An erasure may have taken a person's aliases and not yet their messages, which would then count for another."""
    job, post = plan.job, SeatPost(notes, member)
    team = Handover(post, member, plan, settings)
    team.seconds["seal and read"] = reading_s
    memo = resident_memo() if is_resident else SeatMemo()
    own = team.hand_over(readings, memo)
    holdings = Holdings(
        tables=[erased.from_table(part.table) for part in own.parts],
        aliases=own.names,
        heard=[heard for part in own.parts for heard in part.heard],
        stamps=[stamp for part in own.parts for stamp in part.stamps],
        nearby=job.scope.nearby(settings)._replace(stubs=own.nearby),
        windows=own.windows,
        alias_gaps=own.alias_gaps,
        measures_from=job.measures_from,
        memo=memo.counting,
        presences=[erased.from_blob(part.presences[:]) for part in own.parts],
        once_sealed=(lambda: [*own.windows, *post.await_release()]) if job.kind == "refresh" else None,
    )
    if job.kind == "early":
        examine_early(holdings, job.question, settings, team, memo.ahead)
        return None
    detect = partial(detect_in_range, ahead=memo.ahead)
    result = examine(holdings, job.question, settings, team, job.unless, detect, memo.ahead)
    if is_resident and not settings.at(job.question.end).is_quick:  # an early pass will warm it again
        cool_down()
    return result


def sit_in_query(plan: Plan, member: int, settings: Settings, erased: Erased, notes: Notes) -> Result | TooLarge | None:
    """It asks its node for the records as it needs them."""
    post = SeatPost(notes, member)
    team = Handover(post, member, plan, settings)
    try:
        return _answer(plan.job, StretchLoader(post.ask_node, team, plan, settings, erased), settings, team)
    except TooLarge as error:
        return error


def _answer(job: Job, loader: StretchLoader, settings: Settings, team: Handover) -> Result | None:
    scope, survey = job.scope, loader.survey
    windows = len(settings.slots(scope.start, scope.end)) * len(team.lanes)
    is_short = job.is_short or survey.is_large or windows > MOST_LISTED_WINDOWS
    until = runs_until(scope.start, scope.end, scope.read_through, settings) if is_short else 0
    if len(stretches := stretches_of(scope, survey, job.links, settings)) > 1:
        if (inputs := _inputs(job, survey.inputs, settings)) == job.unless_inputs:
            return None
        result = LongQuery(job, stretches, loader, settings, team, until).result()
        return result and msgspec.structs.replace(result, inputs=inputs)
    # What a query finds is stored nowhere, so it measures only until the lead has, and then agrees with the versions.
    holdings, measures = loader.load(scope, ALL, None), settings.single_use or bool(survey.unmeasured)
    nearby = holdings.nearby._replace(is_measured=not measures)
    holdings = replace(holdings, nearby=nearby, measures_from=job.measures_from if measures else None, runs_until=until)
    return examine(holdings, job.question, settings, team, job.unless)


def _inputs(job: Job, of_windows: int, settings: Settings) -> str:
    """It stays the same as time passes, until something comes to bear on the range."""
    until = max(slots.stop for slots in job.scope.stretches(settings)) * settings.window_s
    earlier = (each for each in job.clocks if each.since < until)
    clocks = [msgspec.structs.replace(each, until=min(each.holds_until, until), stands=False) for each in earlier]
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode([of_windows, job.since, job.elsewhere, clocks, job.twinned]))
