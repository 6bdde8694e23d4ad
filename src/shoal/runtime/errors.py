"""Errors that cross the layers."""


class CommandError(Exception):
    """Shown to a user as one line, with no traceback."""


class LedgerUnavailable(Exception):
    """No answer in time. After a write, the outcome is unknown: it may still land."""


class LedgerFull(LedgerUnavailable):
    """The ledger has no room, and refuses writes until it has made some."""


def described(error: BaseException) -> str:
    """An error that nobody expected, for someone who will not see its traceback."""
    return f"{type(error).__name__}: {error}" if str(error) else type(error).__name__
