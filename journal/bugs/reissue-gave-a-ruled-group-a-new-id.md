# A reissue gave a ruled group a new id

**Found by** the tester of clients, a model. A group that had replaced its accounts over 40 ranges lost its id and
verdict when its first range was reissued, and was posted as new.

**Cause.** A memory keeps each group's last 32 appearances.

**Fix.** A reissue, or a query of an earlier range, also reads the memory that is stored with that range's version, and
takes back the appearances that it needs.

**Test.** `test_a_ruled_group_keeps_its_id_in_old_ranges_and_is_known_by_its_last_members` in
`tests/casework/test_lasting_verdicts.py`.

**Cost.** One more fetch of a version for each reissue and each query of an earlier range. If that version cannot be
read, the group is matched as before.
