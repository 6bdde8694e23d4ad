"""Joins that come late count as messages do, although they are none."""

from tests.support.cluster import rig, wait_for
from tests.support.fact_scenes import scene_of
from tests.support.scripted import END, START, chatter


def late_joins():
    """Those of a flood, and the ordinary ones."""
    scene = scene_of("joins_of_a_batch", users=600)
    flood, joins = scene.casts["joins_of_a_batch"], [each for each in scene.records() if "text" not in each]
    return [each for each in joins if each["user"] in flood], [each for each in joins if each["user"] not in flood]


def found_in(result):
    return {name for each in (*result["groups"], *result.get("surges", ())) for name in each["members"]}


def test_a_flood_of_joins_in_a_period_with_no_message_gets_a_version():
    flood, others = late_joins()
    with rig(1, lanes=2, clock=END + 900) as cluster:
        cluster.save([*flood, *others, *chatter(20, END + 900, END + 1800)])
        cluster.close_through(END + 1800)
        wait_for(lambda: cluster.call("GET", "/v1/results/2").status == 200, "both versions")
        versions = [cluster.when_sealed("GET", f"/v1/results/{number}").json() for number in (1, 2)]
        assert [found_in(each) for each in versions if each["to"] == END] == [{each["user"] for each in flood}]


def test_a_long_query_is_not_answered_as_before_once_joins_have_come(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text("import shoal.refresh.work.stretches as it; it.STRETCH_RECORDS = 1")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    flood, others = late_joins()
    with rig(1, lanes=1, clock=START) as cluster:
        cluster.save(chatter(50, START, END + 1800))
        cluster.close_through(END + 1800)
        cluster.save(others)
        before = cluster.query(START, END + 1800)
        cluster.save(flood)
        assert cluster.query(START, END + 1800)["inputs"] != before["inputs"]
