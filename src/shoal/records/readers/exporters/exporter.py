"""How a program's rows are described."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

from shoal.records.facts import Kind
from shoal.records.readers.exporters.shown import Shown
from shoal.records.readers.values import Object

Moves = list[tuple[Kind, object]]  # who joined or left, each as a user or as None for the row's own


@dataclass(frozen=True)
class Exporter:
    """One shape of row. Names that are parted by a bar are tried in turn."""

    # A row is this exporter's if it has each of these names.
    marks: str
    # Where the fields are. These outrank the plain names, so they are only ids if other programs write the marks too.
    names: Mapping[str, str] = field(default_factory=dict)
    # The same, for a row that has the field under no plain name.
    spares: Mapping[str, str] = field(default_factory=dict)
    # Whether the row says that the platform wrote it.
    is_notice: Callable[[Object], bool] = lambda _: False
    # The joins and parts that a notice tells of.
    presences: Callable[[Object], Moves] = lambda _: []
    # Adds what the row shows beside its text, and who spoke if that is not its user.
    describe: Callable[[Object, Shown], None] = lambda *_: None
    # Whether a sticker or a poll comes with no field for a text.
    may_lack_text: bool = False
    # Whether this time is an id too, so that equal rows are one message.
    is_id: Callable[[object], bool] = lambda _: False

    def fits(self, names: set[str]) -> bool:
        return all(not names.isdisjoint(mark.split("|")) for mark in self.marks.split())


def marked(row: Object, name: str) -> str:
    """The kind that a row gives itself under this name, spelt alike in JSON and in a table."""
    return "" if (kind := row.get(name)) is None or type(kind) in (list, dict) else str(kind).removesuffix(".0")


def file_tags(files: list[Object], size: str, *sides: str) -> list[str]:
    """No export has a file's hash, and each upload has its own link. Copies do share their bytes, width and height."""
    found = ((marked(each, size), "x".join(filter(None, (marked(each, side) for side in sides)))) for each in files)
    return [f"file:{count}:{area}".rstrip(":") for count, area in found if count.isdecimal() and count.strip("0")]


def id_tags(prefix: str, things: list[Object], name: str) -> list[str]:
    """For a platform whose id for a picture or a sticker is the same wherever that is posted."""
    return [f"{prefix}:{id_}" for each in things if (id_ := marked(each, name))]


def is_true(value: object) -> bool:
    return value is True or value in ("True", "true", "TRUE")
