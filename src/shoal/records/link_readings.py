"""The other ways in which the links of a text can be read.

The analysis takes one reading of a text, so that a link is one piece of evidence. But clients differ on where a link
starts and ends, people mend a defanged one, and a redirector opens the address that it holds. Searches and watches find
every reading, and a benign rule must cover them all.

The scanner asks about a text only if `may_have_other_readings` in native/readings.h says so. Keep that in step.
"""

import re
import unicodedata
from collections.abc import Iterable, Iterator
from functools import lru_cache
from itertools import filterfalse, islice
from urllib.parse import quote, unquote

from shoal.native import keywords as scanner
from shoal.records.hosts import host_and_path, host_in

MOST_READINGS = 256  # of each kind in one text, which has as many keywords
LONGEST_LINK = 2048  # characters that are read from a place where one may start
MOST_NESTED = 4  # redirectors inside each other

_SCHEME = r"(?i:https?|ftp|ircs?):"
_MARKDOWN = rf"\[(?P<label>[^\[\]]*+)\]\((?P<target>\s*+<?{_SCHEME}(?>(?:[^()]|\([^()]*+\))*))\)"
_SLACK = rf"<(?P<target>{_SCHEME}[^\s<>|]*+)\|(?P<label>[^<>]*+)>"
_HTML = r"(?is)(?P<target><a\s[^<>]*+>)(?P<label>(?>(?:(?!</?a\b).)*))</a>"
_BBCODE = r"(?is)(?P<target>\[url=[^\[\]]*+\])(?P<label>(?>(?:(?!\[/?url\b).)*))\[/url\]"
_CHAT_MASKS, _MARKUP_MASKS = (tuple(map(re.compile, it)) for it in ((_MARKDOWN, _SLACK), (_HTML, _BBCODE)))
_ENCLOSED = re.compile(r"""<[^<>]*+>|\]\([^()]*+\)""")
_NO_BREAKS = dict.fromkeys(b"\t\r\n")

_may_be_defanged = re.compile(r"[\[({] ?[.。．｡:/dDtT]|[xX][pP]").search
_DEFANGED_DOT = re.compile(r"(?<=\S) ?[\[({] ?(?:[.。．｡]|(?i:dot)) ?[\])}] ?(?=\S)")
_DEFANGED_MARK = re.compile(r"(?<=\S)\[(:|://|/)\](?=\S)")
_DEFANGED_SCHEME = re.compile(r"(?i)\b(?:h(?:xx|\[tt\])p|(f)xp)(?=s?:)")

_DOTS_AND_COLON, _SPACES = frozenset(".。．｡:"), dict.fromkeys(b"\t\r\n", " ")
_STYLE = r"""\x03(?>(?:\d\d?(?:,\d\d?)?)?) | \x04(?>(?:[\da-fA-F]{6}(?:,[\da-fA-F]{6})?)?) | \x1b\[[\d;]*+m
           | [\x02\x0f\x11\x16\x1d-\x1f] | </?[a-zA-Z]++> | \[/?[a-zA-Z]++(?:=\#?\w*+)?\]"""
_STYLES = re.compile(rf"(?>(?:{_STYLE})+)", re.VERBOSE)
_ALPHABETS = "\u00c0-\u02af\u0370-\u052f\u1e00-\u1fff"  # Latin, Greek and Cyrillic, which go on in a link's keyword
_EARLY_END = re.compile(rf"(?<=[a-zA-Z0-9])(?=[{_ALPHABETS}][^/.]{{0,63}}+(?!\.[a-zA-Z]))|(?<!_)(?=_++(?![\w/-]))")
_BEFORE_HOST = re.compile(r"(?i)(?<![a-z])(?:https?|ftp):(?:[/\\]*+[^/\\?#]{0,512}@|(?![/\\]))")
_WITH_PATH = re.compile(rf"""(?:{_SCHEME}[/\\]++[^/\\?#<>"|]++|\w\.\w[\w:-]*+)(?P<rest>[/\\?#][^<>"|]*+)""")
_HELD = re.compile(  # one with no scheme is a value, or has a path of its own
    r"""(?i) (?<=[/=?\#&]) (?: (?:https?|ftp):[/\\]*+ | // ) (?=[\w\[%])
           | (?<=[=?\#]) (?=[\w-]++\.[\w-]) | (?<=/) (?=[\w-]++(?>(?:\.[\w-]++)+)/)""",
    re.VERBOSE,
)
_TRACKING = re.compile(r"(?<=[?&;])utm_\w++=[^&#:/%]*+(?![:/%])")
_FILE = re.compile(r"(?i)[^/]*\.(?:aspx?|css|gif|html?|jpe?g|js|json|mp[34]|pdf|php|png|svg|txt|webm|webp)")
_LABEL = r"[^\x00-,./:-@\[-^`{-\xbf\u2000-\u206f\u3000-\u3004\u3008-\u301f\uff00-\uff0f\uff1a-\uff20｡]"
_UNANNOUNCED = re.compile(
    rf"(?<!{_LABEL})(?<![/@\\])(?<![^.]\.)(?!(?<=%)[\da-fA-F]{{2}})"
    rf"(?={_LABEL}++(?:[.．]{_LABEL}|[。｡][a-zA-Z]))(?![a-zA-Z0-9.-]*+(?![^\x00-\x7f]))"
    r"|(?<![\w./@\\])(?=(?:\d{1,3}\.){3}\d{1,3}[/:])"
)
_may_part_links = re.compile(r"[\x00-\x08\x0e-\x1f.。．｡:/=?#&%_<\[]").findall
_SIGN_OF_A_LINK = re.compile(r"[^ .][.。:][^ .]|[\[({]")
_PATH = re.compile(r"""(?<=\w)[/?](?:(?!://)[^\s<>"|\[\]])*""")


def refanged(text: str) -> str:
    """With each link as it was before somebody made it unclickable, as in `hxxps://evil[.]example`."""
    if not _may_be_defanged(text):
        return text
    mended = _DEFANGED_MARK.sub(r"\1", _DEFANGED_DOT.sub(".", text))
    return _DEFANGED_SCHEME.sub(lambda scheme: "ftp" if scheme[1] else "http", mended)


def unmasked(text: str, masks: Iterable[re.Pattern[str]] = _CHAT_MASKS) -> str:
    """The text as it is shown, with a label in the place of each masked link, and then their targets."""
    targets = list[str]()

    def label_of(mask: re.Match[str]) -> str:
        targets.append(mask["target"])
        return mask["label"]

    for each in masks:
        text = each.sub(label_of, text)
    return " ".join([text, *targets])


def other_runs(text: str) -> str:
    """What a search finds in a text beside its own runs. Spaces part them, and two spaces part the readings."""
    return _remembered_runs(text) if len(text) <= LONGEST_LINK else _other_runs(text)


def _other_runs(text: str) -> str:
    own, wordings = scanner.runs_of_text(text), _wordings(text)
    others = [runs for runs in map(scanner.runs_of_text, wordings[1:]) if runs != own]
    links = (_links_among(wordings) | run_on_links(text) | unannounced_links(text)).difference(own, *others)
    return "  ".join([*map(" ".join, others), *sorted(links)])


_remembered_runs = lru_cache(maxsize=256)(_other_runs)  # a flood repeats its texts


def other_links(text: str) -> frozenset[str]:
    """The links that a text may lead to and that its keywords lack, but for those of the next two functions."""
    wordings = _wordings(text)
    reworded = (word for each in wordings[1:] for word in scanner.of_text(each) if host_in(word))
    return frozenset(_links_among(wordings).union(reworded).difference(scanner.of_text(text)))


def run_on_links(text: str) -> frozenset[str]:
    """The links that another script or a symbol ends inside a segment, as they are if it belongs to the address.

    Nothing tells `t.example/Rw7을`, which has a particle, from `pages.example/2024抽奖`, which is one page.
    """
    escaped = text if text.isascii() else _PATH.sub(lambda path: "".join(map(_escaped, path[0])), text)
    links = set(scanner.of_text(escaped)).difference(scanner.of_text(text)) if escaped != text else set()
    return frozenset(link for link in links if host_in(link) and host_and_path(link)[1])


def unannounced_links(text: str) -> frozenset[str]:
    """Those that the keywords have only after a scheme: with a host in numbers or another script, as `抽奖.example`."""
    places = ((piece, each.start()) for piece in _pieces(text) for each in _UNANNOUNCED.finditer(piece))
    links = {link for piece, at in islice(places, MOST_READINGS) for link in _link_at(piece[at : at + LONGEST_LINK])}
    return frozenset(links and links.difference(scanner.of_text(text)))


def has_too_many_readings(text: str) -> bool:
    """Whether it has so many places at which a link may start or end that some are not tried."""
    return len(text) >= MOST_READINGS and len(_may_part_links(text)) >= MOST_READINGS


def may_have_link(text: str) -> bool:
    """False if no reading of it has one, however long it is."""
    return bool(_SIGN_OF_A_LINK.search(unicodedata.normalize("NFKC", text)))


def _wordings(text: str) -> list[str]:
    """The text itself, and then as it is with and without its markup, and with its links mended."""
    found = [text, refanged(text)]
    if "[" in text or "<" in text:
        unbroken = _ENCLOSED.sub(lambda enclosed: enclosed[0].translate(_NO_BREAKS), text)  # as a browser drops them
        found += unbroken, unmasked(text, (*_CHAT_MASKS, *_MARKUP_MASKS)), text.replace("](", "] (")
        found.append(re.sub(_SLACK, r" \g<target> \g<label> ", text))
    return list(dict.fromkeys(found))


def _pieces(text: str) -> list[str]:
    """What lies between spaces, and may have a link."""
    pieces = (text if text.isprintable() else text.translate(_SPACES)).split(" ")
    return list(dict.fromkeys(filterfalse(_DOTS_AND_COLON.isdisjoint, pieces)))


def _links_among(wordings: Iterable[str]) -> set[str]:
    pieces, words = _pieces(" ".join(wordings)), set[str]()
    for read in _cut_otherwise, _opened_by_a_browser, _held_addresses:
        words.update(*islice((each for piece in pieces for each in read(piece)), MOST_READINGS))
    return set(filter(host_in, words))


def _cut_otherwise(piece: str) -> Iterator[list[str]]:
    """A link may end where its style or its alphabet changes, or before `_`. It may start where its style does."""
    styles = [each.span() for each in _STYLES.finditer(piece) if each.start() and each.end() < len(piece)]
    for end in (*(start for start, _ in styles), *(each.start() for each in _EARLY_END.finditer(piece))):
        yield scanner.of_text(piece[max(end - LONGEST_LINK, 0) : end])
    for _, start in styles:
        yield scanner.of_text(piece[start : start + LONGEST_LINK])
    if styles[1:]:
        yield scanner.of_text(_STYLES.sub(" ", piece))


def _opened_by_a_browser(piece: str) -> Iterator[list[str]]:
    """It needs no slash after a scheme, and passes over anything up to the last `@`."""
    return (_link_at(piece[each.end() : each.end() + LONGEST_LINK]) for each in _BEFORE_HOST.finditer(piece))


def _held_addresses(piece: str) -> Iterator[list[str]]:
    """Those in a link's path, parameters or anchor, as a redirector or an archive has them. They may be escaped."""
    for link in _WITH_PATH.finditer(piece):
        yield from _addresses_in(_TRACKING.sub("", link["rest"]), 0)


def _addresses_in(rest: str, depth: int) -> Iterator[list[str]]:
    for held in _HELD.finditer(rest):
        address = rest[held.end() : held.end() + LONGEST_LINK]
        is_value = rest[held.start() - 1] in "=?&"
        links = _link_at(address.partition("&")[0] if is_value else address)
        yield [each for each in links if held[0] or not _FILE.fullmatch(host_and_path(each)[0])]
    for part in rest.split("&") if depth < MOST_NESTED and "%" in rest else ():
        for escaped, sign in zip(part.split("=", 1), "/#", strict=False):  # no `&` ends a value that was escaped
            if (plain := unquote(escaped)) != escaped:
                yield from _addresses_in(sign + plain, depth + 1)


def _link_at(address: str) -> list[str]:
    """The keyword of the link that starts here, if one does, though it has no scheme."""
    if not address or address[0] in "/\\":
        return []
    found = scanner.of_text(f"http://{address}")[:1]
    is_number = re.match(r"\d{1,8}(?:\.\d+){0,2}(?![\da-zA-Z_.])", address)  # such as 1.5, which a browser opens too
    return [each for each in found if (host := host_in(each)) and not (is_number and host[-1].isdecimal())]


def _escaped(character: str) -> str:
    return character if character.isascii() or unicodedata.category(character)[0] not in "LMNS" else quote(character)
