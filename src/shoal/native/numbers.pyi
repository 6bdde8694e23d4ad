from shoal.arrays import Array

def split(items: Array, width: int, /) -> tuple[bytes, bytes, bytes, int, bool]:
    """The symbols, lowest bytes and other bits of unsigned items; the zero bits that end all; whether they ascend."""

def join(symbols: bytes, lows: bytes, bits: memoryview, shift: int, ascending: bool, out: Array, width: int, /) -> None:
    """Undoes `split`, or raises ValueError."""
