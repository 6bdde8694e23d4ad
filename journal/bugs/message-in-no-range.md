# With a slow relay, messages were in no range, or in two

**Found by** the testers of the record and of the core, both models.

**Cause.** Each range voted on its own span. When a third relay fell silent, or a small relay was sampled only now and then, one range left a message to
its neighbour, and the neighbour left it to the first.

**Fix.** [Findings are stored once](../clocks-are-found-once.md), and the ranges that a new one touches are reissued. Only published ranges are queued, so a
replay clock's jump no longer queues every period in between. A range that counts nothing is published if it found something.

**Test.** `tests/identity/test_every_message_once.py`, whose networks have silences and late records.
