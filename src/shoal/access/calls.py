"""What the calls about access carry, for nodes and their clients alike."""

from typing import Annotated

import msgspec

from shoal.access.table import Role, Sha256, SignOn

USUAL_EVENTS, MOST_EVENTS = 1_000, 100_000

Serial = Annotated[str, msgspec.Meta(pattern=r"^([1-9a-f][0-9a-f]{0,38}|[1-7][0-9a-f]{39})$(?!\n)")]  # 1 to 159 bits


class NewToken(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    """The caller makes the secret and sends only its hash, so the call is safe to repeat."""

    role: Role
    sha256: Sha256
    until: Annotated[int, msgspec.Meta(ge=0, lt=10**11)] | None = None
    """When it stops working, in epoch seconds. By default it works until it is revoked."""


class ListedToken(msgspec.Struct):
    """`by` added it, at `at`; a cluster's first tokens have neither. An `exposed` one was in every host's folder."""

    name: str
    role: Role
    by: str
    at: int | None
    exposed: bool
    until: int | None = None


class SignOnState(msgspec.Struct):
    """The `provider` is null while single sign-on is off."""

    provider: SignOn | None


class Revocation(msgspec.Struct, forbid_unknown_fields=True):
    """Certificates' serial numbers, in lower-case hexadecimal. Without `members`, an etcd member keeps its own."""

    serials: list[Serial]
    members: bool = False
