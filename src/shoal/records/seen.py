"""A text as its readers see it."""

import re

_UNSEEN = re.compile(r"\x03[0-9]{0,2}(,[0-9]{1,2})?|\x04[0-9a-fA-F]{6}|\x1b\[[0-9;]*m|[\x00-\x08\x0e-\x1f]")


def as_seen(text: str) -> str:
    """Without colour codes, control characters or extra spaces, which relays add and drop."""
    return " ".join(_UNSEEN.sub("", text).split())
