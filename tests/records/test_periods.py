import itertools
import json

import pytest

from shoal.records import periods, workers
from shoal.records.periods import message_periods


def line(ts, **fields):
    return json.dumps({"id": "m", "ts": ts, "room": "#r", "user": "u", "text": "x"} | fields).encode()


@pytest.fixture
def count(tmp_path):
    with workers.Workers(tmp_path) as crew:
        yield lambda *bodies: message_periods(crew, bodies, 100)


def test_plain_lines_are_counted_without_being_parsed(count, monkeypatch):
    parsed, parse = [], periods.parse
    monkeypatch.setattr(periods, "parse", lambda body: parsed.extend(body.splitlines()) or parse(body))
    body = b"\r\n".join(line(1000 + i / 10) for i in reversed(range(1500)))
    assert count(body, line(1_767_225_612_400) + b"\n") == {1000: 1000, 1100: 500, 1_767_225_600: 1}
    assert len(parsed) == 3


def test_other_lines_are_parsed_in_workers(tmp_path, monkeypatch):
    monkeypatch.setattr(workers, "MOST_WORKERS", 2)
    monkeypatch.setattr(workers, "WORTH_A_WORKER_BYTES", 1)
    with workers.Workers(tmp_path) as crew:
        assert message_periods(crew, [line("1970-01-01T00:16:40Z"), line(1001), b""] * 9, 100) == {1000: 18}


def test_a_period_is_found_only_if_it_holds_a_message(count):
    """Every three of these, in every order, each with the period that it gives."""
    lines = {
        line(1000): 1000,
        b" " + line(1100): 1100,
        line("1200"): 1200,
        line(1_767_225_699_999.9): 1_767_225_600,
        line(1300).replace(b"{", b'{"ts": 9, '): 1300,
        line(1000, user=""): None,
        line(1400, text=None): None,
        line(1500, text=None, same_as="v"): None,
        line(1600) + line(1700): None,
        line(1000) * 3: None,
        line(-5): None,
        line(1e300): None,
        line(1800).replace(b'"x"', b'"\xff"'): None,
        b'{"ts": 1000, "more":': None,
        b"}": None,
        b"": None,
    }
    for some in itertools.product(lines, repeat=3):
        assert count(b"\n".join(some)).keys() == {lines[each] for each in some} - {None}, some


def test_a_message_inside_a_value_of_several_lines_is_found(count):
    body = b"\n".join([line(1000), b'{"ts": 1000, "more":', line(2000), b"}", line(1000) * 3])
    assert count(body) == {1000: 1, 2000: 1}
