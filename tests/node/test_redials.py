import pytest

from shoal.node.rpc.redials import DIALS_A_SECOND, FIRST_PAUSE_S, JITTER, pause_s


def test_the_link_to_one_dead_node_is_back_as_soon_after_a_day_as_after_a_second():
    assert max(pause_s(failures, 1) for failures in (1, 3, 300_000)) <= FIRST_PAUSE_S * (1 + JITTER)


@pytest.mark.parametrize("links", [10, 62, 999])
def test_many_failed_links_back_off_until_they_share_the_budget(links):
    assert pause_s(1, links) < pause_s(2, links) < pause_s(20, links)
    pauses_s = [pause_s(20, links) for _ in range(links)]
    assert sum(1 / each for each in pauses_s) <= DIALS_A_SECOND / (1 - JITTER)
    assert len(set(pauses_s)) == links
