"""Damaged frames, calls and letters may cost a link, and never a node. SHOAL_FUZZ_ROUNDS makes the run longer."""

import os
import random
import resource
import typing

import aiohttp
import msgspec
import numpy as np
import pytest

import shoal.node.process  # noqa: F401  (it defines every call)
from shoal.collectives import codec
from shoal.node.rpc.channel import Kind
from shoal.node.rpc.dialler import PATH
from shoal.runtime.network import Call
from tests.support.cluster import rig
from tests.support.links import raw_link
from tests.support.scripted import END, START, chatter

ROUNDS = int(os.environ.get("SHOAL_FUZZ_ROUNDS", "3000"))
MOST_MEMORY_BYTES = 4 << 30
ODD_VALUES = (None, -1, 2**63, 2**64 - 1, 1e308, float("nan"), "", "\0", b"", b"\xff" * 9, [], [[]], {}, True)
encode = msgspec.msgpack.encode

pytestmark = pytest.mark.timeout(max(300, ROUNDS // 100))


def damaged(data, chance):
    data = bytearray(data)
    for _ in range(chance.randint(1, 3)):
        at, length = chance.randrange(len(data) + 1), chance.choice((0, 1, 1, 1, 4, len(data)))
        long_or_deep = b"\xdd\xff\xff\xff\xff", b"\xc6\x7f\xff\xff\xff", b"\x91" * 5000, b"\xa2\xff\xfe"
        data[at : at + length] = chance.choice((b"", *[chance.randbytes(1)] * 6, *long_or_deep))
    return bytes(data)


def misshapen_call(chance):
    """A known name with fields of the wrong types. A well-formed call is a peer's word, which a node obeys."""
    call = chance.choice(sorted(calls(), key=lambda call: call.__name__))
    while True:
        payload = encode([call.__name__, *chance.choices(ODD_VALUES, k=chance.randrange(5))])
        payload = chance.choice((payload, damaged(payload, chance)))
        try:
            msgspec.msgpack.decode(payload, type=typing.Union[*calls()])
        except (msgspec.DecodeError, RecursionError, UnicodeDecodeError):
            return payload


def calls():
    return [call for call in Call.__subclasses__() if call.__module__.startswith("shoal.")]


def bad_frame(chance):
    number, letter = chance.randrange(4), encode(["attempt", 0, 1, 2, codec.encode([1, "a"])])
    match chance.randrange(8):
        case 0:
            return damaged(encode([(Kind.PIECE, number, b"half"), (Kind.NOTE, number, letter)]), chance)
        case 1:
            return encode([(Kind.NOTE, number, damaged(letter, chance))])
        case 2:
            return encode([(chance.choice(list(Kind)), number, chance.randbytes(9)) for _ in range(5)])
    return encode([(Kind.CALL, number, misshapen_call(chance))])


async def still_linked(link):
    link.send(encode([(Kind.PING, 0, b"")]))
    while frame := await link.receive():
        if any(kind == Kind.PING for kind, _, _ in msgspec.msgpack.decode(frame)):
            return True
    return False


async def test_a_node_outlives_bad_frames_and_still_counts_right():
    chance, records, links_used = random.Random(0), chatter(50), 0
    with rig(1, clock=START) as cluster:
        resource.prlimit(cluster.local.processes["n0"].pid, resource.RLIMIT_DATA, (MOST_MEMORY_BYTES,) * 2)
        cluster.save(records)
        headers, frames = {"Authorization": f"Bearer {cluster.local.configs['n0'].peer_token}"}, iter(range(ROUNDS))
        async with aiohttp.ClientSession(headers=headers) as session:
            for _ in frames:
                links_used += 1
                async with raw_link(session, f"{cluster.url('n0')}{PATH}?from=n0&to=n0") as link:
                    for _ in frames:
                        link.send(bad_frame(chance))
                        if not await still_linked(link):
                            break
        cluster.close_through(END)
        assert cluster.latest()["messages"] == len(records)
        assert 1 < links_used < ROUNDS / 2
        assert "Traceback" not in cluster.local.layout.log("n0").read_text()


def test_a_damaged_payload_decodes_or_is_called_malformed():
    chance, refused = random.Random(0), 0
    values = np.arange(1000), np.ones((3, 2), np.float32), np.array(["ab"]), np.int8(3), (2**80, {"a": [None, 1.5]})
    payloads = [*map(codec.encode, values), codec.encode(list(values))]
    for _ in range(10 * ROUNDS):
        try:
            codec.decode(damaged(chance.choice(payloads), chance))
        except codec.MalformedPayload:
            refused += 1
    assert refused > ROUNDS
