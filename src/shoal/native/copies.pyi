def distinct(blob: bytes, /) -> bytes:
    """The first of each record's copies, in order."""

class RecordSet:
    """Knows each record by 127 bits of a hash with a secret key, so it takes 21 to 43 bytes for one of any length."""

    def meet(self, blob: bytes, /) -> bytes:
        """Notes the records without adding them. Returns the distinct ones that were neither met nor added before."""

    def add(self, blob: bytes, /) -> bytes:
        """Returns the same as `meet`."""

    def lacking(self, blob: bytes, /) -> bytes:
        """The distinct records of the blob that have not been added, in order."""

    def __len__(self) -> int: ...
    @property
    def nbytes(self) -> int: ...
