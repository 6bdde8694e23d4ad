# One Python record stopped `client.send`

The tester of clients, a model, found it. Half an emoji raised an error before anything was saved, and a text given as bytes was
saved as base64.

**Cause.** The records were encoded by a strict encoder with its own rule for bytes.

**Fix.** The standard library's encoder writes each record, with bytes read as a file's are. What it cannot write becomes a line
that the reader rejects by its number.

**Test.** The last two tests in tests/test_api.py.

**Cost and limits.** Encoding records takes longer. Files are not affected.
