"""The table of characters in plain Python, for plain_keywords.py.

A character has a kind; a spelling, which takes away case, style and what cannot be seen; and, if it spells itself,
a skeleton, which is the same for all that look alike. All three are tables for `str.translate`.
"""

import sys
from importlib.resources import files
from itertools import pairwise

ALPHABET, LETTER, MARK, IDEOGRAPH, KATAKANA, SYLLABLE = "\x80\x81\x82\x83\x84\x86"
PICTURE, TONE, REGION, JOINER, TAG, TAG_END, STOP, SYMBOL = "\x87\x88\x89\x8a\x8b\x8c\x8d\x8e"
WIDE_DOT = "\x8f"  # the ideographic full stop
_KINDS = {
    "alphabet": ALPHABET,  # Latin beyond ASCII, and the alphabets that pass for it
    "letter": LETTER,  # any other letter or digit of a script with spaces
    "mark": MARK,  # one that belongs to a script; accents that fit any letter are unseen
    "ideograph": IDEOGRAPH,
    "katakana": KATAKANA,
    "syllable": SYLLABLE,  # Thai, Lao, Khmer, Burmese
    "picture": PICTURE,
    "tone": TONE,
    "region": REGION,
    "joiner": JOINER,
    "tag": TAG,
    "tag_end": TAG_END,
    "stop": STOP,  # punctuation that ends a link
}


def _read() -> tuple[str, dict[int, str], dict[int, str]]:
    lines = files("shoal.records").joinpath("characters.txt").read_text("ascii").splitlines()
    rows = [line.split(";") for line in lines if not line.startswith("#")]
    spans = pairwise([*(int(row[0], 16) for row in rows), sys.maxunicode + 1])
    kinds: list[str] = []
    spellings: dict[int, str] = {}
    skeletons: dict[int, str] = {}
    for (first, end), (_, kind, spelling, skeleton) in zip(spans, rows, strict=True):
        kinds.append(_KINDS.get(kind, SYMBOL) * (end - first))
        if spelling or kind == "unseen":
            spellings.update(dict.fromkeys(range(first, end), _text(spelling)))
        if skeleton:
            skeletons.update(dict.fromkeys(range(first, end), _text(skeleton)))
    every = "".join(kinds)
    return "".join(map(chr, range(128))) + every[128:0x3002] + WIDE_DOT + every[0x3003:], spellings, skeletons


def _text(points: str) -> str:
    return "".join([chr(int(point, 16)) for point in points.split()])


KINDS, SPELLINGS, SKELETONS = _read()
"""An ASCII character is its own kind, and keeps its case until the scanner knows that it is not in a link's path."""
