"""The limits that every ledger puts on a call, so that code which works on one works on all."""

from collections.abc import Iterable, Iterator, Mapping

DROP_HISTORY_S = 300.0
TIMEOUT_S = 3.0
MOST_KEYS = 128
ENTRIES_FOR_A_CALL = 16  # a scan reads about this many in the time of one further call
MOST_BYTES = 1_500_000


def writes_of(key: str, value: bytes | None, also: Mapping[str, bytes | None] | None) -> dict[str, bytes | None]:
    """Everything that one swap writes, checked against what etcd takes in a transaction by default."""
    writes = {**(also or {}), key: value}
    size = sum(len(name.encode()) + len(content or b"") for name, content in writes.items())
    if "" in writes:
        raise ValueError("a ledger key cannot be empty")
    if len(writes) > MOST_KEYS or size > MOST_BYTES:
        raise ValueError(f"a swap takes {MOST_KEYS} keys and {MOST_BYTES} bytes, not {len(writes)} and {size}")
    return writes


def batches_of(entries: Iterable[tuple[str, bytes]]) -> Iterator[dict[str, bytes]]:
    """Each fits in one swap, with room for a few more keys."""
    batch, size = dict[str, bytes](), 0
    for key, value in entries:
        more = len(key.encode()) + len(value)
        if batch and (len(batch) == MOST_KEYS - 2 or size + more > MOST_BYTES // 2):
            yield batch
            batch, size = {}, 0
        batch[key], size = value, size + more
    if batch:
        yield batch
