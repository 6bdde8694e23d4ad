"""Keeps revoked certificates out of one etcd member, which would otherwise let them write tokens of their own."""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator, Sequence, Set
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from shoal.access.revoked import KeptSet
from shoal.access.table import change_table
from shoal.deploy.certificates import LIFETIME
from shoal.deploy.etcd_config import EtcdConfig, EtcdMember
from shoal.deploy.etcd_peers import TROUBLE, Peers
from shoal.ledger.etcd.ledger import EtcdLedger
from shoal.ledger.guard import Guard
from shoal.node.tls import serial_of
from shoal.runtime.tasks import PASSING

LOOK_EVERY_S = 1.0
TURN_S = 10.0  # longer than etcd takes to stop and start


class EtcdRevocations:
    """etcd reads its list at each handshake, but never looks again at a connection that is open.

    So when the list has grown, the members take turns to start again. Nor does etcd check the members that it calls,
    so one whose certificate is revoked is taken out of the cluster. `retired` names those, until they are replaced.
    """

    def __init__(self, config: EtcdConfig, peers: Peers) -> None:
        self._config, self._peers, self._barred = config, peers, peers.barred
        self.retired = KeptSet(Path(config.dir, "retired-members"))
        self._serial, self._restart_at = serial_of(config.tls.cert), math.inf
        self._has_waited, self.answered_at = False, -math.inf  # when the ledger last did
        self._barred.update(_read(config.revocation_list) or (), config.revoked_at_first)

    def write_list(self) -> None:
        """etcd refuses everybody without it. A sound one is left alone, since the disk may be full."""
        if _read(self._config.revocation_list) != self._barred:
            self._write(self._barred)

    async def follow(self) -> None:
        """Ends once this member's own certificate is revoked. It keeps its connections, since each is a handshake."""
        async with self._ledger_of(self._config.members) as ledger:
            while self._serial not in self._barred:
                await self._learn_from(ledger)
                await asyncio.sleep(LOOK_EVERY_S)

    async def learn(self, sources: Sequence[EtcdMember]) -> None:
        async with self._ledger_of(sources) as ledger:
            await self._learn_from(ledger)

    @contextlib.asynccontextmanager
    async def _ledger_of(self, sources: Sequence[EtcdMember]) -> AsyncIterator[EtcdLedger]:
        guard = Guard(recovery=self._peers.recovery.number)
        ledger = EtcdLedger([member.client_url for member in sources], self._peers.context, guard)
        try:
            yield ledger
        finally:
            await ledger.close()

    async def _learn_from(self, ledger: EtcdLedger) -> None:
        """Also notes this member's certificate in the ledger, so that draining its host's node leaves it valid."""
        with contextlib.suppress(*PASSING, *TROUBLE):
            table = await change_table(ledger, lambda table: table.with_member(self._config.name, self._serial))
            self.answered_at = time.monotonic()
            self.retired.set(table.retired_members)  # first, or a restart would wait for one that it refuses
            if not (barred := table.barred_from_ledger) <= self._barred:
                self._write(self._barred | barred)
                turn = self._config.members.index(self._config.me) + 1
                self._restart_at = min(self._restart_at, time.monotonic() + turn * TURN_S)
            for member in (each for each in self._config.others if each.name in self.retired):
                await self._peers.remove(member, self._config.me)

    def starting(self) -> None:
        self._restart_at, self._has_waited = math.inf, False

    async def needs_restart(self) -> bool:
        """It waits one round of turns for another member that is down, since the ledger may pause without both.

        A retired one is not waited for.
        """
        if time.monotonic() < self._restart_at:
            return False
        self._restart_at = time.monotonic() + len(self._config.members) * TURN_S
        others = (member for member in self._config.others if member.name not in self.retired)
        has_waited, self._has_waited = self._has_waited, True
        return has_waited or all(await asyncio.gather(*map(self._peers.has_quorum, others)))

    def _write(self, serials: Set[str]) -> None:
        """The member signs it, as etcd takes only the serial numbers from its own file."""
        tls, now, path = self._config.tls, datetime.now(UTC), self._config.revocation_list
        key = serialization.load_pem_private_key(Path(tls.key).read_bytes(), password=None)
        assert isinstance(key, ec.EllipticCurvePrivateKey)
        issuer = x509.load_pem_x509_certificate(Path(tls.cert).read_bytes()).subject
        listing = x509.CertificateRevocationListBuilder().issuer_name(issuer).last_update(now)
        for serial in sorted(serials):
            entry = x509.RevokedCertificateBuilder().serial_number(int(serial, 16)).revocation_date(now)
            listing = listing.add_revoked_certificate(entry.build())
        signed, draft = listing.next_update(now + LIFETIME).sign(key, hashes.SHA256()), path.with_suffix(".draft")
        draft.write_bytes(signed.public_bytes(serialization.Encoding.DER))
        draft.replace(path)
        self._barred.update(serials)


def _read(path: Path) -> set[str] | None:
    """A list that is lost or damaged is learnt again from the ledger."""
    try:
        return {f"{entry.serial_number:x}" for entry in x509.load_der_x509_crl(path.read_bytes())}
    except (FileNotFoundError, ValueError, x509.InvalidVersion):
        return None
