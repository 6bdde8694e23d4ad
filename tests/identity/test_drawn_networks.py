"""The rules alone, on many more drawn networks than a cluster has time for."""

import numpy as np
import pytest

from shoal.collectives.threads import run_team
from shoal.identity import vote
from shoal.identity.clocks import adopted
from shoal.identity.nearby import Nearby
from shoal.identity.people import counted
from shoal.native import blobs
from shoal.native.copies import distinct
from shoal.records.marks import decode_with_mark
from shoal.records.parse import parse
from shoal.records.question import Question
from shoal.records.record import MESSAGE_PREFIXES, Alias, Message, decode, encode, stable_hash
from shoal.records.reported import aliases_in, notes_on
from shoal.records.seconds import first_in_each_second
from shoal.records.stamps import sampled
from shoal.records.stubs import Stubs
from shoal.records.table import Table
from tests.identity.network import PERIOD_S, PERIODS, drawn
from tests.support.cluster import json_lines
from tests.support.scripted import START


@pytest.mark.parametrize("seed", range(24))
def test_adjoining_ranges_share_out_the_truth(seed):
    share_out(seed, drawn(seed, START), names_relays=True)


@pytest.mark.parametrize("seed", range(24))
def test_so_they_do_with_aliases_from_before_relays_were_noted(seed):
    share_out(seed, drawn(seed, START), names_relays=False)


@pytest.mark.parametrize("seed", [*range(12), 2021, 2040])  # in the last two, no message shows some rename's lag
def test_renames_that_recur_are_told_from_their_mistimed_copies(seed):
    share_out(seed, drawn(seed, START, is_restless=True), names_relays=True)


@pytest.mark.parametrize("seed", range(24))
def test_so_they_do_when_traffic_is_too_heavy_for_a_message_to_have_stamps(seed):
    share_out(seed, drawn(seed, START, is_restless=seed % 2), names_relays=True, stamped=0.0)


def share_out(seed, chat, names_relays, stamped=1.0):
    """The vote sees every stamp, as it has plenty in heavy traffic. Counting sees the share that is `stamped`."""
    parsed = parse(json_lines(record for _, record in chat.reports).encode())
    one_window = np.zeros(len(parsed.rows), np.int64)
    [(_, blob)], _ = parsed.deal(one_window, one_window, level=4 * names_relays)
    saved = blobs.split(first_in_each_second(blobs.ordered(distinct(blob))))
    records = [decode_with_mark(each) if each.startswith(MESSAGE_PREFIXES) else decode(each) for each in saved]
    if names_relays:
        records = [each for each in records if isinstance(each, Message)]
        records += aliases_in(b"".join(note for _, note in notes_on(parsed)))
    stamps, spans = [stamp for _, stamp in sampled(parsed, 1.0)], ((0, 2 * START),)
    ballots = vote.packed(vote.ballots([Stubs.of_blob(parsed.blob)], stamps, spans))
    clocks, _ = adopted((), run_team(1, lambda team: vote.outvoted(ballots, stamps, spans, PERIOD_S, team))[0])
    assert {each.relay for each in clocks} == set(chat.wrong)
    stamps = [stamp for _, stamp in sampled(parsed, stamped)]

    def count(team):
        own = [each for each in records if team.seat_of(stable_hash(each.user)) == team.seat]
        own_stamps = [each for each in stamps if team.seat_of(each.name_hash) == team.seat]
        nearby = Nearby(start - PERIOD_S, start + 2 * PERIOD_S, clocks=clocks, stamps=own_stamps)
        table = Table.of([encode(each) for each in own if isinstance(each, Message)])
        aliases = [each for each in own if isinstance(each, Alias)]
        table = counted([table], aliases, Question(start, start + PERIOD_S), 86_400, team, nearby).table
        return [(m.id, m.text, m.ts, table.names[u]) for row, u in enumerate(table.user) for m in [table.message(row)]]

    for start in range(START, START + (PERIODS + 1) * PERIOD_S, PERIOD_S):
        chat.check(start, start + PERIOD_S, [each for part in run_team(1 + seed % 3, count) for each in part])
