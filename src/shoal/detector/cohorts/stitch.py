"""One group for each cohort that the parts of a long range found. Runs on the root."""

import math
from collections import Counter

import numpy as np
from msgspec.structs import replace

from shoal.detector.findings import Group, Timeline
from shoal.detector.index.bins import FINEST_S, MAX_BINS
from shoal.detector.stitch import SHOWN_ROOMS, extent_of


def with_stitched_cohorts(groups: list[Group], finds: list[Group], start: int, end: int) -> list[Group]:
    """Finds are one cohort if half of the smaller is in both. One that is mostly in the other `groups` is left out."""
    in_groups = {name for group in groups if group.pattern != "conversation" for name in group.members}
    cohorts, number_of = list[list[Group]](), dict[str, int]()
    for find in sorted(finds, key=lambda find: -len(find.members)):
        if 2 * len(in_groups.intersection(find.members)) > len(find.members):
            continue
        common = Counter(number_of[name] for name in find.members if name in number_of)
        number = next((at for at, count in common.most_common(1) if 2 * count >= len(find.members)), len(cohorts))
        cohorts += [[]] * (number == len(cohorts))
        cohorts[number].append(find)
        number_of |= {name: number for name in find.members if name not in number_of}
    every = groups + [_group(some, start, end) for some in cohorts]
    return sorted(every, key=lambda group: (-group.score, group.members)) if cohorts else groups


def _group(finds: list[Group], start: int, end: int) -> Group:
    """Its keywords, their rates and its reasons are those of its clearest find."""
    clearest, bin_s = max(finds, key=lambda find: find.score), FINEST_S * math.ceil((end - start) / MAX_BINS / FINEST_S)
    counts, rooms = np.zeros(math.ceil((end - start) / bin_s), int), Counter[str]()
    for find in finds:
        assert find.timeline
        times = find.timeline.start + find.timeline.bin_s * np.arange(len(find.timeline.counts))
        np.add.at(counts, ((times - start) // bin_s).astype(int), find.timeline.counts)
        rooms.update({room: len(find.members) // place for place, room in enumerate(find.rooms, 1)})
    return replace(
        clearest,
        members=sorted({name for find in finds for name in find.members}),
        rooms=[room for room, _ in rooms.most_common(SHOWN_ROOMS)],
        score=round(sum(find.score for find in finds), 1),
        messages=sum(find.messages for find in finds),
        timeline=Timeline(float(start), bin_s, counts.tolist()),
        reasons=[f"{extent_of(clearest)}: {reason}" for reason in clearest.reasons],
    )
