"""What a restore must not bring back: revoked tokens, hosts' certificates and erased people. No I/O."""

from collections.abc import Iterable, Mapping, Set
from typing import Literal

import msgspec
from msgspec.structs import replace

from shoal.access import leavers
from shoal.access.table import MOST_REVOKED_TOKENS, TABLE, AccessTable, Token
from shoal.windows.erasure_keys import ErasureKey, keys_in, opened, sealed
from shoal.windows.erasures import ERASURES, Erasure


class WorkingTokens(msgspec.Struct, frozen=True):
    """The hashes of all the `tokens` that still worked `at` some time of the wall clock."""

    at: float = 0.0
    tokens: frozenset[str] = frozenset()


class Withdrawals(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """`tokens` has the name of each token that is known, and `revoked` those that no longer work, by their hashes.

    `certificates` are all that are known to have been issued, since a restore gives every host a new one.
    A cluster lists only its last revoked tokens. Once it may have forgotten some, the `working` ones are noted too.
    The `keys` to the erasures are never stored with them.
    """

    format: Literal[1, 2] = 1
    tokens: dict[str, str] = {}
    revoked: frozenset[str] = frozenset()
    certificates: frozenset[str] = frozenset()
    erasures: tuple[Erasure, ...] = ()
    working: WorkingTokens = WorkingTokens()
    keys: frozenset[ErasureKey] = frozenset()

    @classmethod
    def in_ledger(cls, entries: Mapping[str, bytes], read_at: float = 0.0) -> "Withdrawals":
        table = msgspec.json.decode(entries[TABLE], type=AccessTable)
        working = WorkingTokens(read_at, frozenset(each.sha256 for each in table.tokens))
        uses = (
            msgspec.json.decode(entries[key], type=leavers.Use) for key in entries if key.startswith(leavers.PREFIX)
        )
        erasures = (msgspec.json.decode(entries[key], type=Erasure) for key in entries if key.startswith(ERASURES))
        return cls(
            tokens={each.sha256: each.name for each in (*table.tokens, *table.revoked_tokens)},
            revoked=frozenset(each.sha256 for each in table.revoked_tokens),
            certificates=frozenset([*table.revoked_certificates, *table.members.values(), *(u.serial for u in uses)]),
            erasures=tuple(replace(each, sightings={}) for each in erasures),  # no backup has those notes
            working=working if len(table.revoked_tokens) >= MOST_REVOKED_TOKENS else WorkingTokens(),
            keys=keys_in(entries),
        )

    def is_of_cluster(self, other: "Withdrawals") -> bool:
        """Tokens are random, so only one cluster and those restored from it share any."""
        return not self.tokens.keys().isdisjoint(other.tokens)

    def with_all(self, others: Iterable["Withdrawals"]) -> "Withdrawals":
        """With those of the others that are of the same cluster."""
        every = [self, *(each for each in others if each.is_of_cluster(self))]
        erasures = {_identity(erasure): erasure for each in reversed(every) for erasure in each.erasures}
        return Withdrawals(
            tokens={sha256: name for each in every for sha256, name in each.tokens.items()},
            revoked=frozenset[str]().union(*(each.revoked for each in every)),
            certificates=frozenset[str]().union(*(each.certificates for each in every)),
            erasures=tuple(sorted(erasures.values(), key=lambda each: (each.number, each.until))),
            working=max((each.working for each in every), key=lambda working: working.at),
            keys=frozenset[ErasureKey]().union(*(each.keys for each in every)),
        )

    def as_stored(self, keys: Set[ErasureKey]) -> "Withdrawals":
        """Sealed erasures make it format 2, so that a program that cannot open them does not pass over them."""
        erasures = tuple(sealed(each, keys) for each in self.erasures)
        return replace(self, format=2 if any(it.sealed for it in erasures) else 1, erasures=erasures, keys=frozenset())

    def with_erasures_opened(self, keys: Set[ErasureKey]) -> "Withdrawals":
        """Those whose key is not among these stay sealed."""
        return replace(self, erasures=tuple(opened(each, keys) or each for each in self.erasures))

    def without_emptied_copies(self) -> "Withdrawals":
        """A program that knows no keys records a sealed erasure without its names. Such a copy yields to the whole."""
        whole = {_identity(key.sealed(each)) for key in self.keys for each in self.erasures if each.tenures}
        return replace(self, erasures=tuple(each for each in self.erasures if _identity(each) not in whole))

    def beyond(self, known: "Withdrawals") -> "Withdrawals | None":
        """What the `known` lack, if anything. It keeps the tokens, which say whose it is."""
        had = set(map(_identity, known.erasures))
        new = replace(
            self,
            revoked=self.revoked - known.revoked,
            certificates=self.certificates - known.certificates,
            erasures=tuple(each for each in self.erasures if _identity(each) not in had),
        )
        is_later = new.working.at > known.working.at and new.working.tokens != known.working.tokens
        return new if new.revoked or new.certificates or new.erasures or is_later else None

    def revoking(self, name: str) -> "Withdrawals":
        named = (sha256 for sha256, its in self.tokens.items() if its.lower() == name.lower())
        return replace(self, revoked=self.revoked.union(named))

    def has_revoked(self, token: Token) -> bool:
        is_gone = (token.at or 0) + 1 <= self.working.at and token.sha256 not in self.working.tokens
        return is_gone or token.sha256 in self.revoked


def _identity(erasure: Erasure) -> tuple[float, int, int]:
    """A restored cluster may have given it another number."""
    return erasure.until, erasure.founder, erasure.asked
