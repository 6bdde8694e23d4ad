"""A seat's rows of the subjects x variables x time tensor."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import scipy.sparse

from shoal.arrays import Array

Matrix = scipy.sparse.csr_array


@dataclass(frozen=True)
class Sparse:
    """Entries in coordinate form; repeats add up. Subjects are the seat's own, and variables and bins everyone's.

    Only the variables in use cost anything, so their numbers may be hashes. A cell is `variable * bins + bin`.
    """

    subject: Array
    variable: Array
    bin: Array
    value: Array
    shape: tuple[int, int, int]

    def __post_init__(self) -> None:
        for index, size in zip((self.subject, self.variable, self.bin), self.shape, strict=True):
            if len(index) != len(self.value) or (len(index) and not 0 <= index.min() <= index.max() < size):
                raise ValueError(f"Each value needs a subject, a variable and a bin within the shape {self.shape}.")
        if not np.isfinite(self.value).all():
            raise ValueError("A tensor's values must be finite.")

    @classmethod
    def stacked(cls, parts: Sequence["Sparse"]) -> "Sparse":
        """With the subjects of each in turn."""
        if len(parts) == 1:
            return parts[0]
        subjects, variables, bins = zip(*(part.shape for part in parts), strict=True)
        columns = ((e.subject + sum(subjects[:at]), e.variable, e.bin, e.value) for at, e in enumerate(parts))
        subject, variable, bin_, value = map(np.concatenate, zip(*columns, strict=True))
        return cls(subject, variable, bin_, value, (sum(subjects), max(variables), max(bins)))

    @property
    def cell(self) -> Array:
        """Each entry's."""
        return np.asarray(self.variable.astype(np.int64) * self.shape[2] + self.bin)
