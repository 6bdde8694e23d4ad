from shoal.detector.long.judge import LongJudge, long_judge
from training.days.examples import examples
from training.days.fit import weights_from
from training.days.scenes import scene
from training.days.validate import FOLDS, report, trial

SMALL_SCENE = 199


def test_a_judge_can_be_fitted_and_validated(capsys):
    groups, members = (rows.joined([rows] * 20) for rows in examples(scene(SMALL_SCENE, [])))
    judge = LongJudge.of(weights_from(groups, members, []))
    assert ((judge.probabilities(groups.features) > 0.5) == groups.guilty).mean() > 0.95
    report([trial({frozenset(): judge, frozenset().union(*FOLDS): long_judge()}, [], SMALL_SCENE)])
    means = [line.split("mean F1 ")[1][:5] for line in capsys.readouterr().out.splitlines() if "mean F1" in line]
    assert len(means) == 2 and min(map(float, means)) > 0.6
