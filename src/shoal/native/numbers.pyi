from shoal.arrays import Array

def split(items: Array, width: int, /) -> tuple[bytes, bytes, bytes, int, bool, int]:
    """The symbols, lowest bytes and other bits of unsigned items, less the lowest bits that they all share.

    Then how many those are, whether the items ascend, and the shared bits themselves.
    """

def join(
    symbols: bytes, lows: bytes, bits: memoryview, shift: int, ascending: bool, below: int, out: Array, width: int, /
) -> None:
    """Undoes `split`, or raises ValueError."""
