"""The conversation around a message. A room's speakers are in every lane, so it is a search of a growing range."""

from shoal.search.answers import Conversation
from shoal.search.service import MessageSearch, SearchAsked
from shoal.search.tally import PagePlace

USUAL_AROUND, MOST_AROUND = 25, 500
REACHES_S = 120, 3600, 86_400  # to each side, until that has enough messages


async def conversation(
    search: MessageSearch, room: str, ts: float, id_: str, around: int, allow_missing: bool
) -> Conversation:
    """Up to so many messages on each side of the one with this time and id, or of just this time."""
    place, back_s, ahead_s = PagePlace(ts, len(id_), id_), 0, 0
    asked = SearchAsked(
        room=room, allow_missing=allow_missing, older=around, before=place, newer=around + 1, since=place
    )
    lacks_older = lacks_newer = True
    for reach_s in REACHES_S:
        first, last = await search.retained()
        back_s, ahead_s = reach_s if lacks_older else back_s, reach_s if lacks_newer else ahead_s
        # A time that cannot be searched is left in the range, which is then refused.
        start, end = min(max(ts - back_s, first), ts), min(ts + ahead_s, last) if ts < last else ts + 1
        found = await search.find(asked._replace(start=start, end=end))
        lacks_older, lacks_newer = (
            len(found.older) < around and start > first,
            len(found.newer) <= around and end < last,
        )
        if not (lacks_older or lacks_newer):
            break
    messages = [*reversed(found.older), *found.newer]
    same = [at for at, each in enumerate(messages) if each.id == id_]  # a later copy may have changed its time a little
    anchor = min(same, key=lambda at: abs(messages[at].ts - ts), default=None)
    return Conversation(start=start, end=end, coverage=found.coverage, room=room, messages=messages, anchor=anchor)
