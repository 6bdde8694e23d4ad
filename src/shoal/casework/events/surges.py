"""Which surges are news to a webhook. No I/O.

A surge's id, members and times all shift from one result to the next. So one of arrivals is known by its rooms and its
time. A lone account's rooms shift too, so it is known by a few bits of its name, and a cohort by those of the
few members whose hashes are lowest.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator

import xxhash

from shoal.detector.findings import Surge

KEY, _TOLD = "surge/", "~"
SAME_WITHIN_S = {"arrivals": 60, "cohort": 3600, "lone": 3600}
MOST_PLACES = 3

_Stretch = tuple[int, int]


def new_surges(surges: Iterable[Surge], known: dict[str, None], since: int) -> Iterator[tuple[Surge, str]]:
    """Each with its alert's key. `known` has the stretches in which each room or account is known to have had one.

    Those that had ended by `since` came before the webhook.
    """
    stretches = defaultdict[str, set[_Stretch]](set)
    for _, place, first, last in (each.split(_TOLD) for each in known if each.startswith(_TOLD)):
        stretches[place].add((int(first), int(last)))

    def take_in(place: str, start: int, end: int, gap_s: int) -> bool:
        """Whether it adjoins none that is known."""
        same = {it for it in stretches[place] if it[0] - gap_s <= end and start <= it[1] + gap_s}
        times = [start, end, *(time for each in same for time in each)]
        for each in same:
            known.pop(_mark(place, each), None)
        stretches[place] = stretches[place] - same | {whole := (min(times), max(times))}
        known[_mark(place, whole)] = None
        return not same

    for surge in surges:
        is_lone, start = surge.kind == "lone", int(surge.start)
        places = _places(surge)
        fresh = [each for each in places if take_in(each, start, int(surge.end), SAME_WITHIN_S[surge.kind])]
        if fresh and (is_lone or fresh == places) and surge.end >= since:
            yield surge, f"{KEY}{fresh[0]}/{start}"


def _places(surge: Surge) -> list[str]:
    if surge.kind == "cohort":
        return sorted(_hashes(surge.members, 8))[:MOST_PLACES]
    return _hashes(surge.members, 6) if surge.kind == "lone" else _hashes(surge.rooms[:MOST_PLACES], 10)


def _hashes(names: list[str], digits: int) -> list[str]:
    return [xxhash.xxh3_64_hexdigest(each.encode())[:digits] for each in names]


def _mark(place: str, stretch: _Stretch) -> str:
    return _TOLD.join(["", place, *map(str, stretch)])
