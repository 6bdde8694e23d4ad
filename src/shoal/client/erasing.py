"""Asks a cluster to erase a person, and waits for it."""

import msgspec

from shoal.client.cluster import Cluster
from shoal.erasure.service import ErasedPerson
from shoal.node.upgrade import Upgrade
from shoal.runtime.errors import CommandError
from shoal.windows.erasures import LEFT_LEVEL

PATIENCE_S = 3600.0


async def erase(cluster: Cluster, name: str, at: float | None) -> ErasedPerson:
    """A node of release 0.3.0 would not refuse while others are upgraded, and its rules can take the wrong person."""
    nodes = (await cluster.get("/v1/upgrade", Upgrade)).nodes  # so too, a cluster that is down is reported at once
    older = [node.name for node in nodes if node.level is not None and node.level < LEFT_LEVEL]
    if older and any((node.level or 0) >= LEFT_LEVEL for node in nodes):
        raise CommandError(f"nothing was erased: {older[0]} runs release 0.3.0; first upgrade every node")
    answer = await cluster.request("POST", "/v1/erasures", json={"name": name, "at": at}, patience_s=PATIENCE_S)
    return msgspec.json.decode(answer, type=ErasedPerson)
