"""How many nodes must answer before a client sends its token."""

import pytest

from shoal.client import revocations
from shoal.client.revocations import Revocations


async def may_send(monkeypatch, listed, answers, tries=1):
    async def ask(_session, url):
        return answers.get(url)

    monkeypatch.setattr(revocations, "_ask", ask)
    known = Revocations([f"n{number}" for number in range(listed)], [])
    return any([await known.keep_fresh(None) for _ in range(tries)]), known


@pytest.mark.parametrize(
    ("listed", "up", "is_sent"), [(1, 1, True), (2, 1, True), (3, 0, False), (3, 1, False), (3, 2, True)]
)
async def test_it_takes_two_answers_of_three_nodes_or_more(monkeypatch, listed, up, is_sent):
    answers = {f"n{number}": set() for number in range(up)}
    assert (await may_send(monkeypatch, listed, answers))[0] == is_sent


async def test_two_nodes_are_found_among_many_that_are_down(monkeypatch):
    assert (await may_send(monkeypatch, 20, {"n3": set(), "n11": set()}, tries=200))[0]


async def test_a_lone_host_cannot_bar_the_others(monkeypatch):
    assert "sound" not in (await may_send(monkeypatch, 3, {"n0": {"sound"}}))[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they answer as they did before they were revoked")
async def test_two_revoked_hosts_that_are_all_that_a_client_reaches_get_no_token(monkeypatch):
    assert not (await may_send(monkeypatch, 5, {"n0": set(), "n1": set()}))[0]
