# A fast relay's copy gave a message its time

**Found by** the testers of the record and of the core, both models. One relay was 60 s slow and another 60 s fast, and 400 of 800 messages took the fast one's time.

**Cause.** The rule went by the gap between two copies, and a gap does not say which of them is wrong.

**Fix.** Stamps say which relay sent each copy, and light traffic is now stamped in full. A copy that a right relay stamped never gives way.
In heavy traffic a pair without stamps is still ambiguous: see [the design](../clocks-are-found-once.md).

**Test.** The drawn networks in `tests/identity/` give their slow and fast relays the same error.
