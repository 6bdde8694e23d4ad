"""The candidates that the long pass finds in a scene, and their actors, labelled from the scene's truth."""

from collections import Counter
from collections.abc import Sequence, Set
from itertools import chain, pairwise
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.collectives.team import Team
from shoal.detector.confirm.profile import FEWEST_MEMBERS
from shoal.detector.long.features import features_of
from shoal.detector.long.members import actors_of
from shoal.detector.long.search import candidates
from training.days.scenes import Scene

GUILTY_SHARE, INNOCENT_SHARE = 0.75, 0.25
"""Of a candidate's acts, those that are any campaign's. One that lies between is no example of either."""
WEIGHT = 8
"""Of a storyline. With less, the trees' penalty drowns the kinds of which there are few."""
LEAST_PART = 0.5
"""Of its campaign's members. A smaller fragment is no example either."""


class Rows(NamedTuple):
    """Examples for one set of trees, each with the kinds of the storyline that it shows."""

    features: Array
    guilty: Array
    weight: Array
    kinds: list[str]

    @classmethod
    def joined(cls, parts: Sequence["Rows"]) -> "Rows":
        *columns, kinds = zip(*parts, strict=True)
        return cls(*map(np.concatenate, columns), list(chain(*kinds)))

    def without(self, left_out: Set[str]) -> tuple[Array, Array, Array]:
        kept = np.array([left_out.isdisjoint(kind.split("/")) for kind in self.kinds])
        return self.features[kept], self.guilty[kept], self.weight[kept]


def examples(scene: Scene) -> tuple[Rows, Rows]:
    """Those of candidates, and those of the actors in campaigns. The versions of one storyline share their weight."""
    survey = candidates(scene.summaries, Team.solo()).survey
    features, storylines = features_of(survey), [*scene.truth.groups, *scene.truth.decoys]
    actors, core, names = actors_of(survey, features), survey.acts.core, survey.acts.history.names
    kinds, members = [each.kind for each in storylines] + ["talk"], [set() for _ in storylines]
    for (name, _, _), numbers in scene.written.items():
        for number in numbers:
            members[number].add(name)
    visits = zip(core.user.tolist(), core.room.tolist(), (core.ts // 3600).tolist(), strict=True)
    acts = [(names[user], scene.written.get((names[user], room, hour), ())) for user, room, hour in visits]
    shown, label = np.full(core.count, -1), np.full(core.count, -1)
    for at, (low, high) in enumerate(pairwise(np.searchsorted(core.rows.candidate, np.arange(core.count + 1)))):
        shares = Counter(number for _, numbers in acts[low:high] for number in numbers)
        best, most = shares.most_common(1)[0] if shares else (-1, 0)
        shown[at] = best if most > INNOCENT_SHARE * (high - low) else -1
        people = {name for name, _ in acts[low:high]}
        if not 0 <= shown[at] < len(scene.truth.groups):
            label[at] = 0
        elif most >= GUILTY_SHARE * (high - low) and len(people & members[best]) >= LEAST_PART * len(members[best]):
            label[at] = 1
    label[survey.sums["all_people"] < FEWEST_MEMBERS] = -1
    versions = np.where(shown < 0, 1, np.bincount(shown[label >= 0] + 1, minlength=len(kinds))[shown + 1])
    at = np.flatnonzero(label >= 0)
    groups = Rows(features[at], label[at] > 0, WEIGHT / versions[at], [kinds[each] for each in shown[at]])
    at = np.flatnonzero((label[actors.candidate] > 0) & actors.has_evidence)
    of = actors.candidate[at]
    belongs = np.array(
        [names[user] in members[each] for user, each in zip(actors.user[at], shown[of], strict=True)], bool
    )
    weight = 20 / versions[of] / survey.sums["people"][of]
    return groups, Rows(actors.features[at], belongs, weight, [kinds[each] for each in shown[of]])
