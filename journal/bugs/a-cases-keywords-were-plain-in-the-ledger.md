# The ledger's files had a kept case's keywords as plain text

**Found by** a model that tested erasure and access.

**How it showed.** A crew harassed somebody by name, and an analyst ruled on it. The name was then in `ledger.db-wal`, and stayed there after its owner was erased.

**Cause.** A list said which keys to encrypt, and `case/` had been left off it.

**Fix.** The list now says which keys stay plain, so one that is forgotten is encrypted. Release 0.5.0 cannot read such a value, so this begins at level 6.
A writer does not go by its own idea of the level, since a node that had not heard of the upgrade could then write a plain value after the
files had been purged. It goes by `covers_all` in the key's entry, which every private write depends on already. The upgrade sets that, encrypts what is there, and drops the ledger's history.

**Cost.** The ledger pauses once at `shoal upgrade --finish`. Kept cases are now lost with the ledger's key, as verdicts are. Repair passes them over while
the key is lacking, and deletes their objects once an admin has given the entries up, since no erasure could find them afterwards.

**Tests.** `tests/erasure/test_ledger_words.py`, and the last test of `tests/erasure/test_key_generations.py`.
