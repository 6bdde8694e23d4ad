"""Puts some names' records at the times that results go by. A rename may lie between copies. No I/O."""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from shoal.collectives.team import Team
from shoal.erasure.holders import Utterance
from shoal.identity.clocks import FOREVER, Clocks, adopted
from shoal.identity.copies import true_times
from shoal.identity.mistimed import without_mistimed
from shoal.identity.own_clock import OwnClocks
from shoal.identity.same_message import CopyRules
from shoal.identity.vote import ReadersVote
from shoal.records.record import Alias, Stamp, decode_message, fold
from shoal.records.stamps import Witnesses
from shoal.records.stubs import Stubs


class TrueTiming(NamedTuple):
    """The lead has found these `clocks`, and has yet to vote on the records from `voted_to` on."""

    clocks: Clocks
    voted_to: int
    horizon_s: int

    def after_vote(self, records: Sequence[bytes], stamps: Sequence[Stamp]) -> "TrueTiming":
        (vote := ReadersVote(((self.voted_to, FOREVER),))).add(lambda: [Stubs.of(list(records))], stamps)
        return self._replace(clocks=adopted(self.clocks, vote.outvoted(self.horizon_s, self.clocks))[0])

    def aliases(
        self, saved: Collection[Alias], until: int, stamps: Sequence[Stamp], records: Sequence[bytes]
    ) -> list[Alias]:
        return without_mistimed(list(saved), self.clocks, until, Team.solo(), stamps, lambda _: records)

    def utterances(
        self, records: Sequence[bytes], stamps: Sequence[Stamp], saved: Collection[Alias], standing: Collection[Alias]
    ) -> list[Utterance]:
        messages, numbers = list(map(decode_message, records)), dict[str, int]()
        users = [numbers.setdefault(each.user, len(numbers)) for each in messages]
        true = true_times(users, records, CopyRules(self.clocks, Witnesses(lambda: stamps)))
        times = OwnClocks(saved, standing, self.clocks, FOREVER).times_said(true, records)
        return [
            Utterance(
                each.user, ts := times.get(place, each.ts), fold(each.nick), each.id, each.ts if ts != each.ts else None
            )
            for place, each in enumerate(messages)
        ]
