import numpy as np
import pytest

from shoal.collectives.team import Team
from shoal.collectives.threads import run_team
from shoal.detector.company import in_company
from shoal.detector.detect import detect
from shoal.detector.factors import factors_of
from shoal.detector.index.tokens import Index
from shoal.detector.propose import propose
from shoal.detector.scale import scaled
from shoal.detector.screen.entries import FULL_WEIGHT, screen
from shoal.records.question import Question
from shoal.records.record import Message, encode, stable_hashes
from shoal.records.table import Table
from tests.support.chat import PERIOD, Chat, best_f1
from tests.support.scripted import chatter

CROWD = 3000


@pytest.fixture(scope="module")
def network(seed):
    """300 groups of six, beside one campaign of thousands."""
    chat = Chat(users=2500, seed=seed)
    groups = [chat.chatters(6) for _ in range(300)] + [chat.newcomers(CROWD)]
    for people in groups:
        chat.lockstep(people, chat.rare(8), chat.turns(5))
    return chat.table(), groups


def proposed(table, team):
    """Each seed's users here, its stated size, the fit, and the hops taken."""
    index = Index.of(table, PERIOD, team)
    entries = screen(index, team).entries
    before = team.hops
    seeds, fit = propose(index, entries, team)
    names = [{index.table.names[user] for user in index.user[seed.messages]} for seed in seeds]
    return names, [seed.size for seed in seeds], fit, team.hops - before


@pytest.fixture(scope="module")
def central(network):
    return proposed(network[0], Team.solo())


def test_no_group_pushes_out_another(network, central):
    for group in map(set, network[1]):
        assert any(seed <= group and 2 * len(seed) >= len(group) for seed in central[0])


def test_a_seed_says_its_size_even_when_it_was_sampled(central):
    seed, size = max(zip(*central[:2], strict=True), key=lambda pair: len(pair[0]))
    assert len(seed) / 2 < size < 2 * len(seed)


def test_a_crowd_is_sampled_down(network):
    index = Index.of(network[0], PERIOD, Team.solo())
    tensor, _, stands_for = scaled(index, screen(index, Team.solo())[0], Team.solo())
    whole, sampled = (np.unique(cells, return_counts=True)[1] for cells in (tensor.cell, tensor.cell[stands_for > 0]))
    assert whole.max() > 1000
    assert sampled.max() < 400


def test_a_team_proposes_the_central_seeds_in_ten_hops(network, central):
    table = network[0]
    seat = (stable_hashes(table.names) % np.uint64(25))[table.user]
    names, sizes, fits, hops = zip(
        *run_team(25, lambda team: proposed(table.take(seat == team.seat), team)), strict=True
    )
    assert [set().union(*parts) for parts in zip(*names, strict=True)] == central[0]
    assert all(each == central[1] for each in sizes)
    assert fits == pytest.approx([central[2]] * 25, rel=1e-9)
    assert max(hops) == 10


def test_the_factors_name_each_groups_members(network, central):
    table, groups = network
    model = factors_of(index := Index.of(table, PERIOD, Team.solo()))
    assert model.fit == central[2]
    components = [
        {index.table.names[user] for user in block.users[scores > 0.4 * scores.max()]}
        for block in model.blocks
        for scores in block.user_factor.T
    ]
    for group in map(set, groups):
        assert any(users <= group and 2 * len(users) >= len(group) for users in components)


def test_the_user_factors_span_each_group(network, central):
    table, groups = network
    model = factors_of(index := Index.of(table, PERIOD, Team.solo()))
    assert model.fit == central[2]
    for group in groups:
        member = np.isin(index.table.names, group)
        held = max(np.square(member[block.users] @ block.user_factor).sum() for block in model.blocks)
        assert held > 0.7 * len(group)


@pytest.mark.parametrize("timed", [False, True])
def test_only_keywords_whose_users_are_alike_have_company(timed):
    """2,000 users with five habits each, and a group of eight. In bursts, its words are also the commonest habits."""
    random = np.random.default_rng(0)
    script = np.arange(6) if timed else np.arange(1000, 1006)
    habits = np.column_stack([random.integers(0, 6, 2000), random.integers(6, 300, (2000, 4))])
    keyword = np.concatenate([habits.ravel(), np.tile(script, 8)]).astype(np.uint64)
    user = np.concatenate([np.repeat(np.arange(2000), 5), np.repeat(np.arange(2000, 2008), 6)])
    order = np.lexsort((user, keyword))
    keyword, user = keyword[order], user[order]
    member = user >= 2000
    [alike] = Team.solo().ask(in_company(keyword, user, member & timed, np.full(len(user), FULL_WEIGHT, np.uint8)))
    assert alike[member].all()
    assert alike[~member].mean() < 0.3


def test_a_room_query_finds_subjects_that_are_a_small_part_of_a_busy_rooms_talk(seed):
    chat = Chat(users=200, seed=1 + seed)
    people = chat.newcomers(200, "#den", messages=25)
    circles = [people[first : first + 20] for first in range(0, 60, 20)]
    for circle in circles:
        subject = chat.rare(12)
        for person in circle * 6:
            chat.say(person, chat.any_time(), chat.pick(subject, 2) + chat.filler())
    table = chat.table()
    den = table.take(table.room == stable_hashes(["#den"]))
    groups = detect(den, Question(PERIOD.start, PERIOD.end, rooms=("#den",)), Team.solo()).groups
    talkers = [group for group in groups if group.pattern == "conversation"]
    assert min(best_f1(circle, talkers) for circle in circles) >= 0.9


@pytest.mark.parametrize("users", [30, 100, 400])
def test_a_room_query_finds_no_conversation_in_random_talk(users):
    lines = chatter(users, PERIOD.start, PERIOD.end, seed=users)
    table = Table.of([encode(Message(each["user"], each["id"], each["ts"], "#den", each["text"])) for each in lines])
    assert detect(table, Question(PERIOD.start, PERIOD.end, rooms=("#den",)), Team.solo()).groups == []
