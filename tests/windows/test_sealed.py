from shoal.records.record import Alias, Heard, Message, encode
from shoal.windows.seal.contents import digest_of, pack, unpack
from shoal.windows.settings import Settings, Window

SETTINGS, WINDOW = Settings(lanes=1), Window(0, 10)
ON_TIME, LATE = Message("bo", "2", 1500.0, "#a", "hi"), Message("al", "1", 1200.0, "#a", "hi")
ALIAS, HEARD = Alias("al", 700.0, "bo"), Heard("r1", 1050.0)
RECORDS = [encode(record) for record in (ON_TIME, ALIAS, HEARD, LATE)]


def test_a_set_of_records_has_one_digest_in_each_window():
    packed = pack(WINDOW, RECORDS, SETTINGS)
    assert pack(WINDOW, RECORDS[::-1] * 2, SETTINGS) == packed
    assert digest_of(pack(Window(1, 10), RECORDS, SETTINGS).main) != digest_of(packed.main)


def test_aliases_are_stored_apart_and_late_records_name_their_slots():
    packed = pack(WINDOW, RECORDS, SETTINGS)
    assert unpack(packed.main) == (encode(LATE) + encode(ON_TIME), [], [HEARD], [], b"")
    assert unpack(packed.aliases) == (b"", [ALIAS], [], [], b"")
    assert (packed.records, packed.late, packed.late_alias) == (3, (7, 8), 4)
