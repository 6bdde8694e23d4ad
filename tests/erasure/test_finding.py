"""Whom an erasure finds, where only the versions and cases still know them, or know them wrongly."""

import base64
import json
import re

import pytest
import zstandard

from shoal.casework.speakers import Utterance, WhoSpoke
from shoal.erasure.mentions import Mention, Mentioned, Mentions, Place
from shoal.erasure.people import People
from shoal.records.lifetime import Lifetime
from shoal.records.record import Alias, stable_hash
from shoal.refresh.archive.freed import FREED
from shoal.windows.seal.contents import digest_of
from tests.support.cluster import rig, shoal, shoal_json, wait_for
from tests.support.scripted import END, START, bots, chatter, sighting
from tests.support.traces import files_with

BOT = "bot0x3"


def publish(cluster, start, records):
    assert not cluster.save(records)["rejected"]
    cluster.close_through(start + 900)
    return cluster.latest(lambda result: result["to"] == start + 900)


def acting(start, **fields):
    """A period in which one bot has these fields."""
    return [
        *chatter(100, start, start + 900),
        *(each | fields if each["user"] == BOT else each for each in bots(1, start)),
    ]


def rename(ts, old, new):
    return [{"ts": ts, "user": new, "same_as": old}, {"ts": ts, "user": old, "same_as": old}]


def rule(cluster, result, reason="one script"):
    path = f"/v1/verdicts/{result['groups'][0]['id']}?version={result['version']}"
    cluster.request("PUT", path, json={"verdict": "coordinated", "reason": reason})


def much_later(cluster, start, *users):
    """Two periods in which only these speak. The first period's messages and aliases have then expired."""
    for each in (start, start + 900):
        cluster.close_through(each)
        publish(cluster, each, [sighting(f"{user}{each}", each + 9, user) for user in ("somebody", *users)])
    wait_for(lambda: not list(cluster.directory.glob(f"n*/objects/*-*-{START // 150}-*")), "expiry")
    return lambda: {each["user"] for each in cluster.messages(start + 900, start + 1800)} - {"somebody"}


@pytest.mark.parametrize("is_freed", [True, False])
def test_an_old_name_never_leads_to_whoever_has_the_persons_first_name_now(is_freed):
    with rig(3, clock=START, lanes=3, retain_s=1800) as cluster:
        where = "--cluster", cluster.directory
        rule(
            cluster,
            publish(
                cluster, START, rename(START + 1, "quill", "zebulon")[: 1 + is_freed] + acting(START, user="zebulon")
            ),
        )
        speakers = much_later(cluster, START + 7200, "quill")
        if not is_freed:
            assert "may be somebody else" in shoal("erase", "zebulon", *where, status=1).stderr
        erased = shoal_json("erase", "zebulon", *where, *([] if is_freed else ["--at", START + 450]))
        assert (erased["messages"], speakers()) == (0, {"quill"})
        assert files_with(cluster.directory, "zebulon") == []
        assert b"quill" not in cluster.request("GET", "/v1/results/1")


def test_a_name_that_an_older_result_gives_to_another_person_is_in_doubt():
    with rig(3, clock=START, lanes=3, retain_s=1800) as cluster:
        where = "--cluster", cluster.directory
        rule(cluster, publish(cluster, START, rename(START + 1, "quill", "zebulon") + acting(START, user="zebulon")))
        speakers = much_later(cluster, START + 7200, "zebulon")
        assert "2 people have had that name" in shoal("erase", "zebulon", *where, status=1).stderr
        shoal("erase", "zebulon", "--at", START + 8200, *where)
        assert (speakers(), b"zebulon" in cluster.request("GET", "/v1/results/1")) == (set(), True)
        shoal("erase", "zebulon", "--at", START + 450, *where)
        assert files_with(cluster.directory, "quill") == []


def test_a_nick_that_only_a_case_remembers_finds_them_and_leaves_reasons_the_log_and_the_allowlist():
    with rig(3, clock=START, lanes=3, retain_s=900) as cluster:
        rule(cluster, publish(cluster, START, acting(START, user="quill", nick="Zebulon")), "Zebulon leads")
        cluster.request("GET", "/v1/lookup?user=quill")
        cluster.request("PATCH", "/v1/allowlist", json={"add": ["Zebulon", "user7"], "reason": "ours"})
        much_later(cluster, START + 9000)
        wait_for(lambda: cluster.call("GET", "/v1/results/1").status != 200, "the version to expire")
        shoal("erase", "Zebulon", "--cluster", cluster.directory)
        assert files_with(cluster.directory, "zebulon", "quill") == []
        assert [each["users"] for each in cluster.call("GET", "/v1/allowlist").json()["entries"]] == [["user7"]]


def test_they_leave_a_version_and_a_case_that_were_made_before_their_rename_came():
    with rig(3, clock=START, lanes=3) as cluster:
        earlier = publish(
            cluster, START, [*acting(START, user="guest"), {"ts": END - 1, "user": "guest", "same_as": "guest"}]
        )
        rule(cluster, first := publish(cluster, END, acting(END, user="guest", nick="Mxyzptlk")))
        cluster.save(rename(END + 1, "zebulon", "guest"))
        shoal("erase", "zebulon", "--cluster", cluster.directory)
        assert "guest" in first["groups"][0]["members"]
        assert "guest" not in cluster.call("GET", "/v1/results/2").json()["groups"][0]["members"]
        assert cluster.call("GET", "/v1/results/1").json()["groups"] == earlier["groups"]
        assert files_with(cluster.directory, "zebulon", "mxyzptlk") == []


def test_a_nick_finds_its_next_holder_and_a_long_chain_of_renames_is_followed():
    with rig(3, clock=START, lanes=3) as cluster:
        where = "--cluster", cluster.directory
        cluster.save([sighting("first", START + 1, "key1") | {"nick": "Alex"}, sighting("other", START + 1, "bob")])
        shoal("erase", "key1", *where)
        cluster.save([sighting("second", START + 2, "key2") | {"nick": "Alex"}])
        assert shoal_json("erase", "Alex", *where)["messages"] == 1
        times = [(link, START + 10 + link / 4) for link in range(3000)]
        cluster.save(each for link, ts in times for each in rename(ts, f"name{link}", f"name{link + 1}"))
        cluster.save(sighting(link, ts + 0.1, f"name{link + 1}") for link, ts in times)
        cluster.close_through(END)
        assert cluster.call("POST", "/v1/erasures", {"name": "name1500"}).json()["messages"] == 3000
        assert [each["id"] for each in cluster.messages(START, END)] == ["other"]


def test_nothing_is_erased_or_said_to_be_while_a_version_cannot_be_read():
    with rig(3, clock=START, lanes=3) as cluster:
        publish(cluster, START, acting(START, user="zebulon"))
        wait_for(lambda: len(paths := list(cluster.directory.glob("n*/objects/result-*"))) == 3 and paths, "copies")
        for path in cluster.directory.glob("n*/objects/result-*"):
            path.unlink()
        answer = cluster.call("POST", "/v1/erasures", {"name": "zebulon"})
        assert (answer.status, b"version 1 cannot be read" in answer.body) == (503, True)
        assert "zebulon" in {each["user"] for each in cluster.messages(START, END)}


def test_each_listed_time_means_its_own_holder_also_of_a_nick():
    def listed_time(name, person):
        said = shoal("erase", name, *where, status=1).stderr
        return re.search(rf"{person}(?: \(until [^)]*\))? at ([0-9.]+)", said)[1]

    with rig(3, clock=START, lanes=3) as cluster:
        where = "--cluster", cluster.directory
        cluster.save([*rename(START + 10, "bob", "guest"), *rename(START + 100.123412, "ann", "guest")])
        cluster.save([sighting("bob's", START + 20, "guest"), sighting("ann's", START + 1, "ann")])
        cluster.save(sighting(key, START + ts, key) | {"nick": "Alex"} for key, ts in (("key1", 5), ("key2", 50)))
        shoal("erase", "guest", "--at", listed_time("guest", "ann"), *where)
        assert "nobody is known" in shoal("erase", "Alex", "--at", START + 20, *where, status=1).stderr
        shoal("erase", "Alex", "--at", listed_time("Alex", "key1"), *where)
        cluster.close_through(END)
        assert {each["id"] for each in cluster.messages(START, END)} == {"bob's", "key2"}


@pytest.fixture(scope="module")
def after_late_renames():
    """Who said what, once a lagging relay has sent two renames of an erased person, and then more under the last.

    One line has overtaken the renames, and another relay has already said that the last name passed on.
    """
    with rig(3, clock=START, lanes=3) as cluster:
        cluster.save([{"ts": START, "user": "guest", "same_as": "bob"}, sighting("first", START + 1, "zebulon")])
        cluster.close_through(START + 600)
        shoal("erase", "zebulon", "--cluster", cluster.directory)
        said = [sighting(id, START + ts, user) for id, ts, user in (("bob's", 50, "guest"), ("a", 150, "guest"))]
        said += [sighting("b", START + 250, "quill"), sighting("stranger's", START + 260, "guest")]
        cluster.save([sighting("early", START + 290, "quill"), {"ts": START + 500, "user": "quill", "same_as": "cy"}])
        cluster.save([*rename(START + 100, "zebulon", "guest"), *rename(START + 200, "guest", "quill"), *said])
        for node, records in (
            ("n0", [sighting("later", START + 300, "quill"), sighting("before", START + 190, "quill")]),
            ("n1", rename(START + 350, "quill", "desk")[:1]),
            ("n2", [sighting("later still", START + 400, "desk"), sighting("cy's", START + 510, "quill")]),
        ):
            assert cluster.when_sealed("POST", "/v1/records", records, node).status == 200
        cluster.close_through(END)
        users = {each["id"]: each["user"] for each in cluster.messages(START, END)}
        traces = files_with(cluster.directory, "zebulon")
        shoal("erase", "zebulon", "--cluster", cluster.directory)
        return users, traces, {each["id"] for each in cluster.messages(START, END)}


def test_a_late_rename_gives_their_backlog_to_nobody_else(after_late_renames):
    users, traces, _ = after_late_renames
    others = {"bob's": "bob", "stranger's": "guest", "before": "quill", "cy's": "cy"}
    assert ({id: user for id, user in users.items() if user != "(erased 1)"}, traces) == (others, [])


def test_a_later_request_under_a_late_rename_is_refused(after_late_renames):
    assert after_late_renames[0].keys().isdisjoint(["a", "b", "later", "later still"])


@pytest.mark.parametrize("is_hers", [True, False])
def test_a_line_that_may_have_overtaken_a_late_rename_is_kept_and_status_asks_to_erase_it_if_it_did(is_hers):
    """When it comes, it is the same line whether it is a stranger's or the erased person's."""

    def asked():
        return [each["text"] for each in cluster.status()["troubles"] if each["cause"] == "erasure_incomplete"]

    with rig(3, clock=START, lanes=3) as cluster:
        cluster.save([sighting("first", START + 1, "zebulon")])
        cluster.close_through(START + 600)
        shoal("erase", "zebulon", "--cluster", cluster.directory)
        assert (
            cluster.save([sighting("early", START + 290, "quill"), sighting("new", START + 700, "quill")])["saved"] == 2
        )
        cluster.save(rename(START + (100 if is_hers else 400), "zebulon", "quill"))
        cluster.close_through(END)
        users = {each["id"]: each["user"] for each in cluster.messages(START, END)}
        assert users == {"early": "(erased 1)" if is_hers else "quill", "new": "(erased 1)"}
        if is_hers:
            (text,) = wait_for(asked, "status to ask")
            assert text.startswith("1 message is left") and 'shoal erase "(erased 1)"' in text
            shoal("erase", "(erased 1)", "--cluster", cluster.directory)
            assert cluster.messages(START, END) == []
        wait_for(lambda: not asked(), "status to ask for nothing")


def test_erasing_them_again_takes_what_has_come_under_a_late_rename(after_late_renames):
    assert after_late_renames[2] == {"bob's", "stranger's", "before", "cy's"}


@pytest.mark.parametrize("is_hers", [True, False])
def test_a_line_that_may_be_the_erased_persons_is_refused_until_an_alias_gives_the_name_to_another(is_hers):
    """When it comes, it is the same line whether it is hers or overtook the alias of the name's next holder."""
    with rig(1, clock=START) as cluster:
        cluster.save([sighting("first", START + 1, "zebulon")])
        cluster.close_through(START + 600)
        shoal("erase", "zebulon", "--cluster", cluster.directory)
        cluster.save(rename(START + 100, "zebulon", "quill"))
        lines = [sighting("line", START + 510, "quill"), sighting("bob's", START + 510, "bob")]
        (refusal,) = cluster.save(lines)["rejected"]
        assert refusal["line"] == 1 and "if it is another's, send their alias first" in refusal["reason"]
        cluster.save([{"ts": START + (520 if is_hers else 500), "user": "quill", "same_as": "cy"}])
        assert cluster.save(lines)["rejected"] == ([refusal] if is_hers else [])


def test_a_slow_copy_of_a_known_rename_refuses_no_line_of_the_names_earlier_holder():
    def renamed(ts, relay):
        return [each | {"relay": relay} for each in rename(START + ts, "zebulon", "guest")]

    errors = {"a": 0, "b": 0, "slow": -40}
    with rig(1, clock=START) as cluster:
        seen = ((number, relay) for number in range(50) for relay in errors)
        cluster.save(sighting(f"x{n}", START + 60 + 10 * n + errors[by], text=f"hi {n}", relay=by) for n, by in seen)
        cluster.save([sighting("hers", START + 10, "zebulon", relay="a"), *renamed(300, "a"), *renamed(300, "b")])
        cluster.save([sighting("earlier", START + 270, "guest", relay="a")])
        cluster.close_through(START + 750)
        shoal("erase", "zebulon", "--cluster", cluster.directory)
        cluster.save(renamed(260, "slow"))
        said = [sighting(str(ts), START + ts, "guest", relay="a") for ts in (280, 310)]
        assert [each["line"] for each in cluster.save(said)["rejected"]] == [2]
        cluster.close_through(END)
        cluster.latest(lambda result: result["to"] == END)
        assert {each["id"]: each["user"] for each in cluster.messages(START, END)}["280"] == "guest"


def test_a_late_rename_leads_on_through_renames_that_were_saved_before_it():
    with rig(1, clock=START, lanes=3) as cluster:
        cluster.save([sighting("hers", START + 10, "zebulon"), *rename(START + 50, "guest", "bob")])
        cluster.save([*rename(START + 200, "guest", "quill"), *rename(START + 300, "quill", "desk")])
        cluster.close_through(START + 600)
        shoal("erase", "zebulon", "--cluster", cluster.directory)
        cluster.save(rename(START + 100, "zebulon", "guest"))
        lines = (250, "quill"), (350, "desk"), (350, "quill"), (350, "bob")
        said = [sighting(f"{user}{ts}", START + ts, user) for ts, user in lines]
        assert [each["line"] for each in cluster.save(said)["rejected"]] == [1, 2]


@pytest.mark.parametrize("is_one_request", [True, False])
@pytest.mark.parametrize("is_taken_back", [True, False])
def test_a_rename_from_a_name_that_a_late_rename_freed_is_a_strangers(is_one_request, is_taken_back):
    requests = [rename(START + 100, "zebulon", "guest"), rename(START + 200, "guest", "zebulon") * is_taken_back]
    requests += [rename(START + 300, "zebulon", "nora"), [sighting("nora's", START + 350, "nora")]]
    requests += [[sighting("hers too", START + 150, "guest")]]
    with rig(1, clock=START) as cluster:
        cluster.save([sighting("hers", START + 10, "zebulon")])
        cluster.close_through(START + 600)
        shoal("erase", "zebulon", "--cluster", cluster.directory)
        for records in [[each for some in requests for each in some]] * 2 if is_one_request else requests:
            cluster.save([*records, sighting("bob's", START + 1, "bob")])
        cluster.close_through(END)
        said = {each["id"]: each["user"] for each in cluster.messages(START, END)}
        assert said == {"bob's": "bob"} | ({} if is_taken_back else {"nora's": "nora"})
        assert files_with(cluster.directory, "zebulon") == []


SLOW_TO_HEAR = """
import asyncio
from shoal.windows.calendar import KEY, Calendar, decode_page

async def follow_once(self):
    entry = await self._ledger.watch(KEY, self._revision)
    if decode_page(entry.value).erasure_edits > self.page.erasure_edits:
        await asyncio.sleep(3)
    await self._accept(entry)

Calendar._follow_once = follow_once
"""


def test_a_name_that_only_a_late_rename_frees_is_free_for_its_next_holder(tmp_path, monkeypatch):
    """The line reaches its crew before the news does, and the erased person then takes the name back."""
    (tmp_path / "sitecustomize.py").write_text(SLOW_TO_HEAR)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    with rig(3, clock=START, lanes=3) as cluster:
        cluster.save([sighting("hers", START + 10, "zebulon")])
        cluster.close_through(START + 600)
        shoal("erase", "zebulon", "--cluster", cluster.directory)
        cluster.save(rename(START + 100, "zebulon", "guest"))
        said = [sighting("newcomer's", START + 200, "zebulon"), sighting("hers", START + 10, "zebulon")]
        assert [each["line"] for each in cluster.when_sealed("POST", "/v1/records", said).json()["rejected"]] == [2]
        cluster.save(rename(START + 300, "guest", "zebulon"))
        said = [sighting("bob's", START + 400, "bob"), sighting("hers again", START + 400, "zebulon")]
        assert [each["line"] for each in cluster.save(said)["rejected"]] == [2]
        cluster.kill("n0")
        cluster.close_through(END)
        assert {each["id"] for each in cluster.messages(START, END, node="n2")} == {"newcomer's", "bob's"}


def test_a_late_rename_from_a_shared_first_name_refuses_only_their_messages():
    with rig(1, clock=START, lanes=3) as cluster:
        cluster.save([sighting("bob's", START + 1, "guest"), *rename(START + 10, "guest", "bob")])
        cluster.save([sighting("hers", START + 100, "guest")])
        cluster.close_through(START + 600)
        shoal("erase", "guest", "--at", START + 100, "--cluster", cluster.directory)
        cluster.save([{"ts": START + 200, "user": "quill", "same_as": "guest"}])
        said = [sighting(str(ts), START + ts, "quill") for ts in (150, 250, 700)]
        assert [each["line"] for each in cluster.save(said)["rejected"]] == [2]


def test_her_other_names_erase_none_of_their_other_holders_and_shut_out_no_earlier_one():
    with rig(1, clock=START, lanes=3) as cluster:
        where, nick = ("--cluster", cluster.directory), {"nick": "Alex"}
        cluster.save([sighting("bob's", START + 100, "guest"), *rename(START + 300, "guest", "bob")])
        cluster.save([sighting("cy's", START + 1, "cy") | nick, sighting("hers", START + 50, "ann") | nick])
        cluster.save([*rename(START + 600, "ann", "guest"), *rename(START + 700, "guest", "desk")])
        shoal("erase", "ann", *where)
        for name in ("guest", "Alex"):
            assert "somebody who has been erased had that name" in shoal("erase", name, *where, status=1).stderr
        late = [sighting("dan's", START + 100, "desk"), *rename(START + 200, "desk", "dan")]
        assert not cluster.save([*late, sighting("dan's too", START + 250, "dan")])["rejected"]
        cluster.close_through(END)
        users = {each["id"]: each["user"] for each in cluster.messages(START, END)}
        assert set(users) == {"bob's", "cy's", "dan's", "dan's too"} and users["dan's"] == users["dan's too"]


def test_a_result_that_was_stored_and_never_published_goes_too():
    with rig(3, clock=START, lanes=3) as cluster:
        publish(cluster, START, acting(START, user="zebulon"))
        published = wait_for(lambda: next(cluster.directory.glob("n0/objects/result-*"), None), "the result")
        cluster.kill("n0")
        blob = zstandard.compress(zstandard.decompress(published.read_bytes()) + b" ")
        published.with_name(f"result-2-2-{digest_of(blob)}").write_bytes(blob)
        cluster.local.start("n0")
        shoal("erase", "zebulon", "--cluster", cluster.directory)
        wait_for(lambda: not files_with(cluster.directory, "zebulon"), "every node to follow")


def test_a_case_that_is_kept_after_an_erasure_has_what_they_have_said_since():
    with rig(3, clock=START, lanes=3) as cluster:
        cluster.save([sighting("before", START + 1, BOT)])
        shoal("erase", BOT, "--cluster", cluster.directory)
        rule(cluster, result := publish(cluster, START, acting(START)))
        case = cluster.when_sealed("GET", f"/v1/case?group={result['groups'][0]['id']}&kept=true").json()
        assert sum(each["user"] == BOT for each in case["messages"]) == 6


def test_a_stand_in_can_be_erased_like_any_name():
    with rig(1, clock=START, lanes=3) as cluster:
        cluster.save([{"ts": START + ts, "user": "desk", "same_as": to} for ts, to in ((10, "carl"), (100, "ann"))])
        shoal("erase", "ann", "--cluster", cluster.directory)
        cluster.save([sighting("his", START + 20, "desk"), sighting("hers", START + 200, "desk")])
        assert shoal_json("erase", "(erased 1)", "--cluster", cluster.directory)["messages"] == 1
        cluster.close_through(END)
        assert [(each["id"], each["user"]) for each in cluster.messages(START, END)] == [("his", "carl")]


def until_noted(cluster, *names):
    """Which the cluster has a whole retention for, unless a test moves its clock."""

    def noted():
        entries = cluster.when_sealed("GET", "/v1/backup").json()["entries"]
        return json.loads(base64.b64decode(entries[FREED]))["names"] if FREED in entries else {}

    wait_for(lambda: set(noted()) == {str(stable_hash(name)) for name in names}, "the freeings to be noted")


def test_an_earlier_holder_stays_in_older_results_although_the_freeing_has_expired():
    with rig(1, clock=START, lanes=3, retain_s=1800) as cluster:
        where = "--cluster", cluster.directory
        first = publish(cluster, START, acting(START, user="guest"))
        publish(cluster, END, [{"ts": END + 1, "user": "guest", "same_as": "guest"}])
        until_noted(cluster, "guest")
        speakers = much_later(cluster, START + 7200, "guest")
        assert "2 people have had that name" in shoal("erase", "guest", *where, status=1).stderr
        shoal("erase", "guest", "--at", START + 8200, *where)
        assert (speakers(), cluster.call("GET", "/v1/results/1").json()["groups"]) == (set(), first["groups"])
        shoal("erase", "guest", "--at", START + 450, *where)
        assert files_with(cluster.directory, "guest") == []
        publish(cluster, START + 9000, [])
        until_noted(cluster)


@pytest.mark.parametrize("is_in_a_reissue", [False, True])
def test_an_earlier_holder_stays_in_a_result_although_no_remembered_group_has_them(is_in_a_reissue):
    """A group remembers the members of its last 32 ranges. A reissue may name somebody after their name was freed."""
    with rig(1, clock=START, lanes=3, retain_s=7200) as cluster:
        first, freeing = acting(START, user="guest"), {"user": "guest", "same_as": "guest"}
        publish(cluster, START, [each for each in first if not (is_in_a_reissue and each["user"] == "guest")])
        last = START + 900 * (1 if is_in_a_reissue else 34)
        for start in range(END, last, 900):
            publish(cluster, start, bots(1, start))
        publish(cluster, last, [freeing | {"ts": last + 1}])
        if is_in_a_reissue:
            publish(cluster, last + 900, first)
            wait_for(lambda: cluster.call("GET", "/v1/results/4").status == 200, "the reissue")
            publish(cluster, last + 1800, [])
        until_noted(cluster, "guest")
        much_later(cluster, later := last + 18_000, "guest")
        shoal("erase", "guest", "--at", later + 1000, "--cluster", cluster.directory)
        (match,) = cluster.call("GET", "/v1/lookup?user=guest").json()["matches"]
        assert match["result"]["from"] == START


@pytest.mark.parametrize("shards", [1024, 1])
def test_a_freeing_that_finds_no_room_moves_to_a_shard_or_else_is_a_doubt(shards, tmp_path, monkeypatch):
    """Each entry has room for one name."""
    patch = f"import shoal.refresh.archive.freed as f; f.MOST_BYTES, f.SHARDS = 50, {shards}"
    (tmp_path / "sitecustomize.py").write_text(patch)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    with rig(1, clock=START, lanes=3, retain_s=1800) as cluster:
        listed = ["news", "quiz", "sport", "weather"]
        cluster.request("PATCH", "/v1/allowlist", json={"add": listed, "reason": "ours"})
        publish(cluster, START, acting(START, user="guest"))
        freed = enumerate(("news", "sport", "quiz", "guest"))
        publish(cluster, END, [{"ts": END + 1 + n, "user": name, "same_as": name} for n, name in freed])
        until_noted(cluster, "quiz")
        allowlist, is_full = cluster.call("GET", "/v1/allowlist").json(), shards == 1
        assert [each["users"] for each in allowlist["entries"]] == [listed[is_full:]]
        assert [(each["users"], each["by"]) for each in allowlist["removed"]] == [(["news"], "shoal")] * is_full
        much_later(cluster, START + 7200, "guest")
        again = publish(cluster, START + 9000, acting(START + 9000, user="sport"))
        assert again["held_since"] == {"sport": END + 2}
        doubt = "no room to note" if is_full else "2 people have had that name"
        assert doubt in shoal("erase", "guest", "--cluster", cluster.directory, status=1).stderr


def test_no_time_is_listed_for_a_nick_if_it_would_mean_the_account_of_that_name():
    with rig(1, clock=START, lanes=3, retain_s=1800) as cluster:
        publish(cluster, START, acting(START, user="troll", nick="Bot0x1"))
        much_later(cluster, START + 7200, "bot0x1")
        assert "(troll; bot0x1 at " in shoal("erase", "bot0x1", "--cluster", cluster.directory, status=1).stderr


def test_a_freed_name_is_given_up_to_its_next_holder():
    with rig(1, clock=START, lanes=3) as cluster:
        cluster.save([*rename(START + 10, "guest", "ann"), sighting("hers", START + 500, "ann") | {"nick": "QuizBot"}])
        cluster.request("POST", "/v1/clock", json={"now": START + 500})
        cluster.request("PATCH", "/v1/allowlist", json={"add": ["quizbot"], "reason": "ours"})
        assert "allowlist has lost 1 nick" in shoal("erase", "ann", "--cluster", cluster.directory).stdout
        assert cluster.save([sighting("a", START + 99, "guest"), sighting("b", START + 99, "bob")])["saved"] == 2


def test_a_member_whose_other_name_a_stranger_also_used_is_told_by_the_label():
    """The version read fewer aliases than are known now, so it has her under a name that is not her first."""
    aliases = [Alias("cat", 10.0, "ann"), Alias("eve", 20.0, "cat"), Alias("eve", 150.0, "eve")]
    said = [Utterance(name, ts, "", str(ts)) for name, ts in (("eve", 110.0), ("cat", 160.0), ("eve", 170.0))]
    people = People(holders := WhoSpoke(aliases, said, Lifetime(9000), 0), Mentions(), 0, 0)
    member = Mentioned("cat", frozenset(["eve"]), frozenset())
    assert people.behind(Mention(member, Place(100, 200, 1))) == [holders.at("eve", 110)]


def test_a_quiet_bot_stays_allowed_when_somebody_who_showed_its_name_as_a_nick_is_erased():
    """Or who renamed to it, or who took it once it had been freed."""
    with rig(1, clock=START) as cluster:
        cluster.request("PATCH", "/v1/allowlist", json={"add": (ours := ["ad", "news", "quizbot"]), "reason": "ours"})
        records = [sighting("m", START + 5, "troll") | {"nick": "QuizBot"}, *rename(START + 6, "troll", "news")]
        records += [{"ts": START + 7, "user": "ad", "same_as": "ad"}, sighting("n", START + 8, "ad")]
        publish(cluster, START, records)
        assert "keeps 2 of their names" in shoal("erase", "troll", "--cluster", cluster.directory).stdout
        assert shoal_json("erase", "ad", "--cluster", cluster.directory)["messages"] == 1
        assert [each["users"] for each in cluster.call("GET", "/v1/allowlist").json()["entries"]] == [ours]


def test_a_nick_that_was_theirs_when_it_was_listed_leaves_the_allowlist_however_long_ago_that_was():
    with rig(1, clock=START, retain_s=1800) as cluster:
        publish(cluster, START, [sighting("m", START + 5, "ann") | {"nick": "Zebulon"}])
        cluster.request("PATCH", "/v1/allowlist", json={"add": ["Zebulon", "quizbot"], "reason": "ours"})
        much_later(cluster, START + 7200)
        cluster.save([sighting("n", START + 9005, "ann") | {"nick": "Zebulon"}])
        shoal("erase", "ann", "--cluster", cluster.directory)
        assert [each["users"] for each in cluster.call("GET", "/v1/allowlist").json()["entries"]] == [["quizbot"]]
