"""Looks for words in everything that a cluster has on disk."""

import contextlib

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
    """A window's records, or whatever else is compressed."""
    if content.startswith(PACK):
        return b"".join(map(unpacked, _frames(content)))
    if not content.startswith(ZSTD):
        return content
    try:
        return records_in(content)
    except msgspec.DecodeError:
        return zstandard.decompress(content)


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
