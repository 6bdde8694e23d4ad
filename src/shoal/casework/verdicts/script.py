"""What a ruled group's core posted, and whether somebody else has posted just that. No I/O.

This decides bans that no human sees. So it lists what is allowed, and anything that is not on the list is an objection.
"""

import unicodedata
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Sequence
from functools import lru_cache
from typing import NamedTuple, Protocol, TypeVar

import msgspec
from msgspec.structs import replace

from shoal.records.hosts import host_in
from shoal.records.keywords import MOST_KEYWORDS, keyword_hash, keywords
from shoal.records.record import stable_hash
from shoal.refresh.groups.keys import LEAST_SCRIPT_WORDS, keys_of

K = TypeVar("K", bound=Hashable)

FEWEST_IN_CORE, CORE_SHARE = 3, 0.25  # so many of the ruled members must have posted a word for it to be the script's
NEARLY_ALL, MOST_WORDINGS = 0.9, 200
STAPLE_SHARE = 0.8  # a newcomer must have posted whatever lines so many of the ruled members all did
MIXED = -1  # stands for the posts that are like none of the usual lines
NUMBER = 0  # the token of any number, or of a code with several digits


class Post(Protocol):
    @property
    def user(self) -> str: ...
    @property
    def ts(self) -> float: ...
    @property
    def room(self) -> str: ...
    @property
    def text(self) -> str: ...


class _Word(NamedTuple):
    """A word's `token` is the same in any disguise, and a link's is that of its spelling.

    A number has a `kind`, and so has a link, which is its site. It stands for the word where the core varies those.
    """

    token: int
    kind: int | None
    is_link: bool


class _Text(NamedTuple):
    """The `marks` are what keywords leave out: signs, such as a quotation's, and lone letters."""

    words: tuple[_Word, ...]
    marks: frozenset[str]


class _Act(NamedTuple):
    """A ruled member's post of the group's keywords."""

    user: str
    tokens: tuple[int, ...]
    marks: frozenset[str]


def _word(keyword: str) -> _Word:
    if host := host_in(keyword):
        return _Word(stable_hash(keyword), stable_hash(f"site {host}"), True)
    is_number = keyword.isdecimal() or sum(map(str.isdecimal, keyword)) > 1
    return _Word(keyword_hash(keyword), NUMBER if is_number else None, False)


def _read(text: str) -> _Text:
    signs = (each for each in set(text) if unicodedata.category(each)[0] in "PS")
    letters = (each.casefold() for each in text.split() if len(each) == 1 and each.isalpha())
    return _Text(tuple(map(_word, keywords(text))), frozenset((*signs, *letters)))


class RuledScript(msgspec.Struct, frozen=True, omit_defaults=True):
    """It holds hashes only. A post fits if all its words are among the `tokens`, and all its signs among the `marks`.

    Where the core kept to a few `lines`, it must also be one of those. Where it mixed its words, the post must have
    the `refrain`, and as many words as the core's had. A post also fits if it is one of the core's rarer `wordings`.

    Any one of its `usual` lines may be a harmless crowd's, which the core only joined. So a person has posted the
    script once they have posted all its `staples`, which are places in `usual`, or MIXED. If the core
    `had_more` beside those, in whatever wordings, so must they.
    """

    tokens: frozenset[int]
    links: frozenset[int] = frozenset()
    marks: frozenset[str] = frozenset()
    lines: frozenset[int] = frozenset()
    refrain: frozenset[int] = frozenset()
    fewest_words: int = 1
    most_words: int = 0
    wordings: frozenset[int] = frozenset()
    usual: tuple[frozenset[int], ...] = ()
    staples: frozenset[int] = frozenset()
    had_more: bool = False

    def _tokens_of(self, text: _Text) -> tuple[int, ...]:
        known = self.tokens
        return tuple(
            it.token if it.token in known or it.kind is None or it.kind not in known else it.kind for it in text.words
        )

    def fits(self, text: str) -> bool:
        tokens = self._tokens_of(read := _read(text))
        if self.wordings and _line(tokens, read.marks) in self.wordings:
            return True
        if not (self.tokens.issuperset(tokens) and self.marks >= read.marks):
            return False
        if self.lines:
            return _line(tokens) in self.lines
        return self.refrain.issubset(tokens) and self.fewest_words <= len(tokens) <= self.most_words

    def _line_like(self, tokens: Iterable[int]) -> int:
        """The first of the usual lines that has most of these words, and of whose own they are most."""
        own = self.tokens.intersection(tokens)
        alike = (at for at, line in enumerate(self.usual) if 2 * len(own & line) > max(len(own), len(line)))
        return next(alike, MIXED)

    def line_of(self, text: str) -> int:
        return self._line_like(self._tokens_of(_read(text))) if self.usual else MIXED

    def is_echoed_in(self, words: Iterable[str]) -> bool:
        """Whether these keywords have one of its links, or several of its words."""
        shared = self.tokens.intersection(self._tokens_of(_Text(tuple(map(_word, words)), frozenset()))) - {NUMBER}
        return len(shared) >= min(LEAST_SCRIPT_WORDS, len(self.tokens - {NUMBER})) or not self.links.isdisjoint(shared)

    def marks_out(self, group_keywords: Iterable[str]) -> bool:
        """Whether another group has this script. Only a link's very page shows that, or several words."""
        shared = {each for each in map(_word, group_keywords) if each.token in self.tokens}
        return len(shared) >= LEAST_SCRIPT_WORDS or any(each.is_link for each in shared)


def _line(tokens: tuple[int, ...], marks: Iterable[str] = ()) -> int:
    return stable_hash(repr((tokens, sorted(marks))))


def _wordings(acts: Iterable[_Act]) -> frozenset[int]:
    """The lines that two members posted alike, less any that only adds to one as common, as a quotation does."""
    senders = Counter((each.tokens, each.marks) for each in set(acts))
    shared = [({*tokens, *marks}, _line(tokens, marks), n) for (tokens, marks), n in senders.most_common(MOST_WORDINGS)]
    return frozenset(
        line for own, line, n in shared if n > 1 and not any(other < own and more >= n for other, _, more in shared)
    )


def _with_staples(script: RuledScript, acts: Sequence[_Act], enough: float) -> RuledScript:
    """A line with another link or a changed word is the same line. A script of one line needs no staples."""
    senders = Counter(tokens for _, tokens in {(each.user, each.tokens) for each in acts})
    learnt = script
    for _, tokens in sorted((-count, tokens) for tokens, count in senders.items() if count >= enough):
        if learnt._line_like(tokens) == MIXED:
            learnt = replace(learnt, usual=(*learnt.usual, script.tokens.intersection(tokens)))
    posters = defaultdict[int, set[str]](set)
    for each in acts:
        posters[learnt._line_like(each.tokens)].add(each.user)
    staples, everybody = set[int](), {each.user for each in acts}
    with_all = everybody
    for line in sorted(posters, key=lambda line: (-len(posters[line]), line)):
        if len(with_all & posters[line]) >= STAPLE_SHARE * len(everybody):
            staples, with_all = {*staples, line}, with_all & posters[line]
    with_more = set[str]().union(*(some for line, some in posters.items() if line not in staples))
    had_more = len(with_more) >= STAPLE_SHARE * len(everybody)
    return replace(learnt, staples=frozenset(staples), had_more=had_more) if staples and len(posters) > 1 else script


def script_of(group_keywords: Sequence[str], posts: Iterable[Post]) -> RuledScript | None:
    """From the ruled members' messages. None unless several of them have posted the group's keywords in one way."""
    marked, own_links = set(map(keyword_hash, group_keywords)), set(map(keyword_hash, keys_of(group_keywords).links))

    def is_act(text: str) -> bool:
        shared = marked.intersection(map(keyword_hash, words := keywords(text)))
        if marked:
            has_enough = len(shared) >= min(LEAST_SCRIPT_WORDS, len(marked)) or not own_links.isdisjoint(shared)
        else:  # as for a group that was made from names
            has_enough = len(words) >= LEAST_SCRIPT_WORDS or bool(keys_of(words).links)
        return has_enough and len(words) < MOST_KEYWORDS

    acts = [(user, _read(text)) for user, text in {(each.user, each.text) for each in posts} if is_act(text)]
    enough = max(FEWEST_IN_CORE, CORE_SHARE * len({user for user, _ in acts}))

    def usual(said: Iterable[tuple[str, K]], least: float = enough) -> frozenset[K]:
        return frozenset(what for what, users in Counter(what for _, what in set(said)).items() if users >= least)

    words = [(user, word) for user, text in acts for word in text.words]
    tokens = usual((user, word.token) for user, word in words)
    tokens |= usual((user, it.kind) for user, it in words if it.kind is not None and it.token not in tokens)
    links = tokens.intersection(token for _, it in words if it.is_link for token in (it.token, it.kind))
    script = RuledScript(tokens, links)
    read = [_Act(user, script._tokens_of(text), text.marks) for user, text in acts]
    read = [each for each in read if set(each.tokens) != {NUMBER}]
    script = _with_staples(replace(script, wordings=_wordings(read)), read, enough)
    clean = [each for each in read if tokens.issuperset(each.tokens)]
    if len({each.user for each in clean}) < enough:
        copiers = {each.user for each in read if _line(each.tokens, each.marks) in script.wordings}
        return script if tokens - {NUMBER} and len(copiers) >= enough else None
    script = replace(script, marks=usual(((it.user, mark) for it in clean for mark in it.marks), FEWEST_IN_CORE))
    lines = usual((each.user, _line(each.tokens)) for each in clean)
    if sum(_line(each.tokens) in lines for each in clean) >= NEARLY_ALL * len(clean):
        return replace(script, lines=lines)
    counts, lengths = Counter(token for it in clean for token in set(it.tokens)), [len(it.tokens) for it in clean]
    refrain = frozenset(token for token, count in counts.items() if count >= NEARLY_ALL * len(clean))
    return replace(script, refrain=refrain, fewest_words=min(lengths), most_words=max(lengths))


class Behaviour(NamedTuple):
    """The times at which somebody posted the script, and that of the first message which speaks against a ban."""

    posted_at: list[float]
    objection_at: float | None


def behaviours(script: RuledScript, messages: Iterable[Post], rooms: Iterable[str] = ()) -> dict[str, Behaviour]:
    """By person, from all their retained messages. The `rooms` are the group's.

    Any other message in those, or in a room where they posted the script, shows a regular or adds words of their own.
    So does one elsewhere that has part of the script. Somebody who lacks one of its staples has not posted it.
    """

    @lru_cache(4096)
    def reading(text: str) -> tuple[bool, bool, int]:
        return script.fits(text), script.is_echoed_in(keywords(text)), script.line_of(text)

    by_person, found, raided = defaultdict[str, list[Post]](list), dict[str, Behaviour](), set(rooms)
    for each in messages:
        by_person[each.user].append(each)
    for person, theirs in by_person.items():
        posts = [each for each in theirs if reading(each.text)[0]]
        there, others = raided.union(each.room for each in posts), (it for it in theirs if not reading(it.text)[0])
        objections = (each.ts for each in others if each.room in there or reading(each.text)[1])
        lines = {reading(each.text)[2] for each in posts}
        has_all = script.staples < lines if script.had_more else script.staples <= lines
        found[person] = Behaviour(sorted(each.ts for each in posts if has_all), min(objections, default=None))
    return found
