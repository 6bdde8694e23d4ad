"""A row's facts, from the fields or the cells that hold them."""

import re
from collections.abc import Callable, Mapping
from decimal import Decimal

from shoal.records.readers.jsontext import decoded
from shoal.records.readers.layout import PADDING, Fields, Shape, plain

_BETWEEN_TAGS = re.compile(r"[\s,;|]+")
_IN_PYTHONS_LIST = re.compile(r"'([^']*)'")
_NO_VALUE = ("", "null", "NULL", "None", "\\N", "NA", "NaN", "nan")
_HALF_A_PAIR = re.compile("[\ud800-\udfff]")  # also stands for a byte that is not UTF-8


def facts_in(shape: Shape, value_at: Callable[[str], object], mapped: Mapping[str, str], is_table: bool) -> Fields:
    """What the user has not `mapped` may mean something else, so it is taken only in a record's own shape."""
    facts = Fields()
    for fact, places in shape.facts.items():
        is_loose = is_table or fact in mapped
        if fact == "tags":
            facts[fact] = [tag for place in places for tag in _tags(value_at(place), is_loose, plain(place) == fact)]
        else:
            parts = (_word(value_at(place), is_loose or fact == "created") for place in places)
            facts[fact] = " ".join(filter(None, parts))
    return {fact: value for fact, value in facts.items() if value}


def is_presence(kind: object) -> bool:
    return type(kind) is str and kind.strip(PADDING).lower() in ("join", "part")


def _word(value: object, is_loose: bool) -> str:
    """A number counts only if it `is_loose`, and then so do the ways in which a table writes no value."""
    if not (type(value) is str or (is_loose and type(value) in (int, Decimal))):
        return ""
    word = str(value).strip(PADDING)
    return "" if (is_loose and word in _NO_VALUE) or _HALF_A_PAIR.search(word) else word


def _tags(value: object, is_loose: bool, is_called_tags: bool) -> list[str]:
    """A cell may hold an array as JSON or Python writes one. Under `tags` it may also list them plainly."""
    if is_loose and type(value) is not list:
        cell = _word(value, is_loose)
        if cell.startswith("[") and type(items := decoded(cell)) is list:
            value = items
        elif cell.startswith("['"):
            value = _IN_PYTHONS_LIST.findall(cell)
        else:
            value = _BETWEEN_TAGS.split(cell) if is_called_tags else [cell]
    if type(value) is not list or not (is_loose or all(type(each) is str for each in value)):
        return []
    return [tag for each in value if (tag := _word(each, is_loose))]
