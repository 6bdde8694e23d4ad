"""What one process of a seat does: it takes its users' records from the windows that were read, and analyses them."""

from shoal.identity.nearby import Nearby
from shoal.refresh.result import Result
from shoal.refresh.work.examine import Holdings, examine
from shoal.refresh.work.handover import Handover, SeatReading
from shoal.refresh.work.mail import SeatPost
from shoal.refresh.work.plan import Plan
from shoal.refresh.work.scope import look_ahead
from shoal.runtime.processes.child import Notes
from shoal.windows.erasures import Erased
from shoal.windows.settings import Settings


def sit(
    plan: Plan,
    member: int,
    settings: Settings,
    erased: Erased,
    readings: list[SeatReading],
    reading_s: float,
    notes: Notes,
) -> Result | None:
    """An erasure may have taken a person's aliases and not yet their messages, which would then count for another."""
    job, post = plan.job, SeatPost(notes, plan.attempt, member)
    team = Handover(post, member, plan, settings)
    team.seconds["seal and read"] = reading_s
    own = team.hand_over(readings)
    scope, until = job.scope, look_ahead(job.scope.end, job.read_through, settings)
    # What a query finds is stored nowhere, so it measures only until the lead has, and then agrees with the versions.
    with team.phase("coverage", "counts"):
        measures = job.kind != "query" or settings.single_use or team.agree(any(r.is_unmeasured for r in readings), any)
    holdings = Holdings(
        tables=[erased.from_table(part.table) for part in own.parts],
        aliases=own.names,
        heard=[heard for part in own.parts for heard in part.heard],
        stamps=[stamp for part in own.parts for stamp in part.stamps],
        nearby=Nearby(scope.since, until, own.nearby, scope.clocks, scope.elsewhere),
        windows=own.windows,
        alias_gaps=own.alias_gaps,
        measures_from=job.measures_from if measures else None,
    )
    result = examine(holdings, job.question, settings, team, job.unless)
    if job.kind == "refresh":  # it read drafts, and the root must hear from every seat that they were sealed
        post.await_release()
        team.collect(True, all)  # this follows each seat's last payload up the tree, so the root hardly waits for it
    return result
