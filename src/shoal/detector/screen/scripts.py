"""Scripts: the vocabularies of floods that are a good part of the range.

Such a flood supplies the counts that the other tests compare it with, so it may show no burst and no habit. But its
messages still share far more words than those of any language do, and ordinary talk lacks those words. One seat fits a
mixture of word distributions to a sample of the messages, and tells the others which words belong to which script.
"""

from typing import NamedTuple

import numpy as np
import scipy.sparse
from scipy.sparse.csgraph import connected_components
from scipy.special import softmax

from shoal.arrays import Array
from shoal.arrays.runs import counts_of, is_in
from shoal.collectives.keyed_sum import Ask
from shoal.detector.everyday import is_everyday
from shoal.detector.index.packed import MESSAGE_BITS
from shoal.detector.index.tokens import WORD_BITS, Index, is_address, message_of, word_of
from shoal.records.record import mixed
from shoal.records.table import Table

SAMPLED_MESSAGES = 2048
COMMON = 0.004
"""A word in a smaller share of all messages is counted only in their length."""
CLASSES, FITTING_STEPS = 12, 12
LEAST_LIKENESS = 0.14
"""The share of their words that two messages of a script have in common. In real chat it is about 0.04."""
OWN_RATIO, LEAST_USE = 4.0, 0.05
"""A script says its own words this many times as often as ordinary talk does, and in this share of its messages."""
SAME_WORDS = 0.5
"""Classes are one script if they have this share of their own words in common."""
SAME_MESSAGES = 0.9
"""A script is no further one if others have this share of its messages."""
LEAST_CORRELATION, MOST_OF_A_LANGUAGE = 0.2, 0.8
"""The number of a sentence's small words goes so closely with that of its others, and is under this share of all."""
LEAST_REPEATING = 0.15
"""The share of a language's sentences that say one of its small words twice."""
LEAST_SHARE, LEAST_SHARE_OF_A_WORD = 0.015, 0.1
"""Of all messages: for a script, and for one that is a single word or link."""
FEWEST_ACCOUNTS = 100
"""Fewer accounts can be much of a range only by repeating themselves, which the screen sees."""

_MOST_SCRIPTS = 16
_MOST_LENGTH = 200
_PARTS_OF_AN_ACCOUNT = 1 << 10
_TAG_BITS = 63 - WORD_BITS
_ODD = np.uint64(0x9E3779B97F4A7C15)
_WORD_MASK = np.uint64((1 << WORD_BITS) - 1)


class Script(NamedTuple):
    """A script of the range. Every seat has the same `share` and `accounts`."""

    share: float
    """Of all messages."""
    accounts: int
    """About how many accounts send it, and nothing else."""
    messages: Array
    """This seat's that hold it."""
    are_plain: Array
    """Whether each of those has no more words of its own than the script's messages usually have."""


class _Figures(NamedTuple):
    """Of one script, in the sample."""

    messages: int
    account_parts: int
    fewest_words: int
    most_added: int


class ScriptSearch:
    """One seat's part in the search. Its `ask` travels with others, and `scripts` reads the result.

    A key is a sampled message's tag above one of its common words, for its repeats of that, or above 0 for its length
    and its sender's part.
    Under the tag 0, each seat asks about its own common words, and about the scripts' figures.
    """

    def __init__(self, index: Index) -> None:
        self._index, self._rate = index, min(1.0, SAMPLED_MESSAGES / max(index.totals.messages, 1))
        self._common = index.words[index.uses >= COMMON * index.totals.messages]
        self._common = self._common[self._common >= _MOST_SCRIPTS * len(_Figures._fields)]
        table = index.table
        draw = ((table.id ^ table.text ^ table.ts.view(np.uint64)) * _ODD).take(index.row)
        sampled = np.flatnonzero(draw <= min(int(self._rate * 2**64), 2**64 - 1))
        tags = (mixed(draw[sampled]) >> np.uint64(64 - _TAG_BITS) | np.uint64(1)) << np.uint64(WORD_BITS)
        tokens, times = _counted(table.take(index.row[sampled]))
        length = np.bincount(message_of(tokens), minlength=len(sampled)).clip(max=_MOST_LENGTH)
        is_common = is_in(word_of(tokens), self._common)
        tokens, times = tokens[is_common], times[is_common]
        figures = np.arange(_MOST_SCRIPTS * len(_Figures._fields), dtype=np.uint64)
        keys = np.concatenate([figures, self._common, tags[message_of(tokens)] | word_of(tokens), tags])
        values = np.zeros((len(keys), 2), np.int32)
        parts = _PARTS_OF_AN_ACCOUNT // index.activity[index.user[sampled]]
        values[len(figures) + len(self._common) :][: len(times), 0] = times - 1
        values[len(keys) - len(tags) :] = np.column_stack([length, parts])
        self.ask = Ask.of(keys, values, self._answer, route_shift=63)

    def scripts(self, answers: Array) -> list[Script]:
        index, figures = self._index, answers[: _MOST_SCRIPTS * len(_Figures._fields)]
        flags, found = answers[len(figures) :][: len(self._common)], []
        for number, its in enumerate(map(_Figures._make, figures.reshape(_MOST_SCRIPTS, -1).tolist())):
            if its.messages:
                said = message_of(index.tokens[index.find(self._common[flags >> number & 1 > 0])[0]])
                held = np.bincount(said, minlength=len(index.row))
                messages = np.flatnonzero(held >= its.fewest_words)
                words = np.bincount(message_of(index.tokens_in(messages)), minlength=len(messages))
                share = its.messages / self._rate / index.totals.messages
                found.append(Script(share, self._accounts(its), messages, words - held[messages] <= its.most_added))
        return found

    def _accounts(self, figures: _Figures) -> int:
        return round(figures.account_parts / _PARTS_OF_AN_ACCOUNT / self._rate)

    def _answer(self, keys: Array, totals: Array) -> Array:
        """The scripts' figures, and for each word a bit for each script whose own it is."""
        answers, tag, word = np.zeros(len(keys), np.int32), keys >> np.uint64(WORD_BITS), keys & _WORD_MASK
        is_message, is_token = (tag > 0) & (word == 0), (tag > 0) & (word > 0)
        if np.count_nonzero(is_message) < FEWEST_ACCOUNTS or not is_token.any():
            return answers
        words, column = np.unique(word[is_token], return_inverse=True)
        row, (length, parts) = np.searchsorted(tag[is_message], tag[is_token]), totals[is_message].T
        said = scipy.sparse.csr_array((np.ones(len(row)), (row, column)), shape=(len(length), len(words)))
        length = np.maximum(length, said.sum(1))
        again = scipy.sparse.csr_array((totals[is_token, 0], (row, column)), shape=said.shape)
        scripts = _own_words(said, again, length, words)
        each = [(own, _figures(said @ own, length, parts, is_its)) for own, is_its in scripts]
        each = [(own, its) for own, its in each if self._is_large(its, len(length))]
        for number, (own, its) in enumerate(_each_once(said, each)[:_MOST_SCRIPTS]):
            answers[number * len(its) :][: len(its)] = its
            answers[(tag == 0) & is_in(word, words[own])] |= 1 << number
        return answers

    def _is_large(self, figures: _Figures, sampled: int) -> bool:
        least = LEAST_SHARE if figures.fewest_words > 1 else LEAST_SHARE_OF_A_WORD
        return figures.messages >= least * sampled and self._accounts(figures) >= FEWEST_ACCOUNTS


def _each_once(said: scipy.sparse.csr_array, scripts: list[tuple[Array, _Figures]]) -> list[tuple[Array, _Figures]]:
    """Largest first, less those whose messages are a larger one's. Classes may differ only in a flood's padding."""
    kept, is_taken = [], np.zeros(said.shape[0], bool)
    for own, its in sorted(scripts, key=lambda one: -one[1].messages):
        holds = said @ own >= its.fewest_words
        if np.count_nonzero(holds & is_taken) < SAME_MESSAGES * its.messages:
            kept.append((own, its))
            is_taken |= holds
    return kept


def _counted(table: Table) -> tuple[Array, Array]:
    """The tokens of these messages, and how often its message has each."""
    message = np.repeat(np.arange(len(table), dtype=np.uint64), np.diff(table.word_starts))
    return counts_of(word_of(table.words) << np.uint64(MESSAGE_BITS) | message)


def _fewest_words(held: Array, is_its: Array) -> int:
    """`held` is how many of a script's own words each message has. Over half the usual number make it the script's."""
    return int(np.median(held[is_its])) // 2 + 1


def _figures(held: Array, length: Array, parts: Array, is_its: Array) -> _Figures:
    fewest = _fewest_words(held, is_its)
    is_its = held >= fewest
    added = int(np.quantile((length - held)[is_its], 0.99, method="lower")) if is_its.any() else 0
    return _Figures(int(is_its.sum()), int(parts[is_its].sum()), fewest, added)


def _own_words(
    said: scipy.sparse.csr_array, again: scipy.sparse.csr_array, length: Array, words: Array
) -> list[tuple[Array, Array]]:
    """For each script, whether each word is its own, and whether each message is in one of its classes."""
    belongs = _classes(said, length)[:, None] == np.arange(CLASSES)
    uses, messages, tokens = (said.T @ belongs).T, belongs.sum(0), length @ belongs

    def likeness(uses: Array) -> Array:
        return np.asarray((uses * (uses - 1)).sum(1) / np.maximum((messages - 1) * tokens, 1))

    is_usual = (likeness(uses) < LEAST_LIKENESS) | (np.arange(CLASSES) == 0)
    usual = (uses[is_usual].sum(0) + 1) / (tokens[is_usual].sum() + 1)
    own = (uses > OWN_RATIO * usual * tokens[:, None]) & (uses >= LEAST_USE * messages[:, None])
    scripted = np.flatnonzero((likeness(uses * own) >= LEAST_LIKENESS) & ~is_usual)
    common = own[scripted].astype(int) @ own[scripted].T
    are_one = common >= SAME_WORDS * np.maximum.outer(common.diagonal(), common.diagonal())
    count, script = connected_components(are_one, directed=False) if len(scripted) else (0, scripted)
    scripts = [(own[its].any(0), belongs[:, its].any(1)) for its in (scripted[script == at] for at in range(count))]
    scripts = [(its, members) for its, members in scripts if not _is_language(said @ its, again @ its, length, members)]
    is_link = is_address(words) & ~is_everyday(words) & ~np.any([its for its, _ in scripts], 0)
    links = np.flatnonzero(is_link & (uses.sum(0) >= LEAST_SHARE_OF_A_WORD * len(length)))
    return scripts + [(words == words[at], said @ (words == words[at]) > 0) for at in links]


def _is_language(held: Array, repeats: Array, length: Array, is_its: Array) -> bool:
    """Whether a script's own words are only the small words of a second language, which the other talk lacks too.

    A longer sentence has more of those, but a longer padding adds nothing to a flood's. Where sentences are about
    equally long that does not show, but they still have varying numbers of them, and `repeats` of some.
    """
    holds = held >= _fewest_words(held, is_its)
    held, repeats, length = held[holds], repeats[holds], length[holds]
    if held.sum() >= MOST_OF_A_LANGUAGE * length.sum():
        return False
    repeats_freely = np.mean(repeats > 0) >= LEAST_REPEATING and _go_together(held + repeats, length + repeats)
    return bool(repeats_freely or _go_together(held, length - held))


def _go_together(one: Array, other: Array) -> bool:
    (of_one, of_both), (_, of_other) = np.cov(one, other, bias=True)
    return bool(of_both > LEAST_CORRELATION * np.sqrt(of_one * of_other))


def _classes(said: scipy.sparse.csr_array, length: Array) -> Array:
    """Each message's class in a mixture of multinomials, fitted by EM. Class 0 starts as talk with many rare words.

    Each other class starts from the message whose words are commonest, of those words that no class has started from.
    """
    counts = scipy.sparse.hstack([said, (length - said.sum(1))[:, None]], format="csr")
    overall = (counts.sum(0) + 1) / (length.sum() + counts.shape[1])
    rates, untaken = np.tile(overall, (CLASSES, 1)), said.sum(0)
    rates[0] = np.append(np.full(said.shape[1], 1 / said.shape[1]), 1)
    for rate in rates[1:]:
        first = np.argmax(said @ untaken / length.clip(1))
        its = said.indices[said.indptr[first] : said.indptr[first + 1]]
        rate[its] += 1 / max(len(its), 1)
        untaken[its] = 0
    sizes, by_word = np.ones(CLASSES), counts.T.tocsr()
    for _ in range(FITTING_STEPS):
        odds = counts @ np.log(rates / rates.sum(1, keepdims=True)).T + np.log(sizes)
        weights = softmax(odds, axis=1)
        rates, sizes = (by_word @ weights).T + overall, weights.sum(0) + 1
    return np.asarray(odds.round(6).argmax(1))
