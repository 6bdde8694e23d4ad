# A room was known by its name though the export gave its id

The tester of files, a model, found it. A channel that was renamed between two exports counted twice, and three channels of one
name merged.

**Cause.** The name was preferred, for being readable.

**Fix.** The id is the room, in documents, in columns and in Discord's file names. A note says which id has which name. Choosing
one name for each id among the files was ruled out, because a file's records would then depend on what it was sent with.

**Test.** `test_a_room_is_known_by_its_id_where_the_export_gives_one` in tests/records/test_exports.py.

**Cost and limits.** Results show such rooms by id. Their messages count again if an export that 0.3.0 sent is sent again within
`--retain`.

That cannot be mended in the reader. Take two exports of room 8, made before and after it was renamed from `general` to `lobby`. They
must give one record, and 0.3.0 gave two, so at least one differs from what 0.3.0 sent. Two other ways were worked out and not built:

- The nodes could take equal messages in two rooms for copies. That undercounts a flood wherever each room numbers its own messages.
- `send` could ask when the upgrade was finished, and keep names for earlier rows. A followed log is read while the cluster is down and
  cannot ask, so it would count twice beside the same rows sent as a file, with no old release involved.
