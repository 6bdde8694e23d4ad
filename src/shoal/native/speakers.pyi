def runs(messages: bytes, /) -> bytes:
    """A Row for each run of one name's messages in the blob, with only its `name_hash`, `start` and `size`."""

def nicks(blob: bytes, /) -> set[tuple[str, str]]:
    """Each name with each nick that its messages show. Other records are passed over."""

def admit(blob: bytes, spent: dict[int, int], most: int, row_bytes: int, /) -> tuple[bytes, frozenset[int]]:
    """The blob less the records of the accounts that had spent `most`, and those accounts.

    A message's account is its name's hash, and an alias's one more. Each that is kept spends its size and `row_bytes`.
    """
