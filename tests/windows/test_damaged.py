"""What can be read of sealed objects and packs after damage."""

import json
import random

import pytest

from shoal.records.record import Message
from shoal.records.sightings import sighted
from shoal.windows.seal.contents import digest_of, pack
from shoal.windows.seal.damaged import lines_by_object
from shoal.windows.settings import Settings, Window
from shoal.windows.store.interface import Copy
from shoal.windows.store.packs import packed


def sealed(slot, count):
    chance = random.Random(slot)
    words = [chance.randbytes(3).hex() for _ in range(500)]

    def record(number):
        user, ts, text = f"u{chance.randrange(99)}", 150.0 * slot + number % 150, " ".join(chance.sample(words, 6))
        return sighted(Message(user=user, id=f"{slot}.{number}", ts=ts, room="#a", text=text), [("r0", ts)])

    blob = pack(Window(0, slot), map(record, range(count)), Settings(lanes=1)).main
    return Copy("messages", 0, slot, digest_of(blob)), blob


def counts(file):
    return [lines and len(lines) for lines in lines_by_object(file)]


def test_a_pack_without_its_table_and_its_end_gives_its_other_objects():
    _, file = packed([sealed(1, 5), sealed(2, 1000), sealed(3, 7)])
    assert counts(file) == [5, 1000, 7]
    assert counts(bytes(100) + file[100:-9]) == [5, 1000, None]
    assert counts(b"") == counts(b"rubbish") == [None]


@pytest.mark.parametrize("count", [20, 400])
def test_a_flipped_bit_gives_only_whole_lines_and_often_nearly_all(count):
    chance, (_, blob), kept = random.Random(0), sealed(1, count), []
    for _ in range(40):
        (spoilt := bytearray(blob))[chance.randrange(len(blob))] ^= 1 << chance.randrange(8)
        lines = [json.loads(line) for some in lines_by_object(bytes(spoilt)) for line in some or ()]
        kept.append(len(lines) >= 0.9 * count)
    assert sum(kept) >= 10
