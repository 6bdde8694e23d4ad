# Vowel marks hid a Hebrew or Arabic word

**Found by** a model that tested inputs.

**How it showed.** A search without the marks missed a word that had them.

**Cause.** The table of characters kept every mark that belongs to a script.

**Fix.** The optional marks of those two scripts are unseen, as accents are. Hamza and madda stay, since they are parts of letters.

**Test.** `test_the_spellings_of_a_page_or_a_word_find_each_other` in `tests/search/test_terms.py`.
