def united(blob: bytes, window_s: int, /) -> bytes:
    """The blob, with one record for each sighted message in each slot, which has all its sightings and its notes'.

    That record depends on neither order nor repeats. Of the copies of a join or a part in a slot, the earliest stays.
    Other records stay as they are, and so do the notes on messages that are not in the blob.
    """

def keys(blob: bytes, /) -> bytes:
    """The 64 bits by which a note refers to a message: for each sighted message and each note, in order."""
