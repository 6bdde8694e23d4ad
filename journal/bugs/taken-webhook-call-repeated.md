# A call that got a 2xx answer was repeated without end

**Found by** a model that tested what Shoal assumes about the outside.

**How it showed.** A receiver that answered 204 with a body, or 200 with a header of 9 kB, got `verdict.given` again and
again, and never its withdrawal.

**Cause.** aiohttp refuses a whole answer for such things, though only the status matters. It also rewrote escapes in the
URL's query.

**Fix.** A call is now one request on a connection of its own, which is read only as far as the status, or for a refusal its
headers. Raising the library's limits would have mended the long header and none of the bodies. The price is a TLS handshake
for each call.

**Test.** `tests/casework/events/test_answers.py`.
