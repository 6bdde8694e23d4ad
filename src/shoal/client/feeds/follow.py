"""Follows a log of JSON Lines into a spool, through rotation by renaming, copying, truncation and compression."""

import asyncio
import contextlib
import math
import os
import re
import time
from collections.abc import Iterable, Iterator
from operator import attrgetter
from pathlib import Path

import msgspec
from msgspec.structs import replace

from shoal.client.feeds.cursors import MARK_BYTES, PACKED_SUFFIXES, UNFINISHED, Cursor, FileMark, LogFile
from shoal.client.feeds.repeats import LogRepeats
from shoal.client.feeds.seams import Seams, some_times
from shoal.client.feeds.spool import Spool
from shoal.client.feeds.unread import UnreadLogs, cursor_key, file_key
from shoal.client.sender import CHUNK_BYTES
from shoal.client.watermarks import source_of_log
from shoal.records.readers.chunk import Chunk
from shoal.records.readers.jsonlines import JsonLines
from shoal.records.readers.layout import OWN_LAYOUT, Layout
from shoal.records.readers.remarks import Remarks
from shoal.records.readers.rows import Converter
from shoal.records.receipt import LONGEST_LINE_BYTES, RejectedLine
from shoal.runtime.children import raise_open_file_limit
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import note

POLL_S = 0.02  # a log that is truncated with no copy loses what was written since the last look
SCAN_S = 1.0
AWAY_S = 3.0  # a follower that has not scanned for this long was stopped or paused
SETTLED_S = 10.0  # a writer has left a rotated file that is unchanged for this long
MOST_SPOOLED_BYTES = 1 << 30  # beyond this, lines wait in the log itself
DELETED_S = 60.0  # a file that is deleted stays open until it has no writer, and is unchanged for this long
MOVED_FILES = 16  # so many that were moved to another folder stay open, for a writer that never left them
SPARE_CURSORS = 16  # of logs that have gone, and may come back compressed
_LIVE = "live inode"
_ADRIFT = "adrift"  # noted while a restart would lose the lines of a file that has gone


class _Unreadable(Exception):
    """A log is damaged, or is still being compressed."""


def rotated_names(path: Path) -> re.Pattern[str]:
    """chat.log.1, chat.log-20260131, chat.log.old, chat.1.log, chat-2026-01-31.log. But chat-2.log is another log."""
    name, stem, suffix = map(re.escape, (path.name, path.stem, path.suffix))
    stamp, packed = r"[0-9][0-9._:TZ-]*", "|".join(map(re.escape, PACKED_SUFFIXES))
    numbered = rf"{stem}(\.[0-9]+|[._-][0-9]{{4}}-?[0-9]{{2}}-?{stamp}){suffix}"
    return re.compile(rf"({name}([._-]{stamp}|\.old|\.bak)?|{numbered})({packed})?")


async def follow(path: Path, layout: Layout, spool: Spool) -> None:
    raise_open_file_limit()  # each rotated file stays open, and years of them may lie beside the log
    with contextlib.closing(LogFollower(path, spool, layout)) as follower:
        while True:
            if spool.waiting_bytes >= MOST_SPOOLED_BYTES or spool.held_bytes:
                follower.watch()
                await asyncio.sleep(POLL_S)
            else:
                await asyncio.sleep(0 if follower.step() else POLL_S)


class LogFollower:
    """Reads the log and its rotated files, each from the furthest cursor that its bytes match.

    In doubt it reads a file from the start, since a line with an id counts once however often it is sent.
    """

    def __init__(self, path: Path, spool: Spool, layout: Layout = OWN_LAYOUT) -> None:
        if path.exists() and not path.is_file():
            raise CommandError(f"{path} is not a plain file; send a pipe without --follow")
        if path.exists() and not os.access(path, os.R_OK):
            raise CommandError(f"cannot read {path}: Permission denied")
        if path.suffix.lower() in (".csv", ".tsv", *PACKED_SUFFIXES):
            raise CommandError(f"--follow reads plain JSON Lines; send {path} without it")
        self._path, self._spool, self._unread = path, spool, UnreadLogs(spool)
        spool.name_source(source_of_log(path))
        self._is_adrift, self._seams = bool(spool.recall(_ADRIFT)), Seams(spool)
        self._live_inode = last_live = int(spool.recall(_LIVE) or 0)
        if self._is_adrift:
            spool.begin_run()
        self._repeats = LogRepeats.going_on_from(spool.repeats)
        self._json_lines = JsonLines(Converter(str(path), layout, CHUNK_BYTES, Remarks(note), repeats=self._repeats))
        self._failing_since: dict[Path, float] = {}
        self._files: dict[int, LogFile] = {}  # by inode
        self._live: LogFile | None = None
        self._scanned_at = -math.inf
        self._fragment = b""
        self._follows: Cursor | None = None  # the file before this one, while this may prove to be it rewritten
        self._seems_edited = self._has_told_repeats = self._has_told_truncation = False
        if checkpoint := spool.checkpoint:
            self._cursors = msgspec.json.decode(checkpoint, type=list[Cursor])
        else:
            self._cursors = []
            self._pass_over_old_files()
        self._scan(any_name=True)
        # A log that was still empty has no cursor to show that it has gone. A new rotated file is taken to be it.
        self._lacking = set[str]()
        if last_live not in (0, *self._files, *(each.inode for each in self._cursors[-1:])):
            self._lacking = {f"log {last_live} {time.time()}"}
            spool.begin_run(awaits=self._lacking)
            spool.catch_up()
        if self._live is None:
            note(f"waiting for {path} to appear")
        elif self._seams.is_same_log and self._was_truncated(self._live):
            self._note_truncation()
        if checkpoint and self._cursors and not self._cursors[-1].old:
            self._warn_if_gone(last := self._cursors[-1])
            if not any(_continues(file, last) for file in self._files.values()):
                spool.begin_run(awaits=[cursor_key(last)])

    def _was_truncated(self, live: LogFile) -> bool:
        """While the follower was stopped. If none of the log had been read, only a copy of it shows that."""
        if own := [each for each in self._cursors if each.inode == live.stat().st_ino and self._seams.is_recent(each)]:
            return not _continues(live, own[-1])
        copies = (file for file in self._files.values() if file is not live and self._seams.is_copy(file))
        return any(file.stat().st_size and not any(_continues(file, each) for each in self._cursors) for file in copies)

    def close(self) -> None:
        self._unread.close()
        for file in self._files.values():
            file.close()

    def watch(self) -> None:
        """Opens each new log, so that it can be read later wherever it has been moved."""
        replaced = self._files.get(_inode(self._path)) is not self._live
        if replaced or time.monotonic() - self._scanned_at > SCAN_S:
            self._scan(any_name=replaced)

    def step(self) -> bool:
        """Spools the next lines, oldest file first. Says whether to come back at once."""
        self.watch()
        for file in sorted(self._files.values(), key=lambda file: (file is self._live, file.stat().st_mtime_ns)):
            status = file.stat()
            if file is self._live or file.read_at != (status.st_size, status.st_mtime_ns):
                settled = file is not self._live and file.quiet_s() > SETTLED_S
                try:
                    if self._read(file, ended=settled):
                        return True
                except _Unreadable as error:
                    self._unread.note(file, is_finished=False)
                    if settled or file is self._live:
                        self._cannot_read(file.path, error, at_once=True)
                if settled:
                    file.read_at = status.st_size, status.st_mtime_ns
        self._unread.note_all_read(self._files.values())
        return False

    def _cannot_read(self, path: Path, cause: object, at_once: bool = False) -> None:
        """A file is often closed to others while it is made or compressed, so only a failure that lasts is told."""
        since = self._failing_since.setdefault(path, time.monotonic())
        if since < math.inf and (at_once or time.monotonic() - since > SETTLED_S):
            self._failing_since[path] = math.inf
            note(f"warning: cannot read {path}, so any unsent lines in it wait until that is mended: {cause}")

    def _pass_over_old_files(self) -> None:
        self._scan(any_name=False)
        old = [file for file in self._files.values() if file is not self._live]
        for file in old:
            with contextlib.suppress(OSError, *UNFINISHED):
                self._cursors.append(file.old_cursor())
        if any(file.stat().st_size for file in old) or self._unread.has_unopened:
            self._spool.progress.state.skipped = True
            self._spool.begin_run()
        self._spool.add([], msgspec.json.encode(self._cursors), notes=self._unread.pass_by())

    def _neighbours(self) -> Iterator[tuple[Path, bool]]:
        """The log and the files beside it, or beside what it links to, and whether each is named as a rotated log."""
        yield self._path, True
        for log in dict.fromkeys((self._path, Path(os.path.realpath(self._path)))):
            forms = rotated_names(self._path), rotated_names(log)
            with contextlib.suppress(OSError):  # the folder may be made later, or made anew
                yield from ((path, any(form.fullmatch(path.name) for form in forms)) for path in log.parent.iterdir())

    def _scan(self, any_name: bool) -> None:
        """With `any_name`, also takes any file in the folder that holds what was read."""
        if self._live:
            self._live.live_at = time.time()
        was_watching = time.monotonic() - self._scanned_at < AWAY_S
        self._scanned_at, self._live, present = time.monotonic(), None, set[int]()
        inodes, unopened = {cursor.inode for cursor in self._cursors}, list[Path]()
        paths = [(path, named) for path, named in self._neighbours() if named or any_name]
        for path, named in sorted(paths, key=lambda each: not (each[1] or _inode(each[0]) in inodes)):
            if file := self._opened(path, named, unopened):
                present.add(file.stat().st_ino)
                if path == self._path:
                    self._live = file
                    self._seams.note_live(file, was_watching)
        if not (self._live or was_watching):
            self._seams.note_unwatched()
        self._unread.note_scan(unopened, self._files)
        self._close_gone([inode for inode, file in self._files.items() if inode not in present and file.read_at])
        self._note_adrift()
        if self._live and self._live_inode != (inode := self._live.stat().st_ino):
            self._live_inode = inode
            self._spool.add([], notes={_LIVE: b"%d" % inode})
        held = [file.cursor for file in self._files.values()]
        if all(file.read_at or file is self._live for file in self._files.values()):
            spare = self._cursors[-SPARE_CURSORS:]
            self._cursors = [cursor for cursor in self._cursors if cursor in held or cursor in spare]

    def _close_gone(self, absent: list[int]) -> None:
        """Nothing but the open file leads to one that has left the folder, so it stays while a writer may be in it."""
        moved = [inode for inode in absent if self._files[inode].stat().st_nlink]
        for inode in absent:
            file, status = self._files[inode], self._files[inode].stat()
            if status.st_nlink:
                is_kept = inode in moved[-MOVED_FILES:] or _inode(file.path) == inode
            else:
                is_kept = file.live_at > -math.inf and file.quiet_s() < DELETED_S
            if is_kept or self._may_be_written(file):
                continue
            status = file.stat()  # its writer may have added a last line as it left
            if file.read_at == (status.st_size, status.st_mtime_ns):
                self._files.pop(inode).close()
                if status.st_nlink or file.live_at > -math.inf:
                    how = "moved to another folder" if status.st_nlink else "deleted"
                    note(f"note: no longer reading {file.path}, which was {how}; any line still written to it is lost")

    def _may_be_written(self, file: LogFile) -> bool:
        """Where the system will not say, a writer is taken to have left once the new log has later lines."""
        if (has_writer := file.has_writer()) is not None:
            return has_writer
        live = self._live and self._live.stat()
        return file.live_at > -math.inf and not (live and live.st_size and live.st_mtime >= file.stat().st_mtime)

    def _note_adrift(self) -> None:
        away = (file for inode, file in self._files.items() if file.live_at > -math.inf and _inode(file.path) != inode)
        is_adrift = self._unread.has_lost or any(
            file.has_writer() or file.stat().st_size > (file.cursor.offset if file.cursor else 0) for file in away
        )
        if is_adrift != self._is_adrift:
            self._is_adrift = is_adrift
            self._spool.add([], notes={_ADRIFT: b"1" if is_adrift else None})

    def _opened(self, path: Path, named: bool, unopened: list[Path]) -> LogFile | None:
        if file := self._files.get(_inode(path)):
            file.path = path
            return file
        try:
            if not path.is_file():
                return None
            file = LogFile(path)
        except OSError as error:
            if named and not isinstance(error, FileNotFoundError):
                self._cannot_read(path, error.strerror)
                unopened.append(path)
            return None
        self._failing_since.pop(path, None)
        with contextlib.suppress(OSError, *UNFINISHED):
            if (named or self._is_renamed_log(file)) and file.stat().st_ino not in self._files:
                file.stands_for.add(file_key(file.stat()))
                return self._files.setdefault(file.stat().st_ino, file)
        file.close()
        return None

    def _is_renamed_log(self, file: LogFile) -> bool:
        """Another log may begin with the same lines. It shows by its writer, or by our own log still being there."""
        if (cursor := self._cursor_in(file)) is None or file.stat().st_ino == cursor.inode:
            return cursor is not None
        own = self._files.get(cursor.inode) if cursor.inode else self._live
        forms = rotated_names(self._path)
        rotated = (each for each in self._files.values() if each is not self._live and forms.fullmatch(each.path.name))
        if any(each and not each.is_backup and _continues(each, cursor) for each in (own, *rotated)):
            return False
        return not (own is None and file.path.suffix not in PACKED_SUFFIXES and file.has_writer())

    def _cursor_in(self, file: LogFile) -> Cursor | None:
        matching = [each for each in file.begins_as(self._cursors) if not each.old and file.continues(each)]
        return max(matching, key=attrgetter("offset"), default=None)

    def _find_cursor(self, file: LogFile, ended: bool) -> Cursor | None:
        """None for a file with nothing new: a copy of less than was read, or one that may still be being copied."""
        if (cursor := self._cursor_in(file)) and not (file is self._live and self._is_of_short_renamed_log(cursor)):
            file.stands_for.add(cursor_key(cursor))
            return cursor
        if file is self._live:
            return Cursor()
        old = [cursor for cursor in file.begins_as(self._cursors) if cursor.old]
        if cursor := next(filter(file.is_old, old), None):
            return cursor
        if any(map(file.is_part_of, self._cursors)):
            return None
        if longer := list(filter(file.may_be_part_of, self._cursors)):
            if not ended and not all(map(file.is_later_than, longer)):
                self._unread.note(file, is_finished=False)
                return None
            file.may_repeat = True
            return max(map(file.cursor_after_match, longer), key=attrgetter("offset"))
        begun = [replace(cursor, old=False) for cursor in old if cursor.offset and file.continues(cursor)]
        return max(begun, key=attrgetter("offset"), default=Cursor())

    def _is_of_short_renamed_log(self, cursor: Cursor) -> bool:
        """A new log can begin with all of a short one, as in a flood. Its lines then show whether it is a copy."""
        others = (each for each in self._files.values() if each is not self._live and not each.is_backup)
        renamed = (each for each in others if each.live_at > -math.inf)
        return cursor.offset < CHUNK_BYTES and any(each.cursor is cursor and each.stat().st_nlink for each in renamed)

    def _read(self, file: LogFile, ended: bool) -> bool:
        self._unread.note(file, is_finished=True)  # unless this shows otherwise
        try:
            if not (file.cursor and file.cursor.offset) or file.cursor.old:
                file.cursor = self._find_cursor(file, ended)
            if (cursor := file.cursor) is None or cursor.old:
                return False
            # One read gives the marked bytes and the new ones, so no truncation can fall between check and use.
            seen = cursor.tail.length
            block = file.read(cursor.offset - seen, seen + CHUNK_BYTES)
            _, line_feed, unfinished = block[:seen].rpartition(b"\n")
            if unfinished and not line_feed and block[seen:]:  # it began before the marked bytes
                start = max(cursor.offset - LONGEST_LINE_BYTES, 0)
                unfinished = file.read(start, cursor.offset - start).rpartition(b"\n")[2]
        except (OSError, *UNFINISHED) as error:
            raise _Unreadable(error) from None
        if not cursor.tail.starts(block):
            file.cursor = None
            if file is self._live:
                self._scan(any_name=True)
                self._warn_if_gone(cursor)
                self._note_truncation()
            return True
        end = block.rfind(b"\n") + 1
        if end <= seen and (ended or len(block) == seen + CHUNK_BYTES):
            end = len(block)
        if end <= seen:
            if file is not self._live and block[seen:]:
                self._fragment = block[seen:]
                self._unread.note(file, is_finished=False)
            return False
        self._take(file, cursor, block[:end], unfinished)
        return True

    def _take(self, file: LogFile, cursor: Cursor, block: bytes, unfinished: bytes) -> None:
        """`block` starts with the cursor's tail, which may end inside an `unfinished` line."""
        read, tail = block[cursor.tail.length :], FileMark.of(block[-MARK_BYTES:])
        body = read.lstrip(b"\0")
        notes = {}
        if self._cursors and cursor is not self._cursors[-1]:
            self._turn_to(file, cursor, self._cursors[-1])
            notes = self._unread.turn(is_to_live=file is self._live)
        if self._lacking and not cursor.offset:
            file.stands_for.update(self._lacking if file.live_at == -math.inf and file is not self._live else ())
            self._lacking = set()
        last, is_new = self._cursors[-1] if self._cursors else None, not cursor.offset
        if not cursor.head.length:
            body = _mended(self._fragment, body)
        else:
            body = _mended(unfinished, body)
            if not body.endswith(b"\n"):
                self._fragment = body
        if cursor.head.length < MARK_BYTES and body:
            cursor.mark_head(block.lstrip(b"\0")[:MARK_BYTES])
        lines = range(cursor.line, cursor.line + body.count(b"\n") + (not body.endswith(b"\n")))
        cursor.move(len(read), body.count(b"\n"), tail)
        cursor.inode = file.stat().st_ino
        if file is not self._live and not file.is_backup:
            cursor.late_lines += len(lines)
        self._cursors = [*(each for each in self._cursors if each is not cursor), cursor]
        chunks = self._converted(file, Chunk(str(file.path), body, lines))
        times = some_times(chunks)
        if is_new or (file is self._live and self._seams.is_in_doubt):
            notes |= self._seams.cross(last, file, times)
        cursor.latest = times[-1] if times else cursor.latest
        self._keep_unconverted(file, body, lines, [each for chunk in chunks for each in chunk.rejected])
        self._spool.add(chunks, msgspec.json.encode(self._cursors), self._repeats.changes(), notes)

    def _turn_to(self, file: LogFile, cursor: Cursor, last: Cursor) -> None:
        """A new file seems to be the last one edited if that is gone, or is kept as a backup and starts alike."""
        self._repeats.next_file()
        self._follows = last if file.may_repeat or not cursor.offset else None
        self._seems_edited = self._has_told_repeats = False
        if not cursor.offset and not last.old:
            self._scan(any_name=True)  # the copy may have been compressed since the last one
            others = [each for each in self._files.values() if each is not file and each.stat().st_nlink]
            with contextlib.suppress(OSError, *UNFINISHED):
                is_alike = file.repeats_start_of(last)
                self._seems_edited = not self._is_held(
                    last, (one for one in others if not (is_alike and one.is_backup))
                )

    def _converted(self, file: LogFile, chunk: Chunk) -> list[Chunk]:
        """Lines that show the log to have been copied, cut or edited are given their ids anew."""
        chunks = list(self._json_lines.converted(chunk, last=True))
        repeating = f"warning: {file.path} repeats lines of an earlier file. They are taken for"
        if self._follows and self._is_rewritten(file, self._follows):
            note(f"{repeating} the same lines in a log that was cut or edited, and count once; give lines ids")
            self._repeats.start_again()
            return list(self._json_lines.converted(chunk, last=True))
        if self._repeats.recurrence.rows and not self._has_told_repeats:
            self._has_told_repeats = True
            note(f"{repeating} new messages, and count twice if they are not; give lines ids")
        return chunks

    def _is_rewritten(self, file: LogFile, last: Cursor) -> bool:
        """In doubt it was rotated. A writer that stayed in the last file shares any flood with those in this one."""
        recurrence = self._repeats.recurrence
        if file.may_repeat and recurrence.rows and not recurrence.new_rows:
            return True
        return recurrence.suggests_rewrite if self._seems_edited else recurrence.shows_rewrite(last.late_lines)

    def _keep_unconverted(self, file: LogFile, body: bytes, lines: range, rejected: list[RejectedLine]) -> None:
        if rejected:
            texts = body.split(b"\n")
            self._spool.keep_rejected(str(file.path), [(each, texts[lines.index(each.line)]) for each in rejected])

    def _is_held(self, cursor: Cursor, files: Iterable[LogFile]) -> bool:
        for file in files:
            with contextlib.suppress(OSError, *UNFINISHED):
                if file.begins_as([cursor]) or (file is not self._live and file.is_part_of(cursor)):
                    return True
        return False

    def _note_truncation(self) -> None:
        self._seams.note_truncation()
        if not self._has_told_truncation:
            self._has_told_truncation = True
            note(f"warning: {self._path} was truncated, which loses any line written just then; rotate it by renaming")

    def _warn_if_gone(self, cursor: Cursor) -> None:
        if not self._is_held(cursor, self._files.values()):
            note(
                f"warning: {self._path} was emptied or replaced, and no file beside it holds its old lines; "
                f"any after line {cursor.line - 1:,} are lost"
            )


def _continues(file: LogFile, cursor: Cursor) -> bool:
    with contextlib.suppress(OSError, *UNFINISHED):
        return bool(file.begins_as([cursor])) and file.continues(cursor)
    return False


def _mended(fragment: bytes, body: bytes) -> bytes:
    """A writer that flushes by size can cut a line in two, at a rotation or at a pause in a rotated file."""
    with contextlib.suppress(msgspec.DecodeError, UnicodeError, RecursionError):
        if fragment and (rest := body.partition(b"\n")[0]).strip():
            msgspec.json.decode(fragment + rest, type=msgspec.Raw)
            return fragment + body
    return body


def _inode(path: Path) -> int:
    try:
        return os.stat(path).st_ino
    except OSError:
        return 0
