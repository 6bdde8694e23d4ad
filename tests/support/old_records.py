"""Writes records as releases up to 0.4.0 did, to test the code that still reads them."""

import msgspec

from shoal.records.marks import mark_for
from shoal.records.record import MARKED_PREFIX, MESSAGE_PREFIXES, Stamp, decode_message, mixed
from shoal.records.stamps import stamp_key


def sampled(parsed, shares):
    """Each with its row. A message's hash decides, so that the relays which sight it are sampled together."""
    rows = (mixed(parsed.name_hash + parsed.rows["id_hash"]) <= shares * 2.0**64).nonzero()[0]
    for row, (name_hash, _, _, _, start, size, place) in zip(rows.tolist(), parsed.rows[rows].tolist(), strict=True):
        if (relay := parsed.relay_names[place]) and parsed.blob.startswith(MESSAGE_PREFIXES, start):
            each = decode_message(parsed.blob[start : start + size])
            yield row, Stamp(stamp_key(each), relay, each.ts, name_hash)


def saved_at(level, parsed):
    """Each row's record. From level 5 a message has its sightings, at level 4 one mark, and before that none."""
    if level >= 5:
        return parsed.as_saved()
    return [
        MARKED_PREFIX[:1] + record[1:] + msgspec.msgpack.encode(mark_for(relay))
        if is_message and level == 4
        else record
        for record, relay, is_message in zip(parsed.records, parsed.relays, parsed.is_message, strict=True)
    ]
