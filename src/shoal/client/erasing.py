"""Asks a cluster to erase a person, and waits for it."""

import msgspec

from shoal.client.cluster import Cluster
from shoal.erasure.answer import ErasedPerson
from shoal.node.upgrade import Upgrade

PATIENCE_S = 3600.0


async def erase(cluster: Cluster, name: str, at: float | None) -> ErasedPerson:
    await cluster.get("/v1/upgrade", Upgrade)  # so that a cluster that is down is reported at once
    answer = await cluster.request("POST", "/v1/erasures", json={"name": name, "at": at}, patience_s=PATIENCE_S)
    return msgspec.json.decode(answer, type=ErasedPerson)
