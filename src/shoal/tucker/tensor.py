"""A seat's rows of the users x keywords x time tensor, and the Tucker3 model of the whole."""

import itertools
from dataclasses import dataclass

import numpy as np
import scipy.sparse

from shoal.arrays import Array

Ranks = tuple[int, int, int]


@dataclass(frozen=True)
class Sparse:
    """Entries in coordinate form; repeats add up. Users are the seat's own, and keywords and bins everyone's."""

    user: Array
    keyword: Array
    bin: Array
    value: Array
    shape: tuple[int, int, int]

    def __post_init__(self) -> None:
        for index, size in zip((self.user, self.keyword, self.bin), self.shape, strict=True):
            if len(index) != len(self.value) or (len(index) and not 0 <= index.min() <= index.max() < size):
                raise ValueError(f"Each value needs a user, a keyword and a bin within the shape {self.shape}.")
        if not np.isfinite(self.value).all():
            raise ValueError("A tensor's values must be finite.")


@dataclass(frozen=True)
class Model:
    """Orthonormal factors, with a row for each of this seat's users, each keyword and each bin.

    The core is user x keyword x time components: fewer than the ranks, when the tensor needs fewer.
    `fit` is the share of the tensor's energy that the model holds. Seats agree on all but `users`, up to rounding.
    """

    users: Array
    keywords: Array
    time: Array
    core: Array
    fit: float

    def by_bin(self) -> Array:
        """The core times the time factor: bins x keyword components x user components."""
        return np.tensordot(self.time, self.core.T, 1)

    def loadings(self) -> Array:
        """What each user component says, and when: keywords x bins x components."""
        return np.tensordot(self.keywords, self.by_bin(), (1, 1))


class Shard:
    """The seat's rows as a matrix over the cells that they use, and the products that a sweep needs of them.

    `rows` below has a row for each keyword in `used`; `weights` is bins x keyword x user components.
    """

    def __init__(self, tensor: Sparse) -> None:
        users, self.keywords, self.bins = tensor.shape
        self.used, keyword = np.unique(tensor.keyword.astype(np.int64), return_inverse=True)
        stride = max(len(self.used), 1)
        cells, cell = np.unique(tensor.bin.astype(np.int64) * stride + keyword, return_inverse=True)
        entries = (tensor.value.astype(np.float32), (tensor.user.astype(np.int32), cell.astype(np.int32)))
        self._matrix = scipy.sparse.csr_array(entries, shape=(users, len(cells)))
        self._keyword = cells % stride
        edges = np.searchsorted(cells, np.arange(self.bins + 1) * stride).tolist()
        self._cells_by_bin = [(at, slice(*ends)) for at, ends in enumerate(itertools.pairwise(edges))]
        self.energy = float(np.square(self._matrix.data, dtype=np.float64).sum())

    def scores(self, rows: Array, weights: Array) -> Array:
        """Users x components: how much of each component each user said."""
        loadings = np.empty((len(self._keyword), weights.shape[2]), np.float32)
        for at, cells in self._cells_by_bin:
            np.matmul(rows[self._keyword[cells]], weights[at], out=loadings[cells])
        return np.asarray(self._matrix @ loadings)

    def said_by(self, scores: Array) -> Array:
        """Cells x components: what the users with these scores said."""
        return np.asarray(self._matrix.T @ scores)

    def core(self, rows: Array, said: Array) -> Array:
        """Bins x keyword x user components."""
        return np.stack([rows[self._keyword[cells]].T @ said[cells] for _, cells in self._cells_by_bin])

    def keyword_rows(self, said: Array, weights: Array) -> Array:
        """Used keywords x keyword components."""
        rows = np.zeros((len(self.used), weights.shape[1]), np.float32)
        for at, cells in self._cells_by_bin:
            rows[self._keyword[cells]] += said[cells] @ weights[at].T
        return rows
