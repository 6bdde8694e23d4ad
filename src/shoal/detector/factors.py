"""The Tucker3 model that the detector's candidates come from, for those who want the factors themselves."""

from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import ranges
from shoal.collectives.team import Team
from shoal.detector.index.tokens import WORD_BITS, Index
from shoal.detector.scale import CLEAR, scaled
from shoal.detector.screen.entries import screen
from shoal.tucker.decompose import TuckerModel, decompose
from shoal.tucker.hosvd import Block
from shoal.tucker.tensor import Sparse


class Factors(NamedTuple):
    """One block of the model. Its part of the tensor is about `einsum("pqr,up,kq,tr->ukt", core, *factors)`.

    `users` index the table's names, `words` are the index's, and the time factor has a row for each of its bins.
    A word that is half of a clear phrase counts apart from its other uses, and so may have two rows.
    """

    users: Array
    words: Array
    core: Array
    user_factor: Array
    keyword_factor: Array
    time_factor: Array


def factors_of(index: Index) -> TuckerModel[Factors]:
    """For an index that one seat holds whole."""
    team = Team.solo()
    tensor, _, stands_for = scaled(index, screen(index, team)[0], team)
    order = np.argsort(tensor.variable)
    keywords = tensor.variable[order].astype(np.int64)

    def read(block: Block) -> Factors:
        starts, ends = (np.searchsorted(keywords, block.variables, side) for side in ("left", "right"))
        at = order[ranges(starts, ends - starts)]
        users, user = np.unique(tensor.subject[at], return_inverse=True)
        part = Sparse(user, tensor.variable[at], tensor.bin[at], tensor.value[at], (len(users), *tensor.shape[1:]))
        words = (block.variables % (1 << WORD_BITS)).astype(np.uint64)
        return Factors(users, words, block.core, block.subject_factor(part), block.variable_factor, block.time_factor)

    model = decompose(tensor, CLEAR.component, team, read, stands_for)
    assert model is not None  # a team of one is its own root
    return model
