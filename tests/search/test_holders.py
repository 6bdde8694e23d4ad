"""A name that a search or a conversation gives is that of the right one of its holders."""

from urllib.parse import urlencode

from tests.support.cluster import rig
from tests.support.scripted import START, sighting


def get(cluster, call, **asked):
    answer = cluster.when_sealed("GET", f"/v1/{call}?{urlencode(asked)}")
    assert answer.status == 200, answer.body
    return answer.json()


def test_a_conversations_names_open_its_speakers_accounts_after_others_have_taken_them():
    records = [sighting(n, START + n, f"user{n % 9}", room="#a") for n in range(1700)]
    records += [sighting(name, START + 300.5, name, room="#a") for name in ("carol", "guest")]
    records += [{"ts": START + 10, "user": "guest", "same_as": "dora"}]
    records += [{"ts": START + 900, "user": name, "same_as": name} for name in ("carol", "dora")]
    records += [sighting(f"stranger {name}", START + 1500.5, name, room="#a") for name in ("carol", "dora")]
    with rig(1, clock=float(START), lanes=3) as cluster:
        cluster.save(records)
        cluster.close_through(START + 1800)
        around = get(cluster, "conversation", room="#a", ts=START + 300.5)["messages"]
        speakers = {each["id"]: each["user"] for each in around}
        for id_ in "carol", "guest":
            assert [each["id"] for each in get(cluster, "account", name=speakers[id_])["recent"]] == [id_]
