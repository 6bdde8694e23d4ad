import numpy as np
from numpy.typing import NDArray

def mix(numbers: NDArray[np.uint64], /) -> None:
    """SplitMix64's scramble, in place."""

def of_texts(texts: list[str], /) -> bytearray:
    """The XXH3 of each text's UTF-8, as uint64."""
