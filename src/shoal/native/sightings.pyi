"""Each function goes over a blob's messages. An old record is one sighting."""

import numpy as np
from numpy.typing import NDArray

def expanded(blob: bytes, /) -> tuple[bytes, bytes, bytes]:
    """Where each message's sightings start and the last one's end, and then their marks and their times."""

def outermost(blob: bytes, /) -> bytes:
    """Each message's least and greatest mark, in 32 bits each."""

def tallied(blob: bytes, /) -> bytes:
    """Each mark and how many sightings have it, as pairs of 64-bit integers in no order."""

def only(blob: bytes, keep: NDArray[np.bool_], /) -> bytes:
    """The blob with just these sightings. A message that is left with none goes, and other records stay."""

def plain(blob: bytes, /) -> bytes:
    """The blob with each message as it was parsed, at its earliest time. Other records stay."""

def timeless(blob: bytes, /) -> bytes:
    """The same, but each message is at the time -1, so that all its copies are equal."""
