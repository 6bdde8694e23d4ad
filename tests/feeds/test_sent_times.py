import numpy as np
import pytest

from shoal.client.sent_times import SentTimes
from shoal.records.watermark import NEVER, DeliveryGap

FILES = {"first": np.r_[0:9, 4000:5000], "third": np.r_[5700:6000, 9600:9700]}


@pytest.mark.parametrize(
    ("names", "gaps"), [(["first", "third"], []), (["third"], [(4999, NEVER)]), (["first"], [(0, 5700)])]
)
def test_a_quiet_hour_in_a_log_does_not_cover_a_file_that_was_left_out(names, gaps):
    times = SentTimes(DeliveryGap("r", "", *gap) for gap in gaps)
    for name in names:
        times.note(name, [("r", FILES[name])])
    assert (said := times.watermarks(0)) and not any(each.since <= 5300 < each.before for each in said)
