"""Finds coordinated user groups in chat spread over many servers."""

__version__ = "0.2.0"
