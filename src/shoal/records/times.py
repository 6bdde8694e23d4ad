"""Times as records give them. One instant is one float, whether it came as seconds, milliseconds or ISO 8601."""

import re
from datetime import UTC, datetime, timedelta

LATEST_S = 1e11  # a larger number is in milliseconds

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_ZONELESS_EPOCH = _EPOCH.replace(tzinfo=None)
_SECOND = timedelta(seconds=1)
_NUMBER = re.compile(r"[+-]?[0-9]+(\.[0-9]*)?([eE][+-]?[0-9]+)?")
_LONG_FRACTION = re.compile(r"[.,]([0-9]{7,})")  # datetime keeps only six digits
_LEAP_SECOND = re.compile(r"(?<=:[0-5][49]):60(?![0-9])")  # it ends a minute 59 in UTC, and others in some zones
_SLASHED = re.compile(r"[0-9]{1,2}[/.-][0-9]{1,2}[/.-][0-9]{2,4}\b")
# Python takes all of these, and would give a time that was seldom meant.
IN_DOUBT = re.compile(
    r"""[0-9]{4}-?[0-9]{2}-?[0-9]{2}(?:
        .[0-9]{2}(?::?[0-9]{2})?[.,][0-9]  # 21.45, whose minutes would be a fraction of a second
        | .[0-9]{2}-[0-9]{2}(?::?[0-9]{2}(?:[.,][0-9]+)?)?$  # 21-05 or 21-05:10, whose minutes would be an offset
        | .[0-9]{2}:?[0-9]{2}-(?:1[3-9]|2[0-3])$  # 21:05-20, whose seconds would be an offset that no zone has
        | [0-9]{4}(?:[0-9]{2})?[Z+-]  # 2145Z, whose first digit would be taken for the T
        | \+[0-9]{2}:[0-9]{2}$  # a date's zone, which would be its time of day
        | .[0-9:.,]++\ ?[+-][0-9]{2}[.,][0-9]  # an offset of +05.30
    )""",
    re.VERBOSE,
)
_FORMS = "epoch seconds, epoch milliseconds or ISO 8601, such as 2026-01-31T09:00:00Z"


def epoch_seconds(value: float | str) -> float:
    """The float nearest to the instant. Raises ValueError with a reason for the sender."""
    if isinstance(value, str):
        text = value.strip()
        seconds = _from_iso(text) if ":" in text or not _NUMBER.fullmatch(text) else _from_number(float(text))
    else:
        seconds = _from_number(value)
    if not 0 <= seconds <= LATEST_S:
        raise ValueError(f'"ts" {value!r:.40} is before 1970 or thousands of years ahead; give {_FORMS}')
    return seconds + 0.0  # -0.0 would encode apart from 0.0


def _from_number(number: float) -> float:
    if not LATEST_S < number <= LATEST_S * 1000:
        return number
    # Dividing a fraction would round twice; moving the decimal point rounds once.
    return number / 1000 if number.is_integer() else float(f"{number!r}e-3")


def _from_iso(text: str) -> float:
    if IN_DOUBT.match(bare := text.upper().removesuffix("UTC").removesuffix("GMT").rstrip()):
        raise ValueError(f'"ts" {text!r:.40} has two readings; write it with colons, such as 2026-01-31T09:05:00+01:00')
    bare = _LEAP_SECOND.sub(":59", bare) if ":60" in bare else bare  # as a system's clock counts it
    try:
        moment = datetime.fromisoformat(bare)
    except ValueError:
        problem = "does not say which is the day and which the month" if _SLASHED.match(text) else "is not a time"
        raise ValueError(f'"ts" {text!r:.40} {problem}; give {_FORMS}') from None
    since = moment - (_EPOCH if moment.tzinfo else _ZONELESS_EPOCH)
    if fraction := _LONG_FRACTION.search(text):
        return float(f"{since // _SECOND}.{fraction[1]}")
    return since.total_seconds()
