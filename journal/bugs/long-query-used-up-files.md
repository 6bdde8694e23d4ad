# A long query used up a node's files

The tester of the record, a model, asked for twelve hours of a quiet cluster whose nodes might open 1,024 files. It got 422, and left a node with
no files. A query keeps a file for each window, and only its records were bounded.

A window of up to 500 messages now needs no file. A query may hold a quarter of the node's files for larger ones, and gets 400 past that. Its seat
drops out if all tables together have three eighths. Open files also count towards [the sweep](refused-queries-kept-their-tables.md).
`test_a_query_that_would_use_up_the_files_is_refused_and_one_of_small_windows_needs_none` shows it.
