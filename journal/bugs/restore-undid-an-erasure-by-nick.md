# A restore undid an erasure by nick

**Found by** a model that tested the operator's tools.

**How it showed.** A person was erased by her nick after her messages had expired. An older backup then gave all 20 of them, and status was healthy.

**Cause.** The restored cluster sought the erasure's hashes among names, and not among nicks.

**Fix.** If what was typed is nobody's name in the backup, the index of nicks is asked for its hash, and the person is worked out as for a request. If several
have shown the nick, or 0.5.0 made the erasure, nobody is erased and status asks. The same holds if a time was given. At first that was passed over,
and a model that tested this fix had a stranger erased who had shown the nick earlier.

**Test.** `test_a_nick_that_only_the_backup_knows_takes_its_person_unless_several_have_shown_it` in `tests/erasure/test_restored.py`.
