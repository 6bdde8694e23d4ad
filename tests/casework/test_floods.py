"""Evidence that is read in pieces is that of reading all at once."""

import random

import pytest

from tests.support.cluster import rig, wait_for
from tests.support.scripted import START, sighting

MEMBERS, MOST_MEMORY = 12, 300_000
SMALL = f"""
import sys
if "node" in sys.orig_argv and "n0.json" not in (command := " ".join(sys.orig_argv)):
    import shoal.casework.members_messages as members
    members.MOST_MEMORY, members.MOST_OF_A_CASE = {MOST_MEMORY}, {MOST_MEMORY} * (2 if "n2.json" in command else 1)
"""


def flood():
    """One member says far more than fits, and another changes their name."""
    draw = random.Random(1)
    words = ["".join(draw.choices("bcdfghkmnpqrvwzaeu", k=7)) for _ in range(3000)]
    pasted = "claim your zorkcoin now at https://zork.example/claim " + " ".join(words[:60])
    for number in range(3000):
        text, room = " ".join(draw.choices(words[60:], k=6)), f"#room{number % 40}"
        yield sighting(f"c{number}", START + draw.uniform(0, 899), f"user{number % 600}") | {"text": text, "room": room}
    yield {"ts": START + 450, "user": "ghoul", "same_as": "zombie1"}
    for member in range(MEMBERS):
        for number in range(200 if member == 0 else 30):
            ts = START + number % 30 * 30 + draw.uniform(0, 4)
            name = "ghoul" if member == 1 and ts > START + 450 else f"zombie{member}"
            yield sighting(f"f{member}-{number}", ts, name) | {"text": pasted, "room": f"#room{(member + number) % 40}"}


def test_a_flood_has_the_same_evidence_on_a_small_node_and_a_case_that_fits(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(SMALL)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with rig(3, clock=START) as cluster:
        assert not cluster.save(list(flood()))["rejected"]
        cluster.close_through(START + 900)
        (group,) = (each["id"] for each in cluster.latest()["groups"] if "zombie0" in each["members"])
        for member in "", "&member=zombie0", "&member=zombie1":
            whole, pieced = (
                cluster.when_sealed("GET", f"/v1/evidence?group={group}{member}", node=node).json()
                for node in ("n0", "n1")
            )
            samples, (example, *_) = pieced.pop("samples"), whole.pop("samples")
            assert pieced == whole and whole["messages"] == 530
            assert len({each["id"] for each in samples if member in ("", f"&member={each['user']}")}) == 20
            assert all(each[key] == example[key] for each in samples for key in ("text", "marks", "relays"))

        verdict = {"verdict": "coordinated", "reason": "spam"}
        assert cluster.call("PUT", f"/v1/verdicts/{group}", verdict, node="n1").status == 200
        kept = wait_for(lambda: cluster.call("GET", "/v1/cases").json(), "the case")
        assert MEMBERS * 5 < min(each["messages"] for each in kept) < MOST_MEMORY / 3000
        sampled, whole = (cluster.call("GET", f"/v1/case?group={group}", node=node).json() for node in ("n1", "n2"))
        assert 0 < sampled["messages_omitted"] == 530 - len(sampled["messages"])
        assert (len({each["id"] for each in whole["messages"]}), whole["messages_omitted"]) == (530, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a case is one object, which must fit in memory")
def test_a_kept_case_has_every_message_however_many_there_are(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(SMALL.replace("n0.json", "no node's"))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with rig(1, clock=START) as cluster:
        cluster.save(list(flood()))
        cluster.close_through(START + 900)
        (group,) = (each["id"] for each in cluster.latest()["groups"] if "zombie0" in each["members"])
        cluster.when_sealed("PUT", f"/v1/verdicts/{group}", {"verdict": "coordinated", "reason": "spam"})
        (kept,) = wait_for(lambda: cluster.call("GET", "/v1/cases").json(), "the case")
        assert kept["messages"] == 530
