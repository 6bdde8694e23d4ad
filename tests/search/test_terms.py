"""A search, with and without its index, and a watch find just the messages that have a term."""

import itertools
import random

import numpy as np
import pytest

from shoal.casework.search import Term
from shoal.casework.watches.matching import matching_in
from shoal.casework.watches.watch import TextWatch
from shoal.native import blobs
from shoal.records.keywords import keyword_hash
from shoal.records.record import Message, decode_message, stable_hashes
from shoal.records.typed_terms import phrases_in
from shoal.search.scanning import Sought, hits_in
from shoal.windows.segments.terms import terms_in
from tests.support.web_links import some_link, wrapped
from tests.windows.test_segments import sealed


def finder(texts):
    messages = [Message(f"u{number}", str(number), 1.0, "#a", text) for number, text in enumerate(texts)]
    objects = [sealed(messages, as_columns=as_columns) for as_columns in (True, False)]
    indexes, names = [terms_in(each).fingerprints for each in objects], stable_hashes(each.user for each in messages)

    def find(term):
        sought = Sought(tuple(phrases_in(term)))
        in_columns, in_rows = (np.flatnonzero(np.isin(names, it.names)).tolist() for it in hits_in(sought, objects))
        assert in_columns == in_rows, term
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
    assert not Term("keyword", "https://c.example/#/ours").is_among(["c.example/theirs"], sites=["c.example"])
    assert all(Term("keyword", it).is_indexed for it in ("nitro", "москва", "抽奖", "https://c.example/@a/#/b?id=1"))
    assert not any(Term("keyword", it).is_indexed for it in ("שלום", "مَرْحَبًا"))


def test_a_watch_renews_one_on_the_same_site_and_not_one_on_a_look_alike():
    def essence(text):
        return TextWatch(id="w", reason="", by="", at=0, since=0, until=1, text=text, keywords=(text,)).essence

    assert essence("bücher.example") == essence("https://xn--bcher-kva.example") != essence("bucher.example")
    assert essence("nitro") == essence("N1TR0")


def test_nodes_and_results_of_an_earlier_release_still_find_a_site_in_punycode():
    stored = "xn--bcher-kva.example/a"
    assert phrases_in(f"https://{stored}") == [(stored,)] and phrases_in("bücher.example") == [("bücher.example",)]
    for term in (Term("keyword", f"https://{stored}"), Term("keyword", "bücher.example/a")):
        assert keyword_hash(stored) in term.hashes and term.is_among([stored]) and term.is_among(["bücher.example/a"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Each is among the known issues.")
@pytest.mark.parametrize(
    ("term", "text", "is_found"),
    [
        ("t.example/Rw7", "_see https://t.example/Rw7_", True),
        ("t.example/Rw7", "https://t.example/Rw7привет", True),
        ("t.example/Rw7", "\x0304https://t.example/Rw7\x03free", True),
    ],
)
def test_a_spelling_that_is_still_misread(term, text, is_found):
    assert bool(finder([text])(term)) == is_found
