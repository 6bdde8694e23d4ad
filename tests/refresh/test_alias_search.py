"""A long chain of renames is followed in a few rounds, and without anybody else's aliases."""

import random
from itertools import pairwise
from types import SimpleNamespace

import pytest

from shoal.identity.holders import NameHolders
from shoal.identity.name_table import NameTable
from shoal.records.lifetime import Lifetime
from shoal.records.record import Alias
from shoal.refresh import alias_chains, alias_search
from shoal.refresh.alias_chains import AliasChains
from shoal.refresh.alias_search import AliasSearch
from shoal.refresh.work.tables import TooLarge

NICKS = [f"nick{number}" for number in range(300)]
CHAIN = {Alias(user, ts, old) for ts, (old, new) in enumerate(pairwise(NICKS)) for user in (new, old)}
SAVED = [*sorted(CHAIN, key=repr), *(Alias(f"guest{number}", 1.0, f"user{number}") for number in range(2000))]
LANES = [NameTable([each for each in SAVED if int(each.user[-1]) % 3 == lane]) for lane in range(3)]


class AtHand(AliasChains):
    async def _ask(self, lane, call):
        return await self.handlers[type(call)](call)

    async def _answer(self, own, read):
        return read(LANES[own.lane])


def searching(both_ways=False):
    async def read(names, reach):
        answers.append([each for lane in LANES for each in lane.reports(names, reach != "own")])
        return answers[-1]

    answers, chains = [], AtHand("n0", SimpleNamespace(settings=SimpleNamespace(lanes=3)), None, None)
    return AliasSearch(read, lambda *asked: chains.ahead(None, {}, *asked), Lifetime(86_400), (), both_ways), answers


async def test_a_long_chain_takes_few_rounds_and_only_its_own_aliases():
    search, answers = searching()
    assert await search.including({NICKS[-1]}) == CHAIN == {each for some in answers for each in some}
    assert len(answers) <= 14


async def test_a_long_chain_is_found_from_its_founder_in_few_rounds():
    (search, answers), names = searching(both_ways=True), {NICKS[0]}
    for _ in range(14):
        names |= {each.user for each in await search.including(names)}
    assert names == set(NICKS) and {each for some in answers for each in some} == CHAIN


async def test_a_chain_is_whole_though_the_lanes_have_too_many_aliases_to_look_through(monkeypatch):
    monkeypatch.setattr(alias_chains, "MOST_PAIRS", 100)
    assert await searching()[0].including({NICKS[-1]}) == CHAIN


async def test_a_chain_that_no_node_has_memory_for_is_refused(monkeypatch):
    monkeypatch.setattr(alias_search, "MOST_ALIASES", 100)
    with pytest.raises(TooLarge, match="over 100 aliases"):
        await searching()[0].including({NICKS[-1]})


async def test_a_name_is_traced_through_recycled_guest_names_without_their_other_holders(monkeypatch):
    rng, saved, life = random.Random(0), [], Lifetime(86_400)
    for start in range(1000, 5000, 1000):
        for person, guest in enumerate(rng.sample(range(300), 200)):
            names = f"person{person}", f"guest{guest}", f"away{person}", f"person{person}"
            for step, (old, new) in enumerate(pairwise(names)):
                ts = start + 100 * step + rng.random()
                saved += [Alias(new, ts, old), Alias(old, ts, old)]

    async def read(names, _):
        return [each for each in saved if each.user in names]

    async def look_ahead(*_):
        return set(), False

    monkeypatch.setattr(alias_search, "MOST_ALIASES", len(saved) // 10)
    with pytest.raises(TooLarge):
        await AliasSearch(read, look_ahead, life, ()).including({"person7"})
    traced = await AliasSearch(read, look_ahead, life, ()).tracing({"person7"})
    ours, whole = (NameHolders(list(each), life, 5000).links("person7") for each in (traced, saved))
    assert ours == whole and {who.name for _, who in ours} == {"person7"}
