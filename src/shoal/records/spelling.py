"""Keeps a user's id as it was sent, where that differs from the folded name under which the message is saved.

The id is appended to the message's nick, followed by its size in two bytes of seven bits and by `END`. So it is saved,
sealed, backed up and erased with its message, and code that only moves records need not know of it. A sender cannot
forge this, because the white space at a nick's end is trimmed. native/record.h reads the same form.
Any facts come after it (facts.py).
"""

import numpy as np
from numpy.typing import NDArray

from shoal.records import facts

END = "\0\n"
_FRAME_BYTES = 4


def with_spelling(nick: str, sent_as: str) -> str:
    high, low = divmod(len(sent_as.encode()), 128)
    return f"{nick}{sent_as}{high:c}{low:c}{END}"


def nick_and_spelling(shown: str) -> tuple[str, str]:
    """The second is empty if the id was sent in its folded form."""
    if not (shown := facts.split_off(shown)[0]).endswith(END) or len(shown) < _FRAME_BYTES:
        return shown, ""
    both, size = shown[:-_FRAME_BYTES].encode(), ord(shown[-4]) << 7 | ord(shown[-3])
    return both[: len(both) - size].decode(), both[len(both) - size :].decode()


def nick_sizes(letters: bytes, sizes: NDArray[np.int64]) -> NDArray[np.int64]:
    """For such strings end to end, how many of each one's bytes are its nick."""
    data, starts, own = np.frombuffer(letters, np.uint8), np.cumsum(sizes) - sizes, sizes.copy()
    for end, size_bytes in (facts.END, facts.SIZE_BYTES), (END, _FRAME_BYTES - len(END)):
        places = np.flatnonzero(own >= (frame := size_bytes + len(end)))
        *digits, first, second = data[(starts + own)[places, None] + np.arange(-frame, 0)].astype(np.int64).T
        size = sum(each << 7 * place for place, each in enumerate(reversed(digits))) + frame
        own[places] -= np.where((first == ord(end[0])) & (second == ord(end[1])) & (size <= own[places]), size, 0)
    return own
