"""Errors that cross the layers."""


class CommandError(Exception):
    """Shown to a user as one line, with no traceback."""


class LedgerUnavailable(Exception):
    """No answer in time. After a write, the outcome is unknown: it may still land."""


class LedgerFull(LedgerUnavailable):
    """The ledger has no room, and refuses writes until it has made some."""
