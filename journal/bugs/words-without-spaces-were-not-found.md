# Japanese, Chinese and Thai words were not found

**Found by** a model that tested links, words and files.

**How it showed.** `ギフト券`, `QQ群` and `ฟรี` gave 0 in sentences that have them.

**Cause.** A term was cut into the pairs and triples that the detector uses. A shorter run gave a keyword that no sentence
has.

**Fix.** For a search, each such character is a token, and a term is a sequence of them.

**Test.** `test_a_term_is_found_wherever_it_stands_letter_for_letter` in `tests/search/test_terms.py`.
