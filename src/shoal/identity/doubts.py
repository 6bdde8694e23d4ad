"""What a result reports of input that has two readings. The input contract says which one Shoal takes."""

from collections.abc import Sequence

import msgspec
from msgspec.structs import astuple


class Doubts(msgspec.Struct, frozen=True):
    """Of the counted messages, so many took in a cut or restyled text that may have been an edit, and are `joined`.

    `repeated` ones were given two times by one relay, and may have been said twice. Relays disagree on the time of
    `disputed` ones. Those `without_relay` name none, and `with_one_relay` are from before all their relays were saved.

    Of the range's aliases, so many are `aliases_without_relay`. `contested_names` were freed and given at one instant.
    """

    joined: int = 0
    repeated: int = 0
    disputed: int = 0
    without_relay: int = 0
    with_one_relay: int = 0
    aliases_without_relay: int = 0
    contested_names: int = 0

    @classmethod
    def summed(cls, parts: Sequence["Doubts"]) -> "Doubts":
        return cls(*map(sum, zip(*map(astuple, parts), strict=True)))
