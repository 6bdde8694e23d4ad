"""Texts made of all that the rules for keywords mention, and a check of a table against the plain rules."""

import numpy as np

from shoal.records.keywords import keyword_hash, keywords
from shoal.records.record import Message, decode, stable_hash
from shoal.records.table import UNREAD, Table
from tests.native import plain_keywords as plain

WORDS = "a b Z é п ab Hello l33t 7 42 ß İ ǅ ﷺ 𝐀 한 क ि ् \u0301 \u200b".split()  # noqa: SIM905
PUNCTUATION = [*" " * 6, *".,'_@$#*~`|/+-!?\\\"\n\t\x00", "__", "||", "****", "█", "░░░░░", "。", "\u00a0"]
LINKS = """http:// HTTPS:// ftp:// ircs:// :// www. WWW. a. b-c. Ex.com/ x.io .org / ? ?v= &id= &q &p=2 &title=B &utm=
& = # %41 %2e %2F %7E %7f %4 % ) ... 日本 /ก #/ #! ,@ %E5%8C%97 %d0%9F %C3 %80 %E3%80%82 %EF%B7%BA %C0%AF
""".split()  # noqa: SIM905
UNSEEN = [
    *"\x01\x02\x03\x04\x1b<>[]/,;m=1 ",
    *["\x01ACTION", "04", "ff00AA", "\x1b[", "<b", "</S", "[u", "[/color", "span", "strong"],
]
SCRIPTS = [*"日本語のカターｶﾞก้ำា#_ a", "ि" * 3]
EMOJI = [*"😀👩❤\ufe0f\u200d\u200d🏽🇩🇪🏴 \U000e0067\U000e007f", "\U000e0062" * 4, "🏴" + "\U000e0062" * 5]
SPACED_OUT = ["a ", "B ", "a.", "é.", "a_", "x★", "c", "'", "1", " "]
HOSTS = [*"--...a1_* é한ि", "io", "Com"]
SITES = [
    *" .。，（）()[]_,;:@\\/=?-*~'ß한日é\u0301😀1",
    *[
        "https://",
        "http:\\",
        "a.io",
        "https://a.io/",
        "www.",
        "xn--",
        "xn--p1ai",
        ":443",
        ":081",
        "0x7f",
        "[::1]",
        "/..",
    ],
]
MASKS = [
    *"a *_|<>[])é日\n",
    "](https://a.io)",
    "](<http://b.io/x>)",
    "<https://a.io|",
    "[m]",
    "[.]",
    "%2E",
    "@",
    ":0000443",
]
KINDS = [MASKS, WORDS, PUNCTUATION, LINKS, HOSTS, SITES, UNSEEN, SCRIPTS, EMOJI, SPACED_OUT]
LIMITS = (5, 8, 12, 24, 32, 63, 64, 256)


def some_chat(rng):
    pieces = [piece for kind in rng.sample(KINDS, rng.choice((1, 1, 2, 3))) for piece in kind]
    chosen = rng.choices(pieces, k=rng.randrange(rng.choice((6, 16, 60))))
    return "".join(
        piece * (rng.choice(LIMITS) + rng.randrange(-2, 2) if rng.random() < 0.02 else 1) for piece in chosen
    )


def check_table(records):
    table = Table.of_blob(b"".join(records))
    messages = [record for record in map(decode, records) if isinstance(record, Message)]
    assert [table.message(row) for row in range(len(table))] == messages
    assert table.names == list(dict.fromkeys(message.user for message in messages))
    for row, (message, words) in enumerate(zip(messages, np.split(table.words, table.word_starts[1:]), strict=False)):
        spelt = plain.keywords(message.text)
        hashes = list(map(plain.keyword_hash, spelt))
        assert keywords(message.text) == spelt, ascii(message.text)
        assert list(map(keyword_hash, spelt)) == hashes, ascii(message.text)
        assert (table.names[table.user[row]], table.ts[row]) == (message.user, message.ts)
        assert (table.id[row], table.room[row]) == (stable_hash(message.id), stable_hash(message.room))
        if table.text[row] != UNREAD:
            assert (words.tolist(), table.text[row]) == (hashes, plain.text_hash(message.text)), ascii(message.text)
