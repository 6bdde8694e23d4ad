import base64
import dataclasses
import subprocess
import sys
from datetime import UTC, datetime

import numpy as np
import pytest

import shoal
from tests.support.cluster import json_lines, rig
from tests.support.scripted import START, bots, chatter, sighting

BOTS = bots(1)
RECORDS = [*chatter(300), *BOTS]
BOTNET = sorted({record["user"] for record in BOTS})


def test_importing_the_package_loads_nothing_heavy():
    check = "import sys, shoal; assert not {'numpy', 'aiohttp', 'msgspec'} & set(sys.modules); shoal.Client"
    subprocess.run([sys.executable, "-c", check], check=True)


def test_files_and_records_give_the_same_groups(tmp_path):
    (path := tmp_path / "chat.jsonl").write_text(json_lines(RECORDS))
    result = shoal.analyze(path)
    assert [group.members for group in result.groups] == [BOTNET]
    assert shoal.analyze([str(path)]) == result
    typed = (each | {"ts": datetime.fromtimestamp(each["ts"], UTC), "user": np.str_(each["user"])} for each in RECORDS)
    assert [group.members for group in shoal.analyze(typed).groups] == [BOTNET]


def test_rejected_records_are_named():
    with pytest.warns(UserWarning, match='1 line rejected\nrecords:2: "ts"'):
        assert shoal.analyze([RECORDS[0], RECORDS[1] | {"ts": "soon"}]).messages == 1
    with pytest.raises(shoal.BadFile, match="no field named user"):
        shoal.analyze([{"ts": 1, "who": "ann", "text": "hi"}])
    assert shoal.analyze([{"ts": 1, "who": "ann", "text": "hi"}], layout=shoal.Layout({"user": "who"})).users == 1
    assert shoal.analyze([]).messages == 0


async def test_a_client_sends_reads_and_gives_the_factors_inside_a_running_loop():
    with rig(3, clock=float(START)) as cluster:
        client = shoal.Client(cluster.directory)
        assert client.send(RECORDS).saved == len(RECORDS)
        with pytest.raises(shoal.Refused):
            client.result()
        client.request("POST", "/v1/clock", json={"now": START + 902})
        result = client.result(wait_s=120)
        (group,) = result.groups
        assert group.members == BOTNET
        assert client.query(datetime.fromtimestamp(START, UTC), START + 900, wait_s=120).messages == len(RECORDS)
        assert client.query(np.float64(START), np.int64(START + 900)).messages == len(RECORDS)
        rooms = sorted({each["room"] for each in RECORDS})
        for given in (np.array(rooms), list(np.array(rooms))):
            assert client.query(START, START + 900, rooms=given).messages == len(RECORDS)
        assert len(client.evidence(group.id).members) == len(BOTNET)
        assert len(client.status().nodes) == 3
        model = client.factors()

    assert model.fit == pytest.approx(result.fit, abs=1e-3)
    users, keywords, core, *factors = dataclasses.astuple(max(model.blocks, key=lambda block: (block.core**2).sum()))
    tensor = np.einsum("pqr,up,kq,tr->ukt", core, *factors, optimize=True)
    assert tensor.shape == (len(users), len(keywords), len(model.bins))
    user, keyword, bin_ = np.unravel_index(tensor.argmax(), tensor.shape)
    assert any(
        each["user"] == users[user]
        and keywords[keyword] in each["text"]
        and 0 <= each["ts"] - model.bins[bin_] < model.bin_s
        for each in BOTS
    )


def test_an_odd_value_costs_at_most_its_own_record():
    unused = {"tags": np.array(["a", "b"]), "picture": b"\xff\xd8", "score": np.nan, "half": "\ud83d", (1, 2): {3}}
    good = [sighting("a", START) | unused, sighting("b", START) | {"ts": np.datetime64(int(START), "s")}]
    with pytest.warns(UserWarning, match="2 lines rejected\nrecords:1: .*\nrecords:4: .*surrogate"):
        assert shoal.analyze([None, *good, sighting("c", START) | {"text": "nice \ud83d"}]).messages == 2


def test_a_text_given_as_bytes_is_read_as_it_is():
    as_bytes = [each | {"text": each["text"].encode()} for each in RECORDS]
    assert shoal.analyze(as_bytes) == shoal.analyze(RECORDS)


def test_an_id_given_as_bytes_need_not_be_text():
    def with_ids(written):
        ids = (written(b"\xff" + str(each["id"]).encode()) for each in RECORDS)
        return [each | {"id": id_} for each, id_ in zip(RECORDS, ids, strict=True)]

    as_sent_by_0_3_0 = with_ids(lambda id_: base64.b64encode(id_).decode())
    assert shoal.analyze(with_ids(bytes)) == shoal.analyze(as_sent_by_0_3_0)
    assert shoal.analyze(with_ids(bytes) + as_sent_by_0_3_0).messages == shoal.analyze(RECORDS).messages
