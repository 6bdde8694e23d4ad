"""Puts the hashes of names under a key. Releases up to 0.6.0 kept those of erased and freed names in the open."""

import msgspec
from msgspec.structs import replace

from shoal.ledger.encrypted import PLAIN_HISTORY
from shoal.migrations.kinds import Cluster
from shoal.windows.erasure_keys import sealed
from shoal.windows.erasures import ERASURES, Erasure


async def seal(cluster: Cluster) -> None:
    """The next step encrypts the other hashes, and has the ledger's files written anew."""
    ledger, calendar = cluster.keeper.ledger, cluster.keeper.calendar
    keys = await calendar.erasure_keys()
    await cluster.eraser.keyring.change(lambda old: replace(old, covers_hashes=True))
    while True:
        entries = await ledger.scan(ERASURES, ERASURES + "~")
        stored = {key: msgspec.json.decode(entry.value, type=Erasure) for key, entry in entries.items()}
        if not (still_open := [key for key in stored if not stored[key].sealed]):
            break
        for key in still_open:
            await ledger.swap(key, entries[key].revision, sealed(stored[key], keys).encoded)
    await calendar.update(lambda page: replace(page, erasure_edits=page.erasure_edits + 1))  # nodes note them again
    await ledger.swap(PLAIN_HISTORY, 0, b"1")
