"""The detector: screen the messages, let Tucker3 propose groups, confirm them, and go on with what is left."""

import numpy as np

from shoal.analysis.confirm import Found, confirm
from shoal.analysis.describe import describe
from shoal.analysis.findings import Findings, Merge, Question
from shoal.analysis.index import Index
from shoal.analysis.propose import RANKS, propose
from shoal.analysis.screen import screen
from shoal.analysis.team import Team
from shoal.records.table import Table


def detect(table: Table, question: Question, team: Team) -> Findings | None:
    """A collective operation: each seat passes its own people's messages. None except on the root."""
    with team.phase("index", "counts"):
        index = Index.of(table, question, team)
    found, fit = _campaigns(index, question.merge, team) if index.totals.messages else ([], 0.0)
    with team.phase("describe", "evidence"):
        groups = describe(index, found, team)
    return None if groups is None else Findings(groups, fit)


def _campaigns(index: Index, merge: Merge, team: Team) -> tuple[list[Found], float]:
    """The groups, and the fit of the first pass, whose tensor holds all that the screen kept."""
    with team.phase("screen", "counts"):
        entries, talk = screen(index, team)
    found: list[Found] = []
    fits = []
    while True:
        proposal = propose(index, entries, merge, team)
        fits.append(proposal.fit)
        with team.phase("confirm", "evidence"):
            new, examined = confirm(index, entries, talk, proposal.seeds, found, team)
        found += new
        if len(new) < (1 if len(fits) == 1 else 3) or len(proposal.seeds) < RANKS[0]:
            return found, fits[0]
        entries = entries.take(~np.isin(entries.message, examined))
