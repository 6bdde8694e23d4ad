"""Gives a campaign the further scripts of its members, which make no group of their own since they add no people."""

from collections import Counter
from collections.abc import Callable, Sequence

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import is_in
from shoal.detector.confirm.choose import BORROWED, SAME_GROUP, best_first, found
from shoal.detector.confirm.profile import FEWEST_MEMBERS
from shoal.detector.confirm.verdict import Found, Verdict
from shoal.detector.index.tokens import Index


def with_further_scripts(
    index: Index, groups: Sequence[Found], accepted: Sequence[Verdict], acts_of: Callable[[Verdict], Array]
) -> list[Found]:
    """Each gains words and acts, and never a member. A script goes to every group that has enough of its senders."""
    every = list(groups)
    places = {part.candidate: at for at, group in enumerate(groups) if len(group.verdict.words) for part in group.parts}
    for script in best_first([one for one in accepted if len(one.words) and not one.is_raid]):
        if script.candidate in places:
            continue
        shared = Counter[int]()
        for other, common in zip(script.others.tolist(), script.common.tolist(), strict=True):
            if other in places:
                shared[places[other]] += common
        if shared.total() <= SAME_GROUP * script.size:
            continue
        for at, common in sorted(shared.items()):
            if common >= min(FEWEST_MEMBERS, script.size) and _adds_to(script, (group := every[at]).parts):
                acts = acts_of(script)
                theirs = acts[is_in(index.user[acts], index.user[group.acts])]
                part = script._replace(share=script.share * min(common / script.size, 1))
                every[at] = found([*group.parts, part], [group.acts, theirs])
    return every


def _adds_to(script: Verdict, parts: Sequence[Verdict]) -> bool:
    """Whether it pushes a link that they lack, or has other words in other messages."""
    is_new = ~is_in(script.words, np.concatenate([part.words for part in parts]))
    borrowed = script.borrowed[np.isin(script.others, [part.candidate for part in parts])].astype(np.float64)
    return bool((is_new & script.is_pushed).any() or (2 * is_new.sum() > len(is_new) and borrowed.sum() <= BORROWED))
