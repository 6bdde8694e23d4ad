"""A search for twins is repeated until it has lacked nothing."""

import os
from functools import partial

import pytest

from tests.identity.test_far_clocks import NOON, newest
from tests.identity.test_twins import counts
from tests.search.test_equals_scan import ask, wait_for_review
from tests.support.campaigns import long_result
from tests.support.cluster import rig, shoal, wait_for
from tests.support.scripted import sighting

# Each slot has one speaker, so no other lane finds its twins.
TALK = [sighting(n, NOON + 15 * n, f"user{n // 10}", f"word{n}") for n in range(60)]
OLD_CALENDAR = """
import shoal.refresh.twin_search as s
class Frozen:
    def __init__(self, calendar):
        self.live, self.placement = calendar, calendar.placement
    settings = property(lambda self: self.live.settings)
    page = property(lambda self: s.replace(page := self.live.page, closed=page.first, openings=type(page.openings)()))
    async def require(self, holds, otherwise):
        if not holds(self.page):
            raise s.RetryLater(otherwise)
async def find(self, call, usual=s.TwinSearch._find):
    if call.route.names[call.route.root] != self._name:
        (self := __import__("copy").copy(self))._calendar = Frozen(self._calendar)
    return await usual(self, call)
s.TwinSearch._find = find
"""
FINDS_NOTHING = """
import os, shoal.refresh.twin_search as s
async def of_lane(self, lane, call, usual=s.TwinSearch._of_lane):
    return [] if os.path.exists({mark!r}) else await usual(self, lane, call)
s.TwinSearch._of_lane = of_lane
"""


@pytest.fixture
def patched(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    return (tmp_path / "sitecustomize.py").write_text


def say(cluster, until):
    cluster.save(each | {"relay": relay} for each in TALK for relay in "ab")
    cluster.close_through(until)
    wait_for_review(cluster, until)


def send_again(cluster, start, waits=True):
    cluster.save(each | {"relay": "held", "ts": start + n / 100} for n, each in enumerate(TALK))
    cluster.close_through(start + 900)
    if waits:
        wait_for_review(cluster, start + 900)


def wait_until_each_counts_once(cluster):
    wait_for(lambda: counts(cluster) == {NOON: len(TALK)}, "each message to count once")


@pytest.mark.parametrize(
    "code", [OLD_CALENDAR, "import shoal.refresh.twin_search as s; s.SEARCHED_SLOTS = 1"], ids=["calendar", "depth"]
)
def test_twins_are_found_though_other_nodes_have_an_old_calendar_or_they_lie_far_back(code, patched):
    patched(code)
    with rig(3, clock=float(NOON), lanes=3) as cluster:
        say(cluster, NOON + 3600)
        send_again(cluster, NOON + 3600)
        wait_until_each_counts_once(cluster)


def test_a_query_finds_twins_far_back_before_the_lead_has_searched_so_deep(patched):
    patched("""
import shoal.refresh.twin_search as s, shoal.refresh.lead.twin_review as r
s.SEARCHED_SLOTS, r.TwinReview.has_work = 1, lambda *_: False
""")
    with rig(1, clock=float(NOON), lanes=2) as cluster:
        say(cluster, later := NOON + 3600)
        cluster.save(each | {"relay": "held", "ts": later + n / 100} for n, each in enumerate(TALK))
        cluster.close_through(later + 150)
        assert cluster.query(later, later + 150)["messages"] == 0
        cluster.close_through(later + 900)
        wait_for_review(cluster, later + 900)
        assert (cluster.query(later, later + 900)["messages"], ask(cluster, "search")["total"]) == (0, len(TALK))


def test_a_search_that_lacked_a_window_is_made_again_and_answers_say_so_until_then(patched, tmp_path):
    patched("import shoal.refresh.twin_keys as k; k.MOST_IN_MEMORY = 0")
    with rig(1, clock=float(NOON), lanes=1) as cluster:
        say(cluster, later := NOON + 2700)
        cluster.kill("n0")
        for path in cluster.directory.rglob("twins*-*"):
            path.unlink()
        for path in (objects := list(cluster.directory.rglob("messages-*"))):
            path.rename(cluster.directory / f"aside-{path.name}")
        cluster.local.start("n0")
        send_again(cluster, later, waits=False)
        cluster.latest(lambda result: result["from"] == later)
        assert cluster.query(later, later + 900)["coverage"]["clocks_capped"]
        wait_for(lambda: newest(cluster)[later]["coverage"]["clocks_capped"], "the version to say so")
        cluster.kill("n0")
        for path in objects:
            (cluster.directory / f"aside-{path.name}").rename(path)
        cluster.local.start("n0")
        assert cluster.query(later, later + 900)["messages"] == 0
        wait_until_each_counts_once(cluster)
        assert not newest(cluster)[later]["coverage"]["clocks_capped"]


@pytest.mark.parametrize(("before", "after", "apart"), [(900, 3600, 1800), (3600, 900, 1800), (900, 150, 900)])
def test_far_copies_count_once_whichever_way_the_horizon_changes(before, after, apart):
    with rig(1, clock=float(NOON), lanes=2, horizon_s=before) as cluster:
        say(cluster, later := NOON + apart)
        cluster.close_through(later + 150)
        if after > before:
            shoal("settings", "--cluster", cluster.directory, "--horizon", after)
        send_again(cluster, later)
        if after < before:
            shoal("settings", "--cluster", cluster.directory, "--horizon", after)
        cluster.close_through(later + 3600)
        for end in later + 900, later + 3600:
            wait_for(lambda end=end: not cluster.query(later, end)["messages"], "the copies to count nowhere")
        long_result(cluster, lambda result: result["to"] > later and result["messages"] == len(TALK))


def test_twins_are_found_though_the_files_of_their_keys_are_damaged(patched):
    patched("import shoal.refresh.twin_keys as k; k.MOST_IN_MEMORY = 0")
    with rig(1, clock=float(NOON), lanes=1) as cluster:
        say(cluster, later := NOON + 2700)
        cluster.kill("n0")
        paths = list(cluster.directory.rglob("twins*-*"))
        assert paths
        for number, path in enumerate(paths):
            whole = path.read_bytes()
            path.write_bytes(whole[: len(whole) // 2].ljust(number % 2 * len(whole), b"x"))
        cluster.local.start("n0")
        send_again(cluster, later)
        wait_until_each_counts_once(cluster)


@pytest.mark.parametrize("is_slow", [False, True], ids=["reissue", "search"])
def test_twins_do_not_expire_before_their_copies_range_is_made_again(is_slow, patched, tmp_path):
    mark = tmp_path / "slow"
    patched(FINDS_NOTHING.format(mark=str(mark)))
    with rig(1, clock=float(NOON), retain_s=2700) as cluster:
        say(cluster, NOON + 3600)
        if is_slow:
            mark.touch()
        send_again(cluster, NOON + 3600, waits=False)
        search = partial(ask, cluster, "search", q="absent", allow_missing="true")
        wait_for(lambda: search()["coverage"]["measured_to"] > NOON + 3600, "the review")
        mark.unlink(missing_ok=True)
        wait_for(lambda: cluster.call("GET", "/v1/expiry").json()["kept_from"] > NOON, "the twins to expire")
        assert newest(cluster)[NOON + 3600]["messages"] == 0


def test_a_lead_with_no_time_between_refreshes_still_searches_a_window_that_is_back(patched, tmp_path):
    patched(f"""
import os, shoal.refresh.twin_keys as k, shoal.refresh.lead.twin_review as r
async def of(self, source, usual=k.TwinKeys.of):
    return None if os.path.exists("{tmp_path}/unreadable") else await usual(self, source)
k.TwinKeys.of, r.TwinReview.has_work = of, lambda *_: False
""")
    with rig(1, clock=float(NOON), lanes=1) as cluster:
        search = partial(ask, cluster, "search", q="absent", allow_missing="true")
        say(cluster, later := NOON + 2700)
        (tmp_path / "unreadable").touch()
        send_again(cluster, later, waits=False)
        wait_for(lambda: search()["coverage"]["measured_to"] == later + 900, "the review")
        assert search(**{"from": later})["coverage"]["clocks_capped"]
        (tmp_path / "unreadable").unlink()
        cluster.close_through(later + 1800)
        wait_for(lambda: search()["coverage"]["measured_to"] == later + 1800, "the next review")
        answer = cluster.call("POST", "/v1/queries", {"from": later, "to": later + 900})
        assert (answer.status, answer.json().get("messages")) == (200, 0)
