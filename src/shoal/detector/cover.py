"""The groups cover every accepted candidate: whoever it leaves in no group is judged again, without the others.

A whole may give way to a part, as a flood does to one of its spellings. Its verdict then says nothing of the remainder,
which may be the other spellings or only bystanders. Remainders travel with the groups' figures, and so cost no round
trip. See journal/cover.md.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import is_in
from shoal.collectives.team import Team
from shoal.detector.confirm.choose import SAME_HABITS, SURE, distinct_groups, found
from shoal.detector.confirm.match import MatchedMessages
from shoal.detector.confirm.profile import MOST, PHRASE
from shoal.detector.confirm.verdict import SHOWN_WORDS, Found, Verdict
from shoal.detector.figures import Figures, recounted
from shoal.detector.index.tokens import Index, is_address
from shoal.detector.judge.model import judge


def displaced(accepted: Sequence[Verdict], groups: Sequence[Found]) -> list[Verdict]:
    """The accepted candidates that may have a remainder. Of those with just the same people, one is enough."""
    parts, wholes = {part.candidate for group in groups for part in group.parts}, dict[int, Verdict]()
    for one in sorted(accepted, key=lambda one: -one.share):
        common = dict(zip(one.others.tolist(), one.common.tolist(), strict=True))
        is_held = any(common[other] == one.size for other in parts.intersection(common))
        is_twin = any(wholes[other].size == common[other] == one.size for other in common if other in wholes)
        if not (is_held or is_twin or one.pattern == "timing"):
            wholes[one.candidate] = one
    return list(wholes.values())


def covered(
    index: Index,
    groups: list[Found],
    sizes: Array,
    wholes: list[tuple[Verdict, Array]],
    matches: MatchedMessages,
    team: Team,
) -> list[Found]:
    """A collective operation. The groups, then the remainders that pass the judge, all with their final figures."""
    is_member = np.zeros(len(index.activity), bool)
    for group in groups:
        is_member[index.user[group.acts]] = True
    remainders = [acts[~is_member[index.user[acts]]] for _, acts in wholes]
    evidence = [matches.evidence_in(whole.candidate, acts) for (whole, _), acts in zip(wholes, remainders, strict=True)]
    every = MatchedMessages.of([group.acts for group in groups] + remainders, [0] * len(groups) + evidence)
    raids = [number for number, (whole, _) in enumerate(wholes, len(groups)) if whole.is_raid]
    figures, likely = recounted(index, every, sizes.tolist(), raids, team)
    covering = [_restated(group, figures[at]) if at in figures else group for at, group in enumerate(groups)]
    weighed = (_weighed(one, wholes[one.candidate - len(groups)][0]) for one in likely)
    passed = [one for one in weighed if one.probability >= (judge().threshold if _has_script(one) else SURE)]
    for verdict in distinct_groups(sorted(passed, key=lambda one: -one.size)):
        whole, acts = wholes[at := verdict.candidate - len(groups)][0], remainders[at]
        numbered = verdict._replace(candidate=whole.candidate, others=whole.others, common=whole.common)
        covering.append(_restated(found([numbered], [acts]), figures[verdict.candidate]))
    return _with_spellings_joined(index, covering, team)


def _with_spellings_joined(index: Index, groups: list[Found], team: Team) -> list[Found]:
    """A collective operation. Each spelling has passed the judge alone. Only a join costs a round, for its figures."""
    floods_of = {at: [at] for at in range(len(groups))}
    for one, other in _respelt([group.parts[0] for group in groups]):
        if floods_of[one] is not floods_of[other]:
            floods_of.update(dict.fromkeys(both := sorted(floods_of[one] + floods_of[other]), both))
    each = [[groups[at] for at in some] for first, some in floods_of.items() if some[0] == first]
    joined = [found([p for e in some for p in e.parts], [e.acts for e in some]) for some in each if len(some) > 1]
    sizes = [sum(part.size for part in one.parts) for one in joined]
    figures = recounted(index, MatchedMessages.of([one.acts for one in joined]), sizes, [], team)[0]
    restated = [_restated(one, figures[at]) if at in figures else one for at, one in enumerate(joined)]
    return [some[0] for some in each if len(some) == 1] + restated


def _respelt(verdicts: list[Verdict]) -> Iterator[tuple[int, int]]:
    """Pairs of floods that come in step, where the second has the first's script with one word replaced."""
    floods = (at for at, one in enumerate(verdicts) if one.pattern == "flood" and one.burst)
    scripts = {at: set(verdicts[at].words[verdicts[at].said[0] >= MOST].tolist()) for at in floods}
    having = defaultdict[int, set[int]](set)
    for at, script in scripts.items():
        for word in script:
            having[word].add(at)
    for at, script in ((at, script) for at, script in scripts.items() if len(script) > PHRASE):
        rarest, second, *_ = sorted((having[word] for word in script), key=len)
        for other in sorted(rarest | second):
            is_replaced = len(script - scripts[other]) == 1 and bool(scripts[other] - script)
            if is_replaced and _are_in_step(verdicts[at], verdicts[other]):
                yield at, other


def _are_in_step(one: Verdict, other: Verdict) -> bool:
    """Whether they begin and end together and post as often, and do not each have a link of their own."""
    is_together = all(abs(ours - theirs) <= 1 for ours, theirs in zip(one.burst, other.burst, strict=True))
    links = [set(each.words[is_address(each.words)].tolist()) for each in (one, other)]
    are_alike = max(one.repeats, other.repeats) <= SAME_HABITS * min(one.repeats, other.repeats)
    return is_together and are_alike and (links[0] <= links[1] or links[1] <= links[0])


def _has_script(remainder: Verdict) -> bool:
    """One that has none shares only a word or two with the group that left it, as bystanders would."""
    return remainder.scripted or remainder.is_raid


def _weighed(remainder: Verdict, whole: Verdict) -> Verdict:
    """A script looks fainter without its other spellings, whose senders then pass for the room's one-time speakers."""
    both = round((remainder.probability + whole.probability) / 2, 6) * _has_script(remainder)
    return remainder._replace(probability=max(remainder.probability, both))


def _restated(group: Found, figures: Figures) -> Found:
    words = np.append(figures.links[~is_in(figures.links, group.verdict.words)], group.verdict.words)
    kept = np.sort(np.argsort(~is_in(words, figures.links), kind="stable")[:SHOWN_WORDS])
    verdict = group.verdict._replace(words=words[kept], rooms=figures.rooms)
    return replace(group, verdict=verdict, reasons=figures.reasons)
