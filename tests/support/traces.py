"""Looks for words in everything that a cluster has on disk."""

import contextlib
import re

import msgspec
import zstandard

from shoal.windows.seal.contents import digest_of, records_in

ZSTD = b"\x28\xb5\x2f\xfd"
PACK = b"\x50\x2a\x4d\x18"


def _frames(pack):
    """It does not go by the pack's table, so bytes that the table leaves out are found too."""
    rest = pack[8 + int.from_bytes(pack[4:8], "little") :]
    while rest.startswith(ZSTD):
        (frame := zstandard.ZstdDecompressor().decompressobj()).decompress(rest)
        yield rest[: len(rest) - len(frame.unused_data)]
        rest = frame.unused_data
    yield rest


def unpacked(content):
    """With whatever is compressed at any place in it, as in packs, name tables and group records."""
    found = [content]
    for match in re.finditer(re.escape(ZSTD), content):
        rest, frame = content[match.start() :], zstandard.ZstdDecompressor().decompressobj()
        with contextlib.suppress(zstandard.ZstdError, msgspec.DecodeError):  # it is no frame, or no window
            found.append(frame.decompress(rest))
            found.append(records_in(rest[: len(rest) - len(frame.unused_data)]))
    return b"\0".join(found)


def sound_objects(folder):
    """The digests of what a node has in its files and packs."""
    while True:
        with contextlib.suppress(FileNotFoundError):  # it has just been packed or handed over
            files = [path.read_bytes() for path in folder.glob("objects/*")]
            return {digest_of(blob) for each in files for blob in (_frames(each) if each.startswith(PACK) else [each])}


def files_with(folder, *words):
    """Each file that has one of the words, in any case, as it is or once it is unpacked."""
    found = []
    for path in sorted(folder.rglob("*")):
        with contextlib.suppress(OSError):  # folders, sockets, and files that have just gone
            content = unpacked(path.read_bytes()).lower()
            found += [str(path.relative_to(folder))] * any(word.encode() in content for word in words)
    return found
