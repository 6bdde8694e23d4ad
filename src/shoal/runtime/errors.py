"""Errors that cross the layers."""

import errno


class CommandError(Exception):
    """Shown to a user as one line, with no traceback."""


class Unsafe(Exception):
    """A node that went on might lose data or answer wrongly. No other error of a duty ends a node."""


class LedgerUnavailable(Exception):
    """No answer in time. After a write, the outcome is unknown: it may still land."""


class LedgerFull(LedgerUnavailable):
    """The ledger has no room, and refuses writes until it has made some."""


def is_machine_trouble(error: BaseException) -> bool:
    """Such as no open files left, or a bad disk. It says nothing about the work, unlike a want of memory."""
    return isinstance(error, OSError) and error.errno != errno.ENOMEM


def described(error: BaseException) -> str:
    """An error that nobody expected, for someone who will not see its traceback."""
    return f"{type(error).__name__}: {error}" if str(error) else type(error).__name__
