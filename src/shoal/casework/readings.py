"""What somebody may have meant by a name, a room or a link, as people type or paste those. No I/O."""

import re

_DEFANGED = re.compile(r"(?<=\S)\[([.。．｡:]|://)\](?=\S)")


def refanged(typed: str) -> str:
    """With each link as it was before an alert or a report made it unclickable."""
    return re.sub(r"(?i)\bhxxp(?=s?://)", "http", _DEFANGED.sub(r"\1", typed))


def name_readings(typed: str) -> list[str]:
    """The exact one is first, since some ids begin with "@"."""
    return [typed, typed[1:]] if typed[1:] and typed[0] in "@＠" else [typed]


def room_readings(typed: str) -> list[str]:
    """The exact one is first."""
    other = typed[1:] if typed.startswith("#") else f"#{typed}"
    return list(dict.fromkeys([typed, other, typed.lower(), other.lower()] if typed and other else [typed]))


def was_read_as(typed: str, *meant: str) -> list[str]:
    """A note, unless it was taken as it was typed."""
    quoted = " and ".join(f'"{each}"' for each in meant)
    return [] if meant == (typed,) else [f'"{typed}" was read as {quoted}.']
