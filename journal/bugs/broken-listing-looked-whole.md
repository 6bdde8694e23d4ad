# A broken listing looked whole over HTTP/1.0

A tester, a model, found this by reading. A listing that fails after its status is shown by a missing last chunk. HTTP/1.0, which some proxies
use, has no chunks, so there the end of the connection looked like the end of the list.

While a listing is under way, its socket is now set to reset when it closes. That holds even if the node is killed.
`test_a_listing_that_is_broken_off_is_an_error_over_http_1_0_too` shows it.
