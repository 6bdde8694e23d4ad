"""Looks for words in everything that a cluster has on disk."""

import contextlib

import zstandard

ZSTD = b"\x28\xb5\x2f\xfd"


def files_with(folder, *words):
    """Each file that has one of the words, in any case, as it is or once it is unpacked."""
    found = []
    for path in sorted(folder.rglob("*")):
        with contextlib.suppress(OSError):  # folders, sockets, and files that have just gone
            content = path.read_bytes()
            content = (zstandard.decompress(content) if content.startswith(ZSTD) else content).lower()
            found += [str(path.relative_to(folder))] * any(word.encode() in content for word in words)
    return found
