"""The verdicts of release 0.6.0 become the log of decisions."""

import contextlib
import json
from types import SimpleNamespace

import pytest

from shoal import Refused
from shoal.casework.decisions import Ruling
from shoal.casework.member_list import Label, MemberList, ShownPerson
from shoal.casework.orders import DAY_S
from shoal.casework.verdicts.book import Book
from shoal.migrations.verdicts.converting import RuledBefore, writes_for
from tests.support.campaigns import crew_of, line_of
from tests.support.cluster import call, shoal, up
from tests.support.desk import Desk, ban_list, turns
from tests.support.events import VERDICTS, subscribed
from tests.support.release import RELEASE_0_6, release_environment
from tests.support.scripted import START

STAYERS, LEAVERS, SCAM = crew_of("stay", 11), ["suspect", "cleared", *crew_of("leave", 5)], line_of("zork")


def test_no_list_changes_no_event_is_sent_and_those_in_doubt_wait_for_an_analyst(tmp_path):
    site, old, desk = tmp_path / "site", release_environment(RELEASE_0_6), Desk(tmp_path / "site")

    def rule(id, verdict, **more):
        desk.request("PUT", f"/v1/verdicts/{id}", json={"verdict": verdict, "reason": "why", **more})

    def everything():
        return desk.get("member-lists", group=[crew, splinter]), desk.get("verdicts"), desk.get("report")["covers"]

    with contextlib.ExitStack() as stack:
        with up(site, "--nodes", 1, "--clock", START, env=old):
            tool = stack.enter_context(subscribed(SimpleNamespace(directory=site), *VERDICTS))
            crew = desk.quarter(0, turns(0, STAYERS + LEAVERS, SCAM))["suspect"]
            splinter = desk.quarter(1, turns(1, STAYERS, SCAM), turns(1, LEAVERS, line_of("quux"), 52))["suspect"]
            desk.quarter(2, turns(2, STAYERS + LEAVERS, SCAM))
            rule(crew, "watch")
            rule(crew, "coordinated")
            tool.distinct(2), desk.until_told()
            tool.answer_with(503)
            rule(splinter, "coordinated", **{"except": LEAVERS[:2]})
            before = everything()
        with up(site) as (_, manifest):
            token = manifest["tokens"]["admin"]
            assert everything() == before
            rows = [(each.group, each.previous, each.verdict) for each in desk.decisions() if each.name == "suspect"]
            assert sorted(rows, key=lambda row: row[0] != crew) == [
                (crew, None, "watch"),
                (crew, "watch", "coordinated"),
                (splinter, None, None),
            ]
            refused = shoal("release", "suspect", "--reason", "why", "--cluster", site, status=1).stderr
            assert "until the upgrade is finished" in refused
            taking = {"verdict": "coordinated", "reason": "why", "newcomers": {"most": 5, "minutes": 5}}
            with pytest.raises(Refused, match="once the upgrade is finished"):
                desk.add_rule("ours", like=splinter, all_rooms=True)
            for method, path, body in ("PUT", "", taking), ("DELETE", "/newcomers", None):
                answer = call(manifest["nodes"][0]["url"], method, f"/v1/verdicts/{crew}{path}", token=token, body=body)
                assert answer.status == 503 and b"until the upgrade is finished" in answer.body
            assert desk.newcomers(crew).intake is None and desk.try_rule(like=crew, all_rooms=True).warnings
            shoal("upgrade", "--finish", "--cluster", site)
            tool.answer_with(200)
            assert everything() == before and tool.distinct(3)[2]["group"]["excepted"] == sorted(LEAVERS[:2])
            assert [each.name for each in desk.bans(undecided=True).people] == sorted(LEAVERS[:2])
            assert "2 banned accounts had also been left out" in desk.status().summary
            shoal("bans", "--keep", "suspect", "--reason", "a slip", "--cluster", site)
            assert desk.release_person("cleared", "an appeal").released_ids == ["cleared"]
            assert desk.status().undecided_people == 0 and len(tool.distinct(4)) == 4
            held = {name for _, names in ban_list(tool.taken).values() for name in names}
            assert held == {each.name for each in desk.bans().people} == {*STAYERS, *LEAVERS} - {"cleared"}
            shoal("verdict", crew, "--revert", "--cluster", site)
            assert desk.result().verdicts[crew].verdict == "watch"


def test_a_ban_tool_is_told_of_an_erasure_while_the_upgrade_is_unfinished(tmp_path):
    site, desk = tmp_path / "site", Desk(tmp_path / "site")
    with contextlib.ExitStack() as stack:
        with up(site, "--nodes", 1, "--clock", START, env=release_environment(RELEASE_0_6)):
            tool = stack.enter_context(subscribed(SimpleNamespace(directory=site), *VERDICTS))
            id = desk.quarter(0, turns(0, STAYERS + LEAVERS, SCAM))["suspect"]
            desk.request("PUT", f"/v1/verdicts/{id}", json={"verdict": "coordinated", "reason": "led by suspect"})
            tool.distinct(1)
        with up(site):
            desk.erase("suspect")
            event = tool.distinct(2)[1]
            assert "suspect" not in json.dumps([event, desk.get("bans"), desk.get("verdicts")])
            assert len(event["group"]["members"]) == len(STAYERS + LEAVERS) - 1


def test_lists_share_a_person_only_where_the_same_holder_of_a_name_is_meant():
    def ruled(group, *labels, is_excepted=False):
        listed = MemberList.having(group, [ShownPerson(labels, is_excepted)])
        return RuledBefore(group, [(Ruling("coordinated", "", "", 1), listed)], 1)

    def is_one(ours, theirs):
        (book := Book()).apply(writes_for([ruled("g-a", *ours), ruled("g-b", *theirs, is_excepted=True)], 0, DAY_S))
        return bool(book.undecided)

    first, former = [Label("pat", 900)], [Label("pat (until 1970-01-01T00:20:00Z)", 1800)]
    assert is_one(first, [Label("pat", 9000)]) and is_one(first, former)
    assert is_one([Label("pat", 900, other_names=("sam",))], [Label("sam", 200_000)])
    assert not is_one(first, [Label("pat", 1800, since=1200.0)])
    assert not is_one(former, [Label("pat", 1800, since=1200.0)])
    assert not is_one([Label("pat", 900, other_names=("sam",))], [Label("sam", 200_000, since=5000.0)])
    assert not is_one([Label("pat", 900, other_names=("sam",))], [Label("sam", 1800, since=600.0)])
    assert not is_one(former, [Label("pat", 2700)])  # the first releases gave no `since`
    stranger = [Label("pat", 1800, since=1200.0)]
    assert not is_one(stranger, [Label("pat", 2700)])  # the first holder has taken the name back
    assert is_one(stranger, [Label("pat", 200_000)])  # the freeing has expired


@pytest.mark.parametrize(
    ("label", "ids"),
    [
        (Label("pat", 1800), ["pat"]),
        (Label("pat", 1800, other_names=("pat_away",)), ["pat", "pat_away"]),
        (Label("guest (until 1970-01-01T00:01:40Z)", 1800, other_names=("pat",)), ["pat"]),
        (Label("guest (until 1970-01-01T00:20:00Z)", 1800), ["guest"]),
    ],
)
def test_a_ban_tool_gets_the_names_that_were_spoken_under_and_none_that_was_left_for_another(label, ids):
    listed = MemberList.having("g-a", [ShownPerson((label,))])
    (book := Book()).apply(writes_for([RuledBefore("g-a", [(Ruling("coordinated", "", "", 1), listed)], 1)], 0, DAY_S))
    assert sorted(book.people[0].ids) == sorted(listed.people[0].sent_as) == ids
