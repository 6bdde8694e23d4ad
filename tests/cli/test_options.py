import argparse

import pytest

from shoal.cli import options
from shoal.deploy.local.ports import Ports
from shoal.runtime.errors import CommandError


def settings(flags, nodes=3):
    parser = argparse.ArgumentParser()
    options.add_settings(parser)
    return options.settings_from(parser.parse_args(flags.split()), nodes)


@pytest.mark.parametrize(
    ("flags", "window_every_horizon"),
    [
        ("", (150, 900, 900)),
        ("--every 150", (150, 150, 900)),
        ("--window 5", (5, 900, 900)),
        ("--window 5 --every 10", (5, 10, 900)),
        ("--window 7", (7, 903, 903)),
        ("--every 10", (10, 10, 900)),
        ("--quick", (30, 30, 900)),
        ("--quick --window 10", (10, 30, 900)),
        ("--every 3600", (150, 3600, 3600)),
        ("--horizon 60", (60, 60, 60)),
        ("--window 2 --horizon 4", (2, 4, 4)),
        ("--window 5 --retain 32", (5, 30, 30)),
        ("--window 86400", (86400, 86400, 86400)),
    ],
)
def test_settings_that_are_left_out_fit_those_given(flags, window_every_horizon):
    made = settings(flags)
    assert (made.window_s, made.every_s, made.horizon_s) == window_every_horizon


def test_there_is_a_lane_for_each_node_and_at_least_twelve():
    assert [settings("", nodes).lanes for nodes in (1, 12, 400)] == [12, 12, 400]


def test_settings_that_clash_are_explained():
    with pytest.raises(CommandError, match="multiples of the window"):
        settings("--window 7 --every 10")


@pytest.mark.parametrize("flags", ["--every 900 --horizon 300", "--every 900 --retain 300"])
def test_no_cluster_is_founded_that_leaves_chat_out_of_every_range(flags):
    with pytest.raises(CommandError, match="in no result"):
        settings(flags)


@pytest.mark.parametrize("text", ["1767225600", "1767225600000", "2026-01-01", "2026-01-01T01:00:00+01:00"])
def test_times_are_read_as_records_are(text):
    assert options.epoch(text) == 1767225600


@pytest.mark.parametrize("text", ["nan", "-1", "yesterday"])
def test_what_is_not_a_time_is_refused(text):
    with pytest.raises(argparse.ArgumentTypeError):
        options.epoch(text)


def test_a_port_belongs_to_one_cluster_even_while_nothing_listens():
    with Ports() as second:
        with Ports() as first:
            (port,) = first.take_free(1)
            assert not second.take(port)
        assert second.take(port)
