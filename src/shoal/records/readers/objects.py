"""The fields of a JSON object, and of the replies inside it. Each object is read by itself alone."""

import functools
import re
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

from shoal.records.readers.exporters.known import NO_EXPORTER, OWN_RECORD, opened, why_no_message
from shoal.records.readers.exporters.shown import Shown, new_to
from shoal.records.readers.facts import facts_in, is_presence
from shoal.records.readers.joining import joined
from shoal.records.readers.jsontext import unwrapped
from shoal.records.readers.layout import NEEDED, Fields, Outcome, Shape, holds_record, plain
from shoal.records.readers.rows import MOST_SHAPES, NESTED, Converter
from shoal.records.readers.values import Object, at, leaves, nested

HELD_BY_KEY = "that an object holds by key, since only arrays of messages are read"
_JOINS_AND_PARTS = "FILES: read COUNT as joins and parts, which are not messages"
_DEEPEST_REPLY = 100
_DEEPEST_NAMED = 6  # objects around what is not read, and yet is named
_NOT_AN_OBJECT = 'the item is not a JSON object; in pandas, save with orient="records"'
_SCALARS = (str, int, Decimal, type(None))
# Reactions, earlier versions and forwards have a message's fields too, so only its name shows an array to hold replies.
_REPLIES = re.compile(
    r"(?!quot|forward|fwd|related|parent|moderat|internal|suggest).*(replies|comments|children)(list)?"
    r"|(thread|reply|child|sub|nested|all|top|toplevel|latest|recent|forum|topic)?(answers|responses|posts)(list)?"
    r"|(thread|reply|child|sub)(s|messages)?"
)
# As in replies.data
_WRAPPERS = ("data", "items", "list", "nodes", "edges", "records", "results", "messages", "children")
_OTHERS_WORDS = re.compile("referenc|reply_?to|parent", re.IGNORECASE)
_WORDS = ("text", "content", "caption", "body", "message", "description")
# Of masked links, in a text that is a list of pieces as Telegram and YouTube give it, or in Telegram's list beside it.
_TARGETS_OF_PIECES = "pieces.href|url pieces.navigationEndpoint.urlEndpoint.url"
_TARGETS_BESIDE = "entities|caption_entities|text_entities.href|url"


class ObjectReader:
    """Finds the shape once for each set of names."""

    def __init__(self, converter: Converter) -> None:
        self._converter, self._paths = converter, converter.layout.paths
        self._mapped, self._record = converter.layout.names, converter.layout.names.get("record")
        self._shape_of = functools.lru_cache(MOST_SHAPES)(converter.layout.shape)
        self._last: tuple[object, Object, Shape] = None, {}, self._shape_of(())
        self.leave_out, self.has_read = converter.leave_out, converter.has_read

    def shape(self, value: Object) -> Shape:
        return self._opened(value)[1]

    def is_chat(self, value: object) -> bool:
        """Whether it is a row: a message, an alias, or what an exporter writes among those."""
        return type(value) is dict and (not self.shape(value).lacking or bool(_no_message(*self._opened(value))))

    def is_nearly_chat(self, value: object) -> bool:
        """Whether it lacks no more than one of a message's fields."""
        return type(value) is dict and (self.is_chat(value) or len(self.shape(value).places.keys() & NEEDED) >= 2)

    def rejection(self, value: object) -> str:
        """Of a value that is not chat."""
        if type(value) is not dict:
            return _NOT_AN_OBJECT
        value, shape = self._opened(value)
        if not self._paths and (key := next((key for key, inner in value.items() if holds_record(inner)), None)):
            return f'the record is inside "{key:.40}"; give --map record={key:.40}'
        is_own = "id" in value and len(value.keys() & NEEDED) >= 2
        return f'"{next(iter(shape.lacking))}" is missing: ' * is_own + f"the record has {shape.advice('field')}"

    def outcomes(self, value: object) -> list[Outcome]:
        """The value's own, unless it is left out, and those of any replies inside it."""
        if type(value) is not dict:
            return [_NOT_AN_OBJECT]
        own = self._own(value)
        thread = own[0] if own and isinstance(own[0], dict) else {}
        return [*own, *self._replies(self._opened(value)[0], thread, _DEEPEST_REPLY)]

    def replies_in(self, record: Object) -> list[Outcome]:
        """Of a line that is a whole record. A reply may have a line of its own too, which only its id can match."""
        known = {key: inner for key, inner in record.items() if key in NEEDED or may_hold_replies(key)}
        replies = list(self._replies(known, record, _DEEPEST_REPLY))
        read = [each for each in replies if isinstance(each, str) or each.get("id") not in (None, "")]
        if len(read) < len(replies):
            self.leave_out("inside other messages, for want of an id", len(replies) - len(read))
        return read

    def _opened(self, value: Object) -> tuple[Object, Shape]:
        """The record in it if it is an envelope, or else itself."""
        if value is not self._last[0]:
            inner = value if not self._record or (inner := at(value, self._record)) is None else inner
            if type(inner := unwrapped(inner) if type(inner) is str else inner) is not dict:
                inner = {}
            if (message := opened(inner)) is not inner and all(at(inner, path) is None for path in self._paths):
                inner = message
            names = *leaves(inner), *(path for path in self._paths if at(inner, path) is not None)
            if "text" in (shape := self._shape_of(names)).lacking and is_presence(
                self._facts(inner, shape).get("kind")
            ):
                shape = self._shape_of((*names, shape.lacking["text"]))
            self._last = value, inner, shape
        return self._last[1], self._last[2]

    def _own(self, envelope: Object) -> list[Outcome]:
        value, shape = self._opened(envelope)
        kind = _no_message(value, shape)
        if shape.lacking and not kind:
            return [self.rejection(envelope)]
        fields = {each: _field(each, value, names) for each, names in shape.places.items()} | self._facts(value, shape)
        if kind:
            return [*map(shape.outcome, self.of_notice(fields, _unflattened(value), shape, kind))]
        self._converter.tell(shape)
        key, _, text_in_it = shape.envelope.partition(".")
        if text_in_it and not self._paths and self._user_of(value.get(key)) not in (None, fields["user"]):
            return [f'"{key}" has a user of its own; give --map record={key}, or --map text={shape.envelope}']
        self.complete(fields, _unflattened(value), shape)
        return [shape.outcome(fields)]

    def _facts(self, value: Object, shape: Shape) -> Fields:
        return facts_in(shape, functools.partial(at, value), self._mapped, is_table=False)

    def of_notice(self, fields: Fields, row: Object, shape: Shape, kind: tuple[str, str]) -> list[Fields]:
        """The joins and parts that it tells of. Without any, it is left out as a row of this `kind`."""
        shape.exporter.describe(row, shown := Shown(""))
        common = {name: value for name, value in fields.items() if name not in ("text", "nick")}
        common |= self._shown_facts(shown)
        found = [
            common | {"kind": what} | ({"user": _scalar(who)} if who else {})
            for what, who in shape.exporter.presences(row)
            if fields.get("ts") and ("user" not in self._mapped if who else fields.get("user"))
        ]
        if found:
            self._converter.remarks.count(self._converter.source, _JOINS_AND_PARTS, "notice")
        else:
            self.leave_out(kind[1], noun=kind[0])
        return found

    def _shown_facts(self, shown: Shown) -> Fields:
        facts = {"tags": shown.tags, "created": _scalar(shown.created), "via": shown.via}
        return {fact: value for fact, value in facts.items() if value and fact not in self._mapped}

    def _user_of(self, value: Any) -> object:
        is_whole = type(value) is dict and not (shape := self.shape(value)).lacking
        return _field("user", value, shape.places["user"]) if is_whole else None

    def complete(self, fields: Fields, row: Object, shape: Shape) -> None:
        """Gives the fields the row's true speaker, its facts, and the words and links that stood beside its text."""
        if type(text := fields.get("text")) is not str or shape.exporter is OWN_RECORD:
            return
        shape.exporter.describe(row, shown := Shown(text))
        for place in shape.places["text"]:
            if type(pieces := at(row, place.partition(".*.text")[0])) is list:
                shown.add({"pieces": pieces}, _TARGETS_OF_PIECES)
        shown.add(row, _TARGETS_BESIDE)
        fields["text"] = text = shown.whole_text()
        fields |= self._shown_facts(shown)
        if shown.speaker and "user" not in self._mapped:
            user, nick = map(_scalar, shown.speaker)
            fields |= {"user": user} | ({"nick": nick} if nick and "nick" not in self._mapped else {})
        if (not text and not is_presence(fields.get("kind"))) or (
            shape.exporter is NO_EXPORTER and "text" not in self._mapped
        ):
            shown.remarks += self._unread_words(text, row, shape)
        for remark, noun in shown.remarks:
            self._converter.remarks.count(self._converter.source, remark, noun)

    def _unread_words(self, text: str, row: Object, shape: Shape) -> list[tuple[str, str]]:
        """Nothing says whether people saw the words in a field that no known program declares, so it is only named."""
        for path, words in self._words_in(row, _DEEPEST_NAMED):
            if new_to(text, [words]):
                joining, which = "+".join([*shape.places["text"], path]), "" if text else " with no text"
                return [(f'warning: FILES: COUNT{which} had words in "{path}"; --map text={joining} reads them', "row")]
        return []

    def _words_in(self, value: object, depth: int) -> Iterator[tuple[str, str]]:
        """Each with its path. The whole messages in an array are named as such."""
        items = [("*", each) for each in value if not self.is_chat(each)] if type(value) is list else []
        for key, inner in value.items() if type(value) is dict else items:
            if key in _WORDS and type(inner) is str:
                yield key, inner
            elif depth and type(inner) in (list, dict) and _may_lead_to_words(key):
                yield from ((f"{key}.{path}", words) for path, words in self._words_in(inner, depth - 1))

    def _replies(
        self, value: Object, thread: Fields, depth: int, outer_level: int = 0, wrapped: str = ""
    ) -> Iterator[Outcome]:
        """Those in an array that is called replies. Any other messages inside it are named.

        If the value itself is called so, `wrapped` is its name, which each wrapper in it goes by too.
        """
        for key, inner in value.items():
            if type(inner) not in (list, dict) or not inner:
                continue
            name, level = (wrapped, outer_level) if wrapped and key.lower() in _WRAPPERS else (key, outer_level + 1)
            is_called_so = _is_called_replies(name) or (name, level) == ("messages", 1)
            if type(inner) is dict:
                if is_called_so and (keyed := sum(map(self.is_chat, inner.values()))):
                    self.leave_out(HELD_BY_KEY, keyed)
                if level < _DEEPEST_NAMED and depth > -_DEEPEST_NAMED:
                    left = depth - (level == outer_level)
                    yield from self._replies(inner, thread, left, level, name if is_called_so else "")
            elif is_called_so and depth > 0 and level <= 2 and any(map(self.is_chat, inner)):
                for item in (item for item in inner if type(item) is dict):
                    for outcome in self._own(item):
                        if isinstance(outcome, dict):
                            given = (name for name in ("room", "relay") if name in thread and outcome.get(name) is None)
                            outcome |= {name: _scalar(thread[name]) for name in given} | {NESTED: True}
                        yield outcome
                    yield from self._replies(item, thread, depth - 1)
            elif count := sum(map(_may_hold_text if is_called_so else self.is_chat, inner)):
                self.leave_out(f'of "{name:.40}" inside other messages', count)


def _no_message(value: Object, shape: Shape) -> tuple[str, str] | None:
    return why_no_message(_unflattened(value), shape.exporter)


def _unflattened(value: Object) -> Object:
    return nested(value.items()) if "." in "".join(value) else value


@functools.lru_cache(MOST_SHAPES)
def _is_called_replies(key: str) -> bool:
    return bool(_REPLIES.fullmatch(plain(key)))


def may_hold_replies(key: str) -> bool:
    """Of a message's own member. A moderator's comments and the like are not read, but must be named."""
    return key == "messages" or _is_called_replies(key) or key.lower().endswith(("replies", "comments"))


def _may_hold_text(item: object) -> bool:
    """Slack's `replies` only point to messages that are beside their thread."""
    return type(item) is dict and not item.keys() <= {"id", "user", "ts"}


@functools.lru_cache(MOST_SHAPES)
def _may_lead_to_words(key: str) -> bool:
    return key.replace("*", "_").isidentifier() and not (may_hold_replies(key) or _OTHERS_WORDS.search(key))


def _field(name: str, value: Object, places: tuple[str, ...]) -> object:
    if len(places) == 1:
        return _flat_text(at(value, places[0]), "") if name == "text" else _scalar(at(value, places[0]))
    parts = [_flat_text(at(value, place), " ") for place in places]
    if not all(isinstance(part, str) for part in parts):
        return []
    return tuple(parts) if name == "ts" else joined(map(str, parts))


def _scalar(value: object) -> object:
    """Nothing else can be a field, and an empty array is rejected as well as a deep one."""
    return value if isinstance(value, _SCALARS) else []


def _flat_text(text: object, between_strings: str) -> object:
    """Telegram and YouTube give a text with links as a list of pieces, and pandas one of digits as a number."""
    if isinstance(text, list):
        pieces = [piece.get("text", "") if isinstance(piece, dict) else piece for piece in text]
        between = between_strings if pieces == text else ""
        return between.join(pieces) if all(isinstance(piece, str) for piece in pieces) else []
    return "" if text is None else str(text) if type(text) in (int, Decimal) else _scalar(text)
