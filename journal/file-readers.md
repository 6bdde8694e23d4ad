# Reading files without guessing

## The problem

The readers had grown from 1,399 to 2,456 lines, one guess at a time, and the guesses had begun to lose data. A chat line that named
columns under another delimiter was taken for a header, and 990 rows of 1,000 were dropped with exit status 0. A quoted text made of whole
rows was read as those rows, so anybody could forge messages. Telethon's type tag `from_id._` compared equal to `from_id`, and 523 people
became one. A field called `type` made notices of any file's rows. Forwards were read as empty.

Two demands pulled against each other. The readers should be much shorter, and every file that opened rightly should still give the same
records, since a made id depends on the time, room, user and text, and a file that is sent again must count once.

## Tables

| Option | Outcome |
|---|---|
| Judge a quoted cell by whether its lines look like rows, as before | A user chooses what their text looks like, so a user can forge or hide rows. |
| RFC 4180 for every delimiter | Right for CSV. But loggers write tab-parted tables with no quoting, and there one text that starts with a quote and a later one that ends with it swallow all that lies between. |
| No quoting between tabs | Breaks what pandas and spreadsheets write with tabs. |
| **RFC 4180, except that between tabs a quote never takes in another whole row** | Chosen. `--quotes` settles either doubt, and each has a note. |

The exception is sound for a table with no quoting, where every line is a whole row. The price is that a tab-parted table with minimal
quoting and an unquoted header can still be given extra rows by a text that holds tabs and line breaks. That input is byte for byte
also an unquoted table, so it gets a warning. Such a text cannot change the header.

The first form of the exception took any short line with a time in its first cell for a row. That split the quoted text "meet at", a line
break and "10:30", when two more columns followed it. Now the quote must also enclose a delimiter.

Removing later headers would have been simplest, but tables that are joined end to end opened rightly. They stay, under a rule that no text
can meet: the line has no time in it, it names a time, a user and a text if its time cell is empty, and it uses another delimiter only if it has none of the present one.
A lone return no longer ends a line in a file whose lines end with line feeds, for the same reason.

The second form took any line with as many cells as the header for a row, so it split pasted code such as a tab, `x`, a tab and a comment,
which pandas had quoted rightly. A line with no time is now a row only if every line between the quotes is whole, as it is in a table with no quoting.

### Joined tables

Two ways remained to read a later table by an earlier header, both from rules that looked at too little.

| Old rule | Fault | New rule |
|---|---|---|
| A line with anything like a date in the time's cell is a row. | A column called "as of 2026-01-16" hid its header. | The cell must be a time by the readers' own parser. A line that has both a time and names of columns has two truths, and is a row with a warning. |
| A header inside an open quote is rejected, and the first header stays. | If it was a header, all later rows were misread. | The quote is settled where it opens, by reading on to where it closes. If that makes both a sound row and two sound tables, the file is read no further, and `--quotes` is named. |

Always following such a header would let one text in a quoted table swap the columns of all later rows. Reading on costs a pipe some delay after a stray quote.
It also means that rows in the middle of a quoted text are no longer forged, unless the text ends in one.

A lone return ends a line only where the line has too many or too few cells for a row, which no text can bring about. Another delimiter is
tried only on the cells before the text. Writing the test for a stopped file showed that the rows before the stop had been dropped from its last chunk.

A search for a cell that names a time replaced the check for a time in place. It costs a table about 1 microsecond a row.
On 12,000 generated tables and documents, these changes altered no record and no note.

The property test writes texts of quotes, delimiters, headers and whole rows into five kinds of table. The old reader fails all 20 of its
runs. The new one passed 300 runs of 150 tables each.

## JSON

Each exporter is one entry in `exporters.py`: the names that mark its rows, its fields, where its forwards are, and which rows are notices.
Forwards, and Telegram's `service`, apply only to rows with those marks. Slack's and Discord's notices have names that nobody else uses, and
apply to plain rows too, since in a flattened export every "Joined the server." would otherwise count as the same text from a new account. A forward is the text only of a row that has none of its own. Joining it to
a comment would have changed records that were right, and would accuse whoever shares a scam to ask about it.

At first a declared name came before Shoal's own. Comparing with 0.4.0 showed that an exporter's row with an added `id` then got another
id, and would count twice. Shoal's own names now come first.

A list of exporters is never complete, so a row with an empty text and words elsewhere gets a warning with the `--map` that reads them.
Opening a shipper's envelope unasked was rejected, because a user can paste a record into a message. A list of loggers' prefixes
would never be complete, so the record is sought among any words.
A name such as `user.$` is a value from XML if it has only attributes beside it, and a type tag if it has fields.

## Same records

Both releases read the same files, and the records were compared.

| Files | Those that 0.4.0 read with no rejection, and that now give other records |
|---|---|
| 6,000 generated documents, of 12 shapes of row in up to three wrappers | 27. All are Matrix events with an added `username` or `user_id`, where `sender` is now the user. Replies in another form than their thread's, which were left out with a note, are now read as well. |
| 6,000 generated tables, with 16 forms of date and four delimiters | 19. All have dates such as `23/08/19`, which may start with the year. That was before a file whose first numbers change more often than its last was taken to have its years last. |

Release 0.6.0 was compared with 0.4.0 on 3,000 more files, of 14 shapes of row in five formats, some with an added field. None lost a row without a rejection, and 594 differed:

| Files | What 0.6.0 does |
|---|---|
| 195 | Gives Zulip's messages their room. |
| 154 | No longer takes Telethon's type tag for the user. It reads the id in JSON. In a table it asks for `--map`, unless another column names a user or a bot. |
| 110 | Adds a masked link's target. |
| 92 | Reads rows whose `type` is `service` and that are not Telegram's. |
| 43 | Prefers an exporter's own id of the speaker to an added `user_id` or `username`. |

## Speed

Microseconds of CPU for a row, as the least of five runs of 100,000 rows, or a million for JSON Lines of whole records. The machine was busy,
and the medians for tables and whole records were within a tenth of each other, so only JSON is clearly faster. The causes were not measured apart. It should come from
finding an object's room once for each array, and from walking decoded values in place of decoding them again.

| File | 0.4.0 | Now |
|---|---|---|
| JSON Lines of whole records | 0.25 | 0.19 |
| CSV of whole records | 7.7 | 6.5 |
| Discord's CSV | 17.7 | 17.1 |
| A JSON array of whole records | 29.1 | 15.9 |
| Discord's JSON | 45.5 | 24.5 |
| Slack's JSON | 24.5 | 16.8 |

## Length

The readers have 2,386 lines, and about 90 more moved to the feeds, so they are no shorter than they were. They were down to 2,268
before the files that this had closed were opened again. The first rewrite came
out at 2,500, because declared shapes, envelopes and the new refusals cost as much as the dropped guesses had. Passing rooms outwards
through the traversal, and one function for replies, gave most of the rest.

A review had expected to save 1,400 lines. These cuts were considered and not made, since each closes files that open today:

| Cut | Saves about | Loses |
|---|---|---|
| `ijson` for large documents | 170 | Documents with one broken string |
| Only ISO times, epochs and a format option | 170 | Every spreadsheet's dates, until the option is given |
| Reading a document whole | 70 | Exports larger than memory, and pipes |
| The `gzip` module | 25 | Lines from a gzipped pipe as they arrive |
| No finding of overlaps between files with no rooms | 100 | A link that was posted to each of several rooms |
