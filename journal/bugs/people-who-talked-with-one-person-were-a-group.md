# People who talked with one person were a group

**Found by** a model that tested the fixes to bans. Six people each addressed one helper 20 times in a quarter hour, in unrelated real sentences. They were a group in four scenes of four, and in none on release 0.6.0.

**Cause.** The judge has always accepted such people once they are a candidate, and 0.6.0 reported some who sent 12 lines each. Its rounding hid the busier ones by accident, as it hid [the busiest spammers](the-busiest-spammers-were-missed.md).

**Fix.** The tally notes whether most acts begin with one name. If that name is all that the members share, and they write new sentences at a person's pace, each in one room and in no common waves, the probability is at most 0.5.
The name's hash travels in the column of a message's site, so there is no new payload. Ten scenes over real chat, of 5 to 30 people with 12 to 40 lines each, now give no group.

We did not ask whether the person answers. That would need every user's name as a keyword, and the target of a crew answers too.

**Cost.** Accounts that pester one person in just that way, with no shared taunts, are no longer a group. Their records are those of people who ask a helper.

**Still open.** A name that has no `@`, colon or comma, or that does not begin the line, is not known to be an address. Those messages are what accounts that drop a product's name send.

**Tests.** `tests/detector/test_talk_with_one.py`.

**The first fix was too wide.** A tester showed that spam which begins with its domain or handle was missed at any size, as were 200 accounts that piled on one person. The cap now needs at most 50 people in one room, and no link. `test_spam_that_begins_like_an_address_is_a_group` shows it.
