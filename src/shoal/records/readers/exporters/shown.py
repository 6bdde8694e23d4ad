"""A message as people saw it: its speaker, its facts, and its text with the words and links that stood beside it."""

import re
from collections.abc import Iterable, Set
from html.parser import HTMLParser

from shoal.records.readers.joining import joined
from shoal.records.readers.values import Object, strings_at

PREVIEW = "FILES: left out the words of COUNT, since the platform wrote them", "link preview"
QUOTATION = "FILES: left out COUNT of other messages, which count under their own speakers", "quotation"

_TOKEN = re.compile(r"[^\s<>|]+")
_PARTING = re.compile(r"\]\(|&[lg]t;")
_AROUND_A_TOKEN = "()[].,;:!?\"'*_~`"
_MAY_BE_A_LINK = re.compile(r"\w\.\w|[^\W\d]:/*\w")
_WORD = re.compile(r"[^\W_]+")
_MENTIONS = ("https://matrix.to/#/@", "https://matrix.to/#/%40")
_INLINE_TAGS = frozenset(
    ("a", "b", "code", "del", "em", "font", "i", "s", "span", "strike", "strong", "sub", "sup", "u")
)


class Shown:
    """Starts as the row's own text. `remarks` say what the user must be told, each with the noun that it counts."""

    def __init__(self, text: str) -> None:
        self.text = text
        self.speaker: tuple[object, object] | None = None  # the user and the nick, if the usual field is not them
        self.tags, self.via = list[str](), ""
        self.created: object = None
        self.remarks = list[tuple[str, str]]()
        self._beside = list[str]()

    def add(self, row: Object, patterns: str) -> None:
        """The strings that these patterns lead to, as in `strings_at`."""
        self._beside += strings_at(row, patterns)

    def add_html(self, html: str, previews: Set[str] = frozenset()) -> None:
        """A `div` with one of the classes in `previews` is the platform's."""
        page = _Page(html, previews)
        self._beside += ["".join(page.words).strip(), *page.targets]
        self.remarks += [PREVIEW] * page.previews

    def whole_text(self) -> str:
        """The text, and then each piece beside it that has a word or a link which those before it lack."""
        return joined([self.text, *new_to(self.text, self._beside)]) if self._beside else self.text


def new_to(text: str, pieces: Iterable[str]) -> list[str]:
    """Those of the pieces that add to the text. Most exports repeat a text in other forms."""
    tokens, words, new = set[str](), set[str](), list[str]()
    unlearnt = [text]
    for piece in (piece for piece in pieces if piece != text):
        for each in unlearnt:
            tokens.update(form for token in _tokens(each) for form in (token, token.strip(_AROUND_A_TOKEN)))
            words.update(_WORD.findall(each.casefold()))
        links = (token for token in _tokens(piece) if token not in tokens and _MAY_BE_A_LINK.search(token))
        has_more = any(link.strip(_AROUND_A_TOKEN) not in tokens for link in links)
        unlearnt = [piece] if has_more or not words.issuperset(_WORD.findall(piece.casefold())) else []
        new += unlearnt
    return new


def _tokens(text: str) -> list[str]:
    return _TOKEN.findall(_PARTING.sub(" ", text).replace("&amp;", "&"))


class _Page(HTMLParser):
    """The words and links of a message in HTML, without Matrix's mentions and the previews of links."""

    def __init__(self, html: str, previews: Set[str]) -> None:
        super().__init__()
        self.words, self.targets, self._is_in_mention = list[str](), list[str](), False
        self.previews, self._preview_classes, self._depth_in_preview = 0, previews, 0
        self.feed(html.replace("<![", "<!"))  # a browser takes both for comments, but the parser raises at the first
        self.close()

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        self._part(tag)
        named = dict(reversed(attrs))
        if tag == "div" and (self._depth_in_preview or named.get("class") in self._preview_classes):
            self.previews += not self._depth_in_preview
            self._depth_in_preview += 1
        elif tag == "a" and not self._depth_in_preview and (target := named.get("href")):
            self._is_in_mention = target.startswith(_MENTIONS)
            if not self._is_in_mention and not re.match("#|/(?!/)", target):  # those stay within the program
                self.targets.append(target)

    def handle_endtag(self, tag: str) -> None:
        self._depth_in_preview -= tag == "div" and self._depth_in_preview > 0
        self._part(tag)

    def _part(self, tag: str) -> None:
        self._is_in_mention &= tag != "a"
        if tag not in _INLINE_TAGS:
            self.words.append(" ")

    def handle_data(self, data: str) -> None:
        if not (self._is_in_mention or self._depth_in_preview):
            self.words.append(data)
