"""Looks for words in everything that a cluster has on disk."""

import contextlib

import msgspec
import zstandard

from shoal.windows.seal.contents import records_in

ZSTD = b"\x28\xb5\x2f\xfd"


def unpacked(content):
    """A window's records, or whatever else is compressed."""
    if not content.startswith(ZSTD):
        return content
    try:
        return records_in(content)
    except msgspec.DecodeError:
        return zstandard.decompress(content)


def files_with(folder, *words):
    """Each file that has one of the words, in any case, as it is or once it is unpacked."""
    found = []
    for path in sorted(folder.rglob("*")):
        with contextlib.suppress(OSError):  # folders, sockets, and files that have just gone
            content = unpacked(path.read_bytes()).lower()
            found += [str(path.relative_to(folder))] * any(word.encode() in content for word in words)
    return found
