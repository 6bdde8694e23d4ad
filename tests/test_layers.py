import ast
from collections import Counter
from pathlib import Path

import shoal

LAYERS = [
    "runtime",
    "native",
    "arrays",
    "records",
    "collectives",
    "tucker",
    "identity",
    "detector",
    "ledger",
    "windows",
    "refresh",
    "casework",
    "search",
    "access",
    "erasure",
    "node",
    "client",
    "deploy",
    "backup",
    "central",
    "traffic",
    "cli",
]
ROOT = Path(shoal.__file__).parent


def imported_layers(path):
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import | ast.ImportFrom):
            prefix = f"{node.module}." if isinstance(node, ast.ImportFrom) else ""
            names = [f"{prefix}{alias.name}".split(".") for alias in node.names]
            yield from (name[1] for name in names if name[0] == "shoal" and len(name) > 1)


def test_each_layer_imports_only_those_before_it():
    assert {path.parent.name for path in ROOT.glob("*/__init__.py")} == set(LAYERS)
    backwards = [
        (str(path.relative_to(ROOT)), other)
        for place, layer in enumerate(LAYERS)
        for path in (ROOT / layer).rglob("*.py")
        for other in imported_layers(path)
        if other in LAYERS[place + 1 :]
    ]
    assert backwards == []


def test_no_class_name_is_defined_twice():
    nodes = (node for path in ROOT.rglob("*.py") for node in ast.parse(path.read_text()).body)
    names = Counter(node.name for node in nodes if isinstance(node, ast.ClassDef))
    assert [name for name, count in names.items() if count > 1] == []
