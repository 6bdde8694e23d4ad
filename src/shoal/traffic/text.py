"""What people say: common words, their room's jargon, its drifting topic, and what is on their own mind."""

from statistics import NormalDist

import numpy as np

from shoal.traffic.chance import About, Bits, Chance, Ints, below, happens, mix, pair, quarter, runs
from shoal.traffic.population import Population
from shoal.traffic.scenario import EVENT_ROOMS
from shoal.traffic.spelling import CHEERS, COMMON, FIRST_CHEER, VOCABULARY, Posts, TokenizedTexts, mention

LENGTH = NormalDist(1.94, 0.97)  # of the logarithm of a message's words
LONGEST = 60
ZIPF, ZIPF_SHIFT = 1.14, 2.5
TAIL_RANK, TAIL_ZIPF = 4000, 2.0  # a tail this steep leaves half of all distinct words said once
MENTIONS, STOCK_PHRASES = 0.52, 0.01
BOT_LINES = 12
TOPIC_STEP_S = 45  # a topic gains one word and loses one this often
THOUGHT_S = 150
WALL_EVERY_S, WALL_S, WALL_SHARE = 45, 9, 0.8  # each of an event's rooms has a wall, which most of its posts then join
EMOTES, MOST_EMOTES_A_POST, FIRST_EMOTE = 12, 6, 500_000

# Where a word comes from: its share of all words, and how many words that source holds at one time.
_ANY, _JARGON, _TOPIC, _THOUGHT = range(4)
_SOURCES = {_ANY: (0.82, 1), _JARGON: (0.06, 60), _TOPIC: (0.07, 12), _THOUGHT: (0.05, 5)}
_BINS = 1 << 16


def _lengths() -> Ints:
    logarithms = [LENGTH.inv_cdf((index + 0.5) / 4096) for index in range(4096)]
    lengths: Ints = np.clip(np.rint(np.exp(logarithms)), 1, LONGEST).astype(np.int64)
    return lengths


def _ranks(first: int) -> Ints:
    """The vocabulary from rank `first` on, cut into bins of equal chance: each bin's first rank, times 256."""
    edges = np.geomspace(first + 1, VOCABULARY, 20_000) - 1
    middles = (edges[1:] + edges[:-1]) / 2
    density = (middles + ZIPF_SHIFT) ** -ZIPF * np.minimum(1, TAIL_RANK / middles) ** (TAIL_ZIPF - ZIPF)
    mass = np.cumulative_sum(density * np.diff(edges), include_initial=True)
    ranks: Ints = np.rint(np.interp(np.linspace(0, mass[-1], _BINS + 1), mass, edges) * 256).astype(np.int64)
    return ranks


def _choices() -> tuple[Ints, Ints]:
    """Equally likely pairs of a source and a place in it; a source's first places come up most."""
    counts = np.diff(np.rint(np.cumsum([0, *(share for share, _ in _SOURCES.values())]) * 4096)).astype(np.int64)
    source, index = runs(counts)
    sizes = np.array([size for _, size in _SOURCES.values()])
    return source, (sizes[source] * (index / counts[source]) ** 2).astype(np.int64)


_LENGTHS = _lengths()
_RANKS = np.concatenate([_ranks(0), _ranks(len(COMMON))])
_SOURCE, _PLACE = _choices()


def _pick_words(bits: Bits, content_only: Ints) -> Ints:
    index = quarter(bits, 0) + content_only * (_BINS + 1)
    low = _RANKS[index]
    ranks: Ints = (low + ((_RANKS[index + 1] - low) * quarter(bits, 1) >> 16)) >> 8
    return ranks


def chat(posts: Posts, people: Population, chance: Chance) -> TokenizedTexts:
    """Ordinary text for each post."""
    seed = posts.key.copy()
    is_bot = people.is_bot[posts.user]
    seed[is_bot] = chance.bits(About.CANNED, pair(posts.user[is_bot], below(mix(seed[is_bot]), BOT_LINES)))
    shape = chance.bits(About.SHAPE, seed)
    stock = happens(shape, 1, STOCK_PHRASES)
    lengths = np.where(stock, 1, _LENGTHS[quarter(shape, 0) >> 4])

    row, place = runs(lengths)
    draw = mix(shape.view(np.int64)[row] + place)
    choice = quarter(draw, 3) >> 4
    choice[is_bot[row]] = 0
    source = _SOURCE[choice]
    special = np.flatnonzero(source)
    draw[special] = mix(_contexts(posts, chance)[source[special] - 1, row[special]] - _PLACE[choice[special]])
    tokens = _pick_words(draw, np.minimum(source, 1))

    firsts = np.cumsum(lengths) - lengths
    tokens[firsts[stock]] = FIRST_CHEER + (quarter(shape, 3)[stock] ** 2 * len(CHEERS) >> 32)
    replies = np.flatnonzero(happens(shape, 2, MENTIONS) & (lengths > 1) & ~is_bot)
    partners = _partners(posts.take(replies), people, chance)
    others = partners != posts.user[replies]
    tokens[firsts[replies[others]]] = mention(partners[others])
    return TokenizedTexts(lengths, tokens)


def with_walls(posts: Posts, ordinary: TokenizedTexts, people: Population, chance: Chance) -> TokenizedTexts:
    """Now and then, most of what is posted in one of an event's rooms is the same emote, once or several times."""
    second = posts.ms // 1000
    wall, since = np.divmod(second + posts.room * 37, WALL_EVERY_S)
    rows = np.flatnonzero(people.is_event(second) & (posts.room < EVENT_ROOMS) & (since < WALL_S))
    if not len(rows):
        return ordinary
    luck = chance.bits(About.WALL, posts.key)
    rows = rows[happens(luck, 0, WALL_SHARE)[rows]]
    lengths, emote = ordinary.lengths.copy(), np.zeros(len(second), np.int64)
    lengths[rows] = 1 + (quarter(luck, 1)[rows] ** 2 * MOST_EMOTES_A_POST >> 32)
    emote[rows] = FIRST_EMOTE + below(chance.bits(About.WALL, pair(wall[rows], posts.room[rows])), EMOTES)
    tokens = emote.repeat(lengths)
    tokens[tokens == 0] = ordinary.tokens[(emote == 0).repeat(ordinary.lengths)]
    return TokenizedTexts(lengths, tokens)


def _contexts(posts: Posts, chance: Chance) -> Ints:
    """For each source but the first, the number from which each post's words are counted off."""
    second = posts.ms // 1000
    return np.stack(
        [
            chance.bits(About.JARGON, posts.room).view(np.int64),
            chance.bits(About.TOPIC, posts.room).view(np.int64) + (second + posts.room * 37) // TOPIC_STEP_S,
            chance.bits(About.THOUGHT, pair(posts.user, (second + posts.user * 37) // THOUGHT_S)).view(np.int64),
        ]
    )


def _partners(posts: Posts, people: Population, chance: Chance) -> Ints:
    """A speaker talks to two people of the room at a time."""
    talk = (posts.ms // 1000 + posts.user * 37) // THOUGHT_S * 2 + (quarter(posts.key, 2) & 1)
    return people.speakers(posts.room, chance.bits(About.PARTNER, pair(posts.user, talk)))


def with_keywords(posts: Posts, ordinary: TokenizedTexts, filler: Ints, keywords: Ints) -> TokenizedTexts:
    """Scatters each row of `keywords` (-1 is none) among the first `filler` words of the post's ordinary text.

    With no filler the keywords keep their order. A message addresses one person at most, and at its start.
    """
    row, place = runs(ordinary.lengths)
    readdressed = (keywords[:, 0] >= VOCABULARY)[row] & (ordinary.tokens >= VOCABULARY)
    kept = (place < filler[row]) & ~readdressed
    keyword_row, keyword_place = np.nonzero(keywords >= 0)
    tokens = np.concatenate([ordinary.tokens[kept], keywords[keyword_row, keyword_place]])
    row = np.concatenate([row[kept], keyword_row])
    place = np.concatenate([place[kept], keyword_place + LONGEST])
    order = np.where(filler[row] > 0, quarter(mix(posts.key.view(np.int64)[row] + place), 0), place)
    order[tokens >= VOCABULARY] = -1
    return TokenizedTexts(np.bincount(row, minlength=len(filler)), tokens[np.lexsort((order, row))])
