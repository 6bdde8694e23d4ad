class Accounts:
    """Each account's bytes, for the messages and aliases that were new, and its held bytes, which add their copies.

    An account is a name's hash plus `of_slot`, and one more for its aliases. The prices are those of a row, a copy in a
    table, the times that a record is held, and a decoded alias. After them come the held bytes beyond which an account
    is loud. Only one thread may use it at a time.
    """

    def __init__(self, of_slot: int, prices: tuple[int, int, int, int, int], /) -> None: ...
    def charge(self, blob: bytes, /) -> tuple[int, int]:
        """Returns what the records cost the lane, and what their new aliases and the notes of relays take."""

    def bill(self, blob: bytes, /) -> tuple[int, bytes]:
        """What they would cost the lane. For each message and alias: its bytes, held bytes, and whether it is unmet."""

    def spent(self, accounts: bytes, /) -> bytes:
        """Each one's bytes and held bytes. All these numbers have 64 bits."""

    @property
    def loudest(self) -> int:
        """The most bytes of any account."""

    @property
    def of_the_loud(self) -> int:
        """What the lane was charged for the records that left their accounts loud."""

    @property
    def nbytes(self) -> int: ...
