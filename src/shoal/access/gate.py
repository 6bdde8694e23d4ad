"""A node's copy of the access table. It is a lease: it counts only while the ledger has confirmed it lately."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Iterator

from shoal.access.revoked import KeptSet
from shoal.access.table import STAMP, AccessTable, SignOn, Token, change_table, read_table, sha256_of
from shoal.ledger.interface import Ledger
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import PASSING, Once, first_done

CONFIRM_EVERY_S = 2.0  # under the pause after which an idle node would ask etcd for a sign of life anyway
LOOK_UP_EVERY_S = 0.5  # the most often that unknown tokens make a node read the ledger
TOKEN_LEASE_S = 5.0  # outlasts an election in etcd
LASTING_LEASE_S = 30.0  # for links and running calls: dropping them all costs far more than refusing a client
MONITORING_LEASE_S = 3600.0  # for status and metrics, which show no user and are needed most while the ledger is away
CUT_OFF_WAIT_S = 0.5  # for the ledger to be back, while another node could be serving the client
CUT_OFF = "this node cannot reach the ledger, so it cannot tell whose access has been revoked"


def _now() -> float:
    """The monotonic clock stands still while a machine is suspended, and a lease must not."""
    return time.clock_gettime(getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))


class Gate:
    def __init__(
        self, ledger: Ledger, barred_from_ledger: KeptSet | None = None, wall: Callable[[], float] = time.time
    ) -> None:
        self._barred_from_ledger, self._wall = barred_from_ledger, wall
        self.sign_on: SignOn | None = None
        self._ledger, self._revision, self._confirmed_at = ledger, 0, -math.inf
        self.after_lapse: Callable[[], Awaitable[object]] | None = None  # what else to read before the lease is renewed
        self.on_cut_off: Callable[[], None] = lambda: None
        self._has_failed = False
        self._tokens: dict[str, Token] = {}
        self._revoked_names: dict[str, str] = {}
        self.revoked_certificates = self._relay_tokens = frozenset[str]()
        self._confirming, self._looking_up = Once[None, None](), Once[None, None]()
        self._looked_up_at = -math.inf
        self._inside: dict[object, tuple[Callable[[], bool], Callable[[], object]]] = {}

    @property
    def unconfirmed_s(self) -> float:
        return _now() - self._confirmed_at

    def holds(self, lease_s: float) -> bool:
        return self.unconfirmed_s <= lease_s

    @property
    def is_cut_off(self) -> bool:
        """Whether the lease on tokens has run out, and the last try to renew it failed."""
        return self._has_failed and not self.holds(TOKEN_LEASE_S)

    async def require(self, lease_s: float) -> None:
        """Afterwards this node knows of every change that was made up to `lease_s` before the call."""
        since = _now() - lease_s
        try:
            while self._confirmed_at < since:
                await self._confirming.run(None, self._confirm)
        except PASSING as error:
            self._has_failed = True
            if self.is_cut_off:
                self.on_cut_off()
            raise RetryLater(CUT_OFF) from error

    async def token_for(self, secret: str, lease_s: float = TOKEN_LEASE_S) -> Token | None:
        """A longer lease counts only while the ledger cannot be reached, and only for a token that was valid then."""
        try:
            token = await self._confirmed_token(sha256 := sha256_of(secret))
        except RetryLater:
            if not (self.is_cut_off and self.holds(lease_s) and (token := self._tokens.get(sha256))):
                raise
        return token if token and self.honours(token) else None

    async def _confirmed_token(self, sha256: str) -> Token | None:
        """An unknown token is looked for afresh, so that a new one works on every node as soon as it is added."""
        asked_at = _now()
        if self.is_cut_off:
            await first_done(self.require(TOKEN_LEASE_S), timeout_s=CUT_OFF_WAIT_S)
            if self.is_cut_off:
                raise RetryLater(CUT_OFF)
        await self.require(TOKEN_LEASE_S)
        while sha256 not in self._tokens and sha256 not in self._revoked_names and self._confirmed_at < asked_at:
            await self._looking_up.run(None, self._look_up_unknown)
        return self._tokens.get(sha256)

    def may_speak_for(self, name: str, relay: str) -> bool:
        """Whether the relay token of this name may. A relay that has a token named after it takes no other's word."""
        return relay.lower() == name.lower() or relay.lower() not in self._relay_tokens

    def honours(self, token: Token) -> bool:
        return token.sha256 in self._tokens and not token.has_expired(self._wall())

    def expired(self, secret: str) -> Token | None:
        token = self._tokens.get(sha256_of(secret))
        return token if token and not self.honours(token) else None

    def former_name(self, secret: str) -> str | None:
        """The name that a revoked token had."""
        return self._revoked_names.get(sha256_of(secret))

    def has_revoked(self, serial: str) -> bool:
        return serial in self.revoked_certificates

    async def change(self, change: Callable[[AccessTable], AccessTable], call: str | None = None) -> AccessTable:
        table = await change_table(self._ledger, change, call)
        await self.require(0)
        return table

    @contextlib.contextmanager
    def admitted(self, is_welcome: Callable[[], bool], expel: Callable[[], object]) -> Iterator[None]:
        """For a call or a link that lasts. It is expelled once it is no longer welcome."""
        self._inside[key := object()] = is_welcome, expel
        try:
            yield
        finally:
            del self._inside[key]

    async def keep_confirming(self) -> None:
        while True:
            with contextlib.suppress(RetryLater):
                await self.require(0)
            for is_welcome, expel in list(self._inside.values()):
                if not is_welcome():
                    expel()
            await asyncio.sleep(CONFIRM_EVERY_S)

    async def _look_up_unknown(self) -> None:
        """Anyone can send unknown tokens, so they wait and share a read. Their number does not reach the ledger."""
        await asyncio.sleep(self._looked_up_at + LOOK_UP_EVERY_S - _now())
        self._looked_up_at = _now()
        await self.require(0)

    async def _confirm(self) -> None:
        asked_at, stamp = _now(), await self._ledger.get(STAMP)
        if stamp is None or stamp.revision > self._revision:
            table, self._revision = await read_table(self._ledger)
            self._tokens = {token.sha256: token for token in table.tokens}
            self._revoked_names = {token.sha256: token.name for token in table.revoked_tokens}
            self._relay_tokens = frozenset(
                token.name.lower() for token in table.tokens if token.role == "relay" and token.by
            )
            self.revoked_certificates, self.sign_on = frozenset(table.revoked_certificates), table.sign_on or None
            if self._barred_from_ledger:
                self._barred_from_ledger.set(table.barred_from_ledger)
        if self.after_lapse and not self.holds(TOKEN_LEASE_S):
            await self.after_lapse()
        self._confirmed_at, self._has_failed = asked_at, False
