"""The form in which names compare, which is the same on every Python.

Unicode promises never to change how a character normalises or folds once it is assigned. So Pythons differ only on
characters that the older one does not know, and those are left as they are here.
"""

import re
import unicodedata
from enum import IntEnum
from importlib.resources import files

import xxhash

# The code points assigned in Unicode 14.0, which is Python 3.11's. Names are stored folded, and choose their lane so:
# a later version would part a name from its stored messages.
_RANGES = [run.split("-") for run in files(__package__).joinpath("unicode-14.txt").read_text().split()]
_ASSIGNED = re.compile("[" + "".join(rf"\U{first:0>8}-\U{last:0>8}" for first, last in _RANGES) + "]+")
# What results call somebody whose name has been freed. Neither `fold` nor `exact` leaves an id in this form.
FORMER_HOLDER = re.compile(r"(.+)( \(until [0-9-]{10}T[0-9:.]{8,15}Z\))", re.DOTALL)
_JOINING_JAMO = range(0x1160, 0x1200)  # Hangul's vowels and final consonants: all that composes and is not a mark


def fold(name: str) -> str:
    """NFKC and case folding, as of Unicode 14.0."""
    return name.lower() if name.isascii() else _ASSIGNED.sub(_folded, name)


def exact(name: str) -> str:
    """The id itself, for a network on which case matters. One that poses as a former holder's name gets a small z."""
    return name[:-2] + "z)" if name.endswith("Z)") and FORMER_HOLDER.fullmatch(name) else name


def starts_piece(character: str) -> bool:
    """Whether a name that is cut before this character folds as its two parts do."""
    first = unicodedata.normalize("NFKD", character)[0]
    return not unicodedata.category(first).startswith("M") and ord(first) not in _JOINING_JAMO


def _folded(run: re.Match[str]) -> str:
    return unicodedata.normalize("NFKC", unicodedata.normalize("NFKC", run[0]).casefold())


LONGEST_NAME = 1024  # also of an id, a room, a relay, a nick, a tag and a bridge


class IdForm(IntEnum):
    """How a record holds its `user` and `same_as`."""

    FOLDED = 0  # while an upgrade is unfinished, since the older nodes would take a spelling or facts for a nick
    SPELT = 1  # folded, and a message also has its id as it was sent
    EXACT = 2


MASK = "[erased]"


def stable_hash(text: str) -> int:
    """64 bits that are the same on every machine. A name's hash decides its lane."""
    return xxhash.xxh3_64_intdigest(text.encode())
