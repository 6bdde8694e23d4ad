"""The rules for aliases in plain Python, one name at a time, to compare the real ones with."""

import math
from datetime import UTC, datetime


def resolve(name, at, aliases, life_s, end=math.inf, since=math.inf, spoke=lambda name: ()):
    """What a range that ends at `end` calls the person. `aliases` maps a name to its (ts, same_as) pairs.

    `spoke` gives the times of a name's messages from `since`, where the range's look-back starts, to `end`.
    """

    def events(name):
        """Each is (ts, same_as, when `same_as` is resolved)."""
        kept = []
        for ts, same_as in sorted(each for each in set(aliases.get(name, ())) if each[0] < end):
            same = [each for each in kept if each[1] == same_as and ts - each[0] <= (1 if same_as == name else 2)]
            if not same or any(same[-1][0] < each[0] < ts for each in kept):
                kept.append((ts, same_as, same[-1][2] if same else ts))
        for ts in sorted(ts for ts, to, _ in kept if to == name and ts >= since):
            if sum(each[0] == ts for each in kept) == 2 and not shows_holder(name, ts, kept):
                kept = [(math.nextafter(ts, math.inf), name, ts) if each[:2] == (ts, name) else each for each in kept]
        return kept

    def shows_holder(name, ts, known):
        before = max((at for at, *_ in known if at < ts), default=-math.inf)
        after = min((at for at, *_ in known if at > ts), default=math.inf)
        return (
            any(at == before and to != name and ts < at + life_s for at, to, _ in known)
            or [to for at, to, _ in known if at == after] == [name]
            or any(before <= at < after and at != ts for at in spoke(name))
        )

    def is_freed_again(name, at):
        """Whether a freeing at this time is ignored as a repeat."""
        is_kept = any(each[1] == name and at in (each[0], each[2]) for each in events(name))
        return at < end and (at, name) in aliases.get(name, ()) and not is_kept

    def lent(name, at):
        """The alias in force as another alias finds it, to which a freeing at that very time is still to come."""
        known = events(name)
        is_freed = any(each[:2] == (at, name) for each in known)
        live = [each for each in known if at < each[0] + life_s and (each[0] < at if is_freed else each[0] <= at)]
        if is_freed_again(name, at):
            was_just_given = any(to != name and 0 < at - ts <= 1 for ts, to in aliases[name])
            live = [each for each in known if was_just_given and each[1] != name and each[0] < at]
        latest = min(live, key=lambda alias: (-alias[0], alias[1] == name, alias[1]), default=None)
        return latest if latest and latest[1] != name else None

    def person(name, at):
        """The name that they began under, and when they freed it."""
        path = []
        while (name, at) not in path and (alias := lent(name, at)):
            path.append((name, at))
            _, name, at = alias
        if (name, at) in path:
            name = min(looped for looped, _ in path[path.index((name, at)) :])
        if is_freed_again(name, at):
            return name, at
        return name, min((ts for ts, to, _ in events(name) if to == name and ts >= at), default=math.inf)

    is_freed = any(each[:2] == (at, name) for each in events(name)) or is_freed_again(name, at)
    name, until = person(name, math.nextafter(at, math.inf) if is_freed else at)
    holder = person(name, end)
    if holder == (name, until) or (until == math.inf and holder[0] != name):
        return name
    until = lent(name, end)[0] if until == math.inf else until
    return f"{name} (until {datetime.fromtimestamp(until, UTC).isoformat().replace('+00:00', 'Z')})"
