# A room was known by its name though the export gave its id

The tester of files, a model, found it. A channel that was renamed between two exports counted twice, and three channels of one
name merged.

**Cause.** The name was preferred, for being readable.

**Fix.** The id is the room, in documents, in columns and in Discord's file names. A note says which id has which name. Choosing
one name for each id among the files was ruled out, because a file's records would then depend on what it was sent with.

**Test.** `test_a_room_is_known_by_its_id_where_the_export_gives_one` in tests/records/test_exports.py.

**Cost and limits.** Results show such rooms by id. Their messages count again if an export that 0.3.0 sent is sent again within
`--retain`.
