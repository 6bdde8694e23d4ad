"""The checksum after each value in etcd."""

import base64
import json

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from shoal.ledger.etcd.checksums import is_sound, with_checksum, without_checksum
from shoal.ledger.etcd.ledger import EtcdLedger
from tests.support.etcd import closing


@pytest.mark.parametrize("value", [b"", b"7", b'{"a":[1]}', bytes(range(256))])
def test_any_flipped_bit_and_any_other_key_is_noticed(value):
    stored = with_checksum(b"k", value)
    assert is_sound(b"k", stored) and not is_sound(b"j", stored) and without_checksum(stored) == value
    for bit in range(8 * len(stored)):
        assert not is_sound(b"k", (int.from_bytes(stored) ^ 1 << bit).to_bytes(len(stored)))
    assert is_sound(b"k", value) and without_checksum(value) == value


@pytest.mark.parametrize("is_upgrading", [True, False])
async def test_until_an_upgrade_is_finished_a_reader_needs_to_know_nothing_of_them(is_upgrading):
    async def member(request):
        for put in (await request.json()).get("success", ()):
            key, value = map(base64.b64decode, put["request_put"].values())
            stored[key] = value
        return web.json_response({"header": {"revision": "7"}, "succeeded": True})

    stored = {}
    async with (
        RawTestServer(member) as server,
        closing(EtcdLedger([str(server.make_url(""))], None, None, lambda: is_upgrading)) as ledger,
    ):
        await ledger.swap("json", 0, b"[1]", {"number": b"7", "binary": b"\0\1"})
    assert stored[b"json"] == with_checksum(b"json", b"[1]")
    assert (json.loads(stored[b"json"]), int(stored[b"number"])) == ([1], 7)
    assert (stored[b"binary"] == b"\0\1") == is_upgrading
