from pathlib import Path

import numpy as np
import pytest

from shoal.client.sent_times import SentTimes
from shoal.client.watermarks import source_of_log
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


@pytest.mark.parametrize(("sent_to", "since"), [(0, 990), (500, 1000), (985, 990), (995, 995)])
def test_a_log_vouches_for_no_silence_before_it_if_a_file_is_missing_there(sent_to, since):
    times = SentTimes([DeliveryGap("r", "", sent_to, NEVER)])
    times.note("log", [("r", np.r_[1000:2000:10])])
    assert [round(each.since) for each in times.watermarks(0)] == [since]


DOCKS, PIER = (source_of_log(Path(f"/chat/{name}.jsonl")) for name in ("docks", "pier"))


@pytest.mark.parametrize(
    ("files", "sources", "closes"),
    [
        ({"/chat/pier.jsonl": np.r_[0:900]}, [DOCKS, PIER], False),
        ({"/tmp/copy.jsonl": np.r_[0:900]}, [DOCKS, PIER], False),
        ({"/chat/pier.jsonl": np.r_[0:900], "/chat/docks.jsonl": np.r_[700:900]}, [DOCKS, PIER], False),
        ({"/tmp/corrected.jsonl": np.r_[0:100:5, 701:900:5]}, [DOCKS], False),
        ({"/chat/docks.jsonl.1": np.r_[0:700]}, [DOCKS, PIER], True),
        ({"/old/docks.jsonl.1.gz": np.r_[0:700]}, [DOCKS, PIER], True),
        ({"/tmp/copy.jsonl": np.r_[0:700]}, [DOCKS], True),
    ],
)
def test_a_logs_gap_is_closed_only_by_a_file_that_can_be_no_other_logs(files, sources, closes):
    times = SentTimes([DeliveryGap("r", DOCKS, 100, 700), *(DeliveryGap("r", each, 900, NEVER) for each in sources)])
    for name, lines in files.items():
        times.note(name, [("r", lines)])
    assert [(each.source, each.since, each.before) for each in times.watermarks(0)] == [(DOCKS, 100, 700)] * closes
