# Discord's rate limit silenced a webhook for half an hour

**Found by** a model that tested what Shoal assumes about the outside.

**How it showed.** Six events in two seconds paused the webhook for 30 minutes, and adding its URL again kept the pause.

**Cause.** On a URL that names no version of its API, Discord gives `Retry-After` in milliseconds.

**Fix.** The header is read in the unit of the URL's version, unless the answer has none of Discord's own headers. Adding
the URL ends a pause. A sender asks Discord again rather than trust a pause that another noted, which mends those of 0.5.0.
This was tested against a stand-in, and not against Discord.

**Test.** `test_a_pause_is_in_the_receivers_unit` in `tests/casework/events/test_answers.py`.
