# A relay's token could vouch for any relay

**Found by** the project's own known issues.

**How it showed.** One relay's token had another relay called complete, and listed the names of its logs.

**Cause.** Nothing tied a token to a relay.

**Fix.** A relay that has a token named after it takes only that token's word, or an admin's. Tying a relay to the first token that sends for it was rejected, since a
misused token could then claim the names of relays that have yet to start.

**What stays.** Relays that share a token cannot be told apart.

**Test.** `tests/access/test_relay_tokens.py`.
