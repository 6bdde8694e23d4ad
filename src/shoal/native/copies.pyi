def distinct(blob: bytes, /) -> bytes:
    """The first of each record's copies, in order."""

class RecordSet:
    def add(self, blob: bytes, /) -> None: ...
    def lacking(self, blob: bytes, /) -> bytes:
        """The distinct records of the blob that are not in the set, in order."""

    def __len__(self) -> int: ...
    @property
    def nbytes(self) -> int: ...
