# A query inside many rooms could not be exported

The tester of clients, a model, could run a query inside 600 rooms, but not export it or rule on its groups. Those calls name the rooms in the URL,
and the server's default limit of 8 KiB answered in plain text.

A URL may now be 64 KiB, which holds a few thousand rooms. It is read before the token is, so it cannot be as large as a body. Errors from before any
handler are now JSON too. `test_a_long_url_is_read_and_one_that_is_too_long_gets_json` shows it.
