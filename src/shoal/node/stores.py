"""Everything that a cluster stores, and what a restore, an erasure and time do to it.

A new key or kind of file needs a row here, which tests/cluster/test_bad_disks.py checks against a used cluster.
"""

from typing import Literal, NamedTuple

Restore = Literal["kept", "rewritten", "dropped"]
Erasure = Literal["names nobody", "rewritten", "deleted", "hashes stay", "out of reach"]


class Stock(NamedTuple):
    """`patterns` are as the shell's. `ends` says what keeps the store from growing for ever."""

    patterns: str
    restore: Restore
    erasure: Erasure
    ends: str


KEYS = (
    Stock("calendar head long due restores", "rewritten", "names nobody", "bounded"),
    Stock("key plain-history purged", "rewritten", "names nobody", "bounded"),
    Stock("roster/* past/*", "dropped", "names nobody", "when no retained slot needs it"),
    Stock("life/* roll* mark/* wrote/* history access/certificate/*", "dropped", "names nobody", "a few for a node"),
    Stock("access/leaving/*", "dropped", "names nobody", "once its node has left"),
    Stock("recovery restored-sources/*", "dropped", "names nobody", "bounded"),
    Stock("heartbeat", "kept", "names nobody", "bounded"),
    Stock("seal/* manifests/* folded/*", "rewritten", "names nobody", "at the aliases' floor"),
    Stock("result/* range/* casualties/*", "rewritten", "names nobody", "with its version"),
    Stock("hid hid-long hid/*", "kept", "names nobody", "with its version"),
    Stock("groups unfiled/* ruled", "rewritten", "names nobody", "bounded, or once filed"),
    Stock("restored/*", "kept", "names nobody", "never"),
    Stock("verdict/* basis/* ruled/* allowlist rules watches", "kept", "rewritten", "when an analyst says so"),
    Stock("verdicts/*", "kept", "rewritten", "once its writes are in a segment"),
    Stock("case/* cases", "rewritten", "rewritten", "never"),
    Stock("unkept", "kept", "names nobody", "once its cases are stored"),
    Stock("calls/* claims watching webhooks", "kept", "names nobody", "bounded"),
    Stock("webhook/* unsent/*", "kept", "rewritten", "once sent"),
    Stock("freed freed/*", "kept", "hashes stay", "once nothing has the name"),
    Stock("access/table access/stamp", "rewritten", "names nobody", "bounded"),
    Stock("audit/loose/* audit/part/*", "rewritten", "rewritten", "after a million events"),
    Stock("erasure/* late-names/* late-freeings/* leftovers", "kept", "hashes stay", "once its times have expired"),
    Stock("erasure-key/*", "kept", "names nobody", "bounded"),
    Stock("owed/*", "kept", "hashes stay", "once its object is back or gone"),
)
"""The ledger's. It sees to their copies, so draining and repair do not concern them."""

FILES = (
    Stock("appends-1.db appends-1.db-wal appends-logs-1/*", "dropped", "rewritten", "once the window is sealed"),
    Stock("appends-1.damaged appends-1.draft", "dropped", "deleted", "after an hour"),
    Stock("objects/messages-* objects/late-* objects/aliases-*", "kept", "rewritten", "at the floors"),
    Stock("objects/manifest-* objects/pack-*", "rewritten", "rewritten", "at the floors"),
    Stock("objects/result-* objects/long-*", "kept", "rewritten", "with its version"),
    Stock("objects/groups-* objects/index-*", "kept", "rewritten", "with its versions, unless it is ruled on"),
    Stock("objects/case-* objects/members-*", "kept", "rewritten", "once it is forgotten or unused"),
    Stock("objects/audit-*", "kept", "rewritten", "after a million events"),
    Stock("damaged/*", "dropped", "deleted", "once the node has a sound copy, or with its object"),
    Stock("spares/manifest-*", "dropped", "names nobody", "with its manifest"),
    Stock("derived/* sightings/*", "dropped", "deleted", "at the floors"),
    Stock("unfinished/* *.draft", "dropped", "deleted", "at the next start or write"),
    Stock("withdrawn.json", "dropped", "hashes stay", "with the ledger's entries"),
    Stock("erasure-keys.json", "dropped", "names nobody", "never"),
    Stock("ledger-key", "dropped", "rewritten", "never"),
    Stock("ledger-mark ledger-write ledger-revision lock lock-place erased", "dropped", "names nobody", "bounded"),
    Stock("set-aside/*", "dropped", "out of reach", "when an operator deletes it"),
    Stock("watermarks.json relays.json revoked-certificates recovery.json", "dropped", "names nobody", "bounded"),
)
"""In a node's folder. Repair and draining move the objects, a crew copies its batches, and peers give the key."""


def keys_that_are(restore: Restore) -> tuple[str, ...]:
    """How they start."""
    return tuple(each.removesuffix("*") for kind in KEYS if kind.restore == restore for each in kind.patterns.split())
