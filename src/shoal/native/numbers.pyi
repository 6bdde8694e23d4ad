from shoal.arrays import Array

def pack(array: Array, size: int, /) -> bytes:
    """Integers of `size` bytes each. For signed ones, the size is given as negative."""

def unpack(packed: bytes | memoryview, array: Array, size: int, /) -> None:
    """Fills the array, or raises ValueError if that is not what was packed."""
