"""What a node's status tells a node of release 0.3.0, which judges it by `copies_short` alone."""

from unittest.mock import MagicMock

import pytest

from shoal.node.survey import own_status
from shoal.windows.keeper import Lack


@pytest.mark.parametrize(
    ("level", "lack", "shown"),
    [(3, Lack(0, "returning"), 1), (3, Lack(7, "returning"), 7), (3, Lack(0, None), 0), (4, Lack(0, "returning"), 0)],
)
def test_a_node_that_is_catching_up_is_short_of_a_copy_until_the_upgrade_is_finished(level, lack, shown):
    parts = MagicMock()
    parts.keeper.calendar.page.level = level
    assert own_status(parts, lack).copies_short == shown
