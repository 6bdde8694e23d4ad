"""Finds the rows whose messages may change their time, and so their range, once a clock's error is taken off."""

import numpy as np
from numpy.typing import NDArray

from shoal.identity.clocks import AGREE_S, KnownClocks
from shoal.identity.copies import Messages, Rows, are_touched
from shoal.identity.nearby import WholeRange
from shoal.identity.seat_rows import SeatRows
from shoal.records.sightings import Sightings


def leaving(seat: SeatRows, rows: Rows) -> Rows:
    """Of these rows of the stack, whose own sightings agree."""
    count = seat.stack.each(lambda part: part.summary().count)
    rows = rows[count[rows] <= 2 * seat.known.relays]  # or else a right relay saw it
    return rows[_are_corrected(seat.stack.sightings(rows), seat.known)]


def arriving(seat: SeatRows, is_wanted: NDArray[np.bool_]) -> Rows:
    """Of the wanted rows from outside, those that may then lie in the range."""
    outside, question = seat.outside, seat.question
    stamps = tuple(each.stamps_for(question.start, question.end) for each in seat.known.taken_off)
    rows = outside.perhaps_during(stamps)
    rows = rows[is_wanted[rows]]
    first, (last, count, *_) = outside.ts(rows), outside.summary(rows)
    is_near = np.any([(last >= since) & (first < until) for since, until in stamps], axis=0)
    is_near &= outside.user[rows] != seat.stack.numbers.get("", -1)  # those have gone to their person's seat
    rows = rows[is_near & ((count <= 2 * seat.known.relays) | (last - first > AGREE_S))]
    return np.asarray(rows[_are_corrected(outside.located(rows).sightings(), seat.known)])


def _are_corrected(seen: Sightings, known: KnownClocks) -> Rows:
    """The places of the records that no right clock saw, and that have a sighting with an error to take off."""
    owner, records = seen.owner, len(seen.starts) - 1
    left = np.flatnonzero(~are_touched(owner[~known.lists(seen.mark)], records)[owner])  # only listed relays saw those
    owner, mark, ts = owner[left], seen.mark[left], seen.ts[left]
    is_corrected = are_touched(owner[known.corrections(mark, ts) != 0], records)
    return np.flatnonzero(is_corrected & ~are_touched(owner[np.isnan(known.errors(mark, ts))], records))


def kept_within(messages: Messages, whole: WholeRange) -> Messages:
    """For an analysis of files, which has no other range to count a message in."""
    undone = messages.correction * ((messages.ts < whole.start) | (messages.ts >= whole.end))
    return messages._replace(ts=messages.ts + undone, correction=messages.correction - undone)
