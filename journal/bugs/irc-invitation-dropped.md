# The listener dropped an invitation

The tester of clients, a model, found it. It was invited to a secret room two seconds after that room had refused it, and never
joined.

**Cause.** A room that had been asked for in the last 30 s was not asked for again, and was then forgotten.

**Fix.** An invitation is taken up at once.

**Test.** `test_an_invitation_just_after_a_refusal_is_taken_up` in tests/feeds/test_session.py.
