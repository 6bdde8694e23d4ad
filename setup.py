"""Builds each C file of shoal.native as a module of its own. Everything else is in pyproject.toml."""

from pathlib import Path

from setuptools import Extension, setup

NATIVE = Path("src/shoal/native")
HEADERS = sorted(map(str, NATIVE.glob("*.h")))
# Every machine must compute the same floats, so a multiplication and an addition are never fused.
FLAGS = ["-O3", "-Wall", "-ffp-contract=off"]

setup(
    ext_modules=[
        Extension(f"shoal.native.{source.stem}", [str(source)], depends=HEADERS, extra_compile_args=FLAGS)
        for source in sorted(NATIVE.glob("*.c"))
    ]
)
