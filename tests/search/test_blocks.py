"""Which records have a row in a block of the row index."""

from shoal.identity.clocks import WrongClock
from shoal.reading.objects import SavedMessages, Sought
from shoal.records.record import Message
from shoal.records.sightings import sighted
from shoal.refresh.work.scope import Scope
from shoal.search.index import COUNTED, IndexBlock, Lookup, sections_of
from shoal.windows.seal.contents import stored
from shoal.windows.settings import Settings, Window


def test_of_the_time_that_a_slow_clock_stamps_only_what_that_clock_saw_has_a_row():
    def seen(user, *by, text="hello"):
        return sighted(Message(user, user, 0.0, "#a", text), by)

    in_range = [seen("now", ("r1", 310.0)), seen("cut", ("r1", 311.0), ("r2", 311.0))]
    earlier = [seen("then", ("r1", 215.0)), seen("moved", ("slow", 216.0)), seen("cut", ("slow", 216.0), text="hel")]
    own = [SavedMessages(stored(Window(0, at), b"".join(sorted(some)))) for at, some in ((10, in_range), (7, earlier))]
    scope = Scope(300, 330, 600, 0, clocks=(WrongClock("slow", -95, -95, alters=True, is_taken_off=True),))
    layout, sections = sections_of(own, [], scope, Settings(lanes=1, window_s=30, every_s=300, horizon_s=300))
    block = IndexBlock(layout, lambda numbers: [sections[number - 1] for number in numbers])
    rows = block.rows_with(block.postings(Lookup.of(Sought())))
    listed = zip(block.names(rows["speaker"]), (rows["key"] >= COUNTED).tolist(), strict=True)
    assert sorted(listed) == [("cut", False), ("cut", True), ("moved", True), ("now", True)]
