"""Somebody whose names lead to more aliases than a node will read, as recycled guest names can."""

import os

from tests.support.cluster import rig
from tests.support.events import subscribed
from tests.support.scripted import END, START, bot_names, bots, chatter, sighting


def test_they_hold_up_no_alert_and_no_match(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(
        "from shoal.refresh import alias_search\nalias_search.MOST_ALIASES = 3\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    user = bot_names(0)[0]
    names = [f"guest{number}" for number in range(6)]
    renames = [
        {"ts": START + place, "user": new, "same_as": old}
        for place, (old, new) in enumerate(zip(names, [*names[1:], user], strict=True))
    ]

    with rig(1, clock=START) as cluster, subscribed(cluster, "group.new", "watch.matched") as receiver:
        rule = {"scripts": [" ".join(f"pitch0{letter}" for letter in "abcde")], "all_rooms": True, "reason": "ours"}
        assert cluster.call("POST", "/v1/rules", rule).status == 200
        assert cluster.call("POST", "/v1/watches", {"text": "zorkcoin", "reason": "reported"}).status == 200
        said = sighting("m", START + 200, user, "is zorkcoin real")
        cluster.save([*renames, said, *chatter(200), *bots(2)])
        cluster.close_through(END)

        events = receiver.distinct(3)
        assert [[it["user"] for it in each["messages"]] for each in events if "watch" in each] == [[user]]
        assert bot_names(1) in [each["group"]["members"] for each in events if "group" in each]
