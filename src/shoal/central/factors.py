"""The Tucker3 model behind a result, with a name for each row."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from shoal.arrays import Array
from shoal.arrays.runs import distinct, ranges
from shoal.central.recount import RecountScope, by_lane, recounted
from shoal.collectives.team import Team
from shoal.detector.factors import factors_of
from shoal.detector.index.spelling import SAMPLED_USES, shown_spellings, spellings
from shoal.detector.index.tokens import Index, message_of
from shoal.records.workers import Workers
from shoal.refresh.result import Result
from shoal.windows.settings import Settings


@dataclass(frozen=True)
class NamedBlock:
    """A core (P, Q, R), and factors (users, P), (keywords, Q) and (bins, R).

    A keyword that is also half of a phrase has two rows.
    """

    users: list[str]
    keywords: list[str]
    core: NDArray[np.float64]
    user_factor: NDArray[np.float64]
    keyword_factor: NDArray[np.float64]
    time_factor: NDArray[np.float64]


@dataclass(frozen=True)
class Tucker3:
    """The core is block diagonal, so the model is the sum of its blocks. `bins` are their starts, in epoch seconds."""

    blocks: list[NamedBlock]
    bins: list[float]
    bin_s: float
    fit: float


def factors_behind(result: Result, settings: Settings, lanes: list[list[Path]], workers: Workers) -> Tucker3:
    scope = RecountScope.of(result, settings, workers.folder)
    people = recounted(by_lane(lanes, scope, workers)[0], scope, Team.solo())
    index = Index.of(people.table, scope.question, Team.solo())
    bins, names = index.bins, index.table.names
    if not len(bins):
        return Tucker3([], [], bins.length_s, 0.0)
    model = factors_of(index)
    blocks = [
        NamedBlock(
            [names[user] for user in each.users.tolist()],
            _spelt(index, each.words),
            each.core,
            each.user_factor,
            each.keyword_factor,
            each.time_factor,
        )
        for each in model.blocks
    ]
    return Tucker3(blocks, (bins.start + bins.numbers * bins.length_s).tolist(), bins.length_s, model.fit)


def _spelt(index: Index, words: Array) -> list[str]:
    places, uses = index.find(words)
    sampled = distinct(message_of(index.tokens[places[ranges(np.cumsum(uses) - uses, np.minimum(uses, SAMPLED_USES))]]))
    shown = shown_spellings(spellings(index, sampled, words))
    return [shown[place] for place in range(len(words))]
