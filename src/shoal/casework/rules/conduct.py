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
from shoal.refresh.groups.keys import LEAST_SCRIPT_WORDS, GroupKeys, keys_of

FEWEST_DEPARTING, DEPARTING_SHARE = 3, 0.05  # every large crowd has a few members who post something else


class _Post(NamedTuple):
    """One message. It `is_act` if it has a link of the group's, or half of its keywords."""

    user: str
    room: str
    keys: GroupKeys
    is_act: bool


class Conduct:
    """What a group's members posted in one range."""

    def __init__(self, group: Group, messages: Sequence[Said], *, is_long: bool = False) -> None:
        own, own_links = set(map(keyword_hash, group.keywords)), set(map(keyword_hash, keys_of(group.keywords).links))

        def read(text: str) -> tuple[GroupKeys, bool]:
            keys = keys_of(keywords(text))
            shared = own & keys.script.union(map(keyword_hash, keys.links))
            return keys, 2 * len(shared) >= len(own) or not shared.isdisjoint(own_links)

        by_text = {text: read(text) for text in {each.text for each in messages}}
        self._group, self._posts = group, [_Post(each.user, each.room, *by_text[each.text]) for each in messages]
        self._is_cut = is_long or len(group.keywords) >= SHOWN_WORDS
        acts = [each.keys for each in self._posts if each.is_act]
        counts = Counter(word for keys in acts for word in sorted(keys.words - keys.links))
        self._refrain = [word for word, count in counts.items() if 2 * count > len(acts)]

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
        known, departing = rule.words.union(map(keyword_hash, self._refrain)), defaultdict[Hashable, set[str]](set)
        for post in self._posts:
            for way in _departures(post, rule, known):
                departing[way].add(post.user)
        size = len(self._group.members)
        enough = min(max(FEWEST_DEPARTING, DEPARTING_SHARE * size), size)
        fits = self.is_read and rule.fits(self.keywords, self._group.rooms, end)
        return fits and all(len(members) < enough for members in departing.values())


def _departures(post: _Post, rule: BenignRule, known: frozenset[int]) -> Iterator[Hashable]:
    new_links = post.keys.links.difference(rule.vouched_links)
    if post.is_act and new_links:
        yield "another link beside the group's words"
    if post.is_act and post.room not in rule.rooms:
        yield "another room"
    yield from (("site", site) for site in keys_of(new_links).sites)
    if len(new_words := post.keys.script - known) >= LEAST_SCRIPT_WORDS:
        yield "script", new_words
