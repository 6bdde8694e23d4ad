"""Reads what a host has set aside after a recovery: its records, and the changes that only its ledger has."""

from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import msgspec

from shoal.backup.recovered_entries import Survived
from shoal.casework.verdicts.book import Book
from shoal.casework.verdicts.entries import PeopleIncluded, PeopleReleased, VerdictGiven, decode_write
from shoal.casework.verdicts.log import LOG_HEAD, TAIL, LogHead
from shoal.deploy.deployment import ETCD_FILE, NODE_FILE
from shoal.deploy.etcd_config import read_etcd_config
from shoal.deploy.etcd_recovery import read_ledger
from shoal.deploy.etcd_supervisor import prepare_to_run_etcd
from shoal.ledger.key_file import KeyFile
from shoal.ledger.recovery import Recovery
from shoal.node.config import read_node_config
from shoal.node.rejoining import lines_set_aside, set_aside_in
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import counted, moment
from shoal.windows.erasures import number_at


class SetAside:
    """The host may be running."""

    def __init__(self, folder: Path) -> None:
        self._member = read_etcd_config(folder / ETCD_FILE) if (folder / ETCD_FILE).exists() else None
        self._node = [Path(read_node_config(folder / NODE_FILE).dir)] if (folder / NODE_FILE).exists() else []
        self._of_node = [aside for each in self._node for aside in set_aside_in(each)]
        self._of_member = set_aside_in(Path(self._member.dir)) if self._member else []
        self.folders = [*self._of_node, *self._of_member]
        if not self.folders:
            raise CommandError(f"the host in {folder} has set nothing aside")

    async def lines(self) -> AsyncIterator[bytes]:
        for aside in self._of_node:
            async for piece in lines_set_aside(aside):
                yield piece

    async def changes(self) -> list[str]:
        """In sentences."""
        keys = [key for each in (*self._of_node, *self._node) for key in KeyFile(each).keys.values()]
        found = list[str]()
        for aside in self._of_member:
            assert self._member
            prepare_to_run_etcd()
            ledger = Survived((await read_ledger(self._member, aside)).entries, keys)
            found += _changes_in(ledger, Recovery.kept_in(aside))
        return found


def _changes_in(ledger: Survived, recovery: Recovery) -> Iterator[str]:
    yield f"The ledger that was set aside is as of {moment(ledger.written_at)}."
    if revoked := sorted(
        {each.name for each in ledger.access.revoked_tokens} - {it.name for it in ledger.access.tokens}
    ):
        yield f"It has revoked these tokens, which `shoal token list` should not show: {', '.join(revoked)}."
    if (erasures := number_at(ledger.page.erasure_step) - number_at(recovery.erasure_step)) > 0:
        yield f"It has {counted(erasures, 'erasure')} that the recovery lacked. Only your own records say whose."
    log, book = ledger.opened((TAIL, LOG_HEAD)), Book()
    if LOG_HEAD in ledger.entries and LOG_HEAD not in log:
        yield "Its decisions cannot be read without the key that a node of its zone has set aside."
    sequence = msgspec.json.decode(log.pop(LOG_HEAD, b"{}"), type=LogHead).sequence
    writes = [decode_write(log[key]) for key in sorted(log)]
    if sequence > recovery.sequence and not any(it.entry and it.entry.sequence <= recovery.sequence for it in writes):
        yield "Only the decisions that are still in the ledger are listed, and a very large verdict is not."
    for write in writes:
        book.people.put(write.people)
        if (entry := write.entry) and entry.sequence > recovery.sequence:
            what = [str(entry.__struct_config__.tag), getattr(entry, "group", ""), getattr(entry, "verdict", "")]
            people = entry.people if isinstance(entry, PeopleReleased | PeopleIncluded) else ()
            spared = entry.excepted if isinstance(entry, VerdictGiven) else ()
            what += [*(_name(book, each) for each in people), *(f"except {_name(book, each)}" for each in spared)]
            yield f"Decided by {entry.by} at {moment(entry.at)}: {' '.join(filter(None, what))} ({entry.reason})"


def _name(book: Book, person: int) -> str:
    return min(book.people[person].names, default=f"person {person}")
