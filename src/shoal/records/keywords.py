"""A text's keywords: words, hashtags, links and emoji, spelled one way however they were typed."""

import functools
import unicodedata
from collections.abc import Iterator

import regex

from shoal.records.record import fold

_PICTURE = r"\p{Extended_Pictographic}\p{Emoji_Modifier}?"
_REGION_FLAG = r"\U0001F3F4[\U000E0061-\U000E007A]{4,6}\U000E007F"
_UNSPACED = r"\p{scx=Han}\p{scx=Hiragana}\p{scx=Katakana}\p{Line_Break=Complex_Context}"
_LETTER = rf"[[\p{{L}}\p{{N}}_]--[[{_UNSPACED}]--[\p{{Latin}}\u02bc]]]"
_WORD = rf"{_LETTER}[{_LETTER}\p{{M}}]*+"
_IN_LINK = rf'[^\s<>"\p{{Extended_Pictographic}}\u3000-\u303f\u2018-\u201f{_UNSPACED}]'
# A script without spaces is part of a link where it starts a segment or a value. Elsewhere the sentence goes on.
_LINK_TAIL = rf"(?:{_IN_LINK}++|(?<=[/=_\-])[\p{{L}}\p{{M}}]++)*+"

_UNSEEN = regex.compile(
    rf"""
      ({_REGION_FLAG} | (?<={_PICTURE}\ufe0f?) \u200d (?=\p{{Extended_Pictographic}}))  # part of an emoji: kept
    | \x03 (?:[0-9]{{1,2}} (?:,[0-9]{{1,2}})?)?  # IRC colours
    | \x04 (?:[0-9a-fA-F]{{6}} (?:,[0-9a-fA-F]{{6}})?)?
    | ^\x01ACTION
    | \x1b\[ [0-9;]{{0,32}} m  # terminal colours
    | [[\p{{Default_Ignorable_Code_Point}}\p{{Cf}}\p{{Cc}}]--[\t\n\v\f\r\x85]]
    """,
    regex.V1 | regex.VERBOSE,
)
_TOKEN = regex.compile(
    rf"""
      (?P<link> (?: (?i:https?|ftp|ircs?):// | (?i:www)\. | (?:[a-zA-Z0-9\-]{{1,63}}+\.){{1,5}} [a-zA-Z]{{2,24}}+
                    (?= / | \?\w{{1,64}}= ) ) {_LINK_TAIL} )
    | (?P<word> \#?{_WORD} (?:[.']{_WORD})*+ | \#[\p{{L}}\p{{N}}][\p{{L}}\p{{M}}\p{{N}}_]*+
              | \p{{Katakana}}[\p{{Katakana}}\u30fc]*+ )
    | (?P<ideographs> [\p{{Han}}\p{{Hiragana}}]++ )
    | (?P<syllables> \p{{Line_Break=Complex_Context}}++ )
    | (?P<emoji> {_REGION_FLAG} | \p{{Regional_Indicator}}{{2}} | {_PICTURE} (?:\u200d{_PICTURE})*+ )
    """,
    regex.V1 | regex.VERBOSE,
)
_CHARACTER = regex.compile(r"\X")

# Anyone can invent a tracking parameter, so a link keeps only those that are known to choose the page.
_PAGE_PARAMETERS = frozenset({"v", "id", "p", "q", "title", "topic", "article", "item", "story_fbid"})
_LONGEST_REMEMBERED = 64


def keywords(text: str) -> list[str]:
    """In text order, with repeats. No keyword holds a space."""
    if not (text.isascii() and text.isprintable()):
        text = unicodedata.normalize("NFKC", _UNSEEN.sub(r"\1", text))
        text = text.replace("\u2019", "'").replace("\u0e4d\u0e32", "\u0e33")  # NFKC takes that Thai vowel apart
    found: list[str] = []
    for piece in text.split():
        if piece.isascii() and piece.isalnum():
            found.append(piece.lower())
        else:
            found += _remembered_tokens(piece) if len(piece) <= _LONGEST_REMEMBERED else _tokens(piece)
    return found


@functools.lru_cache(maxsize=1 << 15)
def _remembered_tokens(piece: str) -> tuple[str, ...]:
    return tuple(_tokens(piece))


def _tokens(piece: str) -> Iterator[str]:
    for match in _TOKEN.finditer(piece):
        if match.lastgroup == "link":
            yield from filter(None, [_link(match[0])])
        elif match.lastgroup == "ideographs":
            yield from _overlapping(list(match[0]), 2)
        elif match.lastgroup == "syllables":
            yield from _overlapping(_CHARACTER.findall(match[0]), 3)
        else:
            yield fold(match[0])


def _overlapping(characters: list[str], length: int) -> list[str]:
    """Without spaces or a dictionary, a phrase is known by its short runs, which are the same in any sentence."""
    return ["".join(characters[first : first + length]) for first in range(max(1, len(characters) - length + 1))]


def _link(link: str) -> str:
    """Host, path and the parameters that choose the page. A path keeps its case, as shortened links need."""
    address, _, query = link.partition("#")[0].rstrip(".,;:!?')]}*").partition("?")
    host, _, path = address.split("://", 1)[-1].partition("/")
    page = f"{fold(host).removeprefix('www.')}/{path}".rstrip("/")
    kept = sorted(pair for pair in query.split("&") if pair.partition("=")[0] in _PAGE_PARAMETERS)
    return f"{page}?{'&'.join(kept)}" if kept else page
