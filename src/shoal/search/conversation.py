"""The conversation around a message. A room's speakers are in every lane, so it is a search of a growing range."""

from shoal.search.answers import Conversation
from shoal.search.service import MessageSearch, SearchAsked
from shoal.search.tally import PagePlace

USUAL_AROUND, MOST_AROUND = 25, 500
FIRST_REACH_S, LONGEST_REACH_S = 120.0, 86_400.0  # to each side
SPARE = 1.3


async def conversation(
    search: MessageSearch, room: str, ts: float, id_: str, around: int, allow_missing: bool
) -> Conversation:
    """Up to so many messages on each side of the one with this time and id, or of just this time."""
    place, back_s, ahead_s = PagePlace(ts, len(id_), id_), FIRST_REACH_S, FIRST_REACH_S
    asked = SearchAsked(
        room=room,
        allow_missing=allow_missing,
        older=around,
        before=place,
        newer=around + 1,
        since=place,
        names_as_now=True,
        is_prompt=True,
    )
    while True:
        first, last = await search.retained()
        # A time that cannot be searched is left in the range, which is then refused.
        start, end = min(max(ts - back_s, first), ts), min(ts + ahead_s, last) if ts < last else ts + 1
        found = await search.find(asked._replace(start=None if start == first else start, end=end))
        further = (
            _reach(back_s, len(found.older), around) if start > first else back_s,
            _reach(ahead_s, len(found.newer), around + 1) if end < last else ahead_s,
        )
        if further == (back_s, ahead_s):
            break
        back_s, ahead_s = further
    messages = [*reversed(found.older), *found.newer]
    same = [at for at, each in enumerate(messages) if each.id == id_]  # a later copy may have changed its time a little
    anchor = min(same, key=lambda at: abs(messages[at].ts - ts), default=None)
    return Conversation(
        start=found.start, end=end, coverage=found.coverage, room=room, messages=messages, anchor=anchor
    )


def _reach(so_far_s: float, found: int, wanted: int) -> float:
    """How far to look next, at the pace that the room has shown."""
    return so_far_s if found >= wanted else min(so_far_s * max(SPARE * wanted / max(found, 0.5), 2), LONGEST_REACH_S)
