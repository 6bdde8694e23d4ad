"""A token is one keyword in one message, however often the message repeats it.

It is packed into 64 bits, the word (the top of the keyword's hash) above the message's number. Messages are numbered by
user, room and bin, so one sort orders tokens by all four.
"""

import numpy as np

from shoal.arrays import Array
from shoal.native import postings, spans
from shoal.records.keywords import ADDRESS
from shoal.records.table import Table

MESSAGE_BITS = 28
WORD_BITS = 64 - MESSAGE_BITS
MESSAGE_MASK = np.uint64((1 << MESSAGE_BITS) - 1)


def word_of(packed: Array) -> Array:
    """The word of a token, or of a keyword's hash."""
    return packed >> np.uint64(MESSAGE_BITS)


def key_of(packed: Array) -> Array:
    """The same, left in the top bits, where a keyed sum needs it."""
    return packed & ~MESSAGE_MASK


def is_address(word: Array) -> Array:
    """Whether each word has the form of a link or a host's name."""
    return np.asarray(word & np.uint64(ADDRESS >> MESSAGE_BITS) > 0)


def message_of(tokens: Array) -> Array:
    return np.asarray((tokens & MESSAGE_MASK).view(np.int64))


def tokens_of(table: Table, rows: Array, numbers: Array, room_before: int = 0) -> Array:
    """The sorted tokens of these rows, with `numbers` for their messages. They follow so many unused items."""
    starts = table.word_starts.take(rows)
    lengths = table.word_starts[1:].take(rows) - starts
    tokens = np.empty(room_before + lengths.sum(), np.uint64)
    own = tokens[room_before:]
    spans.copy(table.words, starts, lengths, int(~MESSAGE_MASK), numbers.astype(np.int64, copy=False), own)
    own.sort()
    return tokens[: room_before + postings.once(own)]
