"""The error that a command shows to its user."""


class CommandError(Exception):
    """Printed as one line, with no traceback."""
