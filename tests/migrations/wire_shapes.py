"""Prints the shape of every call between nodes and of its reply, by the call's tag. It runs under any release."""

import json
import typing

from msgspec import inspect

import shoal.node.process  # noqa: F401
from shoal.runtime.network import Call


def calls(base=Call):
    for each in base.__subclasses__():
        yield each
        yield from calls(each)


def shape(info, within=()):
    """A struct that is sent as an array has a list of `places`, and one that is sent as a map has `keys`."""
    if isinstance(info, inspect.StructType | inspect.NamedTupleType | inspect.DataclassType):
        if info.cls in within:
            return {"kind": "again"}
        fields = {
            each.encode_name: {"required": each.required, **shape(each.type, (*within, info.cls))}
            for each in info.fields
        }
        is_tuple = isinstance(info, inspect.NamedTupleType)
        if is_tuple or getattr(info, "array_like", False):
            return {"kind": "array", "places": list(fields.values()), "takes_more": not is_tuple}
        return {"kind": "map", "keys": fields, "takes_more": not getattr(info, "forbid_unknown_fields", False)}
    if isinstance(info, inspect.Metadata):
        return shape(info.type, within)
    parts = [getattr(info, name) for name in ("item_type", "key_type", "value_type") if hasattr(info, name)]
    parts += getattr(info, "item_types", ())
    if isinstance(info, inspect.UnionType):
        some = [each for each in info.types if not isinstance(each, inspect.NoneType)]
        return shape(some[0], within) if len(some) == 1 else {"kind": "union"}
    kind = "list" if isinstance(info, inspect.CollectionType) else type(info).__name__
    return {"kind": kind, "parts": [shape(each, within) for each in parts]}


def reply_of(call):
    return next(typing.get_args(base)[0] for base in call.__orig_bases__ if typing.get_args(base))


def shapes():
    return {
        each.__struct_config__.tag: [shape(inspect.type_info(it)) for it in (each, reply_of(each))]
        for each in calls()
        if each.__module__.startswith("shoal.")
    }


if __name__ == "__main__":
    print(json.dumps(shapes()))
