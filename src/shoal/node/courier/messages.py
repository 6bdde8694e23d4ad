"""What a node and its courier say to each other."""

import msgspec

from shoal.collectives.replicas import Replica
from shoal.refresh.work.plan import Plan


class _Message(msgspec.Struct, array_like=True, tag=True):
    pass


class Standing(_Message):
    """To the courier: whom it may have lines with. Nodes without TLS show the `peer_token`."""

    urls: dict[str, str]
    revoked: frozenset[str]
    recovery: int
    peer_token: str


class Lease(_Message):
    """To the courier: how long its last `Standing` holds. It answers with a `Tally`."""

    seconds: float


class Tally(_Message):
    """To the node: what has come over the lines since the last."""

    letters: int
    nbytes: int


class Open(_Message):
    """To the courier: a replica begins. Its members' streams are in the hatch already."""

    plan: Plan
    own: Replica


class Route(_Message):
    attempt: str
    replicas: list[Replica]


class Close(_Message):
    attempt: str
    number: int


class Sound(_Message):
    node: str


class Arrived(_Message):
    """Either way: a letter whose mailbox is not with the process that it came to."""

    letter: memoryview


class Tell(_Message):
    """To the node: a letter for another that the courier has no line to."""

    node: str
    letter: memoryview


class Lost(_Message):
    """To the courier: such a letter may not have arrived."""

    node: str


encode = msgspec.msgpack.Encoder().encode
decode_at_courier = msgspec.msgpack.Decoder(Standing | Lease | Open | Route | Close | Sound | Arrived | Lost).decode
decode_at_node = msgspec.msgpack.Decoder(Tally | Arrived | Tell).decode
