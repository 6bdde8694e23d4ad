"""An erasure beside a verdict that is being given."""

import msgspec
import pytest
from msgspec.structs import replace

from shoal.casework.case import KeptCase
from shoal.casework.case_store import CasePointer
from shoal.erasure.rewriting import Rewriter
from shoal.ledger.sqlite.ledger import SqliteLedger
from shoal.runtime.network import RetryLater
from shoal.windows.erasures import Erased
from tests.support.etcd import closing


async def test_a_member_list_that_was_finished_after_the_scan_is_not_given_up(tmp_path):
    summary = KeptCase("g", 1, 0, 900, (), 900, 10, None, ())
    scanned = CasePointer(lane=0, holders=(), number=1, digest="d", case=summary, member_list="list")
    finished = msgspec.json.encode(replace(scanned, holders=("n0", "n1")))
    async with closing(SqliteLedger(tmp_path / "ledger.db")) as ledger:
        await ledger.swap(scanned.key, 0, finished)
        with pytest.raises(RetryLater):
            await Rewriter(None, ledger, None, None, None, (), None, None, None, None)._rewrite_item(
                scanned, Erased(), {}
            )
        assert (await ledger.get(scanned.key)).value == finished
