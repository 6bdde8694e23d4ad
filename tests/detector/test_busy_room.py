"""One very busy room, in which most people speak once. There, saying nothing else is no sign of a campaign."""

import pytest

from tests.support.chat import Chat, best_f1, central, spread

ROOM = "#live"


def busy_room(seed):
    chat = Chat(users=300, seed=seed)
    viewers = chat.newcomers(4000, ROOM)
    for viewer in viewers[:2500] + viewers[:300] * 4:
        chat.say(viewer, chat.any_time(), chat.filler(4))
    return chat, chat.random.permutation(viewers).tolist()


def naming_what_is_on_screen(chat, viewers):
    name, second = chat.rare(2), chat.random.uniform(0, 800)
    for viewer in viewers:
        chat.say(viewer, second + chat.random.exponential(10), name + chat.filler(chat.random.integers(3)))


def answering_one_person(chat, viewers):
    [asker], second = chat.rare(1), chat.random.uniform(0, 800)
    for viewer in viewers[:8]:
        chat.say(viewer, second + chat.random.uniform(3, 40), [f"@{asker}", *chat.pick(["yes", "no", "sure"], 1)])


def singing_along(chat, viewers):
    second = chat.random.uniform(0, 700)
    for number in range(5):
        line = chat.rare(6)
        for viewer in chat.pick(viewers, 7):
            chat.say(viewer, second + 15 * number + chat.random.exponential(5), line)


@pytest.mark.parametrize("crowd", [naming_what_is_on_screen, answering_one_person, singing_along])
def test_viewers_who_react_are_no_group(crowd, seed):
    chat, viewers = busy_room(seed)
    for first in range(0, 200, 40):
        crowd(chat, viewers[first : first + 40])
    assert central(chat.table()).groups == []


def test_a_raid_is_still_found_there_on_any_seats(seed):
    chat, viewers = busy_room(seed)
    naming_what_is_on_screen(chat, viewers[:40])
    raiders, text = chat.newcomers(15, ROOM), chat.rare(7)
    for raider in raiders * 3:
        chat.say(raider, chat.random.uniform(400, 440), text)
    table = chat.table()
    findings = central(table)
    assert (len(findings.groups), best_f1(raiders, findings.groups)) == (1, 1)
    on_seats = spread(table, 5)[0]
    assert (on_seats.groups, on_seats.rejected) == (findings.groups, findings.rejected)
