"""A name that a search or a conversation gives is that of the right one of its holders."""

from urllib.parse import urlencode

import numpy as np

from shoal.reading.objects import Hits
from shoal.search.shared_keys import named_keys, shared_among
from tests.search.test_equals_scan import wait_for_review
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


def test_a_search_parts_two_holders_whom_only_the_other_halves_of_their_renames_part():
    """Aliases name no relay, and each name is left twice at just a slow clock's error."""
    records = [
        sighting(n, START + 300 + 3 * n - 200 * (r == "s"), "talker", relay=r) for n in range(450) for r in "abcs"
    ]
    for n in range(8):
        for holder, ts in (f"first{n}", START + 700 + 7 * n), (f"second{n}", START + 900 + 7 * n):
            records += [sighting(holder, ts - 20, f"guest{n}", "a prize", relay=relay) for relay in "abc"]
            records += [{"ts": ts, "user": name, "same_as": f"guest{n}"} for name in (holder, f"guest{n}")]
    with rig(1, clock=float(START)) as cluster:
        cluster.save(records)
        cluster.close_through(end := START + 1800)
        wait_for_review(cluster, end)
        listed = {each["id"]: each["user"] for each in cluster.messages(START, end) if each["text"] == "a prize"}
        assert {each["id"]: each["user"] for each in get(cluster, "search", q="prize")["messages"]} == listed
        assert len(set(listed.values())) == 16


def test_two_names_whose_hashes_begin_alike_are_still_two_names_of_a_key():
    keys, names = np.array([7, 7, 7], np.uint64), np.array([1, 2, 2], np.uint64)
    shared = shared_among([named_keys(Hits(keys, names), None).tobytes()], keys[:0])
    assert shared.tolist() == [7, 7]
