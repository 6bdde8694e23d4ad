"""`shoal analyze` counts the same with a cluster and without."""

import pytest

from tests.support.cluster import json_lines, shoal_json
from tests.support.scripted import START, chatter, sighting

DAY = 86_400


@pytest.mark.parametrize("where", ["--central", "--nodes=3"])
def test_a_slow_clock_in_the_last_of_many_files_is_found(where, tmp_path):
    messages, relays = chatter(120, START + 1200, START + 2400), 60
    for relay in range(relays):
        error = -240 * (relay == relays - 1)
        own = [each for n, each in enumerate(messages) if (n - relay) % relays < 4]
        lines = json_lines(each | {"relay": f"r{relay}", "ts": each["ts"] + error} for each in own)
        (tmp_path / f"{relay:02}.jsonl").write_text(lines)
    result = shoal_json("analyze", *sorted(tmp_path.glob("*.jsonl")), where)
    assert (result["messages"], result["coverage"]["wrong_clocks"]) == (len(messages), {f"r{relays - 1}": [-240]})


def test_a_busy_name_in_a_long_export_meets_no_quota(tmp_path):
    records = [sighting(f"m{n}", START + 30 * DAY * n, "ann") for n in range(13)]
    records += [sighting(f"b{n}", START + 100 * DAY + n, "bridge", f"line {n} " + "x" * 20_000) for n in range(1200)]
    (path := tmp_path / "year.jsonl").write_text(json_lines(records))
    assert shoal_json("analyze", path)["messages"] == len(records)
