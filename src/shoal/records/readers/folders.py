"""An export's folder, taken as it is: its files of messages, without its lists of users, its pictures and the like."""

import contextlib
import os
from collections.abc import Iterable, Iterator

from shoal.records.parse import parse
from shoal.records.readers.chunk import BadFile, NoMessages
from shoal.records.readers.diagnosis import is_no_message
from shoal.records.readers.files import chunks
from shoal.records.readers.layout import Layout
from shoal.records.readers.paths import ENDINGS
from shoal.records.readers.remarks import OnNote, some_files
from shoal.runtime.terminal import note

LOOK_BYTES = 1 << 16


def files_in(paths: Iterable[str], layout: Layout, on_note: OnNote = note) -> list[str]:
    """The same paths, with each folder's files in its place."""
    return [file for path in paths for file in (_of_folder(path, layout, on_note) if os.path.isdir(path) else [path])]


def _of_folder(folder: str, layout: Layout, on_note: OnNote) -> list[str]:
    problems = {path: _why_no_messages(path, layout) for path in _data_files(folder)}
    if not problems:
        raise BadFile(f"the folder {folder} has no file that ends in {', '.join(ENDINGS)}, gzipped or not")
    passed_over = {path: why for path, why in problems.items() if why}
    # The largest is the likeliest to be messages that need --map.
    by_size = sorted(passed_over, key=os.path.getsize, reverse=True)
    if len(passed_over) == len(problems):
        raise BadFile(f"no file in {folder} holds messages: {passed_over[by_size[0]]}")
    if passed_over:
        on_note(f"passed over {some_files(by_size)}, in which no message was found")
    return [path for path in problems if path not in passed_over]


def _data_files(folder: str) -> Iterator[str]:
    def refuse(error: OSError) -> None:
        raise BadFile(f"cannot read {error.filename}: {error.strerror}")

    for parent, folders, names in os.walk(folder, onerror=refuse):
        folders[:] = sorted(name for name in folders if not name.startswith((".", "__MACOSX")))
        wanted = (name for name in names if name.lower().removesuffix(".gz").endswith(ENDINGS) and name[0] != ".")
        yield from filter(os.path.isfile, (os.path.join(parent, name) for name in sorted(wanted)))


def _why_no_messages(path: str, layout: Layout) -> str | None:
    """Only rows that lack a message's fields count. A damaged file, or one with bad times, is left to say so."""
    reason = None
    try:
        with contextlib.closing(chunks(path, LOOK_BYTES, layout, lambda _: None)) as read:
            for chunk in read:
                parsed = parse(chunk.body)
                if parsed.records or not all(map(is_no_message, (*parsed.rejected, *chunk.rejected))):
                    return None
                reason = reason or next((f"{path}: {each.reason}" for each in chunk.rejected + parsed.rejected), None)
    except NoMessages as error:
        return str(error)
    return reason
