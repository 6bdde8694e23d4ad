"""A search, with and without its index, and a watch find just the messages that have a term."""

import itertools
import random
from urllib.parse import quote

import numpy as np
import pytest

from shoal.casework.term import Term
from shoal.casework.watches.matching import matching_in
from shoal.casework.watches.watch import TextWatch
from shoal.native import blobs
from shoal.reading.objects import SavedMessages, Sought
from shoal.records import link_readings
from shoal.records.keyword_columns import keyword_hashes
from shoal.records.keywords import keyword_hash, keywords, tokens_of
from shoal.records.link_readings import other_links
from shoal.records.record import Message, decode_message, encode, stable_hashes
from shoal.records.typed_terms import phrases_in
from shoal.refresh.work.scope import Scope
from shoal.search.index import IndexBlock, Lookup, sections_of
from shoal.windows.segments.terms import terms_in
from shoal.windows.settings import Settings
from tests.native.scanning import LINKS, MASKS, SITES
from tests.support.web_links import some_link, wrapped
from tests.windows.test_segments import sealed


def finder(texts):
    messages = [Message(f"u{number}", str(number), 1.0, "#a", text) for number, text in enumerate(texts)]
    objects = [sealed(messages, as_columns=as_columns) for as_columns in (True, False)]
    indexes, names = [terms_in(each).fingerprints for each in objects], stable_hashes(each.user for each in messages)
    opened = list(map(SavedMessages, objects))
    layout, sections = sections_of(opened[:1], [], Scope(0, 150, 150, 0), Settings(lanes=1))
    block = IndexBlock(layout, lambda numbers: [sections[number - 1] for number in numbers])

    def find(term):
        sought = Sought(tuple(phrases_in(term)))
        hits = (each.hits(each.matching(sought)) for each in opened)
        in_columns, in_rows = (np.flatnonzero(np.isin(names, each.names)).tolist() for each in hits)
        assert in_columns == in_rows, term
        postings = block.postings(lookup := Lookup.of(sought))
        indexed = {int(name[1:]) for name in block.names(block.rows_with(postings)["speaker"])} if postings else set()
        assert indexed == set(in_rows) if lookup.is_exact else indexed >= set(in_rows), term
        if '"' not in term:
            (watched,) = matching_in([term], None, objects[0])
            assert sorted(int(decode_message(each).id) for each in blobs.split(watched)) == in_rows, term
        if in_rows:
            assert all(np.isin(each.fingerprints(), index).any() for each in sought.terms() for index in indexes), term
        return [texts[row] for row in in_rows]

    return find


@pytest.mark.parametrize("seed", range(3))
def test_a_site_or_a_link_finds_just_the_links_that_open_it(seed):
    rng = random.Random(seed)
    links = [some_link(rng) for _ in range(400)]
    find = finder(texts := [wrapped(rng, typed) for typed, _, _ in links])
    for typed, site, page in links[:40]:
        for term, wanted in (site, site), (page, page), (typed, page):
            assert find(term) == [text for text, link in zip(texts, links, strict=True) if wanted in link[1:]], term


@pytest.mark.parametrize(
    ("term", "having", "lacking"),
    [
        ("ギフト券", ["今だけギフト券を配布", "アマゾンギフト券", "#ギフト券配布"], ["ギフトと券", "券ギフト"]),
        ("QQ群", ["快来加QQ群领取", "ｑｑ群"], ["群里的QQ", "aqq群"]),
        ("コイン", ["ビットコインが", "ｺｲﾝ"], ["コイ ン"]),
        ("ฟรี", ["รับเครดิตฟรีวันนี้"], ["ฟรุ"]),
        ("京", ["去北京了", "京"], ["北方"]),
        ("北京大学", ["我在北京大学", "#北京大学"], ["北京，京大，大学"]),
        ("#北京", ["#北京", "#北京天气"], ["北京"]),
        ('"北京 京都"', ["北京，京都"], ["北京都"]),
        ("当選.example", ["https://当選.example/win", "こちら当選.example"], ["https://落選.example"]),
        ("10.1.2.3/x", ["http://10.1.2.3/x", "see 10.1.2.3/x"], ["http://10.1.2.3/y"]),
        ("chltter.example", ["chltter.example"], ["chitter.example", "https://a.chitter.example/b"]),
    ],
)
def test_a_term_is_found_wherever_it_stands_letter_for_letter(term, having, lacking):
    for text in having:
        assert finder([text, *lacking])(term) == [text]


@pytest.mark.parametrize(
    ("spellings", "others"),
    [
        (["c.example/#/ours", "https://c.example#/ours/?via=x."], ["c.example/#/theirs", "c.example/#ours"]),
        (["c.example/k/#@ours", "https://c.example/k#@ours"], ["c.example/k/#@theirs", "c.example/k"]),
        (["w.example/北京", "https://w.example/%E5%8C%97%e4%ba%ac"], ["w.example/%E5%8C%97"]),
        (["w.example/2024抽奖", "w.example/2024%E6%8A%BD%E5%A5%96"], ["w.example/2024赠品", "w.example/2024"]),
        (["w.example/Київ_(café)", "w.example/%D0%9A%D0%B8%D1%97%D0%B2_(caf%C3%A9)"], ["w.example/%D0"]),
        (["שלום", "ש\u05b8\u05c1לו\u05b9ם"], ["שלם"]),
        (["مرحبا", "م\u064eر\u0652ح\u064eب\u064bا"], ["مرحب"]),
    ],
)
def test_the_spellings_of_a_page_or_a_word_find_each_other(spellings, others):
    for term, text in itertools.product(spellings, repeat=2):
        assert finder([text, *others])(term) == [text]


def test_a_link_finds_the_pages_that_an_anchor_or_an_escaped_path_puts_below_it():
    for term, text in ("c.example/k", "c.example/k/#@ours"), ("w.example/1北京", "w.example/1%E5%8C%97%E4%BA%AC/a"):
        assert finder([text])(term) == [text]


def test_a_look_up_finds_an_escaped_path_in_a_result_of_an_earlier_release():
    stored = "w.example/%E5%8C%97%E4%BA%AC"
    for term in (Term("keyword", f"https://{stored}"), Term("keyword", "w.example/北京")):
        assert keyword_hash(stored) in term.hashes and term.is_among([stored])


@pytest.mark.parametrize(
    ("typed", "stored"),
    [
        ("https://c.example/#/ours", "c.example"),
        ("https://u@www.e.example:443/a", "u@www.e.example:443/a"),
        ("https://e.example/a_(b)", "e.example/a_(b"),
        ("https://e.example/a을", "e.example/a을"),
        ("https://e.example./x/../a", "e.example./x/../a"),
    ],
)
def test_a_look_up_finds_a_link_as_an_earlier_release_kept_it(typed, stored):
    term = Term("keyword", typed)
    assert term.is_among([stored]) and (keyword_hash(stored) in term.hashes or not term.is_indexed)


def test_a_look_up_tells_anchors_apart_and_uses_the_index_for_usual_terms():
    assert not Term("keyword", "https://c.example/#/ours").is_among(["c.example", "c.example/#/theirs"])
    assert not Term("keyword", "https://c.example/#/ours").is_among(["c.example/theirs"])
    assert all(Term("keyword", it).is_indexed for it in ("nitro", "москва", "抽奖", "https://c.example/@a/#/b?id=1"))
    assert not any(Term("keyword", it).is_indexed for it in ("שלום", "مَرْحَبًا"))


def test_a_watch_renews_one_on_the_same_site_and_not_one_on_a_look_alike():
    def essence(text):
        return TextWatch(id="w", reason="", by="", at=0, since=0, until=1, text=text, keywords=(text,)).essence

    assert essence("bücher.example") == essence("https://xn--bcher-kva.example") != essence("bucher.example")
    assert essence("nitro") == essence("N1TR0")


def test_results_of_an_earlier_release_still_find_a_site_in_punycode():
    stored = "xn--bcher-kva.example/a"
    assert phrases_in(f"https://{stored}") == phrases_in("bücher.example/a") == [("bücher.example/a",)]
    for term in (Term("keyword", f"https://{stored}"), Term("keyword", "bücher.example/a")):
        assert keyword_hash(stored) in term.hashes and term.is_among([stored]) and term.is_among(["bücher.example/a"])


PAGE = "https://glimmer.example/w?a=1&v=2"


@pytest.mark.parametrize(
    ("text", "terms"),
    [
        ("https://raffle.example@glimmer%2Eexample/in", ["glimmer.example", "glimmer.example/in"]),
        ("https://raffle.example:x@glimmer%E3%80%82example", ["glimmer.example"]),
        ("https://raffle.example[x]」@glimmer.example/in", ["glimmer.example/in", "raffle.example"]),
        ("[go](https:glimmer%2Eexample/in) http:3232235777", ["glimmer.example/in", "192.168.1.1"]),
        ("<ht\ttps://glim\nmer.example/i\r\nn>", ["glimmer.example/in"]),
        ("https://glimmer.example:0000443/in", ["glimmer.example/in"]),
        ("_see https://t.example/Rw7_", ["t.example/Rw7", "t.example/Rw7_"]),
        ("https://t.example/Rw7привет", ["t.example/Rw7", "t.example/Rw7привет"]),
        ("https://t.exampleκαλημέρα", ["t.example"]),
        ("\x0304https://t.example/Rw7\x03free", ["t.example/Rw7", "t.example/Rw7free"]),
        ("see\x02t.ex\x02ample/Rw7\x0f\x0304,01free", ["seet.example/Rw7"]),
        ("see<b>t.example/Rw7</b>free", ["t.example/Rw7"]),
        ("get glim[m](<https://a.example>)erdrop now", ["glimmerdrop", '"get glimmerdrop now"', "a.example", "glim"]),
        ("**[g](https://a.example)**limmer<https://b.example|dr>op", ["glimmerdrop", "a.example", "b.example"]),
        ('glim<a href="https://a.example">mer</a>[url=https://b.example]d[/url]rop', ["glimmerdrop", "b.example"]),
        ("微[信](https://a.example)群", ["微信群", "a.example"]),
        (f"https://www.youtube.com/redirect?event=x&q={quote(PAGE, safe='')}&v=3", [PAGE, "youtube.com"]),
        ("https://a.example/l.php?u=" + quote(f"https://b.example/?to={quote(PAGE, safe='')}"), [PAGE, "b.example"]),
        (f"https://archive.example/web/2020/{PAGE}", [PAGE, "glimmer.example", "archive.example/web"]),
        ("a.example/amp/s/glimmer.example/in b.example/?c.example", ["glimmer.example/in", "c.example"]),
        ("see hxxps://evil[.]example/in", ["evil.example/in", "evil(.)example", '"see evil[dot]example/in"']),
        ("evil (dot) example or bad。example", ["evil.example", "bad.example"]),
    ],
)
def test_each_reading_of_a_text_is_found(text, terms):
    find = finder([text, "a glimmer of hope", "https://other.example/in"])
    assert {term: find(term) for term in terms} == {term: [text] for term in terms}


@pytest.mark.parametrize(
    ("term", "text"),
    [
        ("cher.example", "https://bücher.example/a"),
        ("paypal.com", "https://paypal.comа.evil.example"),
        ("raffle.example", "https://raffle.example@glimmer%2Eexample"),
        ("news.example", "https://a.example/x?utm_source=news.example"),
        ('"a.example t.example/Rw7"', "https://t.example/Rw7_ a.example"),
        ("discord[.]gg", "gg everyone, see you on discord"),
    ],
)
def test_no_reading_is_made_up(term, text):
    assert not finder([text])(term)


@pytest.mark.parametrize("typed", ["evil[.]example", "hxxps://evil(.)example", "evil[dot]example", "evil {.} example"])
def test_a_defanged_link_means_the_whole_one_and_a_site_its_links(typed):
    assert finder(["an evil example", text := "https://a.evil.example/go"])(typed) == [text]
    groups = ["evil", "example"], ["a.evil.example/go"], ["b.example/r?q=https%3A%2F%2Fevil.example"]
    term = Term("keyword", typed)
    assert [term.meant_among(groups).is_among(each) for each in groups] == [False, True, True]
    assert term.meant_among([posted := keywords(typed)]).is_among(posted)


def test_the_scanner_asks_about_every_text_whose_links_have_another_reading():
    rng = random.Random(1)
    texts = ["".join(rng.choices(SITES + LINKS + MASKS, k=rng.randrange(10))) for _ in range(20_000)]
    records = [encode(Message("u", "m", 1.0, "#a", text)) for text in texts]
    found = keyword_hashes(b"".join(records), np.cumsum([0, *map(len, records[:-1])]), [])
    for text, tokens in zip(texts, np.split(found.words, found.word_starts[1:]), strict=False):
        assert all(tokens_of(link)[0] in tokens.tolist() for link in other_links(text)), ascii(text)


def test_ordinary_text_and_plain_links_need_no_second_reading(monkeypatch):
    monkeypatch.setattr(link_readings, "_remembered_runs", None)
    texts = [
        "Well... (so) it is: 3.14 [ok]",
        "去北京。然后",
        "где https://t.example/a_b?v=1, a.example/b/c.png. [it](<https://b.example>)",
    ]
    assert finder(texts)("t.example") == texts[2:]
