"""A watch tells of just the messages that a search counts."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest

from shoal.casework.watches.watch import Watching
from shoal.casework.watches.watcher import Watcher
from shoal.windows.settings import Settings
from tests.search.test_holders import get
from tests.support.cluster import rig, wait_for
from tests.support.scripted import START, sighting

NO_ACCOUNTS = SimpleNamespace(follow=AsyncMock(return_value={}))


def test_copies_count_once_whatever_their_name_time_or_lane_and_other_texts_count_by_themselves():
    def said(word, ts, relays, name="user", more=""):
        return [
            sighting(f"{word}{n}", START + ts, f"{name}{n}", f"{word} {more}", relay=r)
            for n in range(6)
            for r in relays
        ]

    guests = [{"ts": START + 905, "user": f"guest{n}", "same_as": f"user{n}"} for n in range(6)]
    first = [*guests, *said("renamed", 910, "a"), *said("renamed", 910.3, "b", "guest")]
    first += (each for word in ("backlog", "slow", "repeated", "restamped") for each in said(word, 920, "abc"))
    first += said("edited", 930, "a", more="harmless")
    second = [*said("slow", 320, "s"), *said("edited", 1100, "a", more="phishing"), *said("renamed", 910, "c", "guest")]
    last = [*said("backlog", 920, "d"), *said("repeated", 9010, "abc"), *said("restamped", 9020, "d")]
    totals = {"renamed": 6, "backlog": 6, "slow": 6, "restamped": 6, "repeated": 12, "edited": 12}
    with rig(3, clock=float(START + 900), lanes=3) as cluster:
        ids = {
            word: cluster.call("POST", "/v1/watches", {"text": word, "reason": "A test"}).json()["id"]
            for word in totals
        }
        for records, end in (first, 1050), (second, 9000), (last, 9900):
            assert not cluster.save(records)["rejected"]
            if records is second:
                cluster.join("n3")
            cluster.close_through(START + end)
        wait_for(
            lambda: ((it := get(cluster, "watches"))["searched_through"] or 0) > START + 9000 and not it["unsearched"],
            "the watches",
        )
        for word, total in totals.items():
            watch = get(cluster, f"watches/{ids[word]}")
            shown = [each for match in watch["matches"] for each in match["messages"]]
            assert (word, watch["total"], sum(each["total"] for each in watch["matches"]), len(shown)) == (
                word,
                *[total] * 3,
            )


def test_a_match_names_its_speaker_so_that_their_own_account_opens():
    with rig(1, clock=float(START), lanes=3) as cluster:
        id = cluster.call("POST", "/v1/watches", {"text": "scam", "reason": "A test"}).json()["id"]
        cluster.save([sighting(1, START + 10, "carol", "scam"), sighting(2, START + 20, "guest", "scam")])
        names = ("guest", 5, "dora"), ("carol", 200, "carol"), ("guest", 200, "emma")
        cluster.save({"ts": START + ts, "user": name, "same_as": to} for name, ts, to in names)
        cluster.save([sighting(3, START + 210, "carol"), sighting(4, START + 220, "guest")])
        cluster.close_through(START + 300)
        (match,) = wait_for(lambda: get(cluster, f"watches/{id}")["matches"], "the match")
        accounts = [get(cluster, "account", name=each["user"]) for each in match["messages"]]
        assert [[each["id"] for each in account["recent"]] for account in accounts] == [["1"], ["2"]]
        assert [each["name"] for each in match["messages"]] == ["carol", "guest"]


@pytest.mark.parametrize("is_one_person", [False, True])
def test_a_copy_whose_alias_has_yet_to_come_is_a_strangers_line_so_the_watch_tells_of_both(is_one_person):
    with rig(1, clock=float(START), lanes=2) as cluster:
        id = cluster.call("POST", "/v1/watches", {"text": "scam", "reason": "A test"}).json()["id"]
        cluster.save([sighting(1, START + 10, name, "scam", relay=name) for name in ("ann", "guest")])
        cluster.close_through(START + 150)
        assert wait_for(lambda: get(cluster, f"watches/{id}")["total"], "the match") == 2
        if is_one_person:
            cluster.save([{"ts": START + 5, "user": "guest", "same_as": "ann"}])
        assert get(cluster, "search", q="scam")["total"] == 2 - is_one_person


async def test_windows_that_expired_before_their_turn_are_given_up():
    stored = []

    async def watches():
        return [SimpleNamespace(since=1500, until=9000, query="a")]

    async def nothing(_):
        return None

    async def swap(_key, _revision, value):
        stored.append(msgspec.json.decode(value, type=Watching))

    page = SimpleNamespace(
        settings=Settings(lanes=3), closed=50, floor=20, alias_floor=12, was_opened={15, 30}.__contains__
    )
    await Watcher(
        SimpleNamespace(page=page),
        SimpleNamespace(get=nothing, swap=swap),
        None,
        SimpleNamespace(read=watches),
        None,
        None,
        NO_ACCOUNTS,
    )._step()
    assert stored == [Watching(through=19, given_up=9)]


async def test_a_missing_window_is_searched_again_although_newer_slots_always_wait():
    stored, searched = [msgspec.json.encode(Watching(through=20, missing={18: [1], 19: [0, 2]}))], []

    async def watches():
        return [SimpleNamespace(id="w", since=0, until=10**6, query="a")]

    async def get(_):
        return SimpleNamespace(value=stored[-1], revision=1)

    async def swap(_key, _revision, value, _events):
        stored.append(value)

    async def count(slot, lanes, _texts):
        searched.append(slot)
        return {lane: {} for lane in lanes or range(3)}

    page = SimpleNamespace(settings=Settings(lanes=3), closed=500, floor=10, opened_in=lambda *span: iter(range(*span)))
    archive = SimpleNamespace(head=SimpleNamespace(done=10**6))
    book, scanner = SimpleNamespace(read=watches), SimpleNamespace(count=count)
    calendar, ledger = SimpleNamespace(page=page, settings=page.settings), SimpleNamespace(get=get, swap=swap)
    watcher = Watcher(calendar, ledger, archive, book, scanner, None, NO_ACCOUNTS)
    for _ in range(5):
        assert await watcher._step() == 0

    assert searched == [18, 21, 19, 22, 23]
    assert msgspec.json.decode(stored[-1], type=Watching) == Watching(through=23)
