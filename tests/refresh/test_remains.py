"""When a reissue may lack a window that the last version counted."""

from unittest.mock import AsyncMock, Mock

import pytest

from shoal.refresh.lead.remains import Remains
from shoal.windows.seal.seals import Seal
from shoal.windows.settings import Settings, Window


@pytest.mark.parametrize(
    ("late", "may_come_back", "may_follow"),
    [
        ({"late": (7,)}, False, True),
        ({"late": (7,)}, True, False),
        ({"late": (2,)}, False, False),
        ({"late_alias": 2}, False, False),
    ],
)
async def test_only_the_ranges_own_late_messages_are_worth_a_window_that_is_gone(late, may_come_back, may_follow):
    page = Mock(is_erasing=False, opened_in=range)
    calendar = Mock(settings=Settings(lanes=1), refresh=AsyncMock(return_value=page))
    seal = Seal(lane=0, slot=12, owner="n0", holders=("n0",), records=1, digest="ab", **late)
    seals, archive = Mock(of_windows=AsyncMock(return_value=[seal])), Mock(missing=AsyncMock(return_value=[]))
    remains = Remains(calendar, None, seals, archive)
    remains._may_come_back = AsyncMock(return_value=may_come_back)
    last = Mock(start=900, end=1800, read_through=1800)
    assert await remains.may_follow(last, Mock(read_through=2700), {Window(0, 6)}) == may_follow
