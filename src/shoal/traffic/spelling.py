"""Turns numbers into words, nicknames and JSON lines, a whole array at a time.

A token is a stem and an ending. Each piece of a line is 8 bytes padded with NULs, held as one integer, so that
building many lines is a few table look-ups and one pass that deletes the padding.
"""

from collections.abc import Iterable
from itertools import chain, islice, product
from typing import NamedTuple

import numpy as np

from shoal.traffic.chance import Bits, Ints, runs

_COMMON_TEXT = """the i to a you it is and that in of for on have not with but my what do can this if be so no just how
or are was me your there get like will use from know all at an one when then as up out now we they about need want some
think would any try here why has work does see good too more only should time which still also new did make way well
really again sure right who go been had them other much where same could after back first look thing maybe even because
people something anyone help into than very got going its he she day"""
CHEERS = ["lol", "thanks", "ok", "yes", "hi", "haha", "wow", "nice", "hello", "brb", "yay", "gg", "bye", "omg", "hmm"]
COMMON = _COMMON_TEXT.split() + CHEERS
FIRST_CHEER = len(COMMON) - len(CHEERS)

_STEMS = 4096
_WORD_ENDINGS = 2048
_NAME_ENDINGS = 4096
VOCABULARY = _STEMS * _WORD_ENDINGS  # tokens below this are words, commonest first
_NAMES = _STEMS * _NAME_ENDINGS
RENAME_SUFFIXES = ("", "_", "__")


class Posts(NamedTuple):
    """Messages without their text, as columns. `key` is the id, and seeds everything else about the message."""

    key: Bits
    ms: Ints
    user: Ints
    room: Ints

    def take(self, rows: Ints | slice) -> "Posts":
        return Posts(self.key[rows], self.ms[rows], self.user[rows], self.room[rows])


class TokenizedTexts(NamedTuple):
    """Each message's number of tokens (at least 1), and all the tokens end to end."""

    lengths: Ints
    tokens: Ints


def _pieces(texts: Iterable[str], width: int = 8) -> Bits:
    return np.array(list(texts), f"S{width}").view("<u8")


def _spellings(*letters: str) -> list[str]:
    spellings = ["".join(choice) for choice in product(*letters)]
    return [spellings[index * 7919 % len(spellings)] for index in range(len(spellings))]


def _tables() -> tuple[Bits, Bits]:
    """Made-up stems have one length, and only names' endings hold j, x, y or a digit, so no two tokens spell alike."""
    consonant, vowel = "bcdfghklmnprstvz", "aeiou"
    taken = {word[:4] for word in COMMON}
    made_up = [stem for stem in _spellings(consonant, vowel, consonant, vowel) if stem not in taken][:_STEMS]
    stems = COMMON + made_up[len(COMMON) :] + made_up
    shapes = [(), (consonant,), (consonant, vowel), (consonant, vowel, consonant), (consonant, vowel) * 2]
    word_endings = islice(chain.from_iterable(_spellings(*shape) for shape in shapes), _WORD_ENDINGS)
    digit = "0123456789"
    name_endings = _spellings(consonant, vowel, "jxy") + _spellings("jxy", vowel, consonant, vowel)
    name_endings = (name_endings + _spellings(consonant, vowel, digit, digit))[:_NAME_ENDINGS]
    endings = chain(word_endings, name_endings, (f"{ending}:" for ending in name_endings))
    return _pieces(f" {stem}" for stem in stems), _pieces(endings)


_STEM, _ENDING = _tables()
_MILLISECONDS = _pieces(f'{ms:03},"' for ms in range(1000))
_SUFFIX = _pieces(f'{suffix}","' for suffix in RENAME_SUFFIXES)
_HEAD = _pieces(['{"id":"', "", "", '","ts":', "", "", "", 'room":"#', "", "", '","user"', ':"', "", "", "", 'text":"'])
_TAIL = _pieces(['"\n'])[0]
_DROP_SPACE = np.uint64(8)


def _spell(tokens: Ints) -> tuple[Bits, Bits]:
    """Each token's stem, after a space, and its ending."""
    return _STEM[np.minimum(tokens, (tokens & (_STEMS - 1)) + _STEMS)], _ENDING[tokens // _STEMS]


def _name(users: Ints) -> Ints:
    """Scrambled, so that a name tells nothing of a user's room or relays."""
    scrambled = (users + 1) * 0x9E3779 % _NAMES
    return VOCABULARY + (scrambled ^ (scrambled >> 12))


def _room(rooms: Ints) -> Ints:
    return rooms + _STEMS


def mention(users: Ints) -> Ints:
    """The token that addresses each user."""
    return _name(users) + _NAMES


def words(tokens: Ints) -> list[str]:
    return np.column_stack(_spell(tokens)).tobytes().translate(None, b"\0").decode().split()


def names(users: Ints) -> list[str]:
    return words(_name(users))


def room_names(rooms: Ints) -> list[str]:
    return [f"#{word}" for word in words(_room(rooms))]


def open_lines(posts: Posts, texts: TokenizedTexts, renames: Ints | int = 0) -> list[bytes]:
    """Each message as a JSON object that lacks its closing brace, so that a relay can add its own name."""
    if not len(posts.key):
        return []
    _, place = runs(texts.lengths)
    stems, endings = _spell(texts.tokens)
    stems[place == 0] >>= _DROP_SPACE
    sizes = len(_HEAD) + 2 * texts.lengths + 1
    ends = np.cumsum(sizes)
    pieces = np.empty(ends[-1], "<u8")
    pieces[(ends - sizes)[:, None] + np.arange(len(_HEAD))] = _heads(posts, renames)
    at = np.repeat(ends - sizes + len(_HEAD), texts.lengths) + 2 * place
    pieces[at], pieces[at + 1] = stems, endings
    pieces[ends - 1] = _TAIL
    return pieces.tobytes().translate(None, b"\0").split(b"\n")[:-1]


def _heads(posts: Posts, renames: Ints | int) -> Bits:
    """Everything before the text, with the blanks of `_HEAD` filled in."""
    heads = np.tile(_HEAD, (len(posts.key), 1))
    heads[:, 1:3] = np.frombuffer(posts.key.tobytes().hex().encode(), "<u8").reshape(-1, 2)
    second, ms = np.divmod(posts.ms, 1000)
    first = second.min()
    heads[:, 4:6] = _pieces((f"{s}." for s in range(first, second.max() + 1)), 16).reshape(-1, 2)[second - first]
    heads[:, 6] = _MILLISECONDS[ms]
    for column, tokens in ((8, _room(posts.room)), (12, _name(posts.user))):
        stems, endings = _spell(tokens)
        heads[:, column], heads[:, column + 1] = stems >> _DROP_SPACE, endings
    heads[:, 14] = _SUFFIX[renames]
    return heads
