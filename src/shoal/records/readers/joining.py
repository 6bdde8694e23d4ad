"""One field from several columns. Above all, a time from a date and the time of day beside it."""

import re
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import UTC, datetime

_ZONE_STEP_MINUTES = 15  # every zone is a whole number of these from UTC
_ZONE = r"\s*(?:Z|UTC|GMT|[+-])"
_MIDNIGHT = re.compile(rf"[T ](?:0?0:00(?::00(?:[.,]0+)?)?|12:00(?::00)?\s?AM)(?={_ZONE}|\s*$)", re.IGNORECASE)
_EPOCH = re.compile(r"[0-9]{10,}(?:[.,][0-9]+)?")
_CLOCK = re.compile(r"(?<![0-9])[0-9]{1,2}:(?P<minutes>[0-9]{2})(?::(?P<seconds>[0-9]{2}(?:[.,][0-9]+)?))?")
# What databases, spreadsheets and pandas put before a time of day that has no date.
_NO_DATE = re.compile(r"^(?:0 days|(?:[01][0-9]{3}|2000)-[0-9]{2}-[0-9]{2}|[0-9./]{4,6}(?:1[0-9]{3}|2000))[T ]+")
_TAKES_NO_SUFFIX = re.compile(rf"^[^:]*$|:[0-9.,]+(?:\s?[AP]M)?{_ZONE}")  # it has no clock, or has its zone
_WHOLE_TIME = re.compile(r"[0-9]{10}|[0-9]{4}-[0-9]{2}-[0-9]{2}[T ][0-9]")


@dataclass(frozen=True)
class JoinedTime:
    """A date on a quarter hour may be a whole time, or midnight in another zone. Only the file's other rows can tell.

    Such a date is the `text`, and `if_midnight` has both cells, for the parser to reject.
    `evidence` is 1 for a date that is surely a whole time, and -1 for one that the time beside it contradicts.
    """

    text: str
    if_midnight: str | None = None
    evidence: int = 0


def joined(parts: Iterable[str]) -> str:
    return " ".join(part for part in parts if part.strip())


def joined_time(cells: Iterable[str], is_mapped: bool) -> JoinedTime:
    """In columns that the user has joined, what follows a clock is its zone or half of the day, or is rejected."""
    first, *others = [cell.strip() for cell in cells if cell.strip()] or [""]
    rest = " ".join(others)
    time = _NO_DATE.sub("", rest)
    is_suffix = is_mapped and not (_TAKES_NO_SUFFIX.search(first) or _CLOCK.match(time) or _WHOLE_TIME.match(time))
    if not rest or is_suffix or _CLOCK.match(first):
        return JoinedTime(joined([first, rest]))
    return _dated(first, time)


def _dated(date: str, time: str) -> JoinedTime:
    """A date keeps a time of day that it has itself, unless that is midnight.

    Two that do not fit are put side by side, for the parser to reject.
    """
    spelt = _spelt(date) if _EPOCH.fullmatch(date) else date
    midnight, other = _MIDNIGHT.search(spelt), _CLOCK.match(time)
    if not midnight and (own := _CLOCK.search(spelt)):
        if int(own["minutes"]) % _ZONE_STEP_MINUTES or (own["seconds"] or "").strip("0.,"):
            return JoinedTime(date, evidence=1)
        if other:
            return JoinedTime(date, f"{date} {time}", -bool(int(other["minutes"]) % _ZONE_STEP_MINUTES))
        return JoinedTime(date)
    if _WHOLE_TIME.match(time):
        return JoinedTime(time)
    if midnight and other:
        zone = "" if re.search(_ZONE, time) else spelt[midnight.end() :]
        return JoinedTime(f"{spelt[: midnight.start()]} {time}{zone}")
    return JoinedTime(f"{date} {time}")


def _spelt(epoch: str) -> str:
    """Whatever its unit, the first ten digits are its seconds, from 2001 to 2286."""
    fraction = ".1" if epoch[10:].strip("0.,") else ""
    return f"{datetime.fromtimestamp(int(epoch[:10]), UTC):%Y-%m-%d %H:%M:%S}{fraction}"
