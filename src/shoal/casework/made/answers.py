"""What a group may be made from, the draft that shows its people, and the group, as clients give and read them."""

from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, UnsetType

from shoal.casework.decisions import Author, Reason
from shoal.casework.evidence_answer import Said
from shoal.records.facts import Tag
from shoal.refresh.result import Making, Result
from shoal.runtime.terminal import moment

MADE_ID = "m-[0-9a-f]{10}"
MOST_NAMES = 2000

Typed = Annotated[str, msgspec.Meta(min_length=1, max_length=2000)]
Names = Annotated[list[Typed], msgspec.Meta(max_length=MOST_NAMES)]
Time = Annotated[float, msgspec.Meta(ge=0, lt=10**11)]


def is_made(group: str) -> bool:
    return group.startswith("m-")


class GroupSource(msgspec.Struct, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """One of four: `names` and `people`; a search for `q`, `tag` and `room`; or a `version`'s `near_miss` or `surge`.

    The first two may have a range, which by default is all that is sealed and retained.
    """

    names: Names = []
    """Each is taken only if exactly one person has had it."""
    people: Names = []
    """Exactly as a range that ends at `to` calls them. That is how one of a name's holders is chosen."""
    q: Annotated[str, msgspec.Meta(max_length=2000)] = ""
    tag: Tag | None = None
    room: Annotated[str, msgspec.Meta(max_length=2000)] | None = None
    start: Time | None = msgspec.field(name="from", default=None)
    end: Time | None = msgspec.field(name="to", default=None)
    version: Annotated[int, msgspec.Meta(ge=1, lt=10**12)] | None = None
    near_miss: Annotated[int, msgspec.Meta(ge=1)] | None = None
    """Its place in the version's `rejected`, from 1."""
    surge: Annotated[str, msgspec.Meta(min_length=1, max_length=40)] | None = None
    allow_missing: bool = False

    def __post_init__(self) -> None:
        if sum(self._kinds.values()) != 1:
            raise ValueError("give one thing to make the group from: names, a search, a near miss or a surge")
        has_range = self.start is not None or self.end is not None
        if has_range if self.kind in ("near_miss", "surge") else self.version:
            raise ValueError("a near miss or a surge goes with a version, and names or a search with a range")
        if self.start is not None and self.end is not None and self.start >= self.end:
            raise ValueError("the range is empty or backward; give an end that is after its start")

    @property
    def _kinds(self) -> dict[Literal["names", "search", "near_miss", "surge"], bool]:
        return {
            "names": bool(self.names or self.people),
            "search": bool(self.q.strip() or self.tag or self.room is not None),
            "near_miss": self.near_miss is not None,
            "surge": self.surge is not None,
        }

    @property
    def kind(self) -> Literal["names", "search", "near_miss", "surge"]:
        return next(kind for kind, is_given in self._kinds.items() if is_given)


class NewGroup(msgspec.Struct, forbid_unknown_fields=True):
    """A draft's `source`, and those of its people who are to be the `members`. Exactly those are saved, or nobody."""

    source: GroupSource
    members: Annotated[list[Typed], msgspec.Meta(min_length=1)]
    reason: Reason
    by: Author = ""

    def __post_init__(self) -> None:
        if not self.reason.strip():
            raise ValueError("a group needs a reason")
        if self.source.end is None and self.source.version is None:
            raise ValueError("give the `source` of a preview, which says as of when its people are named")


class DraftPerson(msgspec.Struct, omit_defaults=True):
    """`name` is what results call them. Only a role that may search is given a `sample` of their messages."""

    name: str
    ids: list[str]
    other_names: list[str]
    sample: Said | UnsetType = UNSET


class NameInDoubt(msgspec.Struct):
    """A name that was not taken, and `why`. To settle it, take it out, or put one of its `holders` in `people`."""

    name: str
    why: str
    holders: list[str]


class GroupDraft(msgspec.Struct, kw_only=True):
    """Whom a group would have. Nothing has been saved, and nothing can be while there are `doubts`.

    It would get this `id`. `source` is what was asked for, with its version or the end of its range filled in.
    The `allowlisted` are left out. So many windows are `missing`, which `allow_missing` permits.
    """

    id: str
    source: GroupSource
    start: int = msgspec.field(name="from")
    end: int = msgspec.field(name="to")
    people: list[DraftPerson]
    doubts: list[NameInDoubt]
    allowlisted: list[str]
    keywords: list[str]
    missing: int
    notes: list[str]


class MadeGroup(msgspec.Struct, kw_only=True):
    """Its id serves wherever a group's does. Its evidence is from the members' messages in this range."""

    id: str
    start: int = msgspec.field(name="from")
    end: int = msgspec.field(name="to")
    members: list[str]
    keywords: list[str]
    made: Making

    @classmethod
    def of(cls, result: Result) -> "MadeGroup":
        (group,), made = result.groups, result.made
        assert made
        return cls(
            id=group.id, start=result.start, end=result.end, members=group.members, keywords=group.keywords, made=made
        )


def made_from(made: Making) -> str:
    """In words, for people."""
    wanted = " with ".join(filter(None, [made.q, "a tag" * made.has_tag])) or "everything"
    source = {
        "names": "a list of names",
        "search": f"a search for {wanted}",
        "near_miss": f"a near miss of version {made.version}",
        "surge": f"a surge of version {made.version}",
    }[made.source]
    return source + (f" in {made.room}" if made.room else "")


def made_line(made: Making) -> str:
    author = f"{made.by} ({made.signed})" if made.signed else made.by
    return f"Made by {author} at {moment(made.at)}, from {made_from(made)}: {made.reason}"
