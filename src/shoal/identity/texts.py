"""Which texts read the same, and which a relay may have made out of another."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise

from shoal.records.keywords import keywords
from shoal.records.record import Message
from shoal.records.seen import as_seen

MOST_LONGER = 8  # texts tried as the whole of one that may be cut, so that one id on everything stays cheap
_CUT_MARKS = " .…\ufffd[]()"  # the replacement character is what a cut inside a character leaves


def wordings(sightings: Sequence[Message]) -> list[list[Message]]:
    """The sightings whose texts read the same, each list by time."""
    by_text = defaultdict[str, list[Message]](list)
    for each in sightings:
        by_text[each.text].append(each)
    alike = defaultdict[str, list[Message]](list)
    for text, some in by_text.items():
        alike[_as_read(text) if len(by_text) > 1 else text] += some
    return [sorted(some, key=preference) for some in alike.values()]


def preference(each: Message) -> tuple[float, bool, str, str, str]:
    return each.ts, not each.nick, each.text, each.user, each.nick


def _as_read(text: str) -> str:
    """Without colour, spacing or case. The keywords keep the case of a link's path, where it matters.

    It is not normalised as a name is: that would make `10²` and `102` one text, and is quadratic in stacked marks.
    """
    seen = as_seen(text)
    return "\0".join((seen.casefold(), *keywords(seen)))


def cut_from(sightings: Sequence[Message]) -> Iterator[tuple[int, int]]:
    """The places of each text and of a longer one that it starts, the shortest first."""
    seen = [as_seen(each.text).rstrip(_CUT_MARKS) for each in sightings]
    ordered = sorted((seen[place].casefold(), each.text, place) for place, each in enumerate(sightings))
    for at, (text, _, place) in enumerate(ordered):
        for longer, _, other in ordered[at + 1 : at + 1 + MOST_LONGER]:
            if not longer.startswith(text):
                break
            if longer != text or seen[place] == seen[other]:  # or else only the case of a link's path differs
                yield place, other


def restyled(sightings: Sequence[Message]) -> Iterator[tuple[int, int]]:
    """The places of each text and of the next in time that has its keywords."""
    ordered = sorted((keywords(each.text), each.ts, each.text, place) for place, each in enumerate(sightings))
    return ((one[-1], other[-1]) for one, other in pairwise(ordered) if one[0] and one[0] == other[0])
