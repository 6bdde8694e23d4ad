"""One field from several columns. Above all, a time from a date and the time of day beside it."""

import re
from collections.abc import Iterable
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


def joined(parts: Iterable[str]) -> str:
    return " ".join(part for part in parts if part.strip())


def joined_time(cells: Iterable[str], is_mapped: bool) -> tuple[str, int | None]:
    """The time, and what it shows of its column: 1 that the dates are whole times, and -1 that they may not be.

    A date keeps its own time of day, unless that is midnight. One on a quarter hour may be midnight in another zone,
    and shows -1 or 0. Cells that do not fit are put side by side, for the parser to reject.
    """
    date, *others = [cell.strip() for cell in cells if cell.strip()] or [""]
    time = _NO_DATE.sub("", rest := " ".join(others))
    is_suffix = is_mapped and not (_TAKES_NO_SUFFIX.search(date) or _CLOCK.match(time) or _WHOLE_TIME.match(time))
    if not rest or is_suffix or _CLOCK.match(date):  # a suffix is a zone or PM
        return joined([date, rest]), None
    spelt = date
    if _EPOCH.fullmatch(date):  # whatever its unit, the first ten digits are its seconds, from 2001 to 2286
        spelt = f"{datetime.fromtimestamp(int(date[:10]), UTC):%Y-%m-%d %H:%M:%S}{'.1' * bool(date[10:].strip('0.,'))}"
    midnight, other = _MIDNIGHT.search(spelt), _CLOCK.match(time)
    if not midnight and (own := _CLOCK.search(spelt)):
        if int(own["minutes"]) % _ZONE_STEP_MINUTES or (own["seconds"] or "").strip("0.,"):
            return date, 1
        return date, -bool(int(other["minutes"]) % _ZONE_STEP_MINUTES) if other else None
    if _WHOLE_TIME.match(time):
        return time, None
    if midnight and other:
        return f"{spelt[: midnight.start()]} {time}{'' if re.search(_ZONE, time) else spelt[midnight.end() :]}", None
    return f"{date} {time}", None
