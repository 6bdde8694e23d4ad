"""Undoes what spreadsheets and exporters do to times and long numbers, and refuses what they have made ambiguous."""

import functools
import re
from contextlib import suppress
from datetime import UTC, datetime

from shoal.records.readers.layout import DayOrder
from shoal.records.times import IN_DOUBT

_ROUNDED = re.compile(r"[0-9](?:[.,][0-9]+)?[eE]\+[0-9]+|[0-9]{16,}\.0")
_WHOLE = re.compile(r"[0-9]+\.0+")
_GROUPED = re.compile(r"([0-9]{1,3}([,.' \u00a0\u202f\u2019])[0-9]{3}(?:\2[0-9]{3}){2,})(?:(?!\2)[.,]([0-9]+))?")
_DECIMAL = re.compile(r"([0-9]+)(?:[.,][0-9]+)?")
_SERIAL_DAYS = range(36_526, 73_051)  # the years 2000 to 2099, as a spreadsheet counts days
_FINE_EPOCH = re.compile(r"([1-3][0-9]{9})([0-9]{6}|[0-9]{9})(?:\.0)?")  # microseconds or nanoseconds, 2001 to 2096
_UNMARKED = re.compile(  # as an epoch it would be in the 1970s or the 2600s
    r"(20[0-9]{2})(0[1-9]|1[0-2])([0-3][0-9])([0-2][0-9])([0-5][0-9])([0-5][0-9])?"
)
_ISO = re.compile(r"[0-9]{4}-[0-9]{2}-[0-9]{2}[T ][0-9]{2}:[0-9:.]+(Z|[+-][0-9]{2}:[0-9]{2})?")
_CLOCK = re.compile(
    r"T?(?<![0-9])(?P<hour>[0-9]{1,2})(?P<rest>:[0-9]{2}(?::[0-9]{2}(?:[.,][0-9]+)?)?)\s*(?:(?P<half>[AP])\.?\s?M\b\.?)?"
    r"\s*(?:Z|UTC|GMT)?\s*(?:(?P<sign>[+-])(?P<hours>[0-9]{1,2}):?(?P<minutes>[0-9]{2})?\b)?"
)
_THREE_DIGIT_OFFSET = re.compile(r"(?<!UTC)(?<!GMT)[+-][0-9]{3}$")
_FILLER = re.compile(r"\b(?:(?:MON|TUE|WED|THU|FRI|SAT|SUN)[A-Z]*|AT|OF|UTC)\b|(?<=[0-9])(?:ST|ND|RD|TH)\b")
_SHORT_DASHED = re.compile(r"(?<![0-9])[0-9]{2}-[0-9]{2}-[0-9]{2}(?![0-9])")
_SHORT_SLASHED = re.compile(r"\s*([0-9]{2})/(0?[1-9]|1[0-2])/([0-9]{2})(?![0-9])")
_YEARS = ("%Y", "%y")
_PLAIN_FORMS = (
    "%Y %m %d",
    *(form.format(month, year) for form in ("%d {} {}", "{} %d {}") for month in ("%b", "%B") for year in _YEARS),
)
_ORDERED_FORMS: dict[DayOrder, str] = {"dmy": "%d %m", "mdy": "%m %d"}


def name_cell(column: str, cell: str) -> str:
    """A name or an id. A column of numbers with gaps is often saved with ".0" after each."""
    _refuse_rounded(column, cell)
    return cell.partition(".")[0] if _WHOLE.fullmatch(cell) else cell


def time_cell(cell: str, day_order: DayOrder | None = None) -> str | dict[DayOrder, str]:
    """A number or ISO 8601. A date such as 01/02/2026 gives one for each day order in which it can be read.

    Any other cell is left for the parser to reject.
    """
    if fine := _FINE_EPOCH.fullmatch(cell):
        return f"{fine[1]}.{fine[2]}"
    if unmarked := _UNMARKED.fullmatch(cell):
        return "{}-{}-{} {}:{}:{}".format(*unmarked.groups("00"))
    if number := _DECIMAL.fullmatch(cell):
        if len(number[1]) == 5 and int(number[1]) in _SERIAL_DAYS:
            raise ValueError(f'"ts" {cell:.40} may be seconds or a spreadsheet\'s count of days; write it as ISO 8601')
        return cell.replace(",", ".")
    if _ISO.fullmatch(cell) or IN_DOUBT.match(cell):
        return cell
    _refuse_rounded("ts", cell)
    if grouped := _GROUPED.fullmatch(cell):  # an epoch has three groups or more, so the decimal mark is not in doubt
        return f"{grouped[1].replace(grouped[2], '')}.{grouped[3] or 0}"
    if len(cell) > 80 or not (clock := _CLOCK.search(text := cell.upper())):
        return cell
    if _THREE_DIGIT_OFFSET.search(clock[0]):
        raise ValueError(f'"ts" {cell:.40} has an offset that may be in minutes; write it like -05:00')
    try:
        dates = _iso_dates(f"{text[: clock.start()]} {text[clock.end() :]}", day_order is not None)
    except ValueError as error:
        raise ValueError(f'"ts" {cell:.40} {error}') from None
    hour = int(clock["hour"])
    if clock["half"] and hour <= 12:
        hour = hour % 12 + 12 * (clock["half"] == "P")
    zone = f"{clock['sign']}{clock['hours']:0>2}:{clock['minutes'] or '00'}" if clock["sign"] else ""
    time = f" {hour:02}{clock['rest']}{zone}"
    return dates + time if isinstance(dates, str) else {order: date + time for order, date in dates.items()} or cell


def may_start_with_year(cell: str) -> bool:
    """Whether a date such as 26/01/15 would be a more recent one that way round. It cannot be known, only named."""
    if not (date := _SHORT_SLASHED.match(cell)):
        return False
    return "00" < date[3] < date[1] and f"{date[1]}{date[2]:0>2}{date[3]}" <= f"{datetime.now(UTC):%y%m%d}"


def _refuse_rounded(column: str, cell: str) -> None:
    if _ROUNDED.fullmatch(cell):
        raise ValueError(f'"{column}" {cell:.40} was rounded by a spreadsheet; format that column as text')


@functools.lru_cache(maxsize=4096)
def _iso_dates(text: str, is_order_given: bool) -> str | dict[DayOrder, str]:
    words = " ".join(re.findall(r"[0-9]+|[^\W\d_]+", _FILLER.sub(" ", text))).replace("SEPT ", "SEP ")
    if date := _read(words, *_PLAIN_FORMS):
        return date
    dates = {order: _read(words, *(f"{form} {year}" for year in _YEARS)) for order, form in _ORDERED_FORMS.items()}
    if not is_order_given:
        if (
            _SHORT_DASHED.search(text)
            and (year_first := _read(words, "%y %m %d"))
            and {*dates.values()} - {None, year_first}
        ):
            raise ValueError("may start with the year or end with it; write the year in full, or give --day-order")
        if "." in text and not dates["dmy"] and dates["mdy"]:
            raise ValueError("has dots, where the day usually comes first; give --day-order mdy")
    if dates["dmy"] and (dates["dmy"] == dates["mdy"] or ("." in text and not is_order_given)):
        return dates["dmy"]
    return {order: date for order, date in dates.items() if date}


def _read(words: str, *forms: str) -> str | None:
    for form in forms:
        with suppress(ValueError):
            return datetime.strptime(words, form).date().isoformat()
    return None
