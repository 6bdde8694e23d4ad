"""Ordinary chat against the statistics of real IRC logs."""

from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest

from shoal.traffic.network import Network
from shoal.traffic.scenario import DEFAULT_START as START
from shoal.traffic.scenario import Scenario
from tests.support.traffic import made


@pytest.fixture(scope="module")
def chat():
    network = Network(Scenario(users=4000, relays=1, groups=0, decoys=False, outages="none", seed=11))
    records = sorted({r["id"]: r for r in made(network, START, START + 900)}.values(), key=lambda r: r["ts"])
    words = [[word for word in record["text"].split() if not word.endswith(":")] for record in records]
    return SimpleNamespace(records=records, words=words, vocabulary=Counter(w for each in words for w in each))


def test_activity_is_heavy_tailed_around_the_stated_mean(chat):
    counts = np.sort(list(Counter(record["user"] for record in chat.records).values()))[::-1]
    assert counts.sum() / 4000 == pytest.approx(22.5, rel=0.05)
    assert np.log(counts).std() == pytest.approx(1.2, abs=0.1)
    assert counts[: len(counts) // 10].sum() / counts.sum() == pytest.approx(0.48, abs=0.04)
    assert counts[0] > 25 * 22.5


def test_lengths_are_log_normal(chat):
    lengths = np.array([len(record["text"].split()) for record in chat.records])
    assert (np.log(lengths).mean(), np.log(lengths).std()) == pytest.approx((1.94, 0.97), abs=0.05)
    assert lengths.mean() == pytest.approx(10.4, abs=0.4)


def test_the_vocabulary_is_zipfian_and_half_of_it_occurs_once(chat):
    counts = np.sort(list(chat.vocabulary.values()))[::-1]
    ranks = np.unique(np.geomspace(10, 10_000, 60).astype(int))
    assert -np.polyfit(np.log(ranks), np.log(counts[ranks - 1]), 1)[0] == pytest.approx(1.14, abs=0.1)
    assert np.mean(counts == 1) == pytest.approx(0.5, abs=0.07)


def test_many_messages_address_another_speaker_of_their_room(chat):
    speakers = {(record["room"], f"{record['user']}:") for record in chat.records}
    addressed = [(r["room"], r["text"].split()[0]) in speakers for r in chat.records]
    assert np.mean(addressed) == pytest.approx(0.44, abs=0.03)
    assert not any(record["text"].startswith(f"{record['user']}:") for record in chat.records)


def test_people_repeat_their_own_words_far_above_chance(chat):
    common = {word for word, _ in chat.vocabulary.most_common(500)}

    def repeats(texts):
        last, again = {}, []
        for record, words in zip(chat.records, texts, strict=True):
            for word in set(words) - common:
                again.append(record["ts"] - last.get((record["user"], word), 0) <= 120)
                last[record["user"], word] = record["ts"]
        return np.mean(again)

    shuffled = [chat.words[index] for index in np.random.default_rng(0).permutation(len(chat.words))]
    assert 0.07 < repeats(chat.words) < 0.15
    assert repeats(shuffled) < 0.02


def test_bots_and_stock_phrases_repeat_whole_texts(chat):
    sayings = Counter((record["user"], record["text"]) for record in chat.records if " " in record["text"])
    assert 0.005 < sum(count for count in sayings.values() if count > 3) / len(chat.records) < 0.04
    first = {}
    echoes = [first.setdefault((r["room"], r["text"]), r["user"]) != r["user"] for r in chat.records]
    assert 0.004 < np.mean(echoes) < 0.03


def test_rooms_are_uneven_and_have_words_of_their_own(chat):
    rooms = Counter(record["room"] for record in chat.records).most_common()
    assert rooms[0][1] > 10 * rooms[len(rooms) // 2][1]
    inside = Counter(
        w for r, words in zip(chat.records, chat.words, strict=True) if r["room"] == rooms[3][0] for w in words
    )
    assert sum(count >= 20 and count > 0.7 * chat.vocabulary[word] for word, count in inside.items()) >= 10
