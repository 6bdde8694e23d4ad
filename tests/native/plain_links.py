"""The rules for links in plain Python, for plain_keywords.py. Here the library reads every host, however plain."""

import re
import string

from shoal.records.hosts import opened_host
from tests.native.plain_characters import (
    ALPHABET,
    IDEOGRAPH,
    KATAKANA,
    KINDS,
    LETTER,
    MARK,
    PICTURE,
    REGION,
    SPELLINGS,
    STOP,
    SYLLABLE,
    SYMBOL,
    TONE,
    WIDE_DOT,
)

LATIN = f"a-zA-Z{ALPHABET}"
SPACED = f"{LATIN}0-9{LETTER}"
UNSPACED = f"{IDEOGRAPH}{KATAKANA}{SYLLABLE}"
LOWER = str.maketrans(string.ascii_uppercase, string.ascii_lowercase)
SCHEME = r"(?i:https?|ftp|ircs?):[/\\]++"

_LABEL = rf"{LATIN}0-9\-"
_IN_HOST = rf"{SPACED}{UNSPACED}{MARK}{PICTURE}_\-"
_ENDS = rf"""\ <>"|`\[\]{PICTURE}{TONE}{REGION}{STOP}{SYMBOL}{WIDE_DOT}{UNSPACED}"""
_LABELS = rf"(?:[{_LABEL}]{{1,63}}+\.){{1,5}}"
_LAST_LABEL = rf"(?>(?i:xn--)(?!-)[{_LABEL}]{{1,63}}(?<!-)|[{LATIN}]{{2,24}})"
_NOT_A_SCHEME = r"(?!(?i:(?<=http|ircs)|(?<=ftp|irc)|(?<=https)):[/\\])"
BARE_HOST = rf"{_LABELS}{_LAST_LABEL}(?!\.[{SPACED}]|[{LATIN}0-9]){_NOT_A_SCHEME}"
_PORT = rf"(?>(?::(?=[0-9])0*+[0-9]{{0,5}}+(?![{LATIN}0-9]))?)"
_HOST_WITH_PATH = rf"{_LABELS}{_LAST_LABEL}(?={_PORT}(?:[/\\]|\?\w{{1,64}}=))"
LINK_START = rf"(?i:www)\.|{_HOST_WITH_PATH}|{SCHEME}"

_UNRESERVED = frozenset(string.ascii_letters + string.digits + "-._~")
# Anyone can invent a tracking parameter, so a link keeps only those that are known to choose the page.
_PAGE_PARAMETERS = frozenset({"v", "id", "p", "q", "title", "topic", "article", "item", "story_fbid"})


def _label_of(kinds):
    return rf"(?>(?:(?!{SCHEME})[{kinds}]|%(?=[0-9a-fA-F]{{2}}))*)"


class SeenText:
    """A text as `spelt`, its `shape`, and the place in the `typed` text from which each character comes."""

    def __init__(self, spelt, shape, origins, typed):
        self.spelt, self.shape, self.origins, self.typed = spelt, shape, origins, typed

    def after(self, pattern, at):
        match = re.compile(pattern, re.ASCII).match(self.shape, at)
        return match and match.end()

    def link_at(self, at):
        """Its keywords and its end."""
        found = []
        if self.after(r"(?i:www)\.", at):
            host, host_end = at, self._after_host(at)
        elif host_end := self.after(_HOST_WITH_PATH, at):
            host = at
        else:
            host_end = self._after_host(host := self._after_user(user := self.after(SCHEME, at)))
            first_end = self._after_host(user)
            port_end = self.after(f"{_PORT}(?=[,;!'()*~])", first_end)
            if user < host and port_end and re.search(f"[.{WIDE_DOT}]", self.shape[user:first_end]):
                found.append(self._site(user, first_end, port_end))
        path = self.after(rf"[.{WIDE_DOT}]{_PORT}(?=[/\\])|:(?=[/\\])|{_PORT}", host_end)
        end = self._after_path(path, self.shape[:at].endswith("_")) if self.after(r"[/\\?#]", path) else path
        return [*found, self._site(host, host_end, path) + _page(self.spelt[path:end])], end

    def _site(self, host, host_end, path):
        port = int(self.spelt[host_end:path].partition(":")[2] or 80)
        return self.host(host, host_end).removeprefix("www.") + ("" if port in (80, 443) else f":{port}")

    def host(self, at, end):
        typed = "".join(self.typed[each] for each in dict.fromkeys(self.origins[at:end]))
        spelt = self.spelt[at:end].translate(LOWER)
        return opened_host(typed) or opened_host(spelt) or spelt

    def _after_user(self, start):
        host, seems_path = start, False
        for at in range(start, self.after("[^ ]*", start)):
            if self.after(r"[/\\?#]", at):
                seems_path = self._is_styled(at) and not self._is_styled(start - 1)
            if not seems_path and self.after(rf"[{_ENDS}/\\?#]", at):
                break
            label = self.after(f"@{_label_of(_IN_HOST)}", at)
            if label and (
                self.after(rf"@(?:[\[0-9]|{_label_of(_IN_HOST)}[.{WIDE_DOT}])", at) or "%" in self.shape[at:label]
            ):
                host = at + 1
        return host

    def _after_host(self, at):
        if self.after(r"\[", at):
            return self.after(r"\[[0-9a-fA-F:.]{2,}\]", at) or at
        first = last = self.after(r"(?i:www\.)?", at)
        if (end := self.after(_label_of(_IN_HOST), first)) == first:
            return first
        while label := self.after(f"[.{WIDE_DOT}]", end):
            is_latin, dot = self.after(f"[{_LABEL}_%]", label), self.shape[end]
            following = self.after(_label_of(f"{_LABEL}_" if is_latin else _IN_HOST), label)
            is_alike = dot == self.shape[last - 1] and (is_latin or not self.after(f"[{_LABEL}]", last))
            is_sure = (last == first or is_alike) and not self.after("[-_]", label)
            goes_on = self.after(rf"[/\\]|\.[{_LABEL}]" if dot == "." else r"[/\\]", following)
            if following == label or not (is_sure or goes_on):
                break
            last, end = label, following
        if self.after(r"[/\\]", end):
            return end
        scripts = {UNSPACED: UNSPACED + MARK, LETTER: SPACED + MARK}
        script = next((kinds for kind, kinds in scripts.items() if self.shape[last] in kind), f"{LATIN}0-9")
        top = self.after(f"(?=(?i:xn--)){_LAST_LABEL}|{_label_of(script)}", last)
        return last - 1 if top == last > first else min(top, end)

    def _after_path(self, start, is_underlined):
        at, has_letters, link = start, False, rf"{SCHEME}|(?i:www)\.|{BARE_HOST}"
        step = "|".join(
            [
                rf"(?<=_)\((?!{link})[{_IN_HOST}%.,'+]*\)|\((?!{link})[{_LABEL}_%.,'+]*\)|\[\w*\](?!\()",
                rf"[,;](?!{link})|\*(?!\*)|~(?!~)",
                rf"_++(?=[{_LABEL}/\\]|\([{_IN_HOST}]*\)_)" if is_underlined else "_++",
                rf"(?<=[/=_\-])[{UNSPACED}][{UNSPACED}{MARK}]*",
                rf"(?:(?<=[/=])|(?!{SCHEME}))[^{_ENDS}(),;*~_{LETTER}]",
            ]
        )
        while not (self.after(r"[.,;:!?'()\[\]~]", at) and self._is_styled(at) and not self._is_styled(start)):
            has_letters = self.after(rf"(?<=[/=_\-@#+:]){LETTER}", at) or (has_letters and not self.after("[/=]", at))
            if not (end := self.after(f"{LETTER}|{step}" if has_letters else step, at)):
                break
            at = end
        return at

    def _is_styled(self, at):
        return not self.typed[self.origins[at]][0].isascii()


def _letter(escapes):
    letter = bytes.fromhex(escapes[0].replace("%", "")).decode(errors="replace")
    spelt = letter.translate(SPELLINGS)
    is_letter = re.fullmatch(f"[{SPACED}{UNSPACED}{MARK}]+", (letter + spelt).translate(KINDS))
    return spelt if is_letter else escapes[0]


def _page(path):
    """The path and the parameters that choose the page. A path keeps its case, as shortened links need."""
    path = re.sub("%([2-7][0-9a-fA-F])", lambda it: c if (c := chr(int(it[1], 16))) in _UNRESERVED else it[0], path)
    more = "(?:%[89ab][0-9a-f])"
    path = re.sub(f"(?i)%[cd][0-9a-f]{more}|%e[0-9a-f]{more}{{2}}|%f[0-4]{more}{{3}}", _letter, path)
    path, _, anchor = path.partition("#")
    route = anchor.partition("?")[0].rstrip("/.,;:!?'}*~")
    path, _, query = path.rstrip(".,;:!?'}*~").partition("?")
    segments = []
    for segment in re.split(r"[/\\]", path)[1:]:
        segments = segments[:-1] if segment == ".." else segments + [segment] * (segment != ".")
    page = "".join(f"/{each}" for each in segments).rstrip("/")
    kept = sorted(pair for pair in re.split("&(?:amp;)?", query) if pair.partition("=")[0] in _PAGE_PARAMETERS)
    page = f"{page}?{'&'.join(kept)}" if kept else page
    return f"{page or '/'}#{route}" if re.match("[/!@].", route) else page
