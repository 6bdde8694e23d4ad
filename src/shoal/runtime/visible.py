"""Users' text for places that would obey it: terminals, spreadsheets and XML."""

import unicodedata

_UNSAFE_CATEGORIES = {"Cc", "Cf", "Cs", "Zl", "Zp"}
_JOINERS = "\u200c\u200d"  # part of ordinary spelling in Persian, Indic scripts and emoji
_NOT_XML = "\ufffe\uffff"


def harmless(text: str) -> str:
    """Spells out the characters that would move the cursor, recolour the screen or reverse a line."""
    if text.isprintable():
        return text
    return "".join(ascii(character)[1:-1] if _is_unsafe(character) else character for character in text)


def _is_unsafe(character: str) -> bool:
    return character in _NOT_XML or (
        unicodedata.category(character) in _UNSAFE_CATEGORIES and character not in _JOINERS
    )
