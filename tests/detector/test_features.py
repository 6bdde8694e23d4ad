"""Each feature of the judge: two groups that differ in it, and that the judge tells the two values apart."""

import functools
import re
from dataclasses import dataclass, replace

import numpy as np
import pytest

from shoal.collectives.team import Team
from shoal.detector.campaigns import Campaigns, LastMatching
from shoal.detector.confirm.rounds import matched
from shoal.detector.index.tokens import Index
from shoal.detector.judge.features import FEATURES, NAMES
from shoal.detector.judge.model import judge
from shoal.detector.judge.reasons import sentence
from shoal.detector.propose import Seed
from shoal.detector.screen.entries import Entries
from shoal.records.record import decode, stable_hashes
from tests.support.chat import PERIOD, Chat


@dataclass(frozen=True)
class Way:
    """How a group behaves. A text may hold the sender's {name} and a {junk} string."""

    size: int = 20
    turns: int = 5
    spread_s: float = 4
    turnout: float = 1.0
    eager: int = 0
    at_once: int = 1
    mentions: int = 0
    talk_there: int = 0
    talk_elsewhere: int = 0
    talk_at_s: float | None = None
    second_script: bool = False
    passers: int = 0
    rooms: int = 1
    others_there: int = 100
    pool: int = 6
    says: int = 5
    zipf: bool = False
    filler: int = 0
    before: str = ""
    after: str = ""


@functools.cache
def measured(way, seed):
    chat = Chat(users=300, seed=seed)
    people, words, first = chat.newcomers(way.size), chat.rare(way.pool), len(chat.records)
    shares = 1 / np.arange(1, way.pool + 1) ** way.zipf
    for turn in range(way.turns + way.eager):
        for person in (people if turn < way.turns else people[:3]) * way.at_once:
            if chat.random.random() < way.turnout:
                said = chat.random.choice(words, way.says, replace=False, p=shares / shares.sum()).tolist()
                text = " ".join([way.before, *said, *chat.filler(way.filler), way.after]).strip()
                second = 32 + 150 * (turn % 6) + chat.random.uniform(0, way.spread_s)
                chat.say(person, second, [text.format(name=person, junk=chat.rare(1)[0])], f"#r{turn % way.rooms}")
    acts = stable_hashes([decode(record).id for record in chat.records[first:]])
    for person in chat.chatters(way.mentions):
        chat.say(person, 34, chat.pick(words, way.says))
    talkers = (
        (people * way.talk_there, "#r0"),
        (people * way.talk_elsewhere, "#far"),
        (chat.newcomers(way.passers), "#r0"),
        (["host"] * way.others_there, "#r0"),
    )
    for crowd, room in talkers:
        for person in crowd:
            chat.say(person, chat.any_time(), chat.filler(), room)
    for person in people * (way.talk_at_s is not None):
        chat.say(person, way.talk_at_s, chat.filler(), "#far")
    for person in people * way.second_script:
        chat.say(person, chat.any_time(), ["another line that they all know by heart"], "#far")
    index = Index.of(chat.table(), PERIOD, Team.solo())
    candidates = Campaigns(index, Entries.none(), np.zeros(len(index.tokens), bool), judge())
    seed = Seed(np.flatnonzero(np.isin(index.table.id[index.row], acts)), way.size)
    matches, signatures = matched(candidates, [seed], Team.solo())
    verdicts = (
        LastMatching(candidates, candidates.posts(matches, signatures), signatures, 0).judged(Team.solo()).verdicts
    )
    return min(verdicts, key=lambda verdict: abs(verdict.size - way.size)).features


LOW_AND_HIGH = {
    "members": (Way(size=5), Way(size=80)),
    "repeats": (Way(turns=1), Way()),
    "once": (Way(), Way(turns=1)),
    "unevenness": (Way(), Way(turns=2, eager=25)),
    "loudest": (Way(), Way(size=7, eager=35)),
    "outsiders": (Way(), Way(mentions=80)),
    "devotion": (Way(talk_elsewhere=40), Way()),
    "small_talk": (Way(), Way(talk_elsewhere=10)),
    "other_scripts": (Way(talk_elsewhere=1), Way(second_script=True)),
    "before": (Way(talk_at_s=890), Way(talk_at_s=5)),
    "after": (Way(talk_at_s=5), Way(talk_at_s=890)),
    "at_home": (Way(talk_elsewhere=2), Way(talk_there=2)),
    "room_talk": (Way(), Way(talk_there=10, others_there=20)),
    "room_habit": (Way(passers=600), Way()),
    "strangers": (Way(passers=600), Way()),
    "takeover": (Way(turns=1, others_there=290), Way(others_there=0)),
    "busy_room": (Way(others_there=0), Way(talk_there=60)),
    "one_room": (Way(rooms=5), Way()),
    "roaming": (Way(), Way(rooms=5)),
    "script": (Way(says=1, pool=2, filler=30), Way()),
    "shared_words": (Way(says=2), Way(says=12, pool=12)),
    "twins": (Way(after="{junk}"), Way(says=1, pool=1)),
    "same_again": (Way(after="{junk}"), Way(says=1, pool=1)),
    "vocabulary": (Way(says=2, pool=2), Way(pool=30)),
    "language": (Way(pool=40, size=60), Way(pool=40, size=60, zipf=True)),
    "exclusive": (Way(mentions=250, turns=3, size=8), Way()),
    "anchor": (Way(pool=30), Way(pool=5)),
    "length": (Way(says=1, pool=1), Way(says=12, pool=12)),
    "length_spread": (Way(), Way(says=2, filler=60)),
    "one_offs": (Way(), Way(after="{junk}")),
    "link": (Way(), Way(after="https://prize.example/win")),
    "own_name": (Way(), Way(before="{name}")),
    "command": (Way(), Way(before="!enter")),
    "address": (Way(), Way(before="@host")),
    "tag": (Way(), Way(before="<@{junk}>")),
    "quote": (Way(), Way(before="> what was that\n")),
    "event": (Way(), Way(before="joined")),
    "pitch": (Way(), Way(after="cheap offer")),
    "disguise": (Way(), Way(after="p\u0430ypal")),
    "waves": (Way(turns=1), Way()),
    "turnout": (Way(turnout=0.5), Way()),
    "moments": (Way(spread_s=100), Way()),
    "same_seconds": (Way(spread_s=140), Way()),
    "bunched": (Way(), Way(at_once=4)),
    "arrival": (Way(), Way(turns=1, spread_s=850)),
    "duration": (Way(turns=1), Way(turns=6)),
    "evidence": (Way(turns=1), Way()),
}


def test_every_feature_is_tried():
    assert list(LOW_AND_HIGH) == NAMES


@pytest.mark.parametrize("name", LOW_AND_HIGH)
def test_a_feature_shows_its_behaviour_and_moves_the_judge(name, seed):
    at = NAMES.index(name)
    low, high = (measured(way, seed)[at] for way in LOW_AND_HIGH[name])
    assert high > low + 0.2
    groups = np.array([measured(way, seed) for ways in LOW_AND_HIGH.values() for way in ways])
    odds = []
    for value in low, high:
        groups[:, at] = value
        odds.append(judge().contributions(groups).sum(1))
    moved = odds[1] - odds[0]
    assert np.abs(moved).max() > 0.01
    assert (FEATURES[at].sign * moved >= -1e-9).all()


def test_reasons_are_sentences_about_what_counted_most(seed):
    notice = measured(replace(Way(turns=1, spread_s=850), before="{name}"), seed)
    against = judge().reasons(notice, reported=False)
    assert "All of the messages name their own sender, as a platform's notices do." in against
    assert not any(
        reason.startswith("None of") and "notices" in reason
        for reason in judge().reasons(measured(Way(), seed), reported=True)
    )
    assert not set(against) & set(judge().reasons(notice, reported=True))


@pytest.mark.parametrize("name", NAMES)
def test_a_reason_is_in_plain_words_whatever_the_value(name):
    for value in 0, 0.004, 0.3, 0.996, 1, 1.4, 1.5, 8.3, 1234.5:
        said = sentence(name, value)
        assert re.fullmatch(r"[A-Z\d][^{}]*\.", said)
        assert not re.search(r"deviation|powers of ten|\d\.\d|^0%|\b1 (times|rooms|keywords|words|messages)", said)


def test_a_time_in_a_reason_has_a_unit_that_suits_it():
    times = [sentence("arrival", seconds).split("within ")[1] for seconds in (20, 400, 30_000)]
    assert times == [f"{time} of each other." for time in ("20 seconds", "7 minutes", "8 hours")]
