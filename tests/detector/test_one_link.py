"""People who post one link are parted by their times only if each part has waves of its own."""

import itertools

import pytest

from tests.support.chat import Chat, central

TEXT = "zork quux blarg frobz xyzzy https://one.example/a"


def groups_beside(*turns_of_each):
    chat = Chat(users=300, seed=0)
    crews = [chat.newcomers(6) for _ in turns_of_each]
    for crew, turns in zip(crews, turns_of_each, strict=True):
        for person, second in itertools.product(crew, turns):
            chat.say(person, second + chat.random.uniform(0, 25), [TEXT], chat.any_room())
    return sorted(group.members for group in central(chat.table()).groups), sorted(map(sorted, crews))


@pytest.mark.parametrize("lags", [(0, 30, 0, 30, 30, 0), (30, 0, 0, 0, 30, 30)])
def test_a_crew_is_not_parted_by_who_happens_to_go_first_in_its_waves(lags):
    waves = range(30, 900, 150)
    early, late = ([at + abs(lag - side) for at, lag in zip(waves, lags, strict=True)] for side in (0, 30))
    groups, (one, other) = groups_beside(early, late)
    assert groups == [sorted(one + other)]


def test_crews_with_waves_of_their_own_stay_apart():
    groups, crews = groups_beside([30, 210, 390, 570, 750], [120, 300, 420, 660, 840])
    assert groups == crews
