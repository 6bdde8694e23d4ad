"""What confirming costs is bounded by rules that do not depend on how users are split."""

import itertools

import numpy as np

from shoal.arrays.runs import counts_of
from shoal.collectives.team import Team
from shoal.collectives.threads import run_team
from shoal.detector.confirm import marks, match, rounds, signature
from shoal.detector.confirm.counter import Counter
from shoal.detector.confirm.signature import Signature, Signatures, no_leaning
from shoal.detector.detect import detect
from shoal.records.table import Table
from shoal.traffic.scenario import Scenario
from tests.support.chat import PERIOD, Chat, best_f1, central, generated, spread


def with_shares(*shares, size=10, **rules):
    words, weights = np.arange(len(shares), dtype=np.uint64), np.full((len(shares), 2), 3.0)
    return Signature(words, weights, np.ones(1), no_leaning(1), 0, size, 1.0, shares=np.array(shares), **rules)


def test_the_commonest_words_do_not_lead_if_an_act_needs_another():
    rules = {}, {"fewest_words": 2}, {"base": -7.0}, {"leading_share": 0.02}
    signatures = Signatures.of([with_shares(0.01, 0.1, 0.001, **each) for each in rules], 1)
    assert signatures.leading.reshape(4, 3).tolist() == [[1, 1, 1], [1, 0, 1], [0, 0, 1], [1, 0, 1]]


def test_only_a_large_range_drops_the_candidates_that_cost_most_for_each_member():
    each = [with_shares(0.75, size=5), with_shares(0.75, size=50), with_shares(1e-5, size=6), with_shares(0.75, size=9)]
    signatures = Signatures.of(each, 1)
    assert signatures.affordable(100_000_000).size.tolist() == [50, 6, 9]
    assert signatures.affordable(1_000_000).size.tolist() == [5, 50, 6, 9]


def test_a_spent_budget_spares_a_group_with_rare_words_on_any_number_of_seats(monkeypatch):
    chat = Chat(users=3000, seed=0)
    common = [word for word, share in chat.ordinary_words().items() if 0.004 < share < 0.012]
    costly, cheap = chat.chatters(20), chat.chatters(10)
    chat.lockstep(costly, chat.pick(common, 8), chat.turns(6))
    chat.lockstep(cheap, chat.rare(5), chat.turns(6))
    table = chat.table()
    assert len(central(table).groups) == 2
    monkeypatch.setattr(signature, "FREE_READS", 0)
    monkeypatch.setattr(signature, "READS_A_MESSAGE", 0.02)
    read, odds = [], match.Matcher.odds

    def counted(self, signatures, spans):
        read.append(spans[signatures.leading, 1].sum())
        return odds(self, signatures, spans)

    monkeypatch.setattr(match.Matcher, "odds", counted)
    groups = detect(table, PERIOD, team := Team.solo()).groups
    assert [group.members for group in groups if group.keywords] == [sorted(cheap)]
    assert list(+team.skipped) == ["candidates"]
    assert 0 < max(read) <= 0.02 * len(table)
    assert spread(table, 7)[0].groups == groups


def test_crews_with_one_word_list_are_counted_within_a_bound_on_any_number_of_seats(monkeypatch):
    chat = Chat(users=300, seed=0)
    words, bots = chat.rare(45), chat.newcomers(12)
    chat.lockstep(bots, chat.rare(6), chat.turns(5))
    for _ in range(60):
        own, crew = chat.pick(words, 5), chat.newcomers(9)
        for second, person in itertools.product(chat.turns(4), crew):
            chat.say(person, second + chat.random.uniform(0, 9), ["free", "nitro", *chat.pick(own, 4)], chat.any_room())
    unbounded, sampled, count = central(table := chat.table()).groups, [], Counter.count

    def counted(self, matches, signatures, **options):
        sampled.append(signatures.sampled_shares[matches.candidate].sum())
        return count(self, matches, signatures, **options)

    monkeypatch.setattr(rounds, "FREE_ACTS", 30_000)
    monkeypatch.setattr(marks, "ACTS_AT_ONCE", 1000)
    monkeypatch.setattr(Counter, "count", counted)
    groups = detect(table, PERIOD, team := Team.solo()).groups
    assert max(sampled) <= 30_000 and team.skipped["candidates"]
    assert sorted(bots) in [group.members for group in groups]
    assert {name for each in groups for name in each.members} >= {name for each in unbounded for name in each.members}
    monkeypatch.setattr(marks, "ACTS_AT_ONCE", 1 << 30)
    assert spread(table, 2)[0].groups == groups


def test_a_candidate_that_outgrows_its_signature_beside_a_great_flood_is_sampled_by_its_members(monkeypatch):
    chat = Chat(users=1500, seed=0)
    raiders, script = chat.newcomers(1200), chat.rare(5)
    for person in raiders * 2:
        chat.say(person, chat.random.uniform(300, 360), script + chat.filler(2), "#hall")
    sampled, count, learned = [], Counter.count, rounds._learned

    def counted(self, matches, signatures, **options):
        tallies = count(self, matches, signatures, **options)
        sampled.extend([] if "read_shares" in options else counts_of(tallies.traits[:, 0])[1])
        return tallies

    def with_a_slice(*given):
        """As if five of the raiders had given a signature of their own."""
        signatures = learned(*given)
        both = signatures.take(np.append(np.arange(len(signatures.key)), signatures.size.argmax()))
        return both._replace(size=np.append(signatures.size, np.int32(5)))

    monkeypatch.setattr(signature, "GREAT_FLOOD", 1000)
    monkeypatch.setattr(signature, "MOST_SAMPLED", 500)
    monkeypatch.setattr(rounds, "_learned", with_a_slice)
    monkeypatch.setattr(Counter, "count", counted)
    groups = central(table := chat.table()).groups
    assert [group.members for group in groups] == [sorted(raiders)]
    assert 100 < max(sampled) <= 500
    assert spread(table, 3)[0].groups == groups


def test_a_name_among_common_words_gives_the_same_group_on_any_number_of_seats(seed):
    chat = Chat(users=3000, seed=seed)
    common = chat.pick([word for word, share in chat.ordinary_words().items() if 0.006 < share < 0.02], 6)
    people = chat.newcomers(9)
    for person in people * 3:
        chat.say(person, chat.any_time(), ["quorvex", *chat.pick(common, 3), *chat.filler(5)], chat.any_room())
    findings, on_seats = central(table := chat.table()), spread(table, 19)[0]
    assert [group.members for group in findings.groups] == [sorted(people)]
    assert (on_seats.groups, on_seats.rejected) == (findings.groups, findings.rejected)


def test_a_large_network_finds_the_same_groups_in_four_hops_fewer(monkeypatch):
    table = Table.of(generated(Scenario(users=3000, seed=0, groups=9))[0])
    parts = [table.take(np.flatnonzero(table.user % 20 == seat)) for seat in range(20)]

    def on_a_grid():
        findings, hops = run_team(20, lambda team: (detect(parts[team.seat], PERIOD, team), team.hops))[0]
        assert findings.groups == central(table).groups
        return findings.groups, hops

    groups, hops = on_a_grid()
    monkeypatch.setattr(rounds, "LARGE_NETWORK", 1000)
    hasty, fewer = on_a_grid()
    assert (len(groups), len(hasty), fewer) == (9, 9, hops - 4)
    assert min(best_f1(group.members, hasty) for group in groups) >= 0.95
