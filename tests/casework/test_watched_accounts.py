"""Watches on accounts, which follow the person and not the name."""

import asyncio
import math
from types import SimpleNamespace

import pytest

from shoal import Client, Refused
from shoal.casework.watches.accounts import WatchedAccounts, followed
from shoal.casework.watches.watch import HeldName
from shoal.identity.holders import NameHolders
from shoal.records.lifetime import Lifetime
from shoal.records.record import Alias
from tests.casework.test_made_groups import renamed
from tests.support.cluster import rig, shoal, wait_for
from tests.support.crews import publish, start_of
from tests.support.events import subscribed
from tests.support.scripted import START, sighting


@pytest.mark.parametrize(
    ("aliases", "expected"),
    [
        ([], [("pat", 10, None)]),
        ([("b", 20, "pat")], [("pat", 10, None), ("b", 20, None)]),
        ([("b", 20, "pat"), ("pat", 20, "pat"), ("c", 30, "pat")], [("pat", 10, 20), ("b", 20, None)]),
        ([("b", 20, "pat"), ("b", 30, "kim")], [("b", 20, 30), ("pat", 10, None)]),
        ([("b", 20, "pat"), ("c", 500, "b"), ("b", 500, "b")], [("b", 20, 500), ("pat", 10, None), ("c", 500, None)]),
        (
            [("b", 20, "pat"), ("pat", 20, "pat"), ("pat", 40, "b")],
            [("pat", 10, 20), ("b", 20, None), ("pat", 40, None)],
        ),
    ],
)
def test_a_name_is_theirs_until_it_is_freed_or_given_away(aliases, expected):
    """An alias lapses after 100 s here."""
    holders = NameHolders([Alias(user, float(ts), same_as) for user, ts, same_as in aliases], Lifetime(100), 1000)
    names, _ = followed([HeldName("pat", 10)], holders, 0)
    assert set(names) == {HeldName(*each) for each in expected}
    assert followed(names, holders, 0)[0] == names
    assert {each.name for each in followed(names, NameHolders([], Lifetime(100), math.inf), 2000)[0]} == {
        name for name, _, end in expected if end is None
    }


async def test_a_freed_name_is_not_theirs_again_when_its_aliases_expire_during_a_read():
    page = SimpleNamespace(floor=0, alias_floor=0, lost_before=0)
    calendar = SimpleNamespace(page=page, settings=SimpleNamespace(window_s=10), refresh=lambda: asyncio.sleep(0))

    async def with_every_name(*_):
        page.alias_floor = 50
        return NameHolders([], Lifetime(100), 1000)

    accounts = WatchedAccounts(calendar, SimpleNamespace(with_every_name=with_every_name), None, None, None)
    watch = SimpleNamespace(id="w", names=(HeldName("pat", 10, 20), HeldName("b", 20, None)))
    assert await accounts.follow([watch]) == {"w": (HeldName("b", 20, None),)}


def test_somebody_who_was_ruled_on_is_noticed_under_any_later_name():
    def heard(watch):
        events = (each for each in tool.taken if each["watch"]["id"] == watch.id)
        return sorted({message["id"] for event in events for message in event["messages"]})

    def through(period, *records):
        publish(cluster, period, *records)
        wait_for(lambda: client.watches().searched_through == start_of(period + 1), "the search")

    with rig(1, clock=float(START)) as cluster, subscribed(cluster, "watch.matched") as tool:
        client, at = Client(cluster.directory), start_of(1)
        publish(cluster, 0, [sighting(name, START + 9, name) for name in ("Patience", "Kimberley")])
        client.verdict(client.make_group(client.preview_group(["patience", "kimberley"]), "odd").id, "watch", "odd")
        with pytest.raises(Refused, match="nobody called"):
            client.add_watch("", "a slip", user="patienze")
        pat = client.add_watch("", "she may return", user="PATIENCE")
        assert client.add_watch("", "for longer", user="patience", days=60).id == pat.id
        with_words = client.add_watch("prize", "the same again", user="patience")

        through(
            1,
            [sighting("p1", at + 5, "Patience"), *renamed("Patience", "Guest7", at + 10)],
            [sighting("stranger", at + 20, "Patience", "a prize"), sighting("p2", at + 30, "Guest7", "a prize")],
            [*renamed("Kimberley", "Guest8", at + 10), sighting("k1", at + 30, "Guest8")],
        )
        wait_for(lambda: heard(pat) == ["p1", "p2"] and heard(with_words) == ["p2"], "the events")
        assert "(now guest7)" in shoal("watch", "show", pat.id, "--cluster", cluster.directory).stdout
        with pytest.raises(Refused, match="more than one holder"):
            client.add_watch("", "which?", user="patience")
        stranger = client.add_watch("", "the new one", user="patience", at=at + 25)
        wait_for(lambda: client.people("guest8"), "the log to follow the rename")

        through(later := 3 * 96)
        kim = client.add_watch("", "all her records have expired", user="kimberley")
        ids = {"p3": "Guest7", "s2": "Patience", "k2": "Guest8", "other": "Kimberley"}
        through(later + 1, [sighting(id, start_of(later + 1) + 9, name) for id, name in ids.items()])
        expected = [["p1", "p2", "p3"], ["s2"], ["k2"]]
        wait_for(lambda: list(map(heard, (pat, stranger, kim))) == expected, "the later events")

        client.erase("guest8", at=start_of(later + 1) + 9)
        left = {each.id: each.names_now for each in client.watches().watches}
        assert left == {pat.id: ["guest7"], with_words.id: ["guest7"], stranger.id: ["patience"], kim.id: []}
        assert b"guest8" not in (listed := cluster.call("GET", "/v1/watches").body) and b"kimberley" not in listed
