# `send` lost or changed several kinds of input, with exit 0

The tester of clients, a model, found it. Documents of different shapes that were joined end to end lost all but the first shape.
A file whose name began with a dot was skipped. A room given as a number was ignored, and so was `.0` after a CSV room. Times as
Java prints them were rejected, and a CSV text lost its first spaces.

**Cause.** The reader was chosen once for a file, hidden files were taken for other programs', and each of the other rules had
been written for one field or one format.

**Fix.** Each outermost value is read by its own shape. Hidden files are read if they name a time with a user or a text. Spaces
after a delimiter are dropped only if the header has them.

**Test.** `test_documents_and_lines_may_follow_each_other_in_any_order` and the test after it in tests/records/test_exports.py,
and `test_a_room_whose_name_starts_with_a_dot_is_read` in tests/records/test_folders.py.

**Cost and limits.** One case is left, as an expected failure. A name with spaces around it is trimmed in a file and not in a
request, so a line that comes both ways counts twice. Trimming on the nodes would give such names to other people and other lanes
than those of the saved data.

Trimming only from format level 4 on was looked at again, and not built. Release 0.3.0 promises both that files are trimmed and that
rooms are compared exactly, so one promise would go. Worse, a program that posts `ann ` and later erases `ann ` would erase nothing, and if
erasures trimmed too they could not reach the names that are already saved.

No rule keeps both promises. Take one message in the rooms `#a` and `#a `. Posted, they must be two, since rooms are compared exactly. In a file they must be one,
since files are trimmed. So the padded line cannot mean the same both ways.
