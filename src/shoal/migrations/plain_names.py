"""Takes plain names out of the ledger's files. Releases up to 0.4.0 encrypted nothing, and 0.5.0 only some values."""

import msgspec

from shoal.ledger.encrypted import KEY_IN_USE, PLAIN_HISTORY, KeyInUse
from shoal.migrations.kinds import Cluster, Starting


async def note_history(node: Starting) -> None:
    """From now on an erasure has the files written anew too, in case it comes before `purge`."""
    await node.ledger.swap(PLAIN_HISTORY, 0, b"1")


async def note_narrow_key(node: Starting) -> None:
    """Release 0.6.0 may have raised the level, and been stopped before it had encrypted the rest."""
    if (entry := await node.ledger.get(KEY_IN_USE)) and not msgspec.json.decode(entry.value, type=KeyInUse).covers_all:
        await note_history(node)


async def purge(cluster: Cluster) -> None:
    if await cluster.keeper.ledger.get(PLAIN_HISTORY):
        await cluster.eraser.purge_ledger()
