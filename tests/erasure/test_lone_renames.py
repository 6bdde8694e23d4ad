"""An erasure goes by the same order as results, where only a wrong clock stamped a rename."""

import pytest

from tests.erasure.test_clocks import handing_over, stamped
from tests.support.cluster import rig, shoal_json
from tests.support.scripted import END, START, chatter
from tests.support.traces import files_with


@pytest.mark.parametrize("error", [-60, 60])
def test_it_takes_all_of_a_persons_lines_and_none_of_the_names_other_holder(error):
    errors = 0, 0, 0, error
    records = [
        each for each in handing_over("zebulon", "bob", "guest", errors) if "id" in each or each["relay"] == "r3"
    ]
    with rig(1, clock=START, lanes=3) as cluster:
        assert not cluster.save(records + stamped(chatter(50, START + 100, END - 100), errors))["rejected"]
        cluster.close_through(END)
        cluster.latest()
        assert shoal_json("erase", "zebulon", "--cluster", cluster.directory)["messages"] == 100
        said = [each["user"] for each in cluster.messages(START, END) if each["id"].startswith("bob")]
        assert (len(said), len(set(said))) == (100, 1)
        assert files_with(cluster.directory, "zebulon") == []
