"""The targets of masked links, which some programs keep beside a text that shows only their labels."""

from collections.abc import Iterable, Iterator
from html.parser import HTMLParser
from typing import Any

from shoal.records.readers.joining import joined
from shoal.records.readers.layout import at

_PIECES = ("entities", "caption_entities", "text_entities")  # Telegram's, beside the text's own
_TARGETS = ("href", "url", "navigationEndpoint.urlEndpoint.url")
_MATRIX_MENTION = ("https://matrix.to/#/@", "https://matrix.to/#/%40")
_AROUND_A_LINK = "()<>[].,;:!?\"'"


def with_targets(text: str, row: dict[str, Any], places: Iterable[str]) -> str:
    """The text from these places of the row, and then each target that it does not show."""
    if not (targets := dict.fromkeys(_targets(row, places))):
        return text
    shown = {form for word in text.replace("](", " ").split() for form in (word, word.strip(_AROUND_A_LINK))}
    return joined([text, *(each for each in targets if each not in shown)])


def _targets(row: dict[str, Any], places: Iterable[str]) -> Iterator[str]:
    for pieces in (*(at(row, place.partition(".*.text")[0]) for place in places), *map(row.get, _PIECES)):
        if type(pieces) is list:
            found = (at(piece, name) for piece in pieces if type(piece) is dict for name in _TARGETS)
            yield from (each for each in found if type(each) is str)
    if type(content := row.get("content")) is dict:
        for version in content, content.get("m.new_content"):
            if type(html := at(version, "formatted_body")) is str:
                yield from _MatrixLinks(html).targets


class _MatrixLinks(HTMLParser):
    """Leaves out mentions, and the quotation that a reply begins with."""

    def __init__(self, html: str) -> None:
        super().__init__()
        self.targets = list[str]()
        own = html.split("</mx-reply>", 1)[-1] if html.startswith("<mx-reply>") else html
        self.feed(own.replace("<![", "<!"))  # a browser takes both for comments, but the parser raises at the first

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        if tag == "a":
            self.targets += (to for name, to in attrs if name == "href" and to and not to.startswith(_MATRIX_MENTION))
