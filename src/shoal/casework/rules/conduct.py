"""Whether a group's messages keep to a benign rule. No I/O.

Its keywords cannot tell. They are only the strongest few, they lack whatever only some members post, they have one
reading of each link, and they may show a link in disguise as the link that it imitates.
"""

from collections import Counter, defaultdict
from collections.abc import Hashable, Iterator, Sequence
from typing import NamedTuple

from shoal.casework.evidence_answer import Said
from shoal.casework.rules.domains import is_only_a_word, site_of
from shoal.casework.rules.rule import BenignRule
from shoal.detector.confirm.verdict import SHOWN_WORDS
from shoal.detector.findings import Group
from shoal.records.hosts import host_and_path, hosts_in
from shoal.records.keywords import MOST_KEYWORDS, keyword_hash, keywords, runs_in
from shoal.records.link_readings import (
    has_too_many_readings,
    may_have_link,
    other_links,
    run_on_links,
    unannounced_links,
)
from shoal.records.typed_terms import cut_short, labels_in
from shoal.refresh.groups.keys import LEAST_SCRIPT_WORDS, GroupKeys, keys_of
from shoal.refresh.groups.standing import MOST_ADDED_LINKS

FEWEST_DEPARTING = 3
DEPARTING_SHARE = 0.05  # for what a few members of every large crowd do: say the same words, or link to one site
SCRIPT_SHARE = 0.9  # a word that so many acts have is among the keywords, unless everybody says it
LONG_SCRIPT = 5  # texts of so many words that differ in one are the same text


class _Text(NamedTuple):
    """What one message says. It `is_act` if it has a link of the group's, or half of its keywords.

    It `is_too_long` if a link may lie beyond what is read of it.
    The last three fields are the links of its other readings, as records/link_readings.py names them.
    """

    typed: str
    keys: GroupKeys
    labels: list[tuple[str, str]]
    is_act: bool
    is_too_long: bool
    other_links: frozenset[str]
    run_on_links: frozenset[str]
    unannounced_links: frozenset[str]


class _Post(NamedTuple):
    user: str
    room: str
    text: _Text


class _NewLinks(NamedTuple):
    """Those of a text that a rule does not cover.

    The `doubtful` may be only its own link with a sentence run into it, and the `words` lead to no site.
    """

    sure: set[str]
    doubtful: set[str]
    words: set[str]


class _Way(NamedTuple):
    """A way to depart from a rule. If it `is_rare` in harmless crowds, it takes no more members of a large one."""

    what: Hashable
    is_rare: bool = False


class Conduct:
    """What a group's members posted in one range."""

    def __init__(self, group: Group, messages: Sequence[Said], *, is_long: bool = False) -> None:
        own, own_links = set(map(keyword_hash, group.keywords)), set(map(keyword_hash, keys_of(group.keywords).links))

        def read(text: str) -> _Text:
            keys = keys_of(words := keywords(text))
            shared = own & keys.script.union(map(keyword_hash, keys.links))
            is_act = 2 * len(shared) >= len(own) or not shared.isdisjoint(own_links)
            runs = runs_in(text) if len(words) == MOST_KEYWORDS else []  # these reach further in a text without spaces
            is_too_long = (len(runs) == MOST_KEYWORDS or has_too_many_readings(text)) and may_have_link(text)
            others = other_links(text) | (keys_of(runs).links - keys.links)
            readings = others, run_on_links(text), unannounced_links(text)
            return _Text(text, keys, labels_in(text), is_act, is_too_long, *readings)

        by_text = {text: read(text) for text in {each.text for each in messages}}
        self._group, self._posts = group, [_Post(each.user, each.room, by_text[each.text]) for each in messages]
        self._is_long, self._is_cut = is_long, is_long or len(group.keywords) >= SHOWN_WORDS
        self._fewest = min(FEWEST_DEPARTING, len(group.members))
        self._many = max(self._fewest, DEPARTING_SHARE * len(group.members))
        self._acts = acts = [each.text for each in self._posts if each.text.is_act]
        self._rooms = {each.room for each in self._posts if each.text.is_act}
        counts = Counter(word for each in acts for word in sorted(each.keys.words - each.keys.links))
        self._refrain = [word for word, count in counts.items() if 2 * count > len(acts)]
        opened = {link for each in by_text.values() for link in each.keys.links.difference(dict(each.labels))}
        self._labels = {pair for each in by_text.values() for pair in each.labels if pair[0] not in opened}
        self._script = [word for word in self._refrain if counts[word] >= SCRIPT_SHARE * len(acts)]

    @property
    def keywords(self) -> list[str]:
        """The group's, and the other words that most of its acts have, if its list is full or is a long result's."""
        return list(dict.fromkeys([*self._group.keywords, *(self._refrain if self._is_cut else ())]))

    @property
    def usual_readings(self) -> list[str]:
        """The other readings of links that nearly all of its acts have."""
        counts = Counter(link for it in self._acts for link in it.other_links | it.run_on_links | it.unannounced_links)
        return sorted(link for link, count in counts.items() if count >= SCRIPT_SHARE * len(self._acts))

    @property
    def is_read(self) -> bool:
        return bool(self._acts)

    def judged_by(self, rules: Sequence[BenignRule]) -> tuple[list[BenignRule], list[str]]:
        """The rules that it keeps to, even if they have run out. If there are none, the links that it has added."""
        kept_to = [each for each in rules if self.keeps_to(each, each.until)]
        return kept_to, [] if kept_to else min(map(self.added_links, rules), key=len)

    def keeps_to(self, rule: BenignRule, end: int) -> bool:
        """False if enough members depart from the rule in the same way."""
        checked = set(self._refrain).intersection(self.keywords).union(self._script)
        known, departing = rule.words.union(map(keyword_hash, checked)), defaultdict[_Way, set[str]](set)
        for post in self._posts:
            for way in self._departures(post, rule, known):
                departing[way].add(post.user)
        fits = self.is_read and rule.fits(self.keywords, self._group.rooms, end, self._labels)
        fits = fits and not _share_a_varied_text(self._posts, known, 2 * self._many)
        return fits and all(len(who) < (self._fewest if way.is_rare else self._many) for way, who in departing.items())

    def added_links(self, rule: BenignRule) -> list[str]:
        """The links that bring it back, most posted first, or their site if each member has another page.

        What fewer members post is left out, so the list keeps no one person's text.
        """
        posters, links = defaultdict[str, set[str]](set), set[str]()
        for post in self._posts:
            for link in set().union(*(new := _new_links(post.text, rule))):
                sites = (host for host in hosts_in(link) if host.endswith(site_of(host_and_path(link)[0])))
                for each in {link, *sites} if self._is_telling(post, link, rule) else ():
                    posters[each].add(post.user)
                    if link not in new.words:
                        links.add(each)
        shared = {it for it, who in posters.items() if len(who) >= (self._fewest if it in links else self._many)}
        narrowest = shared.difference(*(hosts_in(link) - {link} for link in shared))
        return sorted(narrowest, key=lambda link: (-len(posters[link]), link))[:MOST_ADDED_LINKS]

    def _is_near(self, post: _Post, rule: BenignRule) -> bool:
        """Whether the crowd's readers see it. Over a day, the members also chat in its rooms."""
        rooms = self._rooms if rule.all_rooms else rule.rooms
        return post.text.is_act or (post.room in rooms and not self._is_long)

    def _is_telling(self, post: _Post, link: str, rule: BenignRule) -> bool:
        """Whether it is no chance if a few members post this link. Elsewhere, `node.js` is only a word."""
        return self._is_near(post, rule) or (("://" in post.text.typed or "/" in link) and not self._is_long)

    def _departures(self, post: _Post, rule: BenignRule, known: frozenset[int]) -> Iterator[_Way]:
        sure, doubtful, words = _new_links(text := post.text, rule)
        yield from (_Way(link, is_rare=True) for link in sure | doubtful if self._is_telling(post, link, rule))
        yield from (_Way(("site", site)) for site in keys_of(sure | doubtful | words).sites)
        if self._is_near(post, rule):
            yield from (_Way(("site", site_of(host)), is_rare=True) for host in keys_of(sure).sites)
        if text.is_act and (sure or doubtful or words):
            yield _Way("another link beside the group's words")
        if text.is_act and sure and not self._is_long:
            yield _Way("another link beside the group's words", is_rare=True)
        if text.is_too_long and self._is_near(post, rule):
            yield _Way("more than can be read", is_rare=True)
        if text.is_act and not rule.holds_in([post.room]):
            yield _Way("another room")
        if len(new_words := text.keys.script - known) >= LEAST_SCRIPT_WORDS:
            yield _Way(new_words)


def _new_links(text: _Text, rule: BenignRule) -> _NewLinks:
    sure = rule.other_links(text.keys.links | (text.other_links - rule.readings), text.labels)
    doubtful = {link for link in text.run_on_links if _is_another_page(link, rule)}
    for link in (each for each in text.unannounced_links if _is_another_site(each, rule)):
        (doubtful if keys_of(keywords(link)).links & rule.vouched_links else sure).add(link)
    words = {link for link in sure | doubtful if is_only_a_word(link, text.typed)}
    return _NewLinks(sure - words, doubtful - words, words)


def _is_another_page(link: str, rule: BenignRule) -> bool:
    """Whether what follows a link with no space is more of its address. It is if the rule's own link goes on too.

    A rule that was made from keywords lacks the whole link, and has its end only among its words. Letters that no
    rule has seen may be a page's, and beside a script in ASCII an emoji is only a flourish.
    """
    start, *rest = cut_short(link)
    if own := [each for each in rule.links if each != start and each.startswith(start) and start in cut_short(each)]:
        return link not in own
    may_go_on = not "".join(rule.script).isascii() or any(map(str.isalnum, "".join(rest)))
    return may_go_on and not rule.words.issuperset(map(keyword_hash, rest))


def _is_another_site(link: str, rule: BenignRule) -> bool:
    """It is not if it is only the rule's own words before its own link, as scripts without spaces have them."""
    parts = keys_of(keywords(link))
    words = (keyword_hash(word) for word in parts.words if any(map(str.isalnum, word)))
    is_sentence = parts.links and not rule.other_links(parts.links) and rule.words.issuperset(words)
    return not (is_sentence or link in rule.vouched_links)


def _share_a_varied_text(posts: Sequence[_Post], known: frozenset[int], enough: float) -> bool:
    """Whether so many members post one text of other words, but for a mention or a random word in each copy."""
    said = {(post.user, post.text.keys.script - known) for post in posts}
    sayers = Counter(word for _, word in {(user, word) for user, words in said for word in words})
    posters = defaultdict[Hashable, set[str]](set)
    for user, words in said:
        text = [word for word in words if sayers[word] >= enough]
        if len(text) >= LEAST_SCRIPT_WORDS and 2 * len(text) > len(words):
            whole = sum(text)
            for left_out in (0, *(text if len(text) >= LONG_SCRIPT else ())):
                posters[whole - left_out].add(user)
    return any(len(members) >= enough for members in posters.values())
