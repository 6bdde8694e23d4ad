"""A webhook is told of each surge once, however its results cut it."""

from shoal.casework.events.surges import new_surges
from shoal.detector.findings import Surge


def surge(start, end, *rooms):
    return Surge(members=["a", "b"], size=2, rooms=list(rooms or ["#stage"]), start=start, end=end, score=9)


def test_a_surge_is_news_once_in_its_room_and_time():
    known = {"g-0": None}

    def told(*surges):
        return [(each.rooms[0], each.start) for each, _ in new_surges(surges, known, 1000)]

    assert told(surge(100, 900)) == [], "it came before the webhook"
    assert told(surge(2000, 2020)) == [("#stage", 2000)]
    assert told(surge(1990, 2300), surge(2000, 2020, "#docks")) == [("#docks", 2000)], "it has grown"
    assert told(surge(2290, 2600, "#lobby", "#stage")) == told(surge(2650, 2700)) == [], "its start has left the range"
    assert told(surge(3000, 3030)) == [("#stage", 3000)]
    assert told(surge(2001, 2019)) == [], "a reissue"
    assert len(known) == 6


def test_a_lone_account_is_news_once_whichever_rooms_it_is_in():
    known = {}

    def told(start, end, room, *members):
        lone = Surge(kind="lone", members=list(members), size=len(members), rooms=[room], start=start, end=end, score=9)
        return len(list(new_surges([lone], known, 0)))

    assert [told(0, 800, "#a", "ann"), told(1000, 1700, "#b", "ann"), told(1000, 1700, "#b", "bob")] == [1, 0, 1]
    assert [told(1900, 2000, "#c", "ann", "cy"), told(6000, 6100, "#a", "ann")] == [1, 1]


def test_a_cohort_is_news_once_as_its_rooms_shift_and_hides_no_burst_in_them():
    known, people = {}, [f"user{n}" for n in range(40)]

    def told(members, room, start):
        one = Surge(kind="cohort", members=members, size=len(members), rooms=[room], start=start, end=1900, score=9)
        return len(list(new_surges([one], known, 0)))

    assert [told(people[:15], "#stage", 1000), told(people[:20], "#b", 1100), told(people[20:], "#b", 1100)] == [
        1,
        0,
        1,
    ]
    assert len(list(new_surges([surge(1500, 1520)], known, 0))) == 1
