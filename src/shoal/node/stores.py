"""Everything that a cluster stores, and what a restore, an erasure and time do to it.

A new key or kind of file needs a row here, which tests/cluster/test_bad_disks.py checks against a used cluster.
"""

from typing import Literal, NamedTuple

Restore = Literal["kept", "rewritten", "dropped"]
Erasure = Literal["names nobody", "rewritten", "deleted", "hashes stay"]


class Kind(NamedTuple):
    """`patterns` are as the shell's. `ends` says what keeps the store from growing for ever."""

    patterns: str
    restore: Restore
    erasure: Erasure
    ends: str


KEYS = (
    Kind("calendar head long due restores", "rewritten", "names nobody", "bounded"),
    Kind("key plain-history purged", "rewritten", "names nobody", "bounded"),
    Kind("roster/* past/*", "dropped", "names nobody", "when no retained slot needs it"),
    Kind("life/* roll* mark/* wrote/* history access/certificate/*", "dropped", "names nobody", "a few for a node"),
    Kind("heartbeat", "kept", "names nobody", "bounded"),
    Kind("seal/* manifests/* folded/*", "rewritten", "names nobody", "at the aliases' floor"),
    Kind("result/* range/* casualties/*", "rewritten", "names nobody", "with its version"),
    Kind("hid hid-long hid/*", "kept", "names nobody", "with its version"),
    Kind("groups unfiled/* ruled", "rewritten", "names nobody", "bounded, or once filed"),
    Kind("restored/*", "kept", "names nobody", "never"),
    Kind("verdict/* basis/* ruled/* allowlist rules watches", "kept", "rewritten", "when an analyst says so"),
    Kind("case/* cases", "rewritten", "rewritten", "never"),
    Kind("claims watching webhooks", "kept", "names nobody", "bounded"),
    Kind("webhook/* unsent/*", "kept", "rewritten", "once sent"),
    Kind("freed freed/*", "kept", "hashes stay", "once nothing has the name"),
    Kind("access/table access/stamp", "rewritten", "names nobody", "bounded"),
    Kind("audit/loose/* audit/part/*", "rewritten", "rewritten", "after a million events"),
    Kind("erasure/* late-names/* late-freeings/* leftovers", "kept", "hashes stay", "once its times have expired"),
)
"""The ledger's. It sees to their copies, so draining and repair do not concern them."""

FILES = (
    Kind("appends-1.db appends-1.db-wal appends-logs-1/*", "dropped", "rewritten", "once the window is sealed"),
    Kind("appends-1.damaged appends-1.draft", "dropped", "deleted", "after an hour"),
    Kind("objects/messages-* objects/late-* objects/aliases-*", "kept", "rewritten", "at the floors"),
    Kind("objects/manifest-* objects/pack-*", "rewritten", "rewritten", "at the floors"),
    Kind("objects/result-* objects/long-*", "kept", "rewritten", "with its version"),
    Kind("objects/groups-* objects/index-*", "kept", "rewritten", "with its versions, unless it is ruled on"),
    Kind("objects/case-* objects/members-*", "kept", "rewritten", "once it is forgotten or unused"),
    Kind("objects/audit-*", "kept", "rewritten", "after a million events"),
    Kind("derived/* sightings/*", "dropped", "deleted", "at the floors"),
    Kind("unfinished/* *.draft", "dropped", "deleted", "at the next start or write"),
    Kind("ledger-key", "dropped", "rewritten", "never"),
    Kind("ledger-mark ledger-write ledger-revision lock lock-place erased", "dropped", "names nobody", "bounded"),
    Kind("watermarks.json relays.json revoked-certificates", "dropped", "names nobody", "bounded"),
)
"""In a node's folder. Repair and draining move the objects, a crew copies its batches, and peers give the key."""


def keys_that_are(restore: Restore) -> tuple[str, ...]:
    """How they start."""
    return tuple(each.removesuffix("*") for kind in KEYS if kind.restore == restore for each in kind.patterns.split())
