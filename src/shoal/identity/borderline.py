"""A line within 2 s of a change of its name's holder may be either holder's, since right clocks differ by that much.

It is the other holder's if other relays report the same message under another of that person's names. That person's
seat then claims it, and the seat that has it drops it.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
import xxhash

from shoal.identity.clocks import KnownClocks
from shoal.identity.copies import Copies
from shoal.records.record import decode_stub, stable_hash
from shoal.records.sightings import Sightings
from shoal.records.stamps import Witnesses


class Claim(NamedTuple):
    """The `record` with this hash, which has this id's, is a copy of the one `by` which it is claimed.

    Its name is rightly resolved at the time `said`.
    """

    record: int
    id: int
    by: int
    said: float


def hash_of(record: bytes) -> int:
    return xxhash.xxh3_64_intdigest(record)


def claim_to(
    record: bytes, said: float, own: Sequence[bytes], witnesses: Witnesses, known: KnownClocks
) -> Claim | None:
    """`own` are the other holder's records under the same id."""
    stub, relays = decode_stub(record), Sightings.of([record]).mark
    for other in () if record in own else sorted(own):
        if decode_stub(other).user != stub.user and not np.isin(Sightings.of([other]).mark, relays).any():
            both = Copies([0, 0], [record, other], witnesses, np.zeros(2, np.bool_))
            if len(both.messages(known).row) == 1:
                return Claim(hash_of(record), stable_hash(stub.id), hash_of(other), said)
    return None


def upheld(claims: Iterable[Claim]) -> list[Claim]:
    """Of the whole team's. Where records claim each other, as when two people swap names, one must stay."""
    claims = sorted(claims)
    claimed = {each.record for each in claims}
    return [each for each in claims if each.by not in claimed or each.by < each.record]
