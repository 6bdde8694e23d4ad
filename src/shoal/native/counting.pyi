from shoal.arrays import Array

def maybe_repeated(keys: Array, places: Array, /) -> int:
    """Fills the front of `places` with those of all keys that occur twice, and of a few others. Returns how many."""

def fingerprint(names: Array, user: Array, id: Array, ts: Array, room: Array, text: Array, /) -> int:
    """The sum, modulo 2**64, of a hash of each row. `names` are hashes, and `user` indexes them."""

def majorities(
    stores: tuple[object, ...], places: Array, ends: Array, listed: Array, agree_s: float, out: Array, /
) -> bytes:
    """Fills `out` for each run of `places` up to one of the `ends`, and returns the strays: see identity/majority.py.

    `stores` has each one's records and then its starts. `listed` has a flag for each value of a mark's last bits.
    """

def gathered(stores: tuple[object, ...], places: Array, /) -> bytes | None:
    """The records end to end, or None if the stores lack one."""
