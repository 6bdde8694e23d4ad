# An escaped path was another link

**Found by** a model that tested inputs.

**How it showed.** A search for `w.example/北京` missed the same link as a browser copies it, with percent-escapes.

**Cause.** Only escapes of ASCII were undone.

**Fix.** A well-formed escaped letter is written as it is when typed. Escaped punctuation stays, and nothing is undone before the link's end is known, so an escape cannot move that end. Look-ups also try the escaped form, which old results hold.

**Test.** `test_the_spellings_of_a_page_or_a_word_find_each_other` in `tests/search/test_terms.py`.
