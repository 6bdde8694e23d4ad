# Pages that differ after `#` were one link

**Found by** a model that tested inputs.

**How it showed.** A watch or a rule for one room on matrix.to held for all of them.

**Cause.** A keyword ended at the anchor.

**Fix.** It keeps an anchor that starts with `/`, `!` or `@`. Keeping every anchor would have let `#1`, `#2` and so on hide a shared link. Old rules, and verdicts on a link with no anchor, cover its anchors, so that none lapses at the upgrade.

**Test.** `test_the_spellings_of_a_page_or_a_word_find_each_other` in `tests/search/test_terms.py`.
