"""Names that have more messages than a node's memory holds."""

import os
import random
import re

import pytest
from msgspec.structs import asdict

from shoal.casework.outline import outline
from shoal.casework.speakers import Utterance, WhoSpoke
from shoal.erasure.extent import extent_of
from shoal.records.record import Alias
from shoal.windows.settings import Settings
from tests.erasure.test_finding import rename
from tests.support.cluster import rig
from tests.support.scripted import END, START, sighting
from tests.support.traces import files_with

LITTLE_MEMORY = """
import sys
if "node" in sys.orig_argv:
    from shoal.casework import members_messages, timing
    members_messages.MOST_MEMORY, utterances = 1 << 20, timing.TrueTiming.utterances

    def noted(self, records, *rest):
        print(f"held {len(records)} records", flush=True)
        return utterances(self, records, *rest)

    timing.TrueTiming.utterances = noted
"""


@pytest.mark.parametrize("seed", range(10))
def test_an_outline_gives_everybody_the_same_erasure_as_all_the_messages(seed):
    rng, names, settings = random.Random(seed), ["ann", "bob", "desk"], Settings(lanes=1, retain_s=1800)
    aliases = [Alias(rng.choice(names), START + rng.uniform(0, 3000), rng.choice(names)) for _ in range(8)]
    said = [
        Utterance(rng.choice(names), ts, rng.choice(["", "nick"]), f"m{ts}", rng.choice([None, ts - 7]))
        for ts in (START + rng.uniform(0, 3000) for _ in range(9000))
    ]
    few = outline(said, aliases, settings, 0)
    whole, brief = (WhoSpoke(aliases, each, settings.alias_life, START) for each in (said, few))
    assert len(few) < len(said) / 8
    for name in names:
        assert brief.of(name) == whole.of(name)
        for who in whole.of(name):
            assert asdict(extent_of(who, brief, set(), 1, START + 4000)) == asdict(
                extent_of(who, whole, set(), 1, START + 4000)
            )


def test_a_busy_name_is_read_in_parts_and_only_its_one_holder_is_erased(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(LITTLE_MEMORY)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    hers = [sighting(f"a{n}", START + 1 + n / 10, "desk", f"xylograph {n}") for n in range(4000)]
    his = [sighting(f"b{n}", START + 450 + n / 10, "desk", f"line {n}") | {"nick": "Bobby"} for n in range(4000)]
    with rig(1, clock=START) as cluster:
        renames = [*rename(START, "ann", "desk"), *rename(START + 450, "bob", "desk")]
        assert not cluster.save([*renames, *hers, *his])["rejected"]
        cluster.close_through(END)
        cluster.latest()
        assert cluster.when_sealed("GET", "/v1/lookup?user=Bobby").status == 200
        assert cluster.call("POST", "/v1/erasures", {"name": "ann"}).json()["messages"] == len(hers)
        assert {each["id"] for each in cluster.messages(START, END)} == {each["id"] for each in his}
        assert not files_with(cluster.directory, "xylograph")
        assert max(map(int, re.findall(r"held (\d+) records", cluster.local.layout.log("n0").read_text()))) < 2000
