"""What somebody may have meant by a name or a room, as people type or paste those. No I/O."""

from collections.abc import Collection

from shoal.records.record import fold


def name_readings(typed: str) -> list[str]:
    """The exact one is first, since some ids begin with "@"."""
    return [typed, typed[1:]] if typed[1:] and typed[0] in "@＠" else [typed]


def room_readings(typed: str) -> list[str]:
    """The exact one is first."""
    other = typed[1:] if typed.startswith("#") else f"#{typed}"
    return list(dict.fromkeys([typed, other, typed.lower(), other.lower()] if typed and other else [typed]))


def rooms_like(typed: str, known: Collection[str]) -> list[str]:
    """The known rooms that differ from it at most in case and in a leading "#". The likeliest to be meant is first."""
    readings = room_readings(typed)
    folded = set(map(fold, readings))
    alike = (room for room in known if fold(room) in folded)
    return list(dict.fromkeys([*filter(known.__contains__, readings), *sorted(alike)]))


def room_among(typed: str, known: Collection[str]) -> str:
    """The known room that was meant, or else what was typed."""
    return next(iter(rooms_like(typed, known)), typed)


def was_read_as(typed: str, *meant: str) -> list[str]:
    """A note, unless it was taken as it was typed."""
    quoted = " and ".join(f'"{each}"' for each in meant)
    return [] if meant == (typed,) else [f'"{typed}" was read as {quoted}.']
