# One row with a room got the rest of its file rejected

The tester of files, a model, found it. A Slack day with one huddle gave 1 message of 1,990, and exit 0. One alias did the same to
a stream without ids.

**Cause.** Ids and rooms were supplied only to a file in which no row had any.

**Fix.** A row that lacks an id or a room is given one, whatever the others have. Going by the majority was ruled out, since a
pipe has none and two exports would then read one row differently.

**Test.** tests/records/test_odd_rows.py, which puts each of many odd rows at the start, the end and a seeded place of twelve
kinds of export.

**Cost and limits.** A row that has lost its id is now counted and not rejected, so it counts apart from another relay's copy that
has the id.
