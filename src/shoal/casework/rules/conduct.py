"""Whether a group's messages keep to a benign rule. No I/O.

Its keywords cannot tell. They are only the strongest few, they lack whatever only some members post, and they may show
a link in disguise as the link that it imitates.
"""

from collections import Counter, defaultdict
from collections.abc import Hashable, Iterator, Sequence
from typing import NamedTuple

from shoal.casework.evidence import Said
from shoal.casework.rules.rule import BenignRule
from shoal.detector.confirm.verdict import SHOWN_WORDS
from shoal.detector.findings import Group
from shoal.records.keywords import keyword_hash, keywords
from shoal.records.typed_terms import cut_short, labels_in, run_on_links
from shoal.refresh.groups.keys import LEAST_SCRIPT_WORDS, GroupKeys, keys_of

FEWEST_DEPARTING, DEPARTING_SHARE = 3, 0.05  # every large crowd has a few members who post something else
SCRIPT_SHARE = 0.9  # a word that so many acts have is among the keywords, unless everybody says it
LONG_SCRIPT = 5  # texts of so many words that differ in one are the same text


class _Post(NamedTuple):
    """One message. It `is_act` if it has a link of the group's, or half of its keywords."""

    user: str
    room: str
    keys: GroupKeys
    run_on_links: frozenset[str]
    labels: list[tuple[str, str]]
    is_act: bool


class Conduct:
    """What a group's members posted in one range."""

    def __init__(self, group: Group, messages: Sequence[Said], *, is_long: bool = False) -> None:
        own, own_links = set(map(keyword_hash, group.keywords)), set(map(keyword_hash, keys_of(group.keywords).links))

        def read(text: str) -> tuple[GroupKeys, frozenset[str], list[tuple[str, str]], bool]:
            keys = keys_of(keywords(text))
            shared = own & keys.script.union(map(keyword_hash, keys.links))
            is_act = 2 * len(shared) >= len(own) or not shared.isdisjoint(own_links)
            return keys, run_on_links(text), labels_in(text), is_act

        by_text = {text: read(text) for text in {each.text for each in messages}}
        self._group, self._posts = group, [_Post(each.user, each.room, *by_text[each.text]) for each in messages]
        self._is_cut = is_long or len(group.keywords) >= SHOWN_WORDS
        acts = [each.keys for each in self._posts if each.is_act]
        counts = Counter(word for keys in acts for word in sorted(keys.words - keys.links))
        self._refrain = [word for word, count in counts.items() if 2 * count > len(acts)]
        opened = {link for each in self._posts for link in each.keys.links.difference(dict(each.labels))}
        self._labels = {pair for each in self._posts for pair in each.labels if pair[0] not in opened}
        self._script = [word for word in self._refrain if counts[word] >= SCRIPT_SHARE * len(acts)]

    @property
    def keywords(self) -> list[str]:
        """The group's, and the other words that most of its acts have, if its list is full or is a long result's."""
        return list(dict.fromkeys([*self._group.keywords, *(self._refrain if self._is_cut else ())]))

    @property
    def is_read(self) -> bool:
        return any(each.is_act for each in self._posts)

    def kept_to(self, rules: Sequence[BenignRule]) -> list[BenignRule]:
        """Even those that have run out."""
        return [each for each in rules if self.keeps_to(each, each.until)]

    def keeps_to(self, rule: BenignRule, end: int) -> bool:
        """False if enough members depart from the rule in the same way."""
        size = len(self._group.members)
        enough = min(max(FEWEST_DEPARTING, DEPARTING_SHARE * size), size)
        checked = set(self._refrain).intersection(self.keywords).union(self._script)
        known, departing = rule.words.union(map(keyword_hash, checked)), defaultdict[Hashable, set[str]](set)
        for post in self._posts:
            for way in _departures(post, rule, known):
                departing[way].add(post.user)
        fits = self.is_read and rule.fits(self.keywords, self._group.rooms, end, self._labels)
        fits = fits and not _share_a_varied_text(self._posts, known, 2 * enough)
        return fits and all(len(members) < enough for members in departing.values())


def _departures(post: _Post, rule: BenignRule, known: frozenset[int]) -> Iterator[Hashable]:
    new_links = rule.other_links(post.keys.links, post.labels)
    new_links |= {link for link in post.run_on_links if _is_another_page(link, rule)}
    if post.is_act and new_links:
        yield "another link beside the group's words"
    if post.is_act and post.room not in rule.rooms:
        yield "another room"
    yield from (("site", site) for site in keys_of(new_links).sites)
    if len(new_words := post.keys.script - known) >= LEAST_SCRIPT_WORDS:
        yield "script", new_words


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


def _share_a_varied_text(posts: Sequence[_Post], known: frozenset[int], enough: float) -> bool:
    """Whether so many members post one text of other words, but for a mention or a random word in each copy."""
    said = {(post.user, post.keys.script - known) for post in posts}
    sayers = Counter(word for _, word in {(user, word) for user, words in said for word in words})
    posters = defaultdict[Hashable, set[str]](set)
    for user, words in said:
        text = [word for word in words if sayers[word] >= enough]
        if len(text) >= LEAST_SCRIPT_WORDS and 2 * len(text) > len(words):
            whole = sum(text)
            for left_out in (0, *(text if len(text) >= LONG_SCRIPT else ())):
                posters[whole - left_out].add(user)
    return any(len(members) >= enough for members in posters.values())
