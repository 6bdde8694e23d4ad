import ast
import re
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
    "reading",
    "casework",
    "search",
    "access",
    "erasure",
    "migrations",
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


MAY_NAME_RELEASES = (
    *("__init__.py", "compat.py", "migrations/", "deploy/migrations.py"),
    # The decoders of what is never written again: records, seals, results, and files that expire with them.
    *("native/record.h", "records/record.py", "records/sightings.py", "records/stamps.py", "casework/sightings.py"),
    *("windows/calendar/stored.py", "windows/seal/seals.py", "windows/seal/sources.py"),
    *("refresh/result.py", "identity/wrong_clock.py"),
)


def test_only_migrations_and_decoders_name_a_release_or_a_level():
    named = re.compile(r"(?<![\d.])0\.[1-9]\d?\.0(?![\d]|\.\d)|[Ll]evel \d")
    files = (path for ending in ("py", "c", "h", "js") for path in ROOT.rglob(f"*.{ending}"))
    naming = {str(path.relative_to(ROOT)) for path in files if named.search(path.read_text())}
    assert {each for each in naming if not each.startswith(MAY_NAME_RELEASES)} == set()


def test_no_pattern_repeats_a_group_possessively():
    """Before Python 3.11.5, `re` keeps what a failed turn of such a repeat has read. An atomic group is safe."""
    sources = Path(shoal.__file__).parent.rglob("*.py")
    assert not [path for path in sources if re.search(r"(?<!\\)\)([*+?]|\{[{}\d,]+\})\+", path.read_text())]
