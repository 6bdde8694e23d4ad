# An international site was not found by its own spelling

**Found by** a model that tested links, words and files.

**How it showed.** A search for `xn--e1afmkfd.xn--80akhbyknj4f` or `当選.example` gave 0.

**Cause.** A term was cut as chat is, where a bare host had to be in Latin letters.

**Fix.** A top-level domain may be in punycode, and a term that has the form of a site is read as if it had a scheme.

**Test.** `tests/search/test_terms.py`.
