# Accounts that added a word or a link to a text were dropped

**Found by** a model that tested the product as an analyst would use it.

**How it showed.** A raid that gained "@everyone" kept 60 of its 200 accounts. Accounts that added a phishing link to a harmless text were in no group, so its rule or benign verdict went on hiding it.

**Cause.** Added words that several shared were taken for answers, even from accounts that say nothing else. An added link counted for nothing.

**Fix.** `RaidSides._second_script` keeps three who add one link to the whole text, and silent accounts that send one text. Among very many who add words, a twentieth may share one by chance. The price is that five people who say nothing but one and the same warning are members.

**Test.** `test_silent_accounts_that_add_to_the_text_later_on_are_reported` in `tests/detector/test_own_evidence.py`.
