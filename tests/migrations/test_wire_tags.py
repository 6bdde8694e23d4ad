"""A node of the last release can make its calls to one of this release, and each can read the other's replies.

A call's tag is its class's name. To rename a class, keep its tag: `class New(Call[Reply], tag="Old")`.
"""

import json
import subprocess
import sys

import pytest

from tests.migrations import wire_shapes
from tests.support.release import RELEASE_0_6, release_environment

SEARCHING = (
    *("SearchLanes", "SearchTexts", "FindCopies", "GiveMatchKeys", "GiveAliasedTimes", "FindDisputes"),
    *("GiveNamedKeys", "FindSharedKeys", "GiveSharedRecords", "EndSearch", "ReadAlongGrid"),
)
"""A lane that is refused goes to another node of the asker's release, if need be to the asker itself."""
DROPPED = {"CountMatches", "ReadEveryAlias", "ReadMatches", *SEARCHING}
DROPPED |= {"ShareSetbacks", "StartEarlyPass", "TakeLead", "TakeSeat", "WhoIsUnsteady"}  # each release refreshes alone
"""The last release never makes these calls, or gives no wrong answer when they are refused."""


@pytest.fixture(scope="module")
def released():
    argv = [sys.executable, wire_shapes.__file__]
    return json.loads(subprocess.check_output(argv, env=release_environment(RELEASE_0_6)))


def conflicts(old, new, where):
    """Where one side would fail to decode what the other sends. It does not look into unions."""
    if "union" in (old["kind"], new["kind"]):
        return
    if old["kind"] != new["kind"]:
        yield f"{where} was {old['kind']}, and is {new['kind']}"
    elif "takes_more" in old:
        olds, news = (each.get("keys") or dict(enumerate(each.get("places", ()))) for each in (old, new))
        for key in olds.keys() & news.keys():
            yield from conflicts(olds[key], news[key], f"{where}.{key}")
        for own, reader, other in (olds, new, news), (news, old, olds):
            for key in own.keys() - other.keys():
                if own[key]["required"] or not reader["takes_more"]:
                    yield f"{where}.{key} is in only one release"
    elif len(olds := old.get("parts", ())) != len(news := new.get("parts", ())):
        yield f"{where} has another length"
    else:
        for place, pair in enumerate(zip(olds, news, strict=True)):
            yield from conflicts(*pair, f"{where}[{place}]")


def test_every_call_of_the_last_release_keeps_its_tag(released):
    assert released.keys() - wire_shapes.shapes().keys() == DROPPED


def test_each_release_can_decode_the_others_calls_and_replies(released):
    found = [
        conflict
        for tag, now in wire_shapes.shapes().items()
        for part, old, new in zip(("call", "reply"), released.get(tag, ()), now, strict=False)
        for conflict in conflicts(old, new, f"{tag}'s {part}")
    ]
    assert found == []
