"""Benign rules: which groups they fit, and what they do to the alerts of a real cluster."""

import pytest
from msgspec.structs import replace

import shoal as library
from shoal.casework.evidence_answer import Said
from shoal.casework.rules.conduct import Conduct
from shoal.casework.rules.rule import BenignRule, NewRule
from shoal.casework.rules.service import _vouched_for
from shoal.detector.findings import Group
from shoal.records.keywords import keywords
from shoal.refresh.groups.keys import keys_of
from shoal.refresh.result import FIRST_LONG
from tests.casework.test_kept_cases import MONTH
from tests.casework.test_lasting_verdicts import acting, publish, start_of
from tests.support.campaigns import long_result
from tests.support.cluster import rig, shoal, shoal_json, up, wait_for
from tests.support.events import subscribed
from tests.support.scripted import START
from tests.support.shift import group_of, read
from tests.support.traces import files_with

LINK, WORDS = "raffle.example/enter", ["weekly", "raffle", "ticket", "entered"]
RAFFLE = f"{' '.join(WORDS)} https://{LINK}"
ROOMS = [f"#den{number}" for number in range(12)]


@pytest.mark.parametrize(
    ("keywords", "rooms", "end", "fits"),
    [
        ([LINK, *WORDS], ROOMS[:9], 100, True),
        ([LINK, "good", "luck"], ROOMS[:1], 1, True),
        (["raff1e", "ticket", "hooray", "yes", "mine"], ROOMS[:1], 1, True),
        ([LINK, *WORDS], ROOMS[:1], 101, False),
        ([LINK, *WORDS], [ROOMS[0], "#other"], 1, False),
        ([LINK, *WORDS], [], 1, False),
        ([LINK, *WORDS, "raffle.example/other"], ROOMS[:1], 1, False),
        ([*WORDS, "raff1e.example/enter"], ROOMS[:1], 1, False),
        ([*WORDS, "3232235777"], ROOMS[:1], 1, False),
        ([LINK, *WORDS, "send", "wallet", "seed"], ROOMS[:1], 1, False),
        (["ticket", "scalping"], ROOMS[:1], 1, False),
        (["hooray"], ROOMS[:1], 1, False),
        ([], ROOMS[:1], 1, False),
    ],
)
def test_a_rule_fits_only_a_group_that_does_nothing_else(keywords, rooms, end, fits):
    assert rule_for(WORDS).fits(keywords, rooms, end) == fits


def rule_for(words):
    vouched = {"links": (LINK,), "script": tuple(words), "usual_words": ("hooray",), "rooms": tuple(ROOMS)}
    return BenignRule(id="r-1", reason="", by="", at=0, until=100, after_version=0, has_every_link=True, **vouched)


def conduct(keywords, text, *others):
    """Twenty members post the text. Each of the `others` is a text and a room, for one more message by one member."""
    members = [f"fan{number}" for number in range(20)]
    posts = [*((name, (text, ROOMS[0])) for name in members), *zip(members, others, strict=False)]
    group = Group(members=members, keywords=keywords, rooms=ROOMS[:1], score=9)
    return Conduct(group, [Said(name, name, None, "m", 0, room, text) for name, (text, room) in posts])


@pytest.mark.parametrize(
    ("text", "room", "departs"),
    [
        ("what is for lunch on day{0}", "#other", False),
        ("look at https://news{0}.example/story", ROOMS[0], False),
        (RAFFLE + " https://prize{0}.example/x", ROOMS[0], True),
        ("https://prize.example/{0}", ROOMS[0], True),
        (RAFFLE.replace("raffle.example", "r\u0430ffle.example"), ROOMS[0], True),
        (RAFFLE, "#other", True),
        (f"I am in the {RAFFLE} send wallet seed", ROOMS[0], True),
    ],
)
def test_three_members_who_do_the_same_other_thing_escape_though_the_keywords_do_not_show_it(text, room, departs):
    for members in (2, 3):
        others = [(text.format(number), room) for number in range(members)]
        keeps = conduct([*WORDS, LINK], f"I am in the {RAFFLE}", *others).keeps_to(rule_for(WORDS), 1)
        assert keeps == (members == 2 or not departs)


def large_crowd(*others, size=1000, is_long=False):
    """Each of the `others` is a text and a room, for one more message by one member."""
    members = [f"fan{number}" for number in range(size)]
    posts = [*((name, (RAFFLE, ROOMS[0])) for name in members), *zip(members, others, strict=False)]
    group = Group(members=members, keywords=[*WORDS, LINK], rooms=ROOMS[:1], score=9)
    return Conduct(group, [Said(name, name, None, "m", 0, room, text) for name, (text, room) in posts], is_long=is_long)


@pytest.mark.parametrize(
    ("text", "room", "shown"),
    [
        (RAFFLE + " https://prize.example/in", ROOMS[0], ["prize.example/in"]),
        (RAFFLE + " https://a{0}.prize.example/{0}", ROOMS[0], ["prize.example"]),
        (RAFFLE + " https://prize{0}.example", ROOMS[0], []),
        ("winners: prize.example/{0}", ROOMS[1], ["prize.example"]),
        ("winners: https://prize.example", "#other", ["prize.example"]),
        (RAFFLE + " 抽奖.example", ROOMS[0], ["抽奖.example"]),
        (RAFFLE + " ของขวัญ.ไทย/รับ", ROOMS[0], ["ของขวัญ.ไทย/รับ"]),
        (RAFFLE + " 抽奖.中国/{0}", ROOMS[0], ["抽奖.中国"]),
        (RAFFLE + " 快来{0}大奖.example", ROOMS[0], []),
        ("winners: prize。example/{0}", ROOMS[1], ["prize.example"]),
        ("winners...抽奖.example", ROOMS[1], ["抽奖.example"]),
        ("winners: https://a{0}.prize.co.uk", ROOMS[1], ["prize.co.uk"]),
        ("winners: https://prize.unlisted", ROOMS[1], ["prize.unlisted"]),
        ("winners: prize.unlisted/in", ROOMS[1], ["prize.unlisted/in"]),
        (RAFFLE + " prize[.]example/in", ROOMS[0], ["prize.example/in"]),
        (RAFFLE + "?next=https%3A%2F%2Fprize.example%2Fin", ROOMS[0], ["prize.example/in"]),
        (RAFFLE + " [go](https:prize%2Eexample)", ROOMS[0], ["prize.example"]),
        pytest.param(f"{RAFFLE} {'好' * 300} prize.example", ROOMS[0], ["prize.example"], id="after a long run"),
        pytest.param(f"{RAFFLE} {'ticket ' * 300} prize.example", ROOMS[0], [], id="after many words"),
        pytest.param(f"{RAFFLE}?{'a=b.png&' * 300}to=prize.example", ROOMS[0], [], id="after many parameters"),
        (RAFFLE + "赠品", ROOMS[0], [LINK + "赠品"]),
        (RAFFLE.replace("/enter", "@prize%2Eexample/enter"), ROOMS[0], ["prize.example/enter"]),
        (RAFFLE.replace("ple/en", "ple/en\x0f"), ROOMS[0], ["raffle.example/en"]),
    ],
)
def test_three_members_who_add_a_link_in_any_reading_bring_back_a_crowd_of_any_size(text, room, shown):
    rule, others = rule_for(WORDS), [(text.format(number), room) for number in range(3)]
    assert large_crowd(*others[:2]).judged_by([rule]) == ([rule], [])
    assert large_crowd(*others).judged_by([rule]) == ([], shown)


@pytest.mark.parametrize(
    ("text", "room", "is_long"),
    [
        ("look at https://tube.example/watch?v={0}", "#other", False),
        ("I use node.js", "#other", False),
        ("I use node.js", ROOMS[0], False),
        ("谢谢。good luck", ROOMS[0], False),
        ("1.抽奖", ROOMS[0], False),
        ("네.감사합니다", ROOMS[0], False),
        (RAFFLE + " ok{0}.thanks", ROOMS[0], False),
        (RAFFLE + " 1234567{0:02}", ROOMS[0], False),
        (RAFFLE + " good luck everybody", ROOMS[0], False),
        ("look at https://tube.example/watch?v=1", ROOMS[0], True),
    ],
)
def test_what_a_few_members_of_every_large_crowd_do_takes_a_twentieth_of_them(text, room, is_long):
    for members in 49, 50:
        others = [(text.format(number), room) for number in range(members)]
        assert large_crowd(*others, is_long=is_long).keeps_to(rule_for(WORDS), 1) == (members < 50)


@pytest.mark.parametrize(
    "text", ["3.5元", "5.5만원", "." * 300, "🎉" * 300, "hooray " * 300, "https://a{0}.co.uk"], ids=len
)
def test_prices_walls_of_cheers_and_sites_that_share_only_a_suffix_bring_no_crowd_back(text):
    others = [(text.format(number), ROOMS[0]) for number in range(10)]
    assert large_crowd(*others, size=100).keeps_to(rule_for(WORDS), 1)


def test_words_with_a_dot_are_listed_only_if_they_bring_the_crowd_back():
    words, links = [("I use node.js", ROOMS[0])] * 50, [(f"{RAFFLE} prize.example", ROOMS[0])] * 3
    assert large_crowd(*words[1:], *links).added_links(rule_for(WORDS)) == ["prize.example"]
    assert large_crowd(*words).added_links(rule_for(WORDS)) == ["node.js"]


@pytest.mark.parametrize(
    "link",
    [
        "https://tube.example/redirect?q=https%3A%2F%2Fraffle.example%2Fenter",
        "https://out.example/l.php?u=https%3A%2F%2Fraffle.example%2Fenter",
        "https://raffle.example/café",
        "https://raffle.example/enter_",
        "抽奖.example",
    ],
)
def test_a_rule_for_a_link_with_two_readings_covers_both_and_one_for_either_covers_neither(link):
    crowd = conduct(keywords(text := f"{' '.join(WORDS)} {link}"), text)
    for asked in (
        NewRule(reason="ours", links=(link,), scripts=(" ".join(WORDS),)),
        NewRule(reason="ours", scripts=(text,)),
    ):
        said = _vouched_for(replace(asked, rooms=("#a",)), None)[0]
        assert crowd.keeps_to(replace(rule_for(said), links=tuple(keys_of(said).links)), 1)
    assert not crowd.keeps_to(rule_for(keywords(text)), 1)


def test_a_link_straight_after_a_rules_own_words_in_a_script_without_spaces_is_no_other_site():
    ours, theirs = (f"{' '.join(WORDS)} {start}{LINK}" for start in ("请访问", "真"))
    rule = rule_for([word for word in keywords(ours) if word != LINK])
    assert conduct(keywords(ours), ours).keeps_to(rule, 1) and not conduct(keywords(theirs), theirs).keeps_to(rule, 1)


def test_a_script_with_more_words_than_a_result_lists_is_known_whole():
    words = [f"verse{a}{b}" for a in "abcdef" for b in "uvwxyz"]
    rule = rule_for(conduct(words[:20], text := " ".join(words)).keywords)
    assert conduct(words[-20:], text).keeps_to(rule, 1)
    for more in ("https://prize.example/x", "send wallet seed"):
        assert not conduct(words[-20:], f"{text} {more}").keeps_to(rule, 1)


def crowd(cluster, period, text=RAFFLE, room=ROOMS[0], of=None):
    """The id of a crowd of strangers, unless they are those `of` an earlier period."""
    names = [f"fan{period if of is None else of}x{number}" for number in range(15)]
    return group_of(publish(cluster, period, acting(period, names, text=text, room=room)), names[0])["id"]


def test_one_rule_keeps_crowds_like_those_ruled_benign_from_raising_alerts_and_shows_them():
    with rig(3, clock=float(START)) as cluster:
        at, client = ("--cluster", cluster.directory), library.Client(cluster.directory)
        for period, text in enumerate((RAFFLE, f"fingers crossed everybody {LINK}")):
            ruled = client.verdict(crowd(cluster, period, text), "benign", "the raffle")
        rule = shoal_json(
            "rule", "add", "--link", f"https://www.{LINK}?utm=1", "--rooms", *ROOMS[:2], "--reason", "ours", *at
        )
        assert set(rule["usual_words"]) == {*WORDS, "fingers", "crossed", "everybody"}

        with subscribed(cluster) as alerts:
            hidden = [crowd(cluster, 2), crowd(cluster, 3, f"{RAFFLE} fingers crossed", ROOMS[1])]
            (pool,) = long_result(cluster, lambda it: it["to"] == start_of(4))["groups"]
            assert client.result().by_rule == {hidden[1]: rule["id"]} and "by rule" in shoal("groups", *at).stdout
            assert [len(read(cluster, "/v1/report", verdict=it)["groups"]) for it in ("none", "hidden")] == [0, 1]
            assert {row.id for row in client.queue(rule=rule["id"]).groups} == {*hidden, pool["id"]}
            assert [client.queue(verdict=it).total for it in ("open", "none", "hidden", "benign")] == [0, 0, 3, 2]
            escaped = [
                crowd(cluster, 4, f"{RAFFLE} send wallet seed"),
                crowd(cluster, 5, room=ROOMS[2]),
                crowd(cluster, 6, f"{RAFFLE} https://prize.example/claim", of=2),
            ]
            assert [each["group"]["id"] for each in alerts.distinct(3)] == escaped and escaped[2] == hidden[0]
            related = {each["id"]: (each["verdict"], each["links"]) for each in alerts.taken[0]["related"]}
            assert related[ruled.group] == ("benign", [LINK]) and alerts.taken[0]["verdict"] is None
            assert crowd(cluster, 7, of=2) == hidden[0] and not client.result().by_rule

            assert long_result(cluster, lambda it: it["to"] == start_of(8))["groups"][0]["id"] == pool["id"]
            queued = {it: {each.id for each in client.queue(verdict=it).groups} for it in ("open", "none", "hidden")}
            assert queued == {"open": set(escaped), "none": {*escaped, pool["id"]}, "hidden": {hidden[1]}}
            assert client.queue(verdict="benign").total == 2

            cluster.kill("n2")
            assert "removed" in shoal("rule", "remove", rule["id"], *at).stdout
            assert not client.result(4).by_rule
            assert crowd(cluster, 8, room=ROOMS[1], of=3) == alerts.distinct(4)[3]["group"]["id"] == hidden[1]
        hid = [(each.id, each.version) for each in client.rule(rule["id"]).hid]
        assert hid == [(pool["id"], FIRST_LONG), (hidden[1], 4), (hidden[0], 3)]
        assert hidden[0] in shoal("rule", "show", rule["id"], *at).stdout


def test_rules_end_by_themselves_survive_a_restore_and_name_no_erased_person(tmp_path):
    with rig(1, clock=float(START)) as cluster:
        client, first = library.Client(cluster.directory), crowd(cluster, 0)
        for bad, why in (
            ({"links": "two words", "rooms": "#a"}, "is not one link"),
            ({"scripts": "...", "rooms": "#a"}, "needs a link"),
            ({"links": LINK}, "needs the rooms"),
            ({"like": "g-0"}, "no retained version"),
            ({"like": first, "days": 400}, "at most 366"),
        ):
            with pytest.raises(library.Refused, match=why):
                client.add_rule("odd", **bad)
        rule = client.add_rule("asked for by fan0x3", like=first)
        assert client.add_rule("asked for by fan0x3", like=first, days=1000 / 86400).id == rule.id
        client.add_rule("his birthday", scripts="happy birthday FAN0X3", rooms=ROOMS)
        second = crowd(cluster, 1)
        crowd(cluster, 2)
        assert [each.id for each in client.rule(rule.id).hid] == [second] and not client.result().by_rule

        shoal("backup", "--out", tmp_path / "backup", "--cluster", cluster.directory)
        client.erase("fan0x3")
        assert [each.is_removed for each in client.rules()] == [False, True]
        assert not files_with(cluster.directory, "fan0x3")
        kept = client.rules()
        for period in (MONTH // 900, MONTH // 900 + 1):
            publish(cluster, period)
        wait_for(lambda: not client.rules(), "the rule to expire with the results")
        shoal("restore", tmp_path / "backup", "--dir", tmp_path / "copy")
    with up(tmp_path / "copy"):
        assert library.Client(tmp_path / "copy").rules() == kept
        assert [each.id for each in library.Client(tmp_path / "copy").rule(rule.id).hid] == [second]


@pytest.mark.parametrize("adders", [6, 11, 14, 17])
@pytest.mark.parametrize("shape", ["{raffle} {scam}", "{raffle} {scam} @user{n}x", "{scam} z{n}q", "{scam} {word}"])
def test_a_scam_that_some_members_add_escapes_however_many_they_are_and_whatever_each_adds_to_it(adders, shape):
    words = [f"{letter}ord" for letter in "abcdefghjkmnpqruvwxy"]
    scams = [shape.format(raffle=RAFFLE, scam="send your wallet seed", n=word, word=word) for word in words]
    members, texts = [f"fan{number}" for number in range(20)], scams[:adders] + [RAFFLE] * (20 - adders)
    chat = [(name, word) for name in members[:3] for word in words]
    said = [Said(name, name, None, "m", 0, ROOMS[0], text) for name, text in [*zip(members, texts, strict=True), *chat]]
    group = Group(members=members, keywords=[LINK, *WORDS], rooms=ROOMS[:1], score=9)
    assert not Conduct(group, said).keeps_to(rule_for(WORDS), 1)
    assert Conduct(group, said[adders:]).keeps_to(rule_for(WORDS), 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It takes three members to depart from a rule.")
def test_two_members_who_add_another_link_escape():
    scam = (f"{RAFFLE} https://prize.example/x", ROOMS[0])
    assert not conduct([LINK, *WORDS], RAFFLE, scam, scam).keeps_to(rule_for(WORDS), 1)
