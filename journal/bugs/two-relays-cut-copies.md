# With two relays, a cut copy counted twice

**Found by** us, and admitted in the README. If one of only two relays cut texts and was over 2 s off, each long message counted twice.

**Cause.** A cut copy at another time needs a finding on its relay's clock, and a finding needed a majority.

**Fix** (`identity/vote.py`, `identity/same_message.py`). Knowing which clock is wrong is not needed, only how far they are apart. Where the stamps name
just two relays, the same vote finds that the later is ahead `against` the earlier. That is stored, shared and reissued like any finding. It joins a cut or restyled text
to the other relay's whole one at that gap. It moves no time and is not in `wrong_clocks`, since it may name the right relay.

I first let such a pair also join texts whose times agree. A cut copy could then land beside an edit, and make one message of the two. That was caught by reasoning, and has a test.

**Tests.** `tests/identity/test_two_relays.py`.

**Cost.** One more exchange in a range in which only two relays disagree on some message.

**What is left.** One message decides nothing. A cut text from one relay and the whole one 5 s later from the other are the same records as a text and its edit that each relay saw one of.
So it takes two such messages from relays that agree on none, or two with the same text. The test of a single pair in `tests/test_known_issues.py` is still expected to fail.
A gap of a horizon or more is not looked for between two relays.
