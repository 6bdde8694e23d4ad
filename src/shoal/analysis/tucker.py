"""Tucker3 of a tensor whose users are spread over a team. User factors never leave their seats."""

import numpy as np

from shoal.analysis.findings import Merge
from shoal.analysis.once import merged_once
from shoal.analysis.rotation import rotate
from shoal.analysis.rounds import in_rounds, seeded_start
from shoal.analysis.team import Team
from shoal.analysis.tensor import Model, Ranks, Shard, Sparse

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
    return merged_once(shard, start, ranks, team) if merge == "once" else in_rounds(shard, start, team)
