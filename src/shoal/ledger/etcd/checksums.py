"""A checksum after each value, since etcd's pages have none and a member serves whatever its disk holds.

It is written in JSON's white space, so a program that knows nothing of it can still read a value that is JSON.
"""

import zlib

_MARK = b"\r\n \n\r \n "
_BITS = 32
_DIGITS = b"\t\r"
_TO_DIGITS = bytes.maketrans(b"01", _DIGITS)
_LENGTH = len(_MARK) + _BITS


def with_checksum(key: bytes, value: bytes) -> bytes:
    return value + _MARK + f"{zlib.crc32(value, zlib.crc32(key)):0{_BITS}b}".encode().translate(_TO_DIGITS)


def without_checksum(stored: bytes) -> bytes:
    """Either the mark or the digits show that it has one, so rot in one of them does not pass for an older value."""
    mark, digits = stored[-_LENGTH:-_BITS], stored[-_BITS:]
    return stored[:-_LENGTH] if mark == _MARK or (mark and not digits.strip(_DIGITS)) else stored


def is_sound(key: bytes, stored: bytes) -> bool:
    """A value that was written with no checksum cannot be checked."""
    value = without_checksum(stored)
    return len(value) == len(stored) or with_checksum(key, value) == stored


def is_json(value: bytes) -> bool:
    return value.startswith((b"{", b"[")) or value.isdigit()
