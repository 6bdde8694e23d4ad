"""A node's own trouble is never a range's failure, on real nodes."""

import pytest

from tests.support.cluster import rig
from tests.support.scripted import END, START, chatter

ON_SOME_NODES = """
import errno, sys

def fail(*_, **__):
    raise {error}

if sys.orig_argv[-1].endswith(tuple({names})):
    import {module} as module
    module.{function} = fail
"""
LEAD, NEXT = (f"n{(END // 900 + turn) % 3}.json" for turn in range(2))
NO_FILES = "OSError(errno.EMFILE, 'Too many open files')"


@pytest.mark.parametrize(
    ("names", "module", "function", "error"),
    [
        ([LEAD, NEXT], "shoal.refresh.work.worker", "Worker._read", NO_FILES),
        ([LEAD, NEXT], "shoal.refresh.work.seat", "examine", NO_FILES),
        ([LEAD], "shoal.refresh.work.seat", "examine", "ValueError('a damaged library')"),
    ],
    ids=["no files in two nodes", "no files in their children", "an error on the lead alone"],
)
def test_other_nodes_make_the_result(tmp_path, monkeypatch, names, module, function, error):
    (tmp_path / "sitecustomize.py").write_text(
        ON_SOME_NODES.format(names=names, module=module, function=function, error=error)
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    with rig(3, clock=START) as cluster:
        saved = cluster.save(chatter(20))["saved"]
        cluster.close_through(END)
        result = cluster.latest()
    assert (result["version"], result["failure"], result["messages"]) == (1, None, saved)
