import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shoal.records.keywords import ADDRESS, MOST_KEYWORDS, keywords, usual_spelling
from shoal.records.parse import LONGEST_TEXT
from shoal.records.record import Message, encode
from shoal.records.table import Table
from tests.native.scanning import check_table


def said(texts):
    return [encode(Message("ann", "1", float(second), "#room", text)) for second, text in enumerate(texts)]


FAMILY = "👨\u200d👩\u200d👧"
SCOTLAND = "🏴\U000e0067\U000e0062\U000e0073\U000e0063\U000e0074\U000e007f"


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("", []),
        (" ... !? \u200b", []),
        ("See you, at NINE. you", ["see", "you", "at", "nine", "you"]),
        ("Don't 'quote' don’t", ["don't", "quote", "don't"]),
        ("@Alice: try file.txt v2.1 and/or my_name", ["alice", "try", "file.txt", "v2.1", "and", "or", "my_name"]),
        ("#Vote #vote! ＃ＶＯＴＥ # #北京", ["#vote", "#vote", "#vote", "#北京"]),
        ("Cafe\u0301 CAFÉ Straße 𝐅𝐑𝐄𝐄", ["cafe", "café", "strasse", "free"]),
        ("नमस्ते दुनिया। हिन्दी", ["नमस्ते", "दुनिया", "हिन्दी"]),
        ("Привет, мир 안녕하세요 여러분", ["привет", "мир", "안녕하세요", "여러분"]),
        ("我们去北京。好", ["我们", "们去", "去北", "北京", "好"]),
        ("ｺｰﾋｰを飲むiPhone版", ["コーヒー", "を飲", "飲む", "iphone", "版"]),
        (f"{FAMILY}{FAMILY}go👍🏽🇩🇪🇫🇷{SCOTLAND}", [FAMILY, FAMILY, "go", "👍🏽", "🇩🇪", "🇫🇷", SCOTLAND]),
        ("❤\ufe0f ❤ ❤\ufe0f\u200d🔥 👍\u200d", ["❤", "❤", "❤\u200d🔥", "👍"]),
        ("\x0304,12free\x03 \x02co\x1din\x1fs\x0f \x0342024", ["free", "coins", "024"]),
        ("\x04FF00AAhex \x1b[1;31mred\x1b[0m", ["hex", "red"]),
        ("看https://x.cn/wiki/北京?utm_term=大家 https://x.cn/a快来", ["看", "x.cn/wiki/北京", "x.cn/a", "快来"]),
        ("น้ำ", ["น้ำ"]),
        ("\x01ACTION waves\x01", ["waves"]),
        ("one\ttwo\nthree\u00a0four\u3000five", ["one", "two", "three", "four", "five"]),
    ],
)
def test_keywords(text, expected):
    assert keywords(text) == expected


@pytest.mark.parametrize(
    "unseen", "\u200b\u200c\u200d\u2060\ufeff\u00ad\u034f\u202e\u3164\ufe0f\U000e0000\U000e0041\x00\x7f"
)
def test_invisible_characters_hide_nothing(unseen):
    assert keywords(f"{unseen}fr{unseen}ee{unseen} co{unseen}{unseen}ins {unseen}") == ["free", "coins"]
    assert keywords(f"北{unseen}京 https://ex{unseen}ample.com/a{unseen}") == ["北京", "example.com/a"]


@pytest.mark.parametrize(
    "link",
    [
        "https://example.com/Win-big",
        "HTTP://WWW.Example.COM/Win-big/",
        "example.com/Win-big?utm_source=a&fbclid=b",
        "(https://example.com/Win-big?made_up=77#part).",
        "<https://example.com/Win-big>,",
        "www.example.com/Win-big!",
    ],
)
def test_a_link_is_one_keyword_whatever_its_tail(link):
    assert keywords(f"see {link} now") == ["see", "example.com/Win-big", "now"]


@pytest.mark.parametrize("site", ["free-nitro.example", "go.t-online.co.uk", "ab--80ak6aa92e.com", "24-7.shop"])
def test_a_site_with_hyphens_is_one_keyword_with_or_without_a_scheme(site):
    assert keywords(f"a well-known {site}. (https://{site})") == ["a", "well", "known", site, site]


def test_a_link_as_slack_writes_it_has_its_parameters_and_not_its_label():
    assert keywords("<https://tube.tv/watch?si=x&amp;v=A1|open it>") == ["tube.tv/watch?v=A1", "open", "it"]


def test_links_to_different_pages_differ():
    assert keywords("https://tube.tv/watch?si=x&v=A1 tube.tv/watch?v=B2&t=9") == [
        "tube.tv/watch?v=A1",
        "tube.tv/watch?v=B2",
    ]
    assert keywords("example.com https://example.com/?ref=1 example.com?ref=2") == ["example.com"] * 3


@pytest.mark.parametrize(
    ("phrase", "before", "after"), [("今晚九点集合", "大家好", "不见不散"), ("ประท้วงพรุ่งนี้", "ไปร่วม", "นะครับ")]
)
def test_a_phrase_without_spaces_keeps_its_keywords_in_any_sentence(phrase, before, after):
    assert len(keywords(phrase)) > 2
    assert set(keywords(phrase)) < set(keywords(before + phrase + after))


PARTS = [
    *"aB7_ .'#/:,-@?=\n\x1f\x03é北",
    "a ",
    "b-",
    "--%%--",
    "**",
    "<b>",
    "www",
    "WWW.",
    "http://",
    "a.com",
    "?v=1",
    "..",
    "\u200b",
]


@settings(max_examples=500, deadline=None)
@given(st.lists(st.lists(st.sampled_from(PARTS), max_size=8).map("".join) | st.text(max_size=5)))
def test_a_table_holds_the_keywords_of_the_plain_rules(texts):
    check_table(said(texts))


def test_every_character_is_read_as_the_plain_rules_say():
    characters = [chr(point) for point in [*range(0xD800), *range(0xE000, 0x32000), *range(0xE0000, 0xE0200), 0x10FFFF]]
    check_table(said(" a".join(characters[first : first + 20]) for first in range(0, len(characters), 20)))


@given(st.text())
def test_no_keyword_is_empty(text):
    assert all(keywords(text))


@pytest.mark.timeout(60)
@pytest.mark.parametrize(
    "unit", ["a.", "a-", "a", "#", "a.com?", "http://", "\u0301", "ก่", "\u0e48", "👍\u200d", "🏴", "\x1b[1", "\ufdfa"]
)
def test_the_longest_repetitive_text_is_read(unit):
    text = "é" + unit * (LONGEST_TEXT // len(unit)) + " end"
    assert 0 < len(found := keywords(text)) <= MOST_KEYWORDS
    assert max(map(len, found)) <= 256


def hashes(text):
    return Table.of(said([text])).words.tolist()


@pytest.mark.parametrize(
    "disguised",
    [
        "сlаіm frее соіnѕ",
        "СLΑΙМ FRЕΕ СОΙNЅ",
        "cIaim ꜰʀᴇᴇ 🅒🅞🅘🅝🅢",
        "çláîm frëé cøiñs",
        "c\u0321\u0300l\u0489aim f\u0e49\u0e49r\u064bee c\u0336o\u0336ins\u0336",
        "cl@1m fr33 c0in5",
        "c l a i m  f.r.e.e c-o-i-n-s",
        "**cl**aim _free_ co||ins||",
        "<b>cl</b>aim [color=red]fr[/color]ee ~~co~~`ins`",
        "▄︻ claim ✧ free ✧ coins ═╦",
    ],
)
def test_a_disguise_changes_no_keyword(disguised):
    assert hashes(disguised) == hashes("claim free coins")


def test_latin_letters_disguise_no_cyrillic_word():
    assert hashes("зapaбoтoк БEЗ влoжeний") == hashes("Заработок без вложений")


@pytest.mark.parametrize("text", ["новый сорт", "καλημέρα κόσμε", "tiếng việt", "שלום עולם", "مرحبا بكم", "বাংলা ভাষা"])
def test_real_words_keep_their_spelling(text):
    assert [usual_spelling([word]) for word in keywords(text)] == text.split()
    assert len(set(hashes(text))) == 2


@pytest.mark.parametrize(
    ("spellings", "shown"),
    [
        (["сlаim", "clаіm"], "claim"),
        (["c0ins", "co1ns", "coin5"], "coins"),
        (["cöins", "coïns", "çoins"], "coins"),
        (["зaрaботок", "заработок", "заработок"], "заработок"),
        (["việt", "việt", "viet"], "việt"),
        (["mp3"], "mp3"),
    ],
)
def test_a_keyword_is_shown_without_its_disguise(spellings, shown):
    assert usual_spelling(spellings) == shown


def test_a_text_is_the_same_wherever_it_is_broken_or_stretched():
    texts = ["claim free coins", "cl aim fr-ee co.ins", "CLAIM freeeee сoins!", "claim free corn", "?"]
    first, *same, other, empty = Table.of(said(texts)).text.tolist()
    assert same == [first, first]
    assert other not in (first, 0)
    assert empty == 0


def test_only_a_text_that_is_mostly_symbols_is_art():
    assert keywords("⣿⣿⡿⠛⠛⢿⣿⣿⣿⣿⣿⣿⣷\u2800⣧⣤ ok") == ["ok", "⣿⣿⡿⠛⠛⢿⣿⣿⣿⣿⣿⣿", "⣷", "⣧⣤"]
    assert keywords("><(((°> ><(((°>") == ["><(((°>"] * 2
    assert keywords(":-) ...") == []
    assert keywords("if (done) { stop(); } else { wait(); };") == ["if", "done", "stop", "else", "wait"]


def test_links_and_hosts_are_known_by_their_hash():
    found = hashes("https://chat.example/%63lub chat.example/club shop.example v2.10 shop")
    assert found[0] == found[1]
    assert [bool(word & ADDRESS) for word in found] == [True, True, True, False, False]
