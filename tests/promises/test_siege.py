"""A day-long siege, in which a node also dies every six hours and comes back an hour later."""

from tests.promises.siege import besiege
from tests.support.cluster import rig
from tests.support.scripted import START


def test_every_period_of_a_siege_is_published_and_the_botnet_keeps_its_id():
    ids = set()
    with rig(3, clock=START) as cluster:
        for number, period in enumerate(besiege(cluster, bots=500)):
            ids.add(max(period.result["groups"], key=lambda group: len(group["members"]))["id"])
            if number % 24 == 10:
                cluster.kill("n1")
            elif number % 24 == 14:
                cluster.local.start("n1")
    assert len(ids) == 1
