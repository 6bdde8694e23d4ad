# A user could forge rows in a table parted by tabs

**Found by** a model that tested clients, from a limit that the manual admitted. One quoted text was saved as five other people's messages.

**Cause.** With an unquoted header, a quote that opened in one whole row and closed in another was always taken for two stray ones.

**Fix.** The reader weighs the other rows, looking ahead if need be. If more of them are quoted as a CSV writer would than have stray quotes, the row is rejected. A table in which no other row has a quote has the same bytes as one with no quoting, and is still read as rows, with a warning.

**Test.** `test_a_text_forges_no_rows_in_a_table_that_shows_quoting` in tests/records/test_plain_rows.py.
