"""The ledger's entry of who has access: tokens by their hashes, any provider of sign-on, and revoked certificates."""

import hashlib
import ipaddress
import secrets
from collections.abc import Callable, Iterable, Mapping
from typing import Annotated, Literal, get_args

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import replace
from yarl import URL

from shoal.ledger.etcd.restart import quorum
from shoal.ledger.interface import Ledger
from shoal.ledger.repeats import noting_call
from shoal.runtime.network import RetryLater

TABLE = "access/table"
STAMP = "access/stamp"  # empty, and written with the table: its revision tells a node cheaply that nothing has changed
MOST_TOKENS = 3_000  # these three keep the entry under the ledger's limit
MOST_REVOKED_TOKENS = 500
MOST_REVOKED_CERTIFICATES = 10_000
NAME = "[A-Za-z0-9][A-Za-z0-9_.@+-]{0,63}"

Role = Literal["relay", "metrics", "analyst", "investigator", "admin"]
PersonRole = Literal["metrics", "analyst", "investigator", "admin"]
Words = Annotated[str, msgspec.Meta(min_length=1, max_length=500)]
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
    """`by` added it, at `at`; a cluster's first tokens have neither. An `exposed` one was in every host's folder.

    It works `until` that time, if it has one.
    """

    name: str
    role: Role
    sha256: str
    by: str = ""
    at: int | None = None
    exposed: bool = False
    until: int | None = None

    def has_expired(self, now: float) -> bool:
        return self.until is not None and self.until <= now

    def is_named(self, name: str) -> bool:
        return self.name.lower() == name.lower()


def first_tokens(secrets: Mapping[Role, str], exposed: bool = False) -> list[Token]:
    """Each is named after its role."""
    return [Token(role, role, sha256_of(secret), exposed=exposed) for role, secret in secrets.items() if secret]


def require_safe_url(text: str) -> None:
    """Whoever could alter the provider's keys on their way could sign on as anybody."""
    url = URL(text)
    try:
        is_here = ipaddress.ip_address(url.host or "").is_loopback
    except ValueError:
        is_here = url.host == "localhost"
    if not url.host or url.user or not (url.scheme == "https" or (url.scheme == "http" and is_here)):
        raise ValueError(f"{text} is not an https URL without a password; only this machine may be reached by http")


class SignOn(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """An OpenID Connect provider, whose signed tokens count as Shoal's own do."""

    issuer: Words
    audience: Words
    roles: Annotated[dict[Words, PersonRole], msgspec.Meta(min_length=1, max_length=100)]
    """By the names of the provider's groups. A person gets the strongest role that any of theirs has."""
    header: Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9-]{1,100}$(?!\n)")] = "Authorization"
    """Where a proxy puts the token. One that is sent as a bearer token counts in any case."""
    name_claim: Words = "email"
    groups_claim: Words = "groups"
    keys_url: Annotated[str, msgspec.Meta(max_length=500)] = ""
    """By default the issuer's discovery document gives it."""
    ca: Annotated[str, msgspec.Meta(max_length=16_000)] = ""
    """The authority of the provider's certificate, in PEM. By default it is one that the nodes' systems trust."""

    def __post_init__(self) -> None:
        require_safe_url(self.keys_url or self.issuer)


def is_signed(secret: str) -> bool:
    """Whether it has the form of a provider's token. Those that Shoal makes are hexadecimal."""
    return secret.startswith("ey") and secret.count(".") == 2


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
    sign_on: SignOn | UnsetType = UNSET

    @property
    def barred_from_ledger(self) -> set[str]:
        """A drained node may have shared its certificate with a member, which runs on."""
        return set(self.revoked_certificates) - set(self.members.values())

    def with_token(self, token: Token) -> "AccessTable":
        if any(each.sha256 == token.sha256 for each in self.revoked_tokens):
            raise BadChange("that token has been revoked; make a new one")
        for each in self.tokens:
            if (each.name, each.role, each.sha256, each.until) == (token.name, token.role, token.sha256, token.until):
                return self
            if each.is_named(token.name) and each.has_expired(token.at or 0):
                return self.without_token(each.name).with_token(token)
            if each.is_named(token.name) or each.sha256 == token.sha256:
                raise BadChange(f"there is already a token named {each.name}; revoke it first, or choose another name")
        if len(self.tokens) >= MOST_TOKENS:
            raise BadChange(f"a cluster takes {MOST_TOKENS:,} tokens; revoke some first")
        return replace(self, tokens=(*self.tokens, token))

    def without_token(self, name: str) -> "AccessTable":
        kept = tuple(each for each in self.tokens if not each.is_named(name))
        if not any(each.role == "admin" and each.until is None for each in kept):
            lasting = " that does not expire" * any(each.role == "admin" for each in kept)
            raise BadChange(f"{name} is the only admin token{lasting}; add another first")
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


async def change_table(
    ledger: Ledger, change: Callable[[AccessTable], AccessTable], call: str | None = None
) -> AccessTable:
    while True:
        old, revision = await read_table(ledger)
        if (noted := await noting_call(ledger, TABLE, call)) is None:
            return old
        if ((new := change(old)) == old and not noted) or await _write(ledger, new, revision, noted):
            return new


async def _write(ledger: Ledger, table: AccessTable, revision: int, also: dict[str, bytes] | None = None) -> int | None:
    return await ledger.swap(TABLE, revision, msgspec.json.encode(table), {STAMP: b"", **(also or {})})
