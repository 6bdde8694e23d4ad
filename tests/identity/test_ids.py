"""Users' ids as they were sent, and the setting that compares them exactly."""

import json

import msgspec
import pytest

import shoal
from shoal.identity.names import former_holder
from shoal.records.folding import IdForm
from shoal.records.parse import parse
from shoal.records.record import decode
from tests.cluster.test_backup import restored
from tests.erasure.test_finding import publish, rename
from tests.support import campaigns
from tests.support.cluster import json_lines, rig, shoal_json, up
from tests.support.cluster import shoal as command
from tests.support.scripted import END, START, bot_names, bots, chatter, member_lists, sighting
from tests.support.traces import files_with

CREW = [name.title() for name in bot_names(0)]
NAMESAKES = bot_names(0)


def encoded(records):
    return json_lines(records).encode()


def crew_with_capitals():
    return [*chatter(100), *(each | {"user": each["user"].title()} for each in bots(1))]


def with_namesakes():
    """Each member has an innocent namesake in lower case, and both show their id as their nick."""
    innocent = [sighting(f"own{n}", START + 50 * n, name, f"hello{n} there") for n, name in enumerate(NAMESAKES)]
    return [each | {"nick": each["user"]} for each in (*crew_with_capitals(), *innocent)]


def test_a_message_keeps_its_id_and_its_nick():
    for user in "UCx0", "Straße", "ＡＢ", "A\0\nB", "É" * 1024, "plain":
        for nick in "", "Nick", "né\0\x01\0\n", "x" * 300:
            (message,) = map(decode, parse(encoded([sighting(1, START, user) | {"nick": nick}])).records)
            assert (message.sent_as, message.nick) == (user, nick.strip())


def test_no_spelling_is_saved_while_older_nodes_may_read_it():
    (message,) = map(decode, parse(encoded([sighting(1, START, "Al") | {"nick": "B"}]), ids=IdForm.FOLDED).records)
    assert (message.user, message.shown) == ("al", "B")


def test_an_exact_id_cannot_pose_as_a_former_holder():
    label, lookalike = former_holder("Ann", START), "(XYZ)"
    body = encoded([sighting(1, START, label), sighting(2, START, lookalike)])
    poser, other = map(decode, parse(body, ids=IdForm.EXACT).records)
    assert poser.user != label == poser.sent_as and other.user == lookalike


def test_a_member_has_every_id_that_spoke_and_no_other():
    def under_two_ids(each):
        if each["user"] == "Bot0X1":
            return each | {"user": "Later"}
        return each | {"user": "bot0x2"} if each["user"] == "Bot0X2" and each["ts"] > START + 450 else each

    result = shoal.analyze([*rename(START - 5, "Bot0X1", "Later"), *map(under_two_ids, crew_with_capitals())])
    ids = {name.partition(" ")[0]: result.ids_of(name) for name in result.groups[0].members}
    assert ids == {name.lower(): [name] for name in CREW} | {"bot0x1": ["Later"], "bot0x2": ["Bot0X2", "bot0x2"]}


def test_a_result_that_kept_no_ids_gives_no_name_that_was_left_inside_its_range():
    crew = [each | {"user": "later"} if each["user"] == "Bot0X1" else each for each in crew_with_capitals()]
    result = shoal.analyze([*rename(START + 0.001, "Bot0X1", "later"), *crew])
    (member,) = (name for name in result.groups[0].members if name.startswith("bot0x1 "))
    assert msgspec.structs.replace(result, sent_as=msgspec.UNSET, start=START).ids_of(member) == ["later"]


def test_periods_queries_and_long_results_have_the_ids_until_their_owner_is_erased():
    crew = campaigns.crew_of("Alpha")
    with rig(2, **campaigns.SETTINGS) as cluster:
        last = [each | {"user": each["user"].title(), "nick": "Shown"} for each in bots(1, campaigns.at(8))]
        long = campaigns.play(cluster, range(9), "Alpha", more=last)
        period = cluster.latest(lambda result: result["to"] == long["to"])
        assert [name.lower() for name in crew] in member_lists(long)
        assert long["sent_as"].items() >= {name.lower(): [name] for name in crew}.items()
        for result in period, cluster.query(period["from"], period["to"]):
            assert member_lists(result) == [NAMESAKES]
            assert result["sent_as"] == {name.lower(): [name] for name in CREW}
            assert result["nicks"] == {name: ["Shown"] for name in NAMESAKES}
        assert cluster.when_sealed("GET", "/v1/lookup?user=SHOWN").json()["people"] == NAMESAKES
        assert files_with(cluster.directory, "alpha03") and files_with(cluster.directory, "bot0x3")
        for name in "alpha03", "BOT0X3":
            command("erase", name, "--cluster", cluster.directory)
        assert not files_with(cluster.directory, "alpha03") and not files_with(cluster.directory, "bot0x3")


@pytest.mark.parametrize("where", [["--central"], ["--nodes", 2]])
def test_analyze_can_tell_ids_apart_that_differ_only_in_case(where, tmp_path):
    (path := tmp_path / "chat.jsonl").write_text(json_lines(with_namesakes()))
    result = shoal_json("analyze", path, "--exact-ids", *where)
    assert (member_lists(result), result["users"]) == ([CREW], 130)
    assert (result["other_names"], result["sent_as"]) == ({}, {})
    assert shoal.analyze(path).users == 115


def test_a_cluster_with_exact_ids_keeps_namesakes_apart_everywhere(tmp_path):
    def account(cluster, name):
        return cluster.when_sealed("GET", f"/v1/account?name={name}").json()["messages"]

    with rig(2, clock=START, exact_ids=True) as cluster:
        where = "--cluster", cluster.directory
        later = [*rename(START + 800, "bot0x5", "Five"), sighting("five", START + 850, "Five")]
        result = publish(cluster, START, [*with_namesakes(), *later, sighting("other", START + 851, "five")])
        assert (member_lists(result), result["users"]) == ([CREW], 131)
        assert shoal_json("verify", *where)["ok"]
        assert [account(cluster, name) for name in ("Bot0X3", "bot0x3", "Five", "five")] == [6, 1, 2, 1]
        assert cluster.when_sealed("GET", "/v1/search?user=bot0x3").json()["total"] == 1
        found = [cluster.when_sealed("GET", f"/v1/lookup?user={name}").json() for name in ("Bot0X3", "bot0x3")]
        assert [(each["exact_ids"], len(each["matches"])) for each in found] == [(True, 1), (True, 0)]

        cluster.request("PATCH", "/v1/allowlist", json={"add": ["Bot0X1", "bot0x2"], "reason": "ours"})
        assert member_lists(cluster.when_sealed("GET", "/v1/report").json()) == [
            [name for name in CREW if name != "Bot0X1"]
        ]
        path, verdict = f"/v1/verdicts/{result['groups'][0]['id']}", {"verdict": "coordinated", "reason": "a scam"}
        assert cluster.call("PUT", path, json.dumps(verdict | {"except": ["bot0x4"]})).status == 400
        cluster.request("PUT", path, json=verdict | {"except": ["Bot0X4"]})
        assert cluster.call("PATCH", "/v1/settings", json.dumps({"exact_ids": False})).status == 400

        command("backup", "--messages", "--out", tmp_path / "backup", *where)
        assert [shoal_json("erase", name, *where)["messages"] for name in ("Bot0X3", "bot0x6")] == [6, 1]
    with restored(tmp_path / "backup", tmp_path / "new") as new:
        left = {each["user"] for each in new.messages(START, END)}
        assert {*CREW, *NAMESAKES} - left == {"Bot0X3", "bot0x6", "bot0x5"}  # the last is a former holder now
        again = [sighting("again", START + 9, name) for name in ("Bot0X3", "bot0x3")]
        assert [each["line"] for each in new.save(again)["rejected"]] == [1]


def test_a_folder_with_data_cannot_take_up_exact_ids(tmp_path):
    with up(tmp_path, "--nodes", 1):
        pass
    assert "no --exact-ids" in command("up", "--dir", tmp_path, "--exact-ids", status=1).stderr
