# A rule hid a scam that most members added

**Found by** a model that tested clients and rules.

**How it showed.** Of 30 members, 12 who added a sentence escaped the rule, and 18 did not. Nor did 12 who each added a mention too.

**Cause.** Words in over half of the acts were taken to be among the keywords, which list only those in nearly all. Other texts were compared by their exact sets of words.

**Fix.** Such words are passed over only if they are among the keywords, or in nine acts of ten. Texts that differ only in a word or in words that few members say also count as one. That takes twice as many members, since three may ask much the same question by chance.

**Test.** `test_a_scam_that_some_members_add_escapes_however_many_they_are_and_whatever_each_adds_to_it` in `tests/casework/test_rules.py`.
