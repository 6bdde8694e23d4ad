# Ids as they were sent

## The problem

A crew with ids such as `UCx3Fq9AbZ` was ruled coordinated, and the ban tool got `ucx3fq9abz` for 14 of 14 members. The first guess was that events
only had to pick another field. But the parser folded `user` before anything was saved, so the true id was nowhere in the cluster.

## Where to keep the spelling

The options were weighed by reading the code. Only the last was built.

| Option | Against it |
|---|---|
| Save the id unfolded, and fold it on reading | Lanes, the order of records, columns and indexes all go by the saved bytes. Two spellings of one name would part. |
| A note for each name and window, like a relay's | It would need its own way through sealing, late records, erasure and backup. It could not say which message had which spelling. |
| A new field of the message | A message's layout is told by its number of fields, and ends in its sightings. Every native reader and the sealed columns would need a second form. |
| Take the nick if it folds to the name | On some networks the login is in lower case and only the shown name has capitals, so this would invent ids. |
| **Append it to the nick, behind a frame that no sender can write** | Chosen. |

The nick is an opaque string to everything that moves records, so the spelling is saved, sealed, backed up and erased with its message. Only the index of nicks and
the decoded message take the two apart. An id that is sent in its folded form costs nothing. Any other costs its length and four bytes in an open window, and one
entry in the dictionary of a sealed one. Older nodes would show the frame as part of the nick, so nothing is appended until an upgrade is finished.

A result lists the ids of its members, so a verdict on 100,000 people reads no message. A group's record keeps those of its last range, for a verdict that comes
after the version has expired. Nothing can bring back the capitals of messages that earlier releases saved.

## Comparing exactly

With `--exact-ids` the parser does not fold, and everything after it compares bytes as before. So lanes, quotas, aliases and backups needed no change.
Typed names and nicks did. A switch for the whole process would have been shorter, but one Python program may analyse files of both kinds. So the setting is
an argument with no default, and a result says which way it was made.

Three things had relied on no name having a capital: the label of a former holder, the erasure of nobody, and two marks among the late names. An account called
`Nobody` would have been erased. The last two now end in a space, and an id that poses as a label gets a small `z`.

## What failed

The look-up first returned the name in its compared form, for the console. The test that searches every answer for an erased name caught that, and it now
returns only whether names are folded.
