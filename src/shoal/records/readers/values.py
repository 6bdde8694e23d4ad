"""Paths into decoded JSON."""

import functools
from collections.abc import Iterable, Iterator
from typing import Any

from shoal.records.readers.jsontext import UNDECODED, decoded, unwrapped

Object = dict[str, Any]
_DEEPEST = 24  # containers around a string that is shown


def leaves(value: Object) -> list[str]:
    """An object's names, as far down as author.id. Deeper fields are found only by --map."""
    names = list[str]()
    for key, inner in value.items():
        if type(inner) is dict:
            names += [f"{key}.{name}" for name, leaf in inner.items() if type(leaf) is not dict]
        else:
            names.append(key)
    return names


def at(value: Any, path: str) -> Any:
    """What a path such as a.0.b leads to, through strings that hold JSON too. a.*.b gives every item's words."""
    if type(value) is str:
        value = unwrapped(value)
    if type(value) is dict and path in value:
        return value[path]
    step, _, rest = path.partition(".")
    if type(value) is not list:
        return at(value[step], rest) if rest and type(value) is dict and step in value else None
    if step == "*":
        found = (at(each, rest) if rest else each for each in value)
        return " ".join(each for each in found if each and type(each) is str) or None
    inner = value[int(step)] if step.isdecimal() and int(step) < len(value) else None
    return at(inner, rest) if rest else inner


def first_at(value: Object, *paths: str) -> Any:
    """The first of these that has a value, or None."""
    for path in paths:
        if found := at(value, path):
            return found
    return None


def strings_at(value: Object, patterns: str) -> list[str]:
    """Those that any of the patterns leads to. In a.b|c.**.d, a bar is a choice and ** is any depth, or none.

    An array stands for each of its items. Patterns are parted by spaces.
    """
    return [each for each in _all_matches(value, patterns) if type(each) is str]


def objects_at(value: Object, patterns: str) -> list[Object]:
    return [each for each in _all_matches(value, patterns) if type(each) is dict]


def _all_matches(value: Object, patterns: str) -> list[object]:
    roots, paths = _parsed(patterns)
    return [] if roots.isdisjoint(value) else [each for steps in paths for each in _matches(value, steps, _DEEPEST)]


@functools.cache
def _parsed(patterns: str) -> tuple[set[str], list[list[list[str]]]]:
    """The names that they begin with, and the choices at each step of each. There are none at a **."""
    paths = [[[] if step == "**" else step.split("|") for step in each.split(".")] for each in patterns.split()]
    return {name for steps in paths for name in steps[0]}, paths


def _matches(value: object, steps: list[list[str]], depth: int) -> Iterator[object]:
    if type(value) is list:
        for item in value if depth else ():
            yield from _matches(item, steps, depth - 1)
    elif not steps:
        yield value
    elif type(value) is dict and depth:
        if not steps[0]:
            yield from _matches(value, steps[1:], depth)
        for name in steps[0] or [name for name, inner in value.items() if type(inner) in (list, dict)]:
            if name in value:
                yield from _matches(value[name], steps[1:] if steps[0] else steps, depth - 1)


def nested(columns: Iterable[tuple[str, Any]]) -> Object:
    """The object that was flattened to such names as author.id. Empty cells are dropped, and arrays are decoded."""
    whole = Object()
    for name, cell in columns:
        if type(cell) is str and cell.startswith(("[", "{")) and (value := decoded(cell)) is not UNDECODED:
            cell = value
        if cell is not None and cell != "":
            *outer, last = name.split(".")
            inner = whole
            for key in outer:
                inner[key] = inner = dict(inner[key]) if type(inner.get(key)) is dict else {}
            inner[last] = cell
    return whole
