"""The rules for keywords in plain Python, which the native scanner must match.

The patterns here read a text's shape, which has the kind of each character in its place.
"""

import re
import string
from collections.abc import Iterator
from itertools import groupby, islice

import xxhash

from shoal.records.record import stable_hash
from tests.native.plain_characters import (
    ALPHABET,
    IDEOGRAPH,
    JOINER,
    KATAKANA,
    KINDS,
    LETTER,
    MARK,
    PICTURE,
    REGION,
    SKELETONS,
    SPELLINGS,
    STOP,
    SYLLABLE,
    SYMBOL,
    TAG,
    TAG_END,
    TONE,
)

MOST_KEYWORDS = 256
"""Of one text. That is three times what a line of IRC holds; the rest of a paste adds weight and no evidence."""
LONGEST_KEYWORD = 256
PIECE = 12
"""Art and spaced-out sentences have no words, so they are cut into pieces this long. Most words fit in one."""
LEAST_ART = 12
"""A text is art if it has this many symbols, and twice as many as it has characters in keywords."""
ADDRESS = 1 << 32
"""The bit of a keyword's hash that says that it has the form of a link or a host's name."""

_LATIN = f"a-zA-Z{ALPHABET}"
_SPACED = f"{_LATIN}0-9{LETTER}"
_UNSPACED = f"{IDEOGRAPH}{KATAKANA}{SYLLABLE}"
_EMOJI = f"{PICTURE}{TONE}?"
_TAGS = "b|i|u|s|em|strong|del|ins|mark|small|big|sub|sup|span|font|code|color|size|spoiler"

_UNSEEN = re.compile(
    rf"""
      (?P<emoji> {PICTURE}{TAG}{{4,6}}{TAG_END} | {_EMOJI} (?:{JOINER}{_EMOJI})++ )  # kept whole
    | [{JOINER}{TAG}{TAG_END}]
    | \x03 (?:[0-9]{{1,2}} (?:,[0-9]{{1,2}})?)?  # IRC colours
    | \x04 (?:[0-9a-fA-F]{{6}} (?:,[0-9a-fA-F]{{6}})?)?
    | ^\x01ACTION | \x01
    | \x1b (?:\[ [0-9;]{{0,32}} m)?  # terminal colours
    | < /? (?i:{_TAGS}) (?:\ [^<>]{{0,64}})? > | \[ /? (?i:{_TAGS}) (?:=[^\[\]]{{0,64}})? \]  # HTML and BBCode
    | (?<![{LETTER}{_UNSPACED}{MARK}]) {MARK}++  # another script's marks, stacked on this one
    | (?<={MARK}{{4}}) {MARK}++  # more than any script needs
    """,
    re.VERBOSE | re.ASCII,
)
_TOKEN = re.compile(
    rf"""
      (?P<link> (?: (?i:https?|ftp|ircs?):// | (?i:www)\.
                  | (?:[{_LATIN}0-9\-]{{1,63}}+\.){{1,5}} [{_LATIN}]{{2,24}}+ (?= / | \?\w{{1,64}}= ) )
                # A script without spaces is part of a link where it starts a segment or a value.
                (?: [^\ <>"|{PICTURE}{STOP}{_UNSPACED}]++ | (?<=[/=_\-]) [{_UNSPACED}{MARK}]++ )*+ )
    | (?P<spaced> [{_LATIN}] (?P<gap>[\ .,_/+\-{SYMBOL}]) [{_LATIN}] (?:(?P=gap)[{_LATIN}])+ (?![.']?[{_SPACED}]) )
    | (?P<word> (?= [{_LATIN}0-9]++ (?:\.[{_LATIN}0-9]++)*+ - )  # a host's name with a hyphen
                (?:[{_LATIN}0-9\-]{{1,63}}+\.){{1,5}} [{_LATIN}]{{2,24}}+ (?!\.?[{_SPACED}{MARK}])
              | \#?[{_SPACED}][{_SPACED}{MARK}]*+
                (?: (?: (?:[*~`]|__|\|\|){{1,8}}+ | [.'_@$] ) [{_SPACED}][{_SPACED}{MARK}]*+ )*+
              | \#[{_UNSPACED}][{_SPACED}{_UNSPACED}{MARK}_]*+
              | {KATAKANA}[{KATAKANA}{MARK}]*+ )
    | (?P<ideographs> {IDEOGRAPH}[{IDEOGRAPH}{MARK}]*+ )
    | (?P<syllables> {SYLLABLE}[{SYLLABLE}{MARK}]*+ )
    | (?P<emoji> {PICTURE}{TAG}++{TAG_END} | {REGION}{{2}} | {_EMOJI} (?:{JOINER}{_EMOJI})*+ )
    """,
    re.VERBOSE | re.ASCII,
)
_CHARACTER = re.compile(f".(?:{MARK})*")
_EMPHASIS = re.compile(r"[*~`]|__|\|\|")
_ESCAPE = re.compile("%([2-7][0-9a-fA-F])")
_ADDRESS = re.compile(r"\.[^0-9.]{2}")
_LOWER = str.maketrans(string.ascii_uppercase, string.ascii_lowercase)
_UNRESERVED = frozenset(string.ascii_letters + string.digits + "-._~")

# Anyone can invent a tracking parameter, so a link keeps only those that are known to choose the page.
_PAGE_PARAMETERS = frozenset({"v", "id", "p", "q", "title", "topic", "article", "item", "story_fbid"})


def keywords(text: str) -> list[str]:
    """As spelt, in text order and with repeats; then any art. No keyword holds a space."""
    return [word[:LONGEST_KEYWORD] for word in islice(_scanned(*_seen(text)), MOST_KEYWORDS)]


def keyword_hash(keyword: str) -> int:
    """Keywords are the same if their hashes are, which is when they look alike."""
    return stable_hash(keyword.translate(SKELETONS)) & ~ADDRESS | ADDRESS * bool(_ADDRESS.search(keyword))


def text_hash(text: str) -> int:
    letters = "".join(keywords(text)).translate(SKELETONS).encode().translate(None, b" .'_#")
    return xxhash.xxh3_64_intdigest(bytes(letter for letter, _ in groupby(letters))) if keywords(text) else 0


def _seen(text: str) -> tuple[str, str]:
    """The text as spelt, less colours, tags and stacked marks; and its shape."""
    text = text.translate(SPELLINGS)
    shape = text.translate(KINDS)
    cuts = [0, *(edge for match in _UNSEEN.finditer(shape) if not match.lastgroup for edge in match.span()), len(text)]
    if len(cuts) > 2:
        text = "".join(text[first:end] for first, end in zip(cuts[::2], cuts[1::2], strict=True))
        shape = text.translate(KINDS)
    return text, shape


def _scanned(text: str, shape: str) -> Iterator[str]:
    between, done, in_keywords = [], 0, 0
    for match in _TOKEN.finditer(shape):
        token = text[match.start() : match.end()]
        between.append(text[done : match.start()])
        done, in_keywords = match.end(), in_keywords + len(token)
        if match.lastgroup == "word":
            yield _EMPHASIS.sub("", token).translate(_LOWER)
        elif match.lastgroup == "link":
            yield from filter(None, [_link(token)])
        elif match.lastgroup == "spaced":
            yield from _pieces(token[::2].translate(_LOWER))
        elif match.lastgroup == "emoji":
            yield token
        else:
            characters = [token[each.start() : each.end()] for each in _CHARACTER.finditer(match[0])]
            yield from _overlapping(characters, 2 if match.lastgroup == "ideographs" else 3)
    strokes = " ".join([*between, text[done:]]).split(" ")
    if sum(map(len, strokes)) >= max(LEAST_ART, 2 * in_keywords):
        for stroke in strokes:
            yield from _pieces(stroke)


def _pieces(run: str) -> list[str]:
    return [run[first : first + PIECE] for first in range(0, len(run), PIECE)]


def _overlapping(characters: list[str], length: int) -> Iterator[str]:
    """Without spaces or a dictionary, a phrase is known by its short runs, which are the same in any sentence."""
    return ("".join(characters[first : first + length]) for first in range(max(1, len(characters) - length + 1)))


def _link(link: str) -> str:
    """Host, path and the parameters that choose the page. A path keeps its case, as shortened links need."""
    link = _ESCAPE.sub(lambda match: plain if (plain := chr(int(match[1], 16))) in _UNRESERVED else match[0], link)
    address, _, query = link.partition("#")[0].rstrip(".,;:!?')]}*~`").partition("?")
    host, _, path = address.split("://", 1)[-1].partition("/")
    page = f"{host.translate(_LOWER).removeprefix('www.')}/{path}".rstrip("/")
    kept = sorted(pair for pair in re.split("&(?:amp;)?", query) if pair.partition("=")[0] in _PAGE_PARAMETERS)
    return f"{page}?{'&'.join(kept)}" if kept else page
