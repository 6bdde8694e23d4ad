# Erasing Анна masked part of Жанна

**Found by** the tester of the operator's tools, a model.

**Cause.** Only ASCII letters and digits counted as part of a word.

**Fix.** Every letter, digit and combining mark does. A plain `\w` would have split Devanagari at its vowels, and would
never have found a Chinese name in a sentence, so scripts without spaces have an edge at each character.

**Test.** `test_words_have_edges_in_every_script` in `tests/erasure/test_holders.py`.
