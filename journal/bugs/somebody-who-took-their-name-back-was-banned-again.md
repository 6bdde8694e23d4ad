# Somebody who had taken their name back was banned again

**Found by** a model that tested casework. A person left their name for a minute and took it back. They were banned and released, and then renamed again. The next verdict gave them a new number, and banned them.

**Cause.** Results call such a person by the end of their first tenure of the name. The log looked for the holder at the end of the ruled range, which lay after that.

**Fix.** The time by which the log knows them is moved into their first tenure. If the log already has their label as a former holder, it takes the time from that.

**Test.** `test_somebody_who_took_their_name_back_is_still_spared_when_they_leave_it_again` in `tests/casework/test_late_renames.py`.
