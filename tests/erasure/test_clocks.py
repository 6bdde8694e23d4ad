"""Erasures where relays' clocks differ, so that a message's copies lie on both sides of a rename."""

from types import SimpleNamespace

import pytest

from shoal.casework.survey import Survey
from shoal.refresh.archive.entries import Head
from shoal.windows.calendar import Page
from shoal.windows.settings import Settings
from tests.erasure.test_finding import rename
from tests.support.cluster import rig, shoal_json
from tests.support.scripted import END, START, chatter, sighting
from tests.support.traces import files_with


def stamped(records, errors):
    return [each | {"relay": f"r{n}", "ts": each["ts"] + off} for each in records for n, off in enumerate(errors)]


def handing_over(ann, bob, guest, errors):
    """Bob leaves the guest's name, and Ann takes it ten seconds later, for five minutes. Each speaks every 5 s."""
    records = [*rename(START + 400, guest, bob), *rename(START + 410, ann, guest), *rename(START + 700, guest, ann)]
    for ts in range(300, 800, 5):
        records.append(sighting(f"{ann}{ts}", START + ts - 0.2, guest if 410 < ts <= 700 else ann))
        records.append(sighting(f"{bob}{ts}", START + ts - 0.2, guest if ts <= 400 else bob))
    return stamped(records, errors)


@pytest.mark.parametrize(
    ("errors", "is_voted"), [((0, 0.4), True), ((0, 0, 0, -60), True), ((0, 0, 0, 60), True), ((0, 0, 0, -60), False)]
)
def test_a_copy_goes_with_its_message_and_a_wrong_clocks_rename_takes_nobodys(errors, is_voted):
    def listed():
        return {(each["id"], each["user"], each["ts"]) for each in cluster.messages(START, END)}

    records = handing_over("zebulon", "bob", "guest", errors) + handing_over("ann", "quill", "desk", errors)
    with rig(1, clock=START, lanes=3) as cluster:
        assert not cluster.save(records + stamped(chatter(50, START + 100, END - 100), errors))["rejected"]
        if is_voted:
            cluster.close_through(END)
            cluster.latest()
            before = listed()
            people = cluster.when_sealed("GET", "/v1/lookup?user=desk").json()["people"]
            assert len([each for each in people if each.startswith("ann")]) == 1
        for name in ("zebulon", "quill"):
            assert shoal_json("erase", name, "--cluster", cluster.directory)["messages"] == 100
        if is_voted:
            check = shoal_json("verify", "--version", 1, "--cluster", cluster.directory)
            assert (check["erased_messages"], check["erased_users"]) == (200, 2)
        cluster.save(records)
        cluster.close_through(END)
        after = listed()
        assert not is_voted or after == {each for each in before if not each[0].startswith(("zebulon", "quill"))}
        for name in ("ann", "bob"):
            said = [user for id, user, _ in after if id.startswith(name)]
            assert (len(said), len(set(said))) == (100, 1)
        assert files_with(cluster.directory, "zebulon", "quill") == []


@pytest.mark.parametrize(
    "waiting", [{}, {"stale": (END,)}, {"deferred": (END,)}, {"overflow": (END, END + 900)}], ids=str
)
def test_an_erasure_measures_clocks_itself_while_a_range_waits_to_be_counted_again(waiting):
    settings = Settings(lanes=3)
    first, closed = settings.slot(START), settings.slot(END + 1800)
    page = Page(settings=settings, first=first, closed=closed, floor=first, clock=None)
    head = Head(done=END + 1800, reviewed=END + 1800, has_clocks=True, **waiting)
    survey = Survey(SimpleNamespace(page=page, settings=settings), None, head)
    assert survey._timing.measured_to == (START if waiting else END + 1800)
