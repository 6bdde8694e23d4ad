import unicodedata

import pytest
import xxhash

from shoal.records.folding import fold

CHARACTERS = [chr(code) for code in range(0x110000) if not 0xD800 <= code < 0xE000]


def test_every_character_folds_as_it_did_in_unicode_14():
    """The digest is the same on any Python, also with marks on both sides to reorder and compose."""
    text = " ".join(f"A\u0301{character}\u0323" for character in CHARACTERS)
    assert xxhash.xxh3_64_hexdigest(fold(text).encode()) == "66df745694ece177"


@pytest.mark.parametrize(("name", "folded"), [("Ｓｔｒａße", "strasse"), ("É\U0001e030É", "é\U0001e030é")])
def test_newer_characters_stay_as_they_are(name, folded):
    assert fold(name) == folded


@pytest.mark.skipif(unicodedata.unidata_version != "14.0.0", reason="needs Python 3.11's own tables")
def test_it_is_python_3_11s_folding():
    text = "".join(CHARACTERS)
    assert fold(text) == unicodedata.normalize("NFKC", unicodedata.normalize("NFKC", text).casefold())
