"""Narrows and orders a report's groups. Every match is exact."""

from collections.abc import Mapping, Set
from typing import Annotated, Literal

import msgspec

from shoal.casework.term import Term
from shoal.detector.findings import Group
from shoal.refresh.result import Result

Text = Annotated[str, msgspec.Meta(min_length=1)]
Status = Literal["new", "continuing", "returning"]
Standing = Literal["coordinated", "watch", "benign", "none", "partial", "hidden"]
Order = Literal["score", "size", "growth"]


class Filter(msgspec.Struct, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """A group must pass all that are given. `keyword` and `user` match as in a look-up.

    It is `in_room` if a member wrote any of its keywords there, or anything if it has none. Its growth is the members
    who joined, less those who left; a new group has grown by its size. `sort` puts the largest first.

    A `verdict` is `partial` if the group has members who were not shown when it was given. It is `hidden`, and not
    `none`, if a benign rule hides the group.
    """

    in_room: Text | None = None
    keyword: Text | None = None
    user: Text | None = None
    status: Status | None = None
    verdict: Standing | None = None
    min_size: int | None = None
    min_growth: int | None = None
    sort: Order | None = None

    def passed(
        self, result: Result, verdicts: Mapping[str, str | None], partial: Set[str], in_room: Set[str], people: Set[str]
    ) -> list[Group]:
        """`verdicts` has each group's standing one. `partial` and `in_room` have the ids of the groups that are so.

        `people` are the members whom `user` stands for by an alias or a nick that the result does not know.
        """
        typed, user = self.keyword or "", result.as_shown(self.user or "")
        term = Term("keyword", typed).meant_among(group.keywords for group in result.groups)

        def is_user(member: str) -> bool:
            return member in people or user in (member, *result.other_names.get(member, ()))

        def passes(group: Group) -> bool:
            track = result.tracking.get(group.id)
            return (
                (not self.in_room or group.id in in_room)
                and (not self.keyword or term.is_among(group.keywords))
                and (not self.user or any(map(is_user, group.members)))
                and self.status in (None, track and track.status)
                and self.verdict in (None, verdicts.get(group.id) or "none", group.id in partial and "partial")
                and len(group.members) >= (self.min_size or 0)
                and (self.min_growth is None or _growth(group, result) >= self.min_growth)
            )

        def rank(group: Group) -> float:
            return {"size": len(group.members), "growth": _growth(group, result)}.get(self.sort or "", group.score)

        return sorted(filter(passes, result.groups), key=rank, reverse=True)


def _growth(group: Group, result: Result) -> int:
    if (track := result.tracking.get(group.id)) is None:
        return 0
    return len(group.members) if track.status == "new" else len(track.joined) - len(track.left)


class Filtered(msgspec.Struct):
    """The filter behind a report, and how many groups it left out.

    With `busiest_rooms_only`, the messages have expired, so only each group's listed `rooms` were searched.
    """

    by: Filter
    left_out: int
    busiest_rooms_only: bool
