"""What a SqliteLedger and its server say to each other: length-prefixed MessagePack on a Unix socket."""

import asyncio
from pathlib import Path

import msgspec


class LedgerCall(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Answered with the MessagePack of what the ledger's method of the same name returns."""


class GetEntry(LedgerCall, frozen=True, tag="Get"):
    key: str


class Scan(LedgerCall, frozen=True):
    start: str
    stop: str


class Swap(LedgerCall, frozen=True):
    key: str
    expected: int
    writes: dict[str, bytes]
    given: dict[str, int] = {}
    removes: list[str] = []


class Delete(LedgerCall, frozen=True):
    start: str
    stop: str


class DropHistory(LedgerCall, frozen=True):
    pass


class Watch(LedgerCall, frozen=True):
    """A GetEntry that is held back until the key's revision is above `seen`, or for a while."""

    key: str
    seen: int


AnyCall = GetEntry | Scan | Swap | Delete | DropHistory | Watch
Request = tuple[int, AnyCall]


class Reply(msgspec.Struct, array_like=True):
    """`revision` is the whole ledger's. A server that an earlier release started never `heeds_removes`."""

    number: int
    revision: int = 0
    answer: bytes = b""
    error: str | None = None
    heeds_removes: bool = False


def socket_path(database: Path) -> Path:
    return database.with_name(database.name + ".sock")


def send(writer: asyncio.StreamWriter, message: Request | Reply) -> None:
    if not writer.is_closing():
        body = msgspec.msgpack.encode(message)
        writer.write(len(body).to_bytes(4) + body)


async def receive(reader: asyncio.StreamReader) -> bytes:
    """Raises EOFError or OSError when the other end has gone."""
    return await reader.readexactly(int.from_bytes(await reader.readexactly(4)))
