"""What comes for a person after they have been erased."""

from tests.support.cluster import rig, shoal, shoal_json, wait_for
from tests.support.scripted import END, START, sighting


def test_the_same_request_takes_what_they_have_said_since_and_is_otherwise_a_repeat():
    with rig(1, clock=START) as cluster:
        request = "erase", "ann", "--at", START + 1, "--cluster", cluster.directory
        cluster.save([sighting("first", START + 1, "ann"), sighting("other", START + 1, "bob")])
        cluster.close_through(START + 300)
        assert [shoal_json(*request)["erasure"] for _ in range(2)] == [1, 1]
        cluster.save([sighting("second", START + 400, "ann")])
        cluster.close_through(END)
        assert [shoal_json(*request)["erasure"] for _ in range(2)] == [2, 2]
        assert [each["id"] for each in cluster.messages(START, END)] == ["other"]


def test_status_tells_of_a_line_that_overtook_a_second_rename_between_the_same_names():
    def spell(start, person):
        return [{"ts": start, "user": "desk", "same_as": person}, {"ts": start + 90, "user": "desk", "same_as": "desk"}]

    with rig(1, clock=START) as cluster:
        cluster.save([*spell(START + 100, "ann"), *spell(START + 300, "bob"), sighting("his", START + 310, "desk")])
        cluster.close_through(END)
        shoal("erase", "ann", "--cluster", cluster.directory)
        assert cluster.save([sighting("hers", START + 650, "desk")])["saved"] == 1
        cluster.save(spell(START + 600, "ann"))
        cluster.close_through(END + 900)
        wait_for(lambda: "erasure_incomplete" in [each["cause"] for each in cluster.status()["troubles"]], "status")
        shoal("erase", "(erased 1)", "--cluster", cluster.directory)
        assert [each["id"] for each in cluster.messages(START, END)] == ["his"]
