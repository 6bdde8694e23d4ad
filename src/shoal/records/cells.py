"""Undoes what a spreadsheet does to times and long numbers, and refuses what it has made ambiguous."""

import functools
import re
from contextlib import suppress
from datetime import datetime

_ROUNDED = re.compile(r"[0-9](?:[.,][0-9]+)?[eE]\+[0-9]+|[0-9]{16,}\.0")
_WHOLE = re.compile(r"[0-9]+\.0")
_GROUPED = re.compile(r"([0-9]{1,3}([,.' \u00a0\u202f\u2019])[0-9]{3}(?:\2[0-9]{3}){2,})(?:(?!\2)[.,]([0-9]+))?")
_DECIMAL = re.compile(r"([0-9]+)(?:[.,][0-9]+)?")
_SERIAL_DAYS = range(36_526, 73_051)  # the years 2000 to 2099, as a spreadsheet counts days
_DATED = re.compile(r"(?P<date>.{6,20}?),? (?P<hour>[0-9]{1,2})(?P<rest>:[0-9:.,]+)\s?(?P<half>[AP]M)?(?P<zone>.*)")
_DATE_FORMATS = ("%Y-%m-%d", "%Y/%m/%d", "%d.%m.%Y", "%d/%m/%Y", "%m/%d/%Y", "%d %b %Y", "%d-%b-%Y", "%b %d, %Y")


def name_cell(column: str, cell: str) -> str:
    """A name or an id. A column of numbers with gaps is often saved with ".0" after each."""
    _refuse_rounded(column, cell)
    return cell.removesuffix(".0") if _WHOLE.fullmatch(cell) else cell


def time_cell(cell: str) -> str:
    """A number or ISO 8601, if the cell can be read in only one way. Any other is left for the parser to reject."""
    _refuse_rounded("ts", cell)
    if number := _DECIMAL.fullmatch(cell):
        if len(number[1]) == 5 and int(number[1]) in _SERIAL_DAYS:
            raise ValueError(f'"ts" {cell:.40} may be seconds or a spreadsheet\'s count of days; write it as ISO 8601')
        return cell.replace(",", ".")
    if grouped := _GROUPED.fullmatch(cell):  # an epoch has three groups or more, so the decimal mark is not in doubt
        return f"{grouped[1].replace(grouped[2], '')}.{grouped[3] or 0}"
    if (dated := _DATED.fullmatch(cell.upper())) and (date := _iso_date(dated["date"])):
        hour = int(dated["hour"])
        if dated["half"] and hour <= 12:
            hour = hour % 12 + 12 * (dated["half"] == "PM")
        return f"{date} {hour:02}{dated['rest']}{dated['zone'].strip()}"
    return cell


def _refuse_rounded(column: str, cell: str) -> None:
    if _ROUNDED.fullmatch(cell):
        raise ValueError(f'"{column}" {cell:.40} was rounded by a spreadsheet; format that column as text')


@functools.lru_cache(maxsize=1024)
def _iso_date(text: str) -> str | None:
    readings = set()
    for form in _DATE_FORMATS:
        with suppress(ValueError):
            readings.add(datetime.strptime(text, form).date().isoformat())
    return readings.pop() if len(readings) == 1 else None
