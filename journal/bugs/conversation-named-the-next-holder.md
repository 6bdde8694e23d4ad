# A conversation's name for a speaker opened a stranger's account

**Found by** a model that tested counting. A search showed a scam as from `carol (until ...)`. Its conversation said `carol`, whose account was that of the nick's next holder.

**Cause.** A conversation is a search of a few minutes, and a search names people as of its range's end. An account names them as of now.

**Fix.** A conversation resolves its speakers over all that is retained, as an account does. That costs one look-up of their aliases.

**Test.** `tests/search/test_holders.py`.
