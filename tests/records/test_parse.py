import json

import pytest
from hypothesis import given
from hypothesis import strategies as st

from shoal.records.folding import LONGEST_NAME
from shoal.records.parse import LONGEST_TEXT, parse
from shoal.records.receipt import LONGEST_LINE_BYTES
from shoal.records.record import Alias, Message, decode, stable_hash
from shoal.records.spelling import with_spelling

GOOD = {"id": "m1", "ts": 1767225612.4, "relay": "r1", "room": "#Docks", "user": "Alice", "text": "See you"}
ABSENT = object()


def line(**changes):
    return json.dumps({key: value for key, value in (GOOD | changes).items() if value is not ABSENT}).encode()


def only(body):
    parsed = parse(body)
    assert parsed.rejected == []
    [record] = parsed.records
    return decode(record)


def test_columns_run_in_parallel_and_blank_lines_are_numbered():
    alias = b'{"ts": 5, "user": "Guest41", "same_as": "ALICE"}'
    parsed = parse(b"\xef\xbb\xbf" + line(extra={"a": [1]}) + b"\r\n\n \r\nnonsense\n" + alias, first_line=11)
    assert list(map(decode, parsed.records)) == [
        Message("alice", "m1", 1767225612.4, "#Docks", "See you", with_spelling("", "Alice")),
        Alias("guest41", 5.0, "alice"),
    ]
    assert parsed.ts.tolist() == [1767225612.4, 5.0]
    assert parsed.name_hash.tolist() == [stable_hash("alice"), stable_hash("guest41")]
    assert (parsed.relays, parsed.lines) == (["r1", None], [11, 15])
    assert [rejected.line for rejected in parsed.rejected] == [14]


@pytest.mark.parametrize("number", [0, -7, 9007199254740992, 9007199254740993, 10**40 + 1])
def test_integers_are_read_as_their_digits(number):
    digits = str(number)
    as_numbers = parse(line(id=number, user=number, room=number, relay=number))
    assert as_numbers.records == parse(line(id=digits, user=digits, room=digits)).records
    assert as_numbers.relays == [digits]
    assert only(line(same_as=number, text=ABSENT)).same_as == digits


@pytest.mark.parametrize(
    ("name", "folded"), [("ＡＬＩＣＥ", "alice"), ("Straße", "strasse"), ("E\u0301", "é"), ("㎒", "mhz")]
)
def test_names_are_folded(name, folded):
    assert only(line(user=name)).user == folded


@pytest.mark.parametrize(
    "ts",
    [
        1767225612400,
        1767225612400.0,
        "1767225612.4",
        " 1767225612400 ",
        "2026-01-01T00:00:12.4Z",
        "2026-01-01t00:00:12.400000000z",
        "2026-01-01 00:00:12,4",
        "2026-01-01 00:00:12.4 UTC",
        "2026-01-01T05:30:12.400+05:30",
        "20251231T160012.4-0800",
    ],
)
def test_every_form_of_a_time_gives_the_same_record(ts):
    assert parse(line(ts=ts)).records == parse(line()).records


@given(st.integers(0, 59), st.integers(0, 999_999))
def test_fractions_round_alike_in_every_form(second, micros):
    whole, digits = 1767225600 + second, f"{micros:06}"
    forms = [f"{whole}.{digits}", f"{whole}{digits[:3]}.{digits[3:]}", f'"2026-01-01T00:00:{second:02}.{digits}Z"']
    assert {only(line(ts="T").replace(b'"T"', form.encode())).ts for form in forms} == {float(forms[0])}


def test_whole_seconds_and_zero_have_one_encoding():
    assert parse(line(ts=5)).records == parse(line(ts=5.0)).records
    assert parse(line(ts=-0.0)).records == parse(line(ts=0)).records


def test_the_limits_are_generous_and_inclusive():
    message = only(line(user="u" * LONGEST_NAME, text="é" * LONGEST_TEXT, room=""))
    assert len(message.text) == LONGEST_TEXT >= 64 * 1024
    assert only(line(text="", same_as=None, relay=None)).text == ""


BAD = {
    "no id": (line(id=ABSENT), '"id" is missing'),
    "no text": (line(text=ABSENT), '"text" is missing'),
    "no room": (line(room=None), '"room" is missing'),
    "no user": (line(user=ABSENT), '"user" is missing'),
    "no time": (line(ts=ABSENT), '"ts" is missing'),
    "empty user": (line(user=""), '"user" must be'),
    "empty id": (line(id=""), '"id" must be'),
    "empty same_as": (line(same_as="", text=ABSENT), '"same_as" must be'),
    "float id": (line(id=1.5), '"id" must be'),
    "true user": (line(user=True), '"user" must be'),
    "list text": (line(text=["a"]), '"text" must be'),
    "no text beside an empty same_as": (line(same_as="", text=ABSENT), '"text" is missing'),
    "both kinds": (line(same_as="bob"), "two records"),
    "long name": (line(user="u" * (LONGEST_NAME + 1)), "1,024"),
    "long integer": (line(id=10**LONGEST_NAME), "1,024"),
    "huge integer": (line(id="N").replace(b'"N"', b"9" * 9000), "1,024"),
    "long relay": (line(relay="r" * (LONGEST_NAME + 1)), '"relay" must be'),
    "long text": (line(text="x" * (LONGEST_TEXT + 1)), "131,072"),
    "long line": (line(extra="x" * LONGEST_LINE_BYTES), "1,048,576"),
    "NaN": (line(ts=float("nan")), "not valid JSON"),
    "NaN in a string": (line(ts="nan"), "not a time"),
    "overflow": (line(ts="T").replace(b'"T"', b"1e999"), '"ts" must be'),
    "huge time": (line(ts=10**400), '"ts"'),
    "true time": (line(ts=True), '"ts" must be'),
    "negative": (line(ts=-1), "before 1970"),
    "year 1": (line(ts="0001-01-01T00:00:00+23:00"), "before 1970"),
    "microseconds": (line(ts=1767225612400000), "years ahead"),
    "day or month": (line(ts="01/02/2026 09:00"), "which is the day"),
    "surrogate": (line(text="a\ud800"), "surrogate"),
    "surrogate in a name": (line(user="\udc00"), "surrogate"),
    "Latin-1": (line(text="T").replace(b'"T"', b'"caf\xe9"'), "save or send it as UTF-8"),
    "deep": (line(extra="T").replace(b'"T"', b"[" * 100_000), "nested"),
    "cut short": (line()[:-5], "not valid JSON"),
    "two on a line": (line() + line(), "line feed"),
    "array": (b"[" + line() + b"]", "not a JSON object"),
}


@pytest.mark.parametrize("case", BAD)
def test_a_bad_line_is_rejected_alone_with_its_reason(case):
    bad, reason = BAD[case]
    parsed = parse(b"\n".join([line(), bad, line(id="m2")]))
    assert parsed.lines == [1, 3]
    assert len(parsed.records) == len(parsed.ts) == len(parsed.name_hash) == len(parsed.relays) == 2
    [rejected] = parsed.rejected
    assert rejected.line == 2
    assert reason in rejected.reason
    assert len(rejected.reason) < 250


@given(st.integers(0, 100), st.integers(0, 10), st.binary(max_size=12))
def test_every_damaged_line_is_accepted_or_rejected(at, cut, junk):
    body = line()[:at] + junk + line()[at + cut :]
    parsed = parse(body)
    filled = [number for number, text in enumerate(body.split(b"\n"), 1) if text.strip()]
    assert sorted(parsed.lines + [rejected.line for rejected in parsed.rejected]) == filled


def test_a_whole_float_is_read_as_its_digits_while_they_are_exact():
    assert parse(line(id=1000.0, user=7.0, nick=8.0)).records == parse(line(id="1000", user="7", nick="8")).records
    assert len(parse(line(id=2.0**53)).rejected) == 1
