"""Finds the earlier groups that share a rare link, a rare site or a script with a group. No I/O."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from itertools import chain

from shoal.casework.queue.answers import Related
from shoal.refresh.groups.keys import LEAST_SCRIPT_WORDS, is_one_script
from shoal.refresh.groups.record import GroupSummary

MOST_RELATED = 5
MOST_FOR_A_KEY = 24
MOST_GROUPS_ON_A_RARE_SITE = 20
# Anybody can publish on these, so only a whole link to one says anything.
SHARED_SITES = frozenset(
    """amazon.com apple.com bit.ly bsky.app cutt.ly discord.com discord.gg discordapp.com dropbox.com facebook.com
    giphy.com github.com gitlab.com goo.gl google.com imgur.com instagram.com is.gd kick.com linkedin.com linktr.ee
    medium.com pastebin.com redd.it reddit.com soundcloud.com spotify.com stackoverflow.com steamcommunity.com t.co
    t.me tenor.com tiktok.com tinyurl.com twitch.tv twitter.com vk.com wa.me whatsapp.com wikipedia.org x.com youtu.be
    youtube.com""".split()  # noqa: SIM905
)

Key = str | tuple[str] | int  # a link, a site or a word's hash


class Relations:
    """Among `every` group, for those that are `wanted`.

    A key leads only to its first groups and its newest, with and without a verdict. So a campaign of thousands of
    crews costs each of them no more than a small one does.
    """

    def __init__(self, every: Iterable[GroupSummary], wanted: Collection[GroupSummary], oldest: int) -> None:
        self._oldest = oldest  # of the retained versions
        keys, by_key = set(chain.from_iterable(map(_keys_of, wanted))), defaultdict[Key, list[int]](list)
        self._groups = sorted(every, key=lambda each: (each.first_seen, each.id))
        for place, group in enumerate(self._groups):
            for key in keys.intersection(_keys_of(group)):
                by_key[key].append(place)
        self._places = {key: self._few_of(some) for key, some in by_key.items() if self._is_rare(key, some)}

    def of(self, group: GroupSummary) -> list[Related]:
        """Those with a verdict come first, then the closest, then the newest."""
        places = {place for key in _keys_of(group) if not isinstance(key, int) for place in self._places.get(key, ())}
        words = Counter(chain.from_iterable(self._places.get(word, ()) for word in group.script))
        places.update(place for place, shared in words.items() if shared >= LEAST_SCRIPT_WORDS)
        others = (self._groups[place] for place in sorted(places, reverse=True))
        found = [
            self._relation(group, each) for each in others if each.first_seen < group.first_seen and each.id != group.id
        ]
        found.sort(key=lambda each: (not each.verdict, not each.links, not each.script))
        return [each for each in found if each.links or each.sites or each.script][:MOST_RELATED]

    def _relation(self, group: GroupSummary, other: GroupSummary) -> Related:
        return Related(
            other.id,
            other.verdict,
            other.first_seen,
            other.last_seen,
            other.version_from(self._oldest),
            [link for link in group.links if link in other.links],
            [site for site in group.sites if site in other.sites and (site,) in self._places],
            is_one_script(len(set(group.script).intersection(other.script)), len(group.script), len(other.script)),
        )

    def _few_of(self, places: list[int]) -> list[int]:
        if len(places) <= MOST_FOR_A_KEY:
            return places
        ruled, few = [place for place in places if self._groups[place].verdict], MOST_FOR_A_KEY // 4
        return sorted({*places[:few], *places[-few:], *ruled[:few], *ruled[-few:]})

    def _is_rare(self, key: Key, places: list[int]) -> bool:
        """A site is common if harmless groups link to it, or if many do and none of those is known to be a campaign."""
        if not isinstance(key, tuple):
            return True
        if ".".join(key[0].split(".")[-2:]) in SHARED_SITES:
            return False
        verdicts = Counter(self._groups[place].verdict for place in places)
        return verdicts["benign"] < 2 and (len(places) <= MOST_GROUPS_ON_A_RARE_SITE or verdicts["coordinated"] > 0)


def _keys_of(group: GroupSummary) -> Iterable[Key]:
    return (*group.links, *zip(group.sites), *group.script)
