"""The queue and its counts as CSV."""

from collections.abc import Sequence

from msgspec import UNSET
from msgspec.structs import asdict

from shoal.casework.exports import Facts, as_table
from shoal.casework.queue.answers import DayCount, QueueRow
from shoal.runtime.terminal import moment

_LEFT_OUT = "members", "long_members", "long_version", "sample"
_COLUMNS = [name for name in QueueRow.__struct_fields__ if name not in _LEFT_OUT]


def rows_as_csv(rows: Sequence[QueueRow]) -> bytes:
    """A row for each group. A report's export has a row for each member."""
    return as_table(_COLUMNS, map(_facts, rows))


def days_as_csv(days: Sequence[DayCount]) -> bytes:
    return as_table(DayCount.__struct_fields__, map(asdict, days))


def _facts(row: QueueRow) -> Facts:
    fields = asdict(row) | {"related": [f"{each.id}:{each.verdict or 'none'}" for each in row.related]}
    fields |= {name: moment(getattr(row, name)) for name in ("first_seen", "last_seen", "ruled_at") if fields[name]}
    present = ((name, fields[name]) for name in _COLUMNS if fields[name] not in (None, UNSET))
    return {name: " ".join(value) if isinstance(value, list | tuple) else value for name, value in present}
