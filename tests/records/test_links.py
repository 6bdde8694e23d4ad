"""A link is the page that a browser opens, whatever is around it."""

import random

import ada_url
import pytest
from msgspec.structs import replace

from shoal.casework.basis import Basis
from shoal.collectives.threads import run_team
from shoal.detector.findings import Group
from shoal.detector.index.spelling import parted, with_run_ons
from shoal.records.keywords import keyword_hash, keywords, usual_spelling
from shoal.records.link_readings import run_on_links
from shoal.records.question import Question
from shoal.records.typed_terms import as_read_now, typed_keywords
from tests.casework.test_rules import WORDS, conduct, rule_for
from tests.detector.test_quoters import KINDS
from tests.native import plain_keywords
from tests.native.plain_characters import SKELETONS, SPELLINGS
from tests.native.scanning import LINKS, SITES
from tests.support.chat import START
from tests.support.reporters import LURES, Raid, ordinary_chat, raided
from tests.support.web_links import some_link, wrapped


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("[https://ok.example/enter?ref=1](https://bad.example/in)", "ok.example/enter bad.example/in"),
        ("[https://ok.example/#[a](<https://bad.example>)", "ok.example a bad.example"),
        ("[url=https://bad.example/a]https://ok.example[/url]", "url bad.example/a ok.example url"),
        ("[color=https://bad.example]", "color bad.example"),
        ("bad.example/go/https://ok.example/in", "bad.example/go/https://ok.example/in"),
        ("https://ok.example/a,https://bad.example/bhttp://c.example", "ok.example/a bad.example/b c.example"),
        ("https://bad.example\\@ok.example/x", "bad.example/@ok.example/x"),
        (f"https://ok.example{'x' * 300}@bad.example:443/a/../b", "bad.example/b"),
        ("https://ok.example／enter？x=中@bad.example/a **bad.example**을", "bad.example/a bad.example 을"),
        ("https://ok.example[b=@bad.example/]/enter", "ok.example b bad.example enter"),
        ("bad.example:8080/x https://bad.example,@ann", "bad.example:8080/x bad.example ann"),
        ("https://a.example,@b.example/x https://a.example:81;y@10.1", "a.example b.example/x a.example:81 10.0.0.1"),
        ("bad.example에서 보세요bad.example/x bad.example's", "bad.example 에서 보세요 bad.example/x bad.example s"),
        ("https://bad.example。QQ https://bad。example", "bad.example qq bad.example"),
        ("(https://w.example/Up_(film)) https://w.example/제2차", "w.example/Up_(film) w.example/제2차"),
        ("https://t.example/name_ https://t.example/w?a[]=1&v=2", "t.example/name_ t.example/w?v=2"),
        ("https://ok.example@bad%2Eexample/a https://b.example:000081/c", "bad.example/a b.example:81/c"),
        ("get glim[m](<https://a.example>)er <https://b.example|d>rop", "get glimmer drop a.example b.example"),
        ("http://0x7f.1 http://[0::1]:81/x xn--e1afmkfd.xn--p1ai", "127.0.0.1 [::1]:81/x пример.рф"),
    ],
)
def test_every_link_is_found(text, expected):
    assert keywords(text) == expected.split()


@pytest.mark.parametrize("seed", range(3))
def test_a_link_in_any_markup_is_the_page_that_the_library_opens(seed):
    rng = random.Random(seed)
    for _ in range(3000):
        typed, site, page = some_link(rng)
        assert page in keywords(text := wrapped(rng, typed)), text
        assert typed_keywords(typed) == typed_keywords(page) == [page]
        assert typed_keywords(site) == typed_keywords(ada_url.idna_to_ascii(site).decode()) == [site]


def test_a_rule_holds_for_just_the_links_that_open_its_page():
    rng = random.Random(1)
    links = [some_link(rng) for _ in range(200)]
    for typed, _, page in links[:10]:
        rule = replace(rule_for(WORDS), links=tuple(typed_keywords(typed)))
        for other, _, opened in links:
            text = f"{' '.join(WORDS)} {wrapped(rng, other)}"
            assert conduct(WORDS, text).keeps_to(rule, 1) == (opened == page and ".test" not in text), text


def test_the_quick_path_for_plain_hosts_agrees_with_the_library():
    rng = random.Random(1)
    for number in range(20_000):
        text = "".join(rng.choices(SITES + LINKS * (number % 2), k=rng.randrange(12)))
        assert keywords(text) == plain_keywords.keywords(text), ascii(text)


@pytest.mark.parametrize("fake", ["straße.example", "strasse\u0301.example", "strаsse.example", "stʀasse.example"])
def test_a_look_alike_site_joins_a_campaign_but_is_never_shown_as_the_real_one(fake):
    (keyword,) = keywords(f"https://{fake}")
    assert keyword_hash(keyword) == keyword_hash("strasse.example")
    assert usual_spelling([keyword] * 5) == keyword != "strasse.example"


def test_the_likeness_of_any_character_fits_the_room_that_the_scanner_gives_it():
    assert max(len(each.translate(SKELETONS).encode()) for each in SPELLINGS.values()) <= 18 * 4


@pytest.mark.parametrize(
    ("stored", "text"),
    [
        ("xn--bcher-kva.example/x", "https://xn--bcher-kva.example/x"),
        ("ann@ok.example:443/x", "https://ann@ok.example:443/x"),
        ("ok.example에서", "https://ok.example에서"),
        ("w.example/Up_(film", "https://w.example/Up_(film)"),
        ("w.example/%E5%8C%97", "https://w.example/%E5%8C%97"),
        ("ok.example/a](https://ok.example/b", "[https://ok.example/a](https://ok.example/b)"),
    ],
)
def test_a_link_that_an_earlier_release_stored_still_stands_for_its_text(stored, text):
    assert set(keywords(text)) == as_read_now([stored]) - {stored}
    basis, group = Basis(1, 0, 900, (), (stored,), 1), Group(members=["a"], keywords=keywords(text), rooms=[], score=1)
    assert not basis.is_departed_from(group, 1800)


@pytest.mark.parametrize(
    ("ours", "theirs", "has_whole_link"),
    [
        *[("抽奖", "赠品", is_new) for is_new in (False, True)],
        ("추첨", "선물", True),
        ("سحب", "هدية", True),
        ("★draw", "☆draw", True),
        ("抽奖/a", "抽奖/b", True),
    ],
)
def test_a_rule_tells_pages_apart_that_differ_only_in_another_script(ours, theirs, has_whole_link):
    ours, theirs = (f"{' '.join(WORDS)} https://pages.example/2024{end}" for end in (ours, theirs))
    links = "pages.example/2024", *(run_on_links(ours) if has_whole_link else ())
    rule = replace(rule_for([word for word in keywords(ours) if word not in links]), links=links)
    assert conduct(keywords(ours), ours).keeps_to(rule, 1)
    assert not conduct(keywords(theirs), theirs).keeps_to(rule, 1)


def posting(text):
    """A group whose members all post the text, as a result shows it."""
    words, run_ons = parted(with_run_ons(keywords(text), text))
    return Group(members=["a"], keywords=words, run_on_links=run_ons, rooms=[], score=1)


def test_a_verdict_on_one_anchored_page_covers_no_other_and_one_that_lacks_the_anchor_still_holds():
    group = Group(members=["a"], keywords=keywords("https://chat.example/#/ours"), rooms=[], score=1)
    for link, is_departed in ("chat.example", False), ("chat.example/#/ours", False), ("chat.example/#/a", True):
        assert Basis(1, 0, 900, (), (link,), 1).is_departed_from(group, 1800) == is_departed


@pytest.mark.parametrize(
    ("text", "is_hidden"),
    [
        ("[our.example/in](https://raffle.example/enter)", True),
        ("https://raffle.example/enter#/today", True),
        ("[raffle.example/enter](https://bad.example/in)", False),
        ("[bad.example/in](https://raffle.example/enter) bad.example/in", False),
        ("[https://bad.example/in](https://raffle.example/enter)", False),
    ],
)
def test_only_a_rule_of_an_earlier_release_allows_the_labels_and_anchors_that_it_could_not_keep(text, is_hidden):
    crowd = conduct(keywords(text := f"{' '.join(WORDS)} {text}"), text)
    earlier = replace(rule_for(WORDS), has_every_link=False)
    assert (earlier.may_fit(keywords(text), earlier.rooms) and crowd.keeps_to(earlier, 1)) == is_hidden
    assert not crowd.keeps_to(rule_for(WORDS), 1)


def test_a_verdict_of_an_earlier_release_still_covers_a_link_that_another_address_masks():
    group = Group(members=["a"], keywords=keywords(text := "[a.example/in](https://b.example/r1)"), rooms=[], score=1)
    basis = Basis(1, 0, 900, (), ("b.example/r1",), 1)
    assert not basis.with_links_in([("a", text)]).is_departed_from(group, 1800)
    assert basis.with_links_in([("a", text), ("b", "https://b.example/r1")]).is_departed_from(group, 1800)


@pytest.mark.parametrize(
    ("ours", "theirs"),
    [
        ("抽奖", "赠品"),
        ("抽奖活动", "抽奖诈骗"),
        *[("抽奖", end) for end in ("抽奖诈骗", "抽奖/领取", "赠品 抽奖")],
        ("추첨", "선물"),
        ("سحب", "هدية"),
    ],
)
def test_a_verdict_and_a_rule_in_ascii_tell_pages_apart_that_differ_only_in_another_script(ours, theirs):
    stored = *WORDS, f"pages.example/2024{ours}"
    ours, theirs = (f"{' '.join(WORDS)} https://pages.example/2024{end}" for end in (ours, theirs))
    same, other = map(posting, (ours, theirs))
    ours_now = Basis(1, 0, 900, (), tuple(same.keywords), 1).with_links_in([("a", ours)])
    for basis in ours_now, Basis(1, 0, 900, (), stored, 1):
        assert basis.is_departed_from(other, 1800) and not basis.is_departed_from(same, 1800)
    both = Basis(2, 900, 1800, (), tuple(other.keywords), 1).with_links_in([("a", theirs)]).after(ours_now)
    assert not any(both.is_departed_from(group, 2700) for group in (same, other))
    assert not conduct(other.keywords, theirs).keeps_to(replace(rule_for(WORDS), links=("pages.example/2024",)), 1)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(
    "words", [" ".join(WORDS), "欢迎大家参加本周的抽奖活动每人都有机会获得丰厚奖励先到先得送完为止"]
)
def test_a_verdict_on_a_bare_link_covers_no_page_that_goes_on_in_another_script(kind, words, monkeypatch):
    (seconds, detect), groups = KINDS[kind], []

    def found_in(table):
        return run_team(1, lambda team: detect(table, Question(START, START + seconds), team, set()))[0].groups

    for end in "", "赠品":
        monkeypatch.setitem(LURES, "page", f"{words} https://pages.example/2024{end}")
        table, _, _ = raided(ordinary_chat(seconds), Raid("page", 40, 2, 0, reporters=0), START, 0)
        groups += found_in(table)
    bare, longer = groups
    assert longer.run_on_links == ["pages.example/2024赠品"] and not bare.run_on_links
    ruled, ruled_longer = (Basis(1, 0, 900, (), tuple(each.said), len(each.members)) for each in groups)
    assert ruled.is_departed_from(longer, 1800)
    assert not ruled.is_departed_from(bare, 1800) and not ruled_longer.is_departed_from(longer, 1800)
