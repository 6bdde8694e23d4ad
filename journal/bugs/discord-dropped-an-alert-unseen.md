# A message that Discord failed to save counted as delivered

**Found by** a model that tested what Shoal assumes about the outside.

**How it showed.** The alert never reached the channel, and Shoal listed no trouble.

**Cause.** Without `wait=true`, Discord answers before it has saved the message.

**Fix.** Calls in that format always have the parameter.

**Test.** `test_a_url_is_sent_as_given_but_discord_must_confirm` in `tests/casework/events/test_answers.py`.
