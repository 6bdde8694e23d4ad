# Those with the least evidence were ranked as the strongest

**Found by** a model that tested evidence, as an analyst would use it.

**How it showed.** Twelve regulars who passed a lure on once headed the table of members, above bots that posted it four times. A moderator's most telling message was an unrelated line.

**Cause.** Every keyword counted alike, and any message with one was a hit. A lure's keywords include "for" and "it", so talk counted as evidence.

**Fix.** A keyword weighs more the rarer it is in other talk, and a link counts double. A member's strength is their number of messages with about as much weight as a usual member's best.

**Test.** `test_talk_in_everyday_keywords_makes_nobody_stronger_and_is_nobodys_most_telling_message` in `tests/casework/test_evidence.py`.
