import json

import pytest
from hypothesis import given
from hypothesis import strategies as st

from shoal.central.run import central_result
from shoal.central.span import MOST_SLOTS, replay_plan
from shoal.records.lifetime import Lifetime

START = 1767225600


def analysed(tmp_path, records):
    path = tmp_path / "chat.jsonl"
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    return central_result([str(path)], lambda *rejection: pytest.fail(str(rejection)))


def said(user, ts, id="m", relay="r0"):
    return {"id": id, "ts": ts, "relay": relay, "room": "#a", "user": user, "text": "hello there"}


def test_one_aligned_quarter_hour_is_that_period():
    settings, start, end = replay_plan(START + 400.0, START + 899.999)
    assert (start, end, settings.window_s, settings.every_s, settings.lanes) == (START, START + 900, 150, 900, 12)
    assert replay_plan(START, START + 900.0)[1:] == (START, START + 1800)


@given(st.floats(0, 1e11), st.floats(0, 1e4) | st.floats(0, 1e6) | st.floats(0, 1e10))
def test_any_span_fits_a_few_windows_and_takes_every_record(first, length):
    settings, start, end = replay_plan(first, first + length)
    assert start <= first <= first + length < end == start + settings.horizon_s
    assert start % settings.window_s == end % settings.every_s == 0
    assert len(settings.slots(start, end)) <= MOST_SLOTS
    assert settings.clock == start
    assert settings.retain_s > end - start
    assert settings.alias_life == Lifetime(86_400, follows_speech=True)


def test_no_records_give_an_empty_result(tmp_path):
    result = analysed(tmp_path, [])
    assert (result.version, result.messages, result.users, result.groups) == (1, 0, 0, [])


def test_the_result_counts_people_and_lists_every_window(tmp_path):
    alias = {"ts": START - 3600, "user": "Guest", "same_as": "alice"}
    result = analysed(
        tmp_path, [alias, said("Guest", START), said("ALICE", START, relay="r1"), said("bob", START + 899)]
    )
    assert (result.start, result.end, result.read_through) == (START, START + 900, START + 900)
    assert (result.messages, result.users) == (2, 2)
    windows = result.coverage.windows
    assert sorted((w.start, w.lane) for w in windows) == [(START + 150 * s, n) for s in range(6) for n in range(12)]
    assert [sum(w.records for w in windows if w.start == START + 150 * s) for s in range(6)] == [3, 0, 0, 0, 0, 1]
    relays = {each.start: (each.heard, each.silent) for each in result.coverage.relays}
    assert (relays[START], relays[START + 750]) == ((["r0", "r1"], []), (["r0"], ["r1"]))


@pytest.mark.parametrize(
    ("spoke", "messages"), [((1, 23, 25, 99), 5), ((1, 23, 46.9, 99), 5), ((1, 23, 47.1, 99), 6), ((24.1, 25, 99), 6)]
)
def test_an_alias_lasts_a_day_after_each_line_in_a_longer_replay(tmp_path, spoke, messages):
    """The two names' copies are one message while the alias holds, and two once it has lapsed."""
    alias = {"ts": START, "user": "guest", "same_as": "alice"}
    copies = [said(user, START + hours * 3600, id=f"m{hours}") for user in ("guest", "alice") for hours in spoke]
    result = analysed(tmp_path, [alias, *copies])
    assert (result.messages, result.users) == (messages, 2)
