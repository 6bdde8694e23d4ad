"""Finds coordinated user groups in chat spread over many servers."""

import importlib
from typing import TYPE_CHECKING

__version__ = "0.7.0"
__all__ = ["BadFile", "Client", "Error", "Group", "Layout", "Refused", "Result", "Unavailable", "analyze"]

if TYPE_CHECKING:
    from shoal.api import BadFile, Client, Error, Group, Layout, Refused, Result, Unavailable, analyze


def __getattr__(name: str) -> object:
    """Loads the interface on first use, since every command and node imports this package."""
    if name not in __all__:
        raise AttributeError(f"module 'shoal' has no attribute {name!r}")
    return getattr(importlib.import_module("shoal.api"), name)


def __dir__() -> list[str]:
    return [*__all__, "__version__"]
