def split(ordered: bytes, /) -> tuple[int, list[bytes]] | None:
    """Where the blob's messages with sightings start, and the streams of their columns, in the order of layout.h.

    None if there are no such messages, or if joining would not give the same bytes back.
    """
