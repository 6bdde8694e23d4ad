# A CSV file gave a ban tool other ids

**Found by** a model that tested appeals. The spammer `@spam0` and an excepted `'@spam0` had the same cell.

**Cause.** The apostrophe that guards a cell against spreadsheets was not itself guarded. There were two more faults of the kind. A control character was spelt as `\x07`, which another id may be, and a report joined a member's ids with spaces.

**Fix.** A leading apostrophe is doubled, so one can always be cut off. Several ids, or one with a control character, are a JSON list. The reports, the ban list and the list of decisions share one function for that.
We did not double backslashes, since many IRC nicks have one and a simple tool would then miss them.

**Cost.** A text that begins with an apostrophe gains another, in every column.

**Test.** `test_a_ban_tool_gets_every_id_back_from_a_csv_file` in `tests/casework/test_exports.py`.
