"""The entry through which a node asks etcd's members to drop old values from their files, and they say that they have.

No call to etcd shortens its write-ahead log, so each member's supervisor does that: see deploy/etcd_history.py.
"""

from typing import Literal

import msgspec

HISTORY_KEY = "history"


class HistoryDrop(msgspec.Struct, frozen=True):
    """Nothing that was replaced before the Raft entry `index` is to stay. Members are named by their ids in etcd.

    Those that are `defragmented` have it only in their logs, and those that are `done` have it nowhere.
    """

    index: int
    defragmented: frozenset[int]
    done: frozenset[int] = frozenset()
    format: Literal[1] = 1


class _MemberHeader(msgspec.Struct):
    member_id: int
    cluster_id: int = 0


class MemberStatus(msgspec.Struct):
    """`index` is that of the last Raft entry which the member knows to be committed."""

    header: _MemberHeader
    index: int = msgspec.field(name="raftIndex")


MEMBER_STATUS = msgspec.json.Decoder(MemberStatus, strict=False)
