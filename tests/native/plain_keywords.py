"""The rules for keywords in plain Python, which the native scanner must match.

The patterns here read a text's shape, which has the kind of each character in its place.
"""

import re
from collections.abc import Iterator
from itertools import groupby, islice

import xxhash

from shoal.records.link_readings import unmasked
from shoal.records.record import stable_hash
from tests.native.plain_characters import (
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
    SYLLABLE,
    SYMBOL,
    TAG,
    TAG_END,
    TONE,
)
from tests.native.plain_links import BARE_HOST, LATIN, LINK_START, LOWER, SCHEME, SPACED, UNSPACED, SeenText

MOST_KEYWORDS = 256
"""Of one text. That is three times what a line of IRC holds; the rest of a paste adds weight and no evidence."""
LONGEST_KEYWORD = 256
PIECE = 12
"""Art and spaced-out sentences have no words, so they are cut into pieces this long. Most words fit in one."""
LEAST_ART = 12
"""A text is art if it has this many symbols, and twice as many as it has characters in keywords."""
ADDRESS = 1 << 32
"""The bit of a keyword's hash that says that it has the form of a link or a host's name."""

_PART = f"(?=[{SPACED}])(?>(?:(?!{SCHEME})[{SPACED}{MARK}])+)"
_EMOJI = f"{PICTURE}{TONE}?"
_TAGS = "b|i|u|s|em|strong|del|ins|mark|small|big|sub|sup|span|font|code|color|size|spoiler"

_UNSEEN = re.compile(
    rf"""
      (?P<emoji> {PICTURE}{TAG}{{4,6}}{TAG_END} | {_EMOJI} (?>(?:{JOINER}{_EMOJI})+) )  # kept whole
    | [{JOINER}{TAG}{TAG_END}]
    | \x03 (?:[0-9]{{1,2}} (?:,[0-9]{{1,2}})?)?  # IRC colours
    | \x04 (?:[0-9a-fA-F]{{6}} (?:,[0-9a-fA-F]{{6}})?)?
    | ^\x01ACTION | \x01
    | \x1b (?:\[ [0-9;]{{0,32}} m)?  # terminal colours
    | < /? (?i:{_TAGS}) (?:\ (?:(?!@|:[/\\])[^<>]){{0,64}})? >  # HTML
    | \[ /? (?i:{_TAGS}) (?:=(?:(?!@|:[/\\])[^\[\]]){{0,64}})? \]  # BBCode
    | (?<![{LETTER}{UNSPACED}{MARK}]) {MARK}++  # another script's marks, stacked on this one
    | (?<={MARK}{{4}}) {MARK}++  # more than any script needs
    """,
    re.VERBOSE | re.ASCII,
)
_TOKEN = re.compile(
    rf"""
      (?P<link> {LINK_START} )  # plain_links.py finds its end
    | (?P<spaced> [{LATIN}] (?P<gap>[\ .,_/+\-{SYMBOL}]) [{LATIN}] (?:(?P=gap)[{LATIN}])+ (?![.']?[{SPACED}]) )
    | (?P<before_host> {LETTER}[{LETTER}{MARK}]*+ (?={BARE_HOST}) )
    | (?P<word> \#?{_PART} (?>(?: (?: (?>(?:[*~`]|__|\|\|){{1,8}}) | [.'_@$] ) {_PART} )*)
              | \#[{UNSPACED}][{SPACED}{UNSPACED}{MARK}_]*+
              | {KATAKANA}[{KATAKANA}{MARK}]*+ )
    | (?P<ideographs> {IDEOGRAPH}[{IDEOGRAPH}{MARK}]*+ )
    | (?P<syllables> {SYLLABLE}[{SYLLABLE}{MARK}]*+ )
    | (?P<emoji> {PICTURE}{TAG}++{TAG_END} | {REGION}{{2}} | {_EMOJI} (?>(?:{JOINER}{_EMOJI})*) )
    """,
    re.VERBOSE | re.ASCII,
)
_CHARACTER = re.compile(f".(?:{MARK})*")
_EMPHASIS = re.compile(r"[*~`]|__|\|\|")
_MASK_IN_A_WORD = rf"[{SPACED}{MARK}][*_~|`]*[\[<]|[)>][*_~|`]*[{SPACED}]"
_ADDRESS = re.compile(r"\.[^0-9.]{2}")


def keywords(text: str) -> list[str]:
    """As spelt, in text order and with repeats; then any art. No keyword holds a space."""
    seen = _seen(text)
    if all(re.search(each, seen.shape) for each in (r":[/\\]", r"\]\(|<.*\|", _MASK_IN_A_WORD)):
        seen = _seen(unmasked(text))
    return [word[:LONGEST_KEYWORD] for word in islice(_scanned(seen), MOST_KEYWORDS)]


def keyword_hash(keyword: str) -> int:
    """Keywords are the same if their hashes are, which is when they look alike."""
    return stable_hash(_skeleton(keyword)) & ~ADDRESS | ADDRESS * bool(_ADDRESS.search(keyword))


def text_hash(text: str) -> int:
    letters = _skeleton("".join(keywords(text))).encode().translate(None, b" .'_#")
    return xxhash.xxh3_64_intdigest(bytes(letter for letter, _ in groupby(letters))) if keywords(text) else 0


def _skeleton(word: str) -> str:
    """A host's name may have characters that do not spell themselves."""
    return "".join(each if each.isascii() else each.translate(SPELLINGS) for each in word).translate(SKELETONS)


def _seen(text: str) -> SeenText:
    """The text as spelt, less colours, tags and stacked marks."""
    spellings, typed, last = [each.translate(SPELLINGS) for each in text], list(text), 0
    for place in range(1, len(text)):
        if spellings[place] or text[place].isascii():
            last = place
        else:
            typed[last] += text[place]
    spelt, origins = "".join(spellings), [place for place, spelling in enumerate(spellings) for _ in spelling]
    unseen = (range(*match.span()) for match in _UNSEEN.finditer(spelt.translate(KINDS)) if not match.lastgroup)
    seen = sorted(set(range(len(spelt))).difference(*unseen))
    spelt = "".join(spelt[each] for each in seen)
    return SeenText(spelt, spelt.translate(KINDS), [origins[each] for each in seen], typed)


def _scanned(seen: SeenText) -> Iterator[str]:
    text, between, done, in_keywords = seen.spelt, [], 0, 0
    while match := _TOKEN.search(seen.shape, done):
        start, token = match.start(), text[match.start() : match.end()]
        between.append(text[done:start])
        done, host_end = match.end(), match.lastgroup == "word" and seen.after(BARE_HOST, start)
        if host_end and (host_end >= done or seen.after(f"'|[*~`_|]*{LETTER}", host_end)):
            yield seen.host(start, done := host_end)
        elif match.lastgroup in ("word", "before_host"):
            yield _EMPHASIS.sub("", token).translate(LOWER)
        elif match.lastgroup == "link":
            links, done = seen.link_at(start)
            yield from filter(None, links)
        elif match.lastgroup == "spaced":
            yield from _pieces(token[::2].translate(LOWER))
        elif match.lastgroup == "emoji":
            yield token
        else:
            characters = [token[each.start() : each.end()] for each in _CHARACTER.finditer(match[0])]
            yield from _overlapping(characters, 2 if match.lastgroup == "ideographs" else 3)
        in_keywords += done - start
    strokes = " ".join([*between, text[done:]]).split(" ")
    if sum(map(len, strokes)) >= max(LEAST_ART, 2 * in_keywords):
        for stroke in strokes:
            yield from _pieces(stroke)


def _pieces(run: str) -> list[str]:
    return [run[first : first + PIECE] for first in range(0, len(run), PIECE)]


def _overlapping(characters: list[str], length: int) -> Iterator[str]:
    """Without spaces or a dictionary, a phrase is known by its short runs, which are the same in any sentence."""
    return ("".join(characters[first : first + length]) for first in range(max(1, len(characters) - length + 1)))
