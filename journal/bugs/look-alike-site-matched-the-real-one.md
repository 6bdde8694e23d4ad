# A watch on a look-alike site matched the real one

**Found by** a model that tested links, words and files.

**How it showed.** A watch on `chltter.example` matched twenty links to `chitter.example`.

**Cause.** Links were compared by the detector's hash, which folds letters that look alike. A watch on one such site also
renewed a watch on the other, and a group's keywords showed a link in Cyrillic letters as the site that it imitates.

**Fix.** Searches and watches give a link a token of its exact spelling. A link that most of a group spell alike is shown so.

**Test.** `tests/search/test_terms.py` and `tests/records/test_links.py`.
