# Late finds in the readers

The tester of the fixes to feeds and files, a model, found these. The first three came with those fixes. Their tests are at the end of
tests/records/test_exports.py.

| How it showed | Cause | Fix |
|---|---|---|
| A row whose text is called `message` was dropped as a header, if it held a forward | Only that name was asked for | A row with its own id and room is no header |
| A rename from the nick `null` became two empty messages | `NULL` was no alias in any row | Still open. Taking it for an alias in a row with no id, room or text failed, since it joined strangers again |
| Replies under `issue_comments` were left out | A closed list of good names had replaced a list of bad ones | The list of bad names is back, with three more |
| `20260115214510Z` was read as 14:51 | Python takes any character for the `T` | It is rejected with the cause |

Three were not tried: an API's empty page counts as a message, a pause over 4 KiB into a rotated line rejects it, and a stranger who takes
a departed person's nick on a shared IRC address can become that person.
