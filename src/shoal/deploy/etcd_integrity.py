"""Notices a member whose database has rotted. Its pages have no checksums, so etcd would serve them as they are."""

import asyncio
import contextlib
import time
from collections import Counter

import aiohttp
import msgspec

from shoal.deploy.etcd_config import EtcdConfig, EtcdMember
from shoal.deploy.etcd_peers import TROUBLE, Peers

CHECK_EVERY_S = 600.0
UNDECIDED_S = 10.0
HASH_S = 30.0


class _Revision(msgspec.Struct):
    revision: int = 0


class _Hash(msgspec.Struct):
    header: _Revision
    hash: int = 0
    compact_revision: int = 0


class Integrity:
    def __init__(self, config: EtcdConfig, peers: Peers) -> None:
        self._config, self._peers, self._next_check = config, peers, 0.0

    def starting(self) -> None:
        self._next_check = 0.0

    async def has_rotted(self) -> bool:
        """Call it often. True if two other members agree on the keys at one revision, and this one differs."""
        if time.monotonic() < self._next_check or len(self._config.others) < 2:
            return False
        self._next_check = time.monotonic() + UNDECIDED_S
        if (own := await self._hash(self._config.me, 0)) is None:
            return False
        answers = await asyncio.gather(*(self._hash(each, own.header.revision) for each in self._config.others))
        votes = Counter(each.hash for each in answers if each and each.compact_revision == own.compact_revision)
        if votes[own.hash]:
            self._next_check = time.monotonic() + CHECK_EVERY_S
        return not votes[own.hash] and max(votes.values(), default=0) >= 2

    async def _hash(self, member: EtcdMember, revision: int) -> _Hash | None:
        """From the peer port. In etcd 3.4 the clients' gateway hashes the whole file, which no two members share."""
        url, timeout = f"{member.peer_url}/members/hashkv", aiohttp.ClientTimeout(total=HASH_S)
        with contextlib.suppress(*TROUBLE):
            if await self._peers.has_quorum(member):  # it then has the revision
                async with self._peers.session.get(url, json={"revision": revision}, timeout=timeout) as response:
                    response.raise_for_status()
                    return msgspec.json.decode(await response.read(), type=_Hash)
        return None
