"""The rules alone, on many more drawn networks than a cluster has time for."""

import pytest

from shoal.identity.clocks import blaming
from tests.identity.network import PERIOD_S, PERIODS, drawn
from tests.identity.scenes import Saved, listed
from tests.support.scripted import START

STARTS = range(START, START + (PERIODS + 1) * PERIOD_S, PERIOD_S)


@pytest.mark.parametrize("seed", range(24))
def test_adjoining_ranges_share_out_the_truth(seed):
    share_out(seed, drawn(seed, START))


@pytest.mark.parametrize("seed", [*range(12), 2021, 2040])  # in the last two, no message shows some rename's lag
def test_renames_that_recur_are_told_from_their_mistimed_copies(seed):
    share_out(seed, drawn(seed, START, is_restless=True))


@pytest.mark.parametrize("stamped", [1.0, 0.0], ids=["light traffic", "heavy traffic"])
@pytest.mark.parametrize("seed", range(24))
def test_so_they_do_with_records_of_level_4(seed, stamped):
    share_out(seed, drawn(seed, START, is_restless=seed % 2), level=4, stamped=stamped)


@pytest.mark.parametrize("seed", [*range(24), 102, 106])  # in the last two, a lag that varies is hard to place
def test_so_they_do_with_records_from_before_relays_were_noted(seed):
    share_out(seed, drawn(seed, START), level=0, stamped=1.0)


@pytest.mark.parametrize("seed", range(24))
def test_so_they_do_if_only_the_aliases_name_no_relay(seed):
    chat = drawn(seed, START)
    for _, record in chat.reports:
        if "same_as" in record:
            del record["relay"]
    share_out(seed, chat)


def share_out(seed, chat, level=5, stamped=0.0):
    """At level 4, measuring sees every stamp, as it has plenty in heavy traffic. Counting sees those `stamped`."""
    lines, seats = [record for _, record in chat.reports], 1 + seed % 3
    clocks = Saved(lines, level, stamped=float(level < 5)).clocks(STARTS, seats)
    assert {each.relay for each in blaming(clocks)} == set(chat.wrong)
    saved = Saved(lines, level, stamped)
    for start in STARTS:
        chat.check(start, start + PERIOD_S, listed(saved.count(start, start + PERIOD_S, clocks, seats, measures=False)))
