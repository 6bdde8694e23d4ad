"""Sorting and grouping of numpy columns."""

from typing import Any

from numpy.typing import NDArray

Array = NDArray[Any]
