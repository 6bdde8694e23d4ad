"""The ledger's one entry for the group records: their volumes, the index's blocks, and how far both have come."""

from collections.abc import Collection, Iterable
from typing import Literal, NamedTuple

import msgspec

from shoal.refresh.archive.head import VersionNumbers
from shoal.refresh.groups.index import BLOCK_VERSIONS, bit_of
from shoal.refresh.result import is_long
from shoal.windows.seal.seals import Stored
from shoal.windows.store.interface import Copy

GROUPS = "groups"
VOLUME, INDEX = "groups", "index"


class VolumeFile(NamedTuple):
    generation: int
    digest: str


class BlockFile(NamedTuple):
    """The bits of the versions that are `indexed`, and of those among them that an erasure has made `stale`."""

    generation: int
    digest: str
    indexed: int
    stale: int


class Filed(NamedTuple):
    """The records have every version up to `through`, and every long one up to `long`, but for the `unread`."""

    through: int = 0
    unread: tuple[int, ...] = ()
    long: int = 0

    def has_reached(self, version: int) -> bool:
        return version <= (self.long if is_long(version) else self.through)

    def reaching(self, versions: Collection[int], unread: Iterable[int]) -> "Filed":
        through = max([self.through, *(each for each in versions if not is_long(each))])
        return Filed(through, tuple(sorted(unread)), max([self.long, *filter(is_long, versions)]))

    def lacks(self, version: int) -> bool:
        return not self.has_reached(version) or version in self.unread

    def has_all_of(self, other: "Filed") -> bool:
        return self.through >= other.through and self.long >= other.long and set(self.unread) <= set(other.unread)

    def lacking(self, head: VersionNumbers) -> list[int]:
        """Of that head's series."""
        unread = (each for each in self.unread if each >= head.oldest and is_long(each) == is_long(head.oldest))
        return [*unread, *head.versions_from((self.long if is_long(head.oldest) else self.through) + 1)]


class GroupFiles(Stored, frozen=True, kw_only=True):
    """Each change has the next `generation`, and `erased_in` is that of the last erasure. Volumes are oldest first.

    Until it `has_verdicts`, the record of a group that has a verdict may be lacking.
    `verdicts_in` is the last generation that changed any. No interim version up to `thinned` is left to be dropped.
    The records have what the benign rules decided in the versions that are `judged`. The previous release drops that
    field whenever it writes, as it does those decisions, so they are then filed again.
    """

    format: Literal[1] = 1
    generation: int = 0
    erased_in: int = 0
    verdicts_in: int = 0
    filed: Filed = Filed()
    judged: Filed = Filed()
    thinned: int = 0
    has_verdicts: bool = False
    volumes: tuple[VolumeFile, ...] = ()
    blocks: dict[int, BlockFile] = msgspec.field(default_factory=dict)

    @property
    def key(self) -> str:
        return GROUPS

    @property
    def serial(self) -> int:
        return self.generation

    @property
    def copies(self) -> list[Copy]:
        volumes = [Copy(VOLUME, self.lane, each.generation, each.digest) for each in self.volumes]
        return volumes + [Copy(INDEX, self.lane, each.generation, each.digest) for each in self.blocks.values()]

    def is_indexed(self, version: int) -> bool:
        block = self.blocks.get(version // BLOCK_VERSIONS)
        return bool(block and block.indexed & bit_of(version))

    def wants(self, version: int, with_stale: bool) -> bool:
        """Whether it is to be indexed."""
        block = self.blocks.get(version // BLOCK_VERSIONS)
        return not (block and block.indexed & ~(block.stale if with_stale else 0) & bit_of(version))
