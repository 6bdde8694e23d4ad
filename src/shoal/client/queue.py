"""The queue's calls that take a list of groups, for a list of any length."""

from collections.abc import Iterator, Sequence
from typing import TypeVar

import msgspec

from shoal.casework.decisions import Finding
from shoal.casework.queue.answers import BulkOutcome, VerdictReach
from shoal.client.cluster import Cluster

T = TypeVar("T")

GROUPS_A_CALL = 25  # so that each call is answered within a few seconds


async def reach_of(cluster: Cluster, groups: Sequence[str]) -> VerdictReach:
    parts = [
        await cluster.get("/v1/reach", VerdictReach, {"group": some}) for some in _in_calls([*dict.fromkeys(groups)])
    ]
    return VerdictReach.of([group for part in parts for group in part.groups])


async def rule_on(cluster: Cluster, reach: VerdictReach, verdict: Finding, reason: str, by: str) -> BulkOutcome:
    outcome = BulkOutcome([], {})
    for some in _in_calls([each.as_seen() for each in reach.groups]):
        body = {"verdict": verdict, "reason": reason, "by": by, "groups": msgspec.to_builtins(some)}
        part = msgspec.json.decode(await cluster.request("POST", "/v1/verdicts", json=body), type=BulkOutcome)
        outcome = BulkOutcome(outcome.ruled + part.ruled, outcome.refused | part.refused)
    return outcome


def _in_calls(items: list[T]) -> Iterator[list[T]]:
    return (items[first : first + GROUPS_A_CALL] for first in range(0, len(items), GROUPS_A_CALL))
