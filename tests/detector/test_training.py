"""The judge's weights can be rebuilt, over a user's own chat too, and nodes read them as the fit meant."""

import json
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np
import pytest

from shoal.detector.judge.features import FEATURES, NAMES, Sign
from shoal.detector.judge.model import Judge, Weights
from training.trees import fitted


def test_one_command_rebuilds_the_weights_over_a_chat_file(tmp_path):
    random = np.random.default_rng(0)
    words = ["".join(random.choice(list("abcdefgh"), 5)) for _ in range(500)]
    with (tmp_path / "chat.jsonl").open("w") as file:
        for at in range(2000):
            line = {"id": at, "ts": 1.7e9 + at, "room": f"#{at % 9}", "user": f"u{at % 400}"}
            print(json.dumps(line | {"text": " ".join(random.choice(words, 6))}), file=file)
    flags = [
        "--scenes",
        "3",
        "--workers",
        "1",
        "--chat",
        tmp_path / "chat.jsonl",
        "Thanks",
        "--out",
        tmp_path / "w.json",
    ]
    subprocess.run([sys.executable, "-m", "training.fit", *flags], cwd=Path(__file__).parents[2], check=True)
    weights = msgspec.json.decode((tmp_path / "w.json").read_bytes(), type=Weights)
    assert (weights.credit, weights.features) == (["Thanks"], NAMES)
    with pytest.raises(ValueError, match="Rebuild"):
        Judge.of(msgspec.structs.replace(weights, features=NAMES[1:]))


def test_the_written_trees_give_the_probabilities_that_the_examples_had():
    random = np.random.default_rng(0)
    features = random.integers(0, 2, (20_000, len(NAMES))).astype(np.float32)
    at = next(place for place, feature in enumerate(FEATURES) if feature.sign == Sign.CAMPAIGN)
    truth = np.where(features[:, at], 0.9, 0.2)
    judge = Judge.of(fitted(features, random.random(len(truth)) < truth, np.ones(len(truth)), []))
    assert np.abs(judge.probabilities(features[:2000]) - truth[:2000]).mean() < 0.04
    assert (np.abs(judge.contributions(features[:2000])).argmax(1) == at).all()
