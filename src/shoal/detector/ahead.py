"""What a seat keeps from one search to the next, so that it works only on what has changed."""


class Ahead:
    """A cache: the findings are the same whatever it holds. Only one search may use it at a time."""

    @property
    def nbytes(self) -> int:
        return 0
