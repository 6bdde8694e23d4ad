def runs(messages: bytes, /) -> bytes:
    """A Row for each run of one name's messages in the blob, with only its `name_hash`, `start` and `size`."""
