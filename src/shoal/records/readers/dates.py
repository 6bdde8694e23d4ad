"""Times as spreadsheets and exporters write them. One that has two readings is settled by its file, or rejected."""

import functools
import re
from contextlib import suppress
from datetime import UTC, datetime, timedelta

from shoal.records.readers.layout import DayOrder
from shoal.records.times import IN_DOUBT, epoch_seconds

_ROUNDED = re.compile(r"[0-9](?:[.,][0-9]+)?[eE]\+[0-9]+|[0-9]{16,}\.0")
_GROUPED = re.compile(r"([0-9]{1,3}([,.' \u00a0\u202f\u2019])[0-9]{3}(?:\2[0-9]{3}){2,})(?:(?!\2)[.,]([0-9]+))?")
_DECIMAL = re.compile(r"([0-9]+)(?:[.,][0-9]+)?")
_SERIAL_DAYS = range(36_526, 73_051)  # the years 2000 to 2099, as a spreadsheet counts days
_FINE_EPOCH = re.compile(r"([1-3][0-9]{9})([0-9]{6}|[0-9]{9})(?:\.0)?")  # microseconds or nanoseconds, 2001 to 2096
_UNMARKED = re.compile(  # as an epoch it would be in the 1970s or the 2600s
    r"(20[0-9]{2})(0[1-9]|1[0-2])([0-3][0-9])(?:([0-2][0-9])([0-5][0-9])([0-5][0-9])?)?"
)
_PLAIN = re.compile(r"[0-9]{10}(\.[0-9]+)?|[0-9]{4}-[0-9]{2}-[0-9]{2}[T ][0-9]{2}:[0-9:.]+(Z|[+-][0-9]{2}:[0-9]{2})?")
_CLOCK = re.compile(
    r"T?(?<![0-9])(?P<hour>[0-9]{1,2})(?P<rest>:[0-9]{2}(?::[0-9]{2}(?:[.,][0-9]+)?)?)\s*(?:(?P<half>[AP])\.?\s?M\b\.?)?"
    r"\s*(?:Z|UTC|GMT)?\s*(?:(?P<sign>[+-])(?P<hours>[0-9]{1,2}):?(?P<minutes>[0-9]{2})?\b)?"
)
_THREE_DIGIT_OFFSET = re.compile(r"(?<!UTC)(?<!GMT)[+-][0-9]{3}$")
_FILLER = re.compile(r"\b(?:(?:MON|TUE|WED|THU|FRI|SAT|SUN)[A-Z]*|AT|OF|UTC)\b|(?<=[0-9])(?:ST|ND|RD|TH)\b")
_DASHED = re.compile(r"[0-9]{2}-[0-9]{2}-[0-9]{2}")
_FORMS = {  # by day order; the first need none
    None: ("%Y %m %d", *(f"{day} {year}" for day in ("%d %b", "%d %B", "%b %d", "%B %d") for year in ("%Y", "%y"))),
    "dmy": ("%d %m %Y", "%d %m %y"),
    "mdy": ("%m %d %Y", "%m %d %y"),
    "ymd": ("%y %m %d",),
}


class Undecided(ValueError):
    """A later row of the file may settle it."""


def refuse_rounded(column: str, cell: str) -> None:
    if _ROUNDED.fullmatch(cell):
        raise ValueError(f'"{column}" {cell:.40} was rounded by a spreadsheet; format that column as text')


class Dates:
    """One file's. Its dates that have only one reading show how the others are read."""

    def __init__(self, given: DayOrder | None) -> None:
        self._given, self._shown, self._is_year_last = given, set[str | None](), False
        self._years_if_first, self._years_if_last = set[str](), set[str]()
        self._date_in = functools.lru_cache(maxsize=4096)(self._date)

    def time_in(self, cell: str, is_at_end: bool) -> str:
        """A number or ISO 8601. What is no time at all is left for the parser to reject."""
        if _PLAIN.fullmatch(cell):
            return cell
        if fine := _FINE_EPOCH.fullmatch(cell):
            return f"{fine[1]}.{fine[2]}"
        if unmarked := _UNMARKED.fullmatch(cell):
            return ("{}-{}-{} {}:{}:{}" if unmarked[4] else "{}-{}-{}").format(*unmarked.groups("00"))
        if number := _DECIMAL.fullmatch(cell):
            if len(number[1]) == 5 and int(number[1]) in _SERIAL_DAYS:
                raise ValueError(f'"ts" {cell:.40} may be seconds or a spreadsheet\'s count of days; write ISO 8601')
            return cell.replace(",", ".")
        if IN_DOUBT.match(cell):
            return cell
        refuse_rounded("ts", cell)
        if grouped := _GROUPED.fullmatch(cell):  # an epoch has three groups or more, so its decimal mark is sure
            return f"{grouped[1].replace(grouped[2], '')}.{grouped[3] or 0}"
        if len(cell) > 80 or not (clock := _CLOCK.search(text := cell.upper())):
            return cell
        if _THREE_DIGIT_OFFSET.search(clock[0]):
            raise ValueError(f'"ts" {cell:.40} has an offset that may be in minutes; write it like -05:00')
        if not _readings(written := f"{text[: clock.start()]} {text[clock.end() :]}"):
            return cell
        hour = int(clock["hour"])
        if clock["half"] and hour <= 12:
            hour = hour % 12 + 12 * (clock["half"] == "P")
        zone = f"{clock['sign']}{clock['hours']:0>2}:{clock['minutes'] or '00'}" if clock["sign"] else ""
        try:
            return f"{self._date_in(written, is_at_end)} {hour:02}{clock['rest']}{zone}"
        except ValueError as error:
            raise type(error)(f'"ts" {cell:.40} {error}') from None

    def _date(self, written: str, is_at_end: bool) -> str:
        dates = dict(_readings(written))
        if date := dates.get(None) or dates.get(self._given):
            return date
        if self._given:
            raise ValueError(f"is not a date in the order {self._given}")
        if self._may_start_with_year(written, dates.pop("ymd", None), set(dates.values()), is_at_end):
            raise Undecided("may start with the year or end with it; give --day-order ymd, dmy or mdy")
        if "." in written and "dmy" not in dates:
            raise ValueError("has dots, where the day usually comes first; give --day-order mdy")
        if "." in written or dates.get("dmy") == dates.get("mdy"):
            return dates["dmy"]
        if len(dates) == 1:
            self._shown.update(dates)
        elif not is_at_end or len(self._shown) != 1:
            others = "other rows disagree" if self._shown else "no other row settles it"
            doubt = f"does not say which is the day and which the month, and {others}"
            raise Undecided(f"{doubt}; give --day-order dmy or mdy")
        return next(date for order, date in dates.items() if order in self._shown)

    def _may_start_with_year(self, written: str, year_first: str | None, year_last: set[str], is_at_end: bool) -> bool:
        """26/01/15 may, since that would be more recent. It may not in a file that also has 31/01/15 or 25/01/15."""
        if year_first and (not year_last or _DASHED.search(written)):
            return year_last != {year_first}
        soon = f"{datetime.now(UTC) + timedelta(days=2):%Y-%m-%d}" if year_first else ""
        if not year_first or year_first > soon:
            self._is_year_last = True
            return False
        self._years_if_first.add(year_first[:4])
        self._years_if_last.add(min(year_last)[:4])
        if is_at_end and len(self._years_if_last) < len(self._years_if_first):  # days change more often than years
            return False
        return not self._is_year_last and not any(year_first <= date <= soon for date in year_last)


def is_time(cell: str, order: DayOrder | None) -> bool:
    try:
        epoch_seconds(Dates(order).time_in(cell, is_at_end=False))
    except ValueError as error:
        return isinstance(error, Undecided)
    return True


@functools.lru_cache(maxsize=4096)
def _readings(written: str) -> dict[str | None, str]:
    words = " ".join(re.findall(r"[0-9]+|[^\W\d_]+", _FILLER.sub(" ", written))).replace("SEPT ", "SEP ")
    dates = dict[str | None, str]()
    for order, forms in _FORMS.items():
        for form in forms:
            with suppress(ValueError):
                dates.setdefault(order, datetime.strptime(words, form).date().isoformat())
    return dates
