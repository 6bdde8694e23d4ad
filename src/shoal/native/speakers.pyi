def runs(messages: bytes, /) -> bytes:
    """A Row for each run of one name's messages in the blob, with only its `name_hash`, `start` and `size`."""

def nicks(blob: bytes, /) -> set[tuple[str, str]]:
    """Each name with each nick that its messages show. Other records are passed over."""

def rows(blob: bytes, /) -> bytes:
    """A Row for each record, with only its `ts`, `start` and `size`, and a message's or an alias's `name_hash`."""
