"""Where the nodes are, for clients whose own list has grown old."""

from typing import TYPE_CHECKING

import msgspec
import xxhash

if TYPE_CHECKING:
    from shoal.windows.placement import Roster

ASIDE_HEADER = "Shoal-Aside"  # on the answers of a node that the others go on without


class Addresses(msgspec.Struct, frozen=True):
    """Each node's URL by its name, but for those that are draining. It is null if `digest` was given as `unless`."""

    digest: str
    nodes: dict[str, str] | None

    @classmethod
    def of(cls, roster: "Roster", unless: str = "") -> "Addresses":
        nodes = {each.name: each.url for each in roster.members if each.name not in roster.draining}
        digest = xxhash.xxh3_64_hexdigest(msgspec.json.encode(nodes))
        return cls(digest, None if digest == unless else nodes)
