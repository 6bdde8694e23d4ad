# A listing gave a person's messages after their erasure

**Found by** a model that tested the operator's tools. A slow reader got all ten of them, 40 MB after the command had returned.

**Cause.** A listing holds what it has fetched, and never looked at later erasures.

**Fix.** Each piece of a streamed read first checks that no erasure has ended since the call began. If one has, the body is broken off, and the client asks again.

**Test.** The third in `tests/erasure/test_afterwards.py`.
