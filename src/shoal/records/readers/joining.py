"""One field from several columns. Above all, a time from a date and the time of day beside it."""

import re
from datetime import UTC, datetime

_ZONE_STEP_MINUTES = 15  # every zone is a whole number of these from UTC
_ZONE = r"\s*(?:Z|UTC|GMT|[+-])"
_MIDNIGHT = re.compile(rf"[T ](?:0?0:00(?::00(?:[.,]0+)?)?|12:00(?::00)?\s?AM)(?={_ZONE}|\s*$)", re.IGNORECASE)
_EPOCH = re.compile(r"[0-9]{10,}(?:[.,][0-9]+)?")
_CLOCK = re.compile(r"(?<![0-9])[0-9]{1,2}:(?P<minutes>[0-9]{2})(?::(?P<seconds>[0-9]{2}(?:[.,][0-9]+)?))?")
# What databases, spreadsheets and pandas put before a time of day that has no date.
_NO_DATE = re.compile(r"^(?:0 days|(?:[01][0-9]{3}|2000)-[0-9]{2}-[0-9]{2}|[0-9./]{4,6}(?:1[0-9]{3}|2000))[T ]+")
_SUFFIX = re.compile(r"[+-][0-9]{2}:?[0-9]{2}|[AP]M", re.IGNORECASE)  # of a clock, in a column of its own
_HAS_SUFFIX = re.compile(rf"^[^:]*$|:[0-9.,]+{_ZONE}")  # or else no clock to take one
_WHOLE_TIME = re.compile(r"[0-9]{10}|[0-9]{4}-[0-9]{2}-[0-9]{2}[T ][0-9]")


def joined(field_name: str, parts: list[str]) -> str:
    parts = [part for part in parts if part.strip()]
    if field_name != "ts" or len(parts) < 2:
        return " ".join(parts)
    first, rest = parts[0].strip(), " ".join(parts[1:]).strip()
    if _CLOCK.match(first) or (_SUFFIX.fullmatch(rest) and not _HAS_SUFFIX.search(first)):
        return f"{first} {rest}"
    return _dated(first, _NO_DATE.sub("", rest))


def _dated(date: str, time: str) -> str:
    """A date keeps a time of day that it has itself, unless that is midnight.

    Two that do not fit are put side by side, for the parser to reject. Neither is ever just dropped.
    """
    spelt = _spelt(date) if _EPOCH.fullmatch(date) else date
    if _stands_alone(spelt, time):
        return date
    if _WHOLE_TIME.match(time):
        return time
    if (midnight := _MIDNIGHT.search(spelt)) and _CLOCK.match(time):
        zone = "" if re.search(_ZONE, time) else spelt[midnight.end() :]
        return f"{spelt[: midnight.start()]} {time}{zone}"
    return f"{date} {time}"


def _stands_alone(date: str, time: str) -> bool:
    """Whether the date is a whole time. One that may be midnight in some zone must agree with the time of day."""
    if not (own := _CLOCK.search(date)) or _MIDNIGHT.search(date):
        return False
    is_round = not int(own["minutes"]) % _ZONE_STEP_MINUTES and not (own["seconds"] or "").strip("0.,")
    return not is_round or not (other := _CLOCK.match(time)) or not int(other["minutes"]) % _ZONE_STEP_MINUTES


def _spelt(epoch: str) -> str:
    """Whatever its unit, the first ten digits are its seconds, from 2001 to 2286."""
    fraction = ".1" if epoch[10:].strip("0.,") else ""
    return f"{datetime.fromtimestamp(int(epoch[:10]), UTC):%Y-%m-%d %H:%M:%S}{fraction}"
