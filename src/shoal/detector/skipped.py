"""What the bounds on a search's work made it leave out, so that the answer can say so.

Each step adds to its team's `skipped`, with figures that every seat has.
"""

from collections.abc import Mapping

import msgspec

_REASONS = {
    "timing": "Groups that share only their timing were sought in the whole range, but not in {:,} of its parts."
    " Ask for at most three hours, or for all rooms.",
    "slow_messages": "The search for slow campaigns left out about {:,} of the least suspect people's messages,"
    " so one with no rare word may be missed. Ask for a shorter range.",
    "conversation_messages": "Conversations were sought in a sample that left out {:,} of the talkers' messages.",
    "keys": "The search did not follow {:,} of the weakest shared links, names and phrases,"
    " so a campaign that shares only one of those may be missed.",
    "candidates": "It cost too much to check {:,} of the candidates, so a group with only common words may be missed.",
    "floods": "The search could not set aside {:,} of the floods, so small groups beside them may be missed.",
}


class Skipped(msgspec.Struct, frozen=True):
    """A part of the search that was left out. `count` is of what the `bound` names, and `reason` says it in words."""

    bound: str
    count: int
    reason: str


def skipped_from(counts: Mapping[str, int]) -> list[Skipped]:
    return [
        Skipped(bound, counts[bound], why.format(counts[bound])) for bound, why in _REASONS.items() if counts.get(bound)
    ]
