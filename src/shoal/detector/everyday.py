"""Words and hosts that are known to be common, so that having one in common links nobody.

A range shows most common words by itself. But a few hundred messages may well lack "join" or "prices", which would then
pass for the name of a campaign.
"""

import functools
from importlib import resources
from itertools import chain

import numpy as np

from shoal.arrays import Array
from shoal.detector.index.tokens import word_of
from shoal.records.keywords import keyword_hash

OF_CHAT = frozenset(
    """admin admins afk airdrop app apps asap bot bots brb bro btc btw can't cant casino congrats crypto didn't discord
    dm dms doesn't don't dont download dude email eth facebook gg giveaway gonna google haha hi hmm i i'll i'm i've idk
    im imo instagram internet irc isn't it's let's lmao login lol mods nft nitro ok okay omg online pls plz pm promo
    signup skins spam streamer sub subs telegram that's thats there's thx tiktok twitch twitter u ur url usd usdt vip
    wanna we're website what's whatsapp won't wtf yeah yep you'll you're youre youtube""".split()  # noqa: SIM905
)
"""What the dictionary in everyday.txt lacks."""
HOSTS = frozenset(
    """amazon.com bit.ly bsky.app cutt.ly discord.com discord.gg dropbox.com facebook.com giphy.com github.com
    gitlab.com goo.gl google.com imgur.com instagram.com is.gd kick.com linktr.ee medium.com pastebin.com reddit.com
    spotify.com stackoverflow.com steamcommunity.com t.co t.me tenor.com tiktok.com tinyurl.com twitch.tv twitter.com
    vk.com wa.me whatsapp.com wikipedia.org x.com youtu.be youtube.com""".split()  # noqa: SIM905
)
"""Sites on which anybody can have a page or a short link."""
_NUMBERS = *range(1000), *range(1000, 10_001, 500)
_EMOJI = *range(0x2600, 0x27C0), *range(0x1F300, 0x1FB00)
IN_ENGLISH = 0.6
GRAMMAR = frozenset(
    """about and any are been but can could does for from has have how i'm if it's just my not of our she should
    than that the their them there these they this us we were what when which who why with would you your
    """.split()  # noqa: SIM905
)
"""A text is English if that share of its words are, and one is of these. Other languages borrow the rest freely.
"To", "is" and "it" are left out, since they are the same keywords as 10, 15 and 17."""


def is_everyday(words: Array) -> Array:
    return _is_among(_listed("everyday.txt"), words)


def is_plain(words: Array) -> Array:
    """Whether each is everyday, or else in a small dictionary, as "pancake" is. Anybody might say such a word."""
    return np.asarray(is_everyday(words) | _is_among(_listed("dictionary.txt"), words))


def _is_among(known: Array, words: Array) -> Array:
    return np.asarray(known.take(np.searchsorted(known, words), mode="clip") == words)


def plain_hashes() -> Array:
    """The keyword hashes of the dictionary's words, in no order."""
    return _hashes("dictionary.txt")


@functools.cache
def _listed(file: str) -> Array:
    return np.sort(word_of(_hashes(file)))


def _hashes(file: str) -> Array:
    lines = resources.files(__package__).joinpath(file).read_text().splitlines()
    english = (word for line in lines if not line.startswith("#") for word in line.split())
    words = chain(english, OF_CHAT, HOSTS, map(str, _NUMBERS), map(chr, _EMOJI))
    return np.fromiter(map(keyword_hash, words), np.uint64)
