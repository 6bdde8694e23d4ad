"""One node's part in access, wired together."""

from collections.abc import Sequence
from functools import partial

from shoal.access.audit import Audit
from shoal.access.audit_parts import AuditLog
from shoal.access.gate import Gate
from shoal.access.leavers import revoke_leavers
from shoal.access.leaving_members import LeavingMembers
from shoal.access.sign_on import Verifier
from shoal.runtime.duties import Duties
from shoal.runtime.tasks import first_done
from shoal.windows.keeper import Keeper

MEMBERS_PATIENCE_S = 1.0


class Access:
    def __init__(self, keeper: Keeper, gate: Gate, audit: Audit, etcd_urls: Sequence[str]) -> None:
        self.leaving_members = LeavingMembers(keeper.ledger, keeper.calendar, etcd_urls)
        self.gate, self.audit, self.verifier, self._keeper = gate, audit, Verifier(), keeper
        gate.after_lapse = self._catch_up
        gate.on_cut_off, keeper.calendar.lacks_ledger = keeper.rerouting.end_saves, lambda: gate.is_cut_off
        audit.erased = lambda: keeper.calendar.erased
        self.log = AuditLog(keeper.name, keeper.calendar, keeper.ledger, keeper.objects)
        keeper.storage.catalogs.append(self.log)

    async def _catch_up(self) -> None:
        """A node that was paused or cut off may have missed an erasure, or a recovery that only one member shows."""
        await first_done(self._keeper.ledger.members(), timeout_s=MEMBERS_PATIENCE_S)
        await self._keeper.calendar.refresh()

    def duties(self) -> Duties:
        keeper = self._keeper
        return {
            "confirm the tokens": self.gate.keep_confirming,
            "count repeated requests": self.audit.keep_counting,
            "pack the audit log": self.log.keep_packing,
            "revoke leavers' certificates": partial(revoke_leavers, keeper.ledger, keeper.calendar, keeper.name),
            "revoke leavers' etcd members": partial(self.leaving_members.run, keeper.name),
        }
