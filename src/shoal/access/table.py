"""The ledger's entry of who has access: tokens, by their hashes, and the certificates that no longer count."""

import hashlib
import secrets
from collections.abc import Callable, Iterable, Mapping
from typing import Annotated, Literal, get_args

import msgspec
from msgspec.structs import replace

from shoal.ledger.etcd.restart import quorum
from shoal.ledger.interface import Ledger
from shoal.runtime.network import RetryLater

TABLE = "access/table"
STAMP = "access/stamp"  # empty, and written with the table: its revision tells a node cheaply that nothing has changed
MOST_TOKENS = 3_000  # these three keep the entry under the ledger's limit
MOST_REVOKED_TOKENS = 500
MOST_REVOKED_CERTIFICATES = 10_000
NAME = "[A-Za-z0-9][A-Za-z0-9_.@+-]{0,63}"

Role = Literal["relay", "metrics", "analyst", "investigator", "admin"]
Sha256 = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}$", max_length=64)]


class BadChange(ValueError):
    pass


def new_secret() -> str:
    return secrets.token_hex(24)


def first_secrets() -> dict[Role, str]:
    """An investigator can read everybody's messages, so a cluster has none until an admin names one."""
    return {role: new_secret() for role in get_args(Role) if role != "investigator"}


def acts_as(role: Role) -> set[Role]:
    """The roles whose calls a token of this one may make."""
    return {role, "analyst"} if role == "investigator" else {role}


def sha256_of(secret: str) -> str:
    """A secret has 192 random bits, so a slow hash would add nothing."""
    return hashlib.sha256(secret.encode()).hexdigest()


class Token(msgspec.Struct, frozen=True, omit_defaults=True):
    """`by` added it, at `at`; a cluster's first tokens have neither. An `exposed` one was in every host's folder."""

    name: str
    role: Role
    sha256: str
    by: str = ""
    at: int | None = None
    exposed: bool = False

    def is_named(self, name: str) -> bool:
        return self.name.lower() == name.lower()


def first_tokens(secrets: Mapping[Role, str], exposed: bool = False) -> list[Token]:
    """Each is named after its role."""
    return [Token(role, role, sha256_of(secret), exposed=exposed) for role, secret in secrets.items() if secret]


class AccessTable(msgspec.Struct, frozen=True, kw_only=True):
    """Certificates are named by their serial numbers, in hexadecimal. `members` has that of each etcd member.

    `retired_members` have had theirs revoked, and have not come back with another.
    """

    format: Literal[1] = 1
    tokens: tuple[Token, ...]
    revoked_tokens: tuple[Token, ...] = ()
    revoked_certificates: tuple[str, ...] = ()
    members: dict[str, str] = {}
    retired_members: tuple[str, ...] = ()

    @property
    def barred_from_ledger(self) -> set[str]:
        """A drained node may have shared its certificate with a member, which runs on."""
        return set(self.revoked_certificates) - set(self.members.values())

    def with_token(self, token: Token) -> "AccessTable":
        if any(each.sha256 == token.sha256 for each in self.revoked_tokens):
            raise BadChange("that token has been revoked; make a new one")
        for each in self.tokens:
            if (each.name, each.role, each.sha256) == (token.name, token.role, token.sha256):
                return self
            if each.is_named(token.name) or each.sha256 == token.sha256:
                raise BadChange(f"there is already a token named {each.name}; revoke it first, or choose another name")
        if len(self.tokens) >= MOST_TOKENS:
            raise BadChange(f"a cluster takes {MOST_TOKENS:,} tokens; revoke some first")
        return replace(self, tokens=(*self.tokens, token))

    def without_token(self, name: str) -> "AccessTable":
        kept = tuple(each for each in self.tokens if not each.is_named(name))
        if not any(each.role == "admin" for each in kept):
            raise BadChange(f"{name} is the only admin token; add another first")
        revoked = (*self.revoked_tokens, *(each for each in self.tokens if each.is_named(name)))
        return replace(self, tokens=kept, revoked_tokens=revoked[-MOST_REVOKED_TOKENS:])

    def barring_from_nodes(self, serials: Iterable[str]) -> "AccessTable":
        if len(revoked := {*self.revoked_certificates, *serials}) > MOST_REVOKED_CERTIFICATES:
            raise BadChange(f"a cluster can revoke {MOST_REVOKED_CERTIFICATES:,} certificates")
        return replace(self, revoked_certificates=tuple(sorted(revoked)))

    def barring_everywhere(self, serials: Iterable[str]) -> "AccessTable":
        """Never so many members that the rest are no quorum. An only member starts again with a new certificate."""
        barred = set(serials)
        members = {name: serial for name, serial in self.members.items() if serial not in barred}
        retired = tuple(sorted({*self.retired_members, *self.members} - members.keys()))
        if members != self.members and (count := len(members) + len(retired)) > 1 and len(members) < quorum(count):
            raise BadChange(f"the ledger would stop without {' and '.join(retired)}; start the new member first")
        return replace(self.barring_from_nodes(barred), members=members, retired_members=retired)

    def with_member(self, name: str, serial: str) -> "AccessTable":
        if serial in self.revoked_certificates:
            return self
        retired = tuple(other for other in self.retired_members if other != name)
        return replace(self, members=self.members | {name: serial}, retired_members=retired)


async def read_table(ledger: Ledger) -> tuple[AccessTable, int]:
    if (entry := await ledger.get(TABLE)) is None:
        raise RetryLater("the ledger has no tokens yet")
    return msgspec.json.decode(entry.value, type=AccessTable), entry.revision


async def found_table(ledger: Ledger, tokens: Iterable[Token]) -> None:
    """Only a ledger that never had a table takes these, so no host's folder can bring a revoked token back."""
    if await ledger.get(STAMP) is None:
        await _write(ledger, AccessTable(tokens=tuple(tokens)), 0)


async def change_table(ledger: Ledger, change: Callable[[AccessTable], AccessTable]) -> AccessTable:
    while True:
        old, revision = await read_table(ledger)
        if (new := change(old)) == old or await _write(ledger, new, revision):
            return new


async def _write(ledger: Ledger, table: AccessTable, revision: int) -> int | None:
    return await ledger.swap(TABLE, revision, msgspec.json.encode(table), {STAMP: b""})
