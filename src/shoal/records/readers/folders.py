"""An export's folder, taken as it is: its files of messages, without its lists of users, its pictures and the like."""

import contextlib
import gzip
import os
import re
import zlib
from collections.abc import Iterable, Iterator

from shoal.records.parse import parse
from shoal.records.readers.chunk import BadFile, NoMessages, Unreadable
from shoal.records.readers.diagnosis import is_no_message
from shoal.records.readers.files import GZIP_MARK, chunks
from shoal.records.readers.layout import OWN_LAYOUT, Layout
from shoal.records.readers.paths import ENDINGS
from shoal.records.readers.remarks import OnNote, some_files
from shoal.records.record import Message, decode
from shoal.runtime.terminal import note

LOOK_BYTES = 1 << 16


def files_in(paths: Iterable[str], layout: Layout, on_note: OnNote = note) -> list[str]:
    """The same paths, with each folder's files in its place."""
    return [file for path in paths for file in (_of_folder(path, layout, on_note) if os.path.isdir(path) else [path])]


def _of_folder(folder: str, layout: Layout, on_note: OnNote) -> list[str]:
    paths = list(_data_files(folder, on_note))
    hidden = {path for path in paths if f"{os.sep}." in os.sep + os.path.relpath(path, folder)}
    # Hidden files are mostly other programs', but a room's name may start with a dot too.
    paths = [path for path in paths if path not in hidden or (os.path.isfile(path) and _may_be_chat(path, layout))]
    if not paths:
        raise BadFile(f"the folder {folder} has no file that ends in {', '.join(ENDINGS)}, gzipped or not")
    passed_over = {path: why for path in paths if (why := _why_no_messages(path, layout))}
    by_size = sorted(passed_over, key=os.path.getsize, reverse=True)  # the largest is the likeliest to need --map
    if not (paths := [path for path in paths if path not in passed_over]):
        raise BadFile(f"no file in {folder} holds messages: {passed_over[by_size[0]]}")
    if passed_over:
        on_note(f"passed over {some_files(by_size)}, in which no message was found")
    # Editors and backup tools hide copies, whose paths would put the same messages in another room.
    said = {path: set(_said(path, layout)) for path in paths if path in hidden}
    shown = (set(_said(path, layout)) for path in paths if said and path not in hidden)
    if copies := sorted({path for whole in shown for path, part in said.items() if part and part <= whole}):
        on_note(f"passed over {some_files(copies)}, hidden and with only another file's messages")
    return [path for path in paths if path not in copies]


def _said(path: str, layout: Layout) -> Iterator[object]:
    """Its records, with no id or room. Damage ends them with a mark that no other file has."""
    try:
        for chunk in chunks(path, LOOK_BYTES, layout, lambda _: None):
            for each in map(decode, parse(chunk.body).records):
                yield hash((each.ts, each.sent_as, each.text) if isinstance(each, Message) else repr(each))
    except BadFile:
        yield path


def _data_files(folder: str, on_note: OnNote) -> Iterator[str]:
    """Links are followed, to each folder once. What cannot be listed or followed is given too, so that it is named."""
    walked, unlisted = [os.path.realpath(folder)], list[OSError]()
    for parent, folders, names in os.walk(folder, onerror=unlisted.append, followlinks=True):
        folders[:] = sorted(name for name in folders if name != "__MACOSX")
        for name in [name for name in folders if os.path.islink(os.path.join(parent, name))]:
            target = os.path.realpath(link := os.path.join(parent, name))
            if any(os.path.commonpath([target, each]) in (target, each) for each in walked):
                folders.remove(name)
                if not any(os.path.commonpath([target, each]) == each for each in walked):
                    on_note(f"passed over {link}, a link to a folder around one that is being read")
            else:
                walked.append(target)
        for name in sorted(name for name in names if not name.startswith("._")):  # those are what macOS adds to a copy
            path, is_wanted = os.path.join(parent, name), name.lower().removesuffix(".gz").endswith(ENDINGS)
            if (is_wanted and os.path.isfile(path)) or ((is_wanted or "." not in name) and not os.path.exists(path)):
                yield path
    yield from (error.filename for error in unlisted)


def _why_no_messages(path: str, layout: Layout) -> str | None:
    """A damaged file of chat, or one with bad times, is left to say so when it is read."""
    reason = None
    try:
        with contextlib.closing(chunks(path, LOOK_BYTES, layout, lambda _: None)) as read:
            for chunk in read:
                rejected = chunk.rejected + (parsed := parse(chunk.body)).rejected
                if len(parsed.rows) or (not all(map(is_no_message, rejected)) and _may_be_chat(path, layout)):
                    return None
                reason = reason or next((f"{path}: {each.reason}" for each in rejected), None)
    except Unreadable:
        return None
    except BadFile as error:
        return str(error) if isinstance(error, NoMessages) or not _may_be_chat(path, layout) else None
    return reason


def _may_be_chat(path: str, layout: Layout) -> bool:
    """Whether it starts by naming a time, and a user or a text, as any chat does."""
    try:
        with open(path, "rb") as file:
            head = (gzip.GzipFile(fileobj=file) if file.peek(2).startswith(GZIP_MARK) else file).read(LOOK_BYTES)
    except (OSError, EOFError, zlib.error):
        return True
    words = set(re.findall(r"[\w.]+", head.replace(b"\0", b"").decode(errors="replace")))
    mapped = {field for field, name in layout.names.items() if words.intersection(re.findall(r"\w+", name))}
    found = OWN_LAYOUT.shape(words, is_table=True).places.keys() | mapped
    return "ts" in found and not found.isdisjoint({"user", "text"})
