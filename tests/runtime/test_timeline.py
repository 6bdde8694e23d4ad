"""A member's timeline accounts for all of its time, and is kept only when it is asked for."""

import msgspec
import pytest

from shoal.collectives.team import Team
from shoal.runtime import timeline
from shoal.runtime.timeline import Instant, Mark, Recorder, Span, Wait


class Clocks:
    def __init__(self):
        self.now = (100.0, 7.0, 3.0)

    def spend(self, wall_s, cpu_s=0.0, queued_s=0.0):
        self.now = tuple(map(sum, zip(self.now, (wall_s, cpu_s, queued_s), strict=True)))


def test_each_second_is_charged_to_one_phase_and_one_use():
    clocks, spans = Clocks(), []
    recorder = Recorder(Span("refresh", 900, "job", 4, "other", 0.0), lambda: clocks.now, spans.append)
    clocks.spend(1, 1)
    with recorder.phase("screen"):
        clocks.spend(8, 4, 3)
        with recorder.sending(5):
            clocks.spend(2, 2)
        with recorder.waiting(9, 5):
            clocks.spend(16, 0.5, 1.5)
        with recorder.waiting(10, 5):
            pass
    sent, waits = {5: Instant(109, 5)}, [Wait([9, 10], 5, Instant(127, 7.5))]
    assert spans == [
        Span("refresh", 900, "job", 4, "other", 100, 101, computing_s=1),
        Span("refresh", 900, "job", 4, "screen", 101, 127, 4, 2.5, 4.5, 1, 14, waits, sent),
    ]


def work_in_a_phase():
    with Team.solo().phase("index", "counts"):
        return 42


def test_a_teams_phases_and_a_nodes_marks_are_appended_to_the_named_file(tmp_path, monkeypatch):
    monkeypatch.setenv(timeline.VARIABLE, str(path := tmp_path / "timeline.jsonl"))
    timeline.mark("refresh", 900, "read")
    assert timeline.recorded("refresh", 900, "job", 0, work_in_a_phase) == 42
    work_in_a_phase()
    mark, *spans = msgspec.json.Decoder(Mark | Span).decode_lines(path.read_bytes())
    assert (mark.name, [span.phase for span in spans]) == ("read", ["other", "index", "other"])


@pytest.mark.parametrize("path", ["", "no such folder/timeline.jsonl"])
def test_a_job_runs_without_a_file_to_write(tmp_path, monkeypatch, path):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv(timeline.VARIABLE, path)
    assert timeline.recorded("refresh", 900, "job", 0, work_in_a_phase) == 42
    assert not list(tmp_path.iterdir())
