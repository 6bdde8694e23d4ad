def distinct(blob: bytes, /) -> bytes:
    """The first of each record's copies, in order."""

class RecordSet:
    """Knows each record by 127 bits of a hash with a secret key, so it takes 21 to 43 bytes for one of any length.

    A sighted message counts as its sightings, which take about 15 bytes each. It is returned with just those that are
    picked, so it is best to unite a blob first. Only one thread may use it at a time.
    """

    def meet(self, blob: bytes, /) -> bytes:
        """Notes the records without adding them. Returns the distinct ones that were neither met nor added before."""

    def add(self, blob: bytes, /) -> bytes:
        """Returns the same as `meet`."""

    def hold(self, blob: bytes, /) -> bytes:
        """Adds them, and from now on `noted` refers to their sighted messages."""

    def noted(self, blob: bytes, /) -> bytes:
        """The records of one slot, with one record of notes in place of all the messages that are held."""

    def lacking(self, blob: bytes, /) -> bytes:
        """The distinct records of the blob that have not been added, in order."""

    def __len__(self) -> int: ...
    @property
    def nbytes(self) -> int: ...
