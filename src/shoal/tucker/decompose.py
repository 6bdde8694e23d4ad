"""Tucker3 of a tensor whose users are spread over a team. User factors never leave their seats."""

import numpy as np

from shoal.collectives.team import Team
from shoal.records.question import Merge
from shoal.tucker.als import als, seeded_start
from shoal.tucker.once import merged_once
from shoal.tucker.tensor import Model, Ranks, Shard, Sparse
from shoal.tucker.varimax import rotate

__all__ = ["Model", "Ranks", "Sparse", "decompose", "rotate"]


def decompose(tensor: Sparse, ranks: Ranks, team: Team, merge: Merge = "rounds") -> Model:
    """`ranks` are for users, keywords and time. With "rounds", the model does not depend on how users are split."""
    if min(ranks) < 1:
        raise ValueError(f"Every rank must be at least 1, not {ranks}.")
    users, keywords, bins = tensor.shape
    if not keywords or not bins:
        by_user, by_keyword, by_bin = (np.zeros((size, 0), np.float32) for size in (users, keywords, bins))
        return Model(by_user, by_keyword, by_bin, np.zeros((0, 0, 0), np.float32), fit=0.0)
    shard, start = Shard(tensor), seeded_start(keywords, bins, ranks)
    return merged_once(shard, start, ranks, team) if merge == "once" else als(shard, start, team)
