# Feeds that lose nothing

## Following a log

`tail -f | shoal send -` delivered 119 of 2,100 lines through one rotation, with no error. `tail -F` would mend renaming,
but a pipe cannot tell its writer what was acknowledged, so a kill still loses lines.

| How to know a log again | Fails when |
|---|---|
| Inode and offset | The log is copied and truncated, or compressed, or an inode is used again. |
| The same, and "it got shorter" | A truncated log outgrows the offset before the next look. |
| A digest of the first line | Every file starts with the same banner. |
| Digests of the first 4 KiB and of the 4 KiB before the offset (chosen) | Nothing tried. Each read takes the marked bytes again with the new ones, so a truncation cannot fall between check and use. |

A checkpoint that moves only with acknowledgements needs no spool, and was the first plan. But then nothing is read during
an outage, and a log that is truncated or deleted meanwhile is gone. The listener needs a spool anyway, so both use it. It
costs one more write of each line.

## Who is speaking on IRC

A message counts once for each person and id. So two listeners must give one speaker the same key without talking to each
other, whenever each of them started. IRC shows clients no id for a connection.

| Key | Trouble |
|---|---|
| The nick, with an alias for each NICK | Servers stamp one event up to 43 ms apart, and NICK has no `msgid` to merge its copies by. A freed nick must be freed in time. |
| An id made by the listener | Differs between listeners, so every message counts twice. |
| Sign-on time from WHOIS | One request a user under flood limits, and no answer for a bot that has left. |
| `ident@host` | Needs no state, so all listeners agree. But clones on one host are one person, and a flood from one host is no group. |

We use the account or else `ident@host`, and pay for aliases only for clones. The rule for them: a listener that sends key
K for a mask that a newer listener would take as the key also sends that mask as an alias of K. So a restarted listener
needs no memory of who was who, and must not trust any, since a nick may have changed hands while it was away.
The second and third rows were ruled out on paper. What is left: a clone that takes over another's exact
mask within the servers' clock difference of its last message can be confused with it.

No capability announces `msgid`, so the listener sends itself a message and looks at the tags.

The library is `irctokens`, which parses and builds lines, is typed and has no dependencies. Its companion `ircstates`
would keep the list of users, but pins an old `pendulum`, and the listener needs its own record of each speaker anyway.

## Exports, without slowing plain JSON Lines

One process reads the files for all the workers, at 0.13 us a line, and parsing a line costs 1 us. So looking at each line
there would make reading the bottleneck, and putting each exporter's habits into the parser would put them on every node's
hot path. An exporter writes a whole column in one way, so four lines of each chunk decide whether it is converted.
Reading 3 million plain lines took 0.37 to 0.40 s of CPU, against 0.44 to 0.48 s before, in three alternate runs on a busy
machine. CSV, which now shares its rules with JSON, went from 1.3 to 2.2 s to 1.8 to 2.1 s for 300,000 rows.

A date that reads in two ways waits for the end of its file. Taking the order of the first row that shows one would be
sooner, but in two exports pasted together a later row can show the other.

## A listener that goes on hearing

`irctokens` decodes a line whole: tags as strict UTF-8, and the rest as UTF-8 or else all as Latin-1. So one stray byte in a tag
dropped the line, one in a topic changed the room's name, and a line cut in mid-character was garbled from its start. Lines are now
decoded with surrogate escapes, so a name goes back to the server as the same bytes, and only the stray bytes are read as Latin-1.

A listener's presence keeps a room alive, so it must leave dead ones. Counting members from JOIN and PART fails where a server hides
them, so the count is the one in `LIST`. That is not enough with two listeners, since each sees the other as a member. They
know each other by their ident. Anybody can take that ident, but a room in which anything is said is never left. If each listener
waited its own 30 s, the first to leave would find the room listed and join it again, so one follows the other out.

Nothing finds a room while `LIST` is refused, short of probing users with WHOIS, which is what the server's owner meant to prevent.
So the listener remembers its rooms, can log in as an operator, and otherwise reports that it is deaf. The report lives in one node's
memory for a minute. In the ledger it would have needed an expiry, and a write from every listener in a network-wide outage.

When a server withdraws `message-tags`, messages have no id, and another listener's copy counts again. Dropping them would lose what
only this listener heard. They are kept, and the status says so.

## Clients learn the roster

A header on every answer would be free, but a feed that is idle while its nodes are drained gets no answers. So clients ask every 2 s,
with a digest. That is 200 small requests a second for 400 relays, spread over the nodes. The first plan replaced the listed nodes with
the roster, which would have sent a relay's traffic across regions and round any proxy. Learnt nodes are spares until no listed one is left.

## Equal rows in several files

Twenty accounts posted one link to six rooms, each exported to a file with no ids, no room and times to the minute. 99 of the 120 merged.

| Option | Against it |
|---|---|
| The file's name is the room | `export.csv` and `export (1).csv` then count everything twice. It is used only for names that an exporter made. |
| Merge, and warn | The count is still wrong. |
| Compare the files, and name the rooms if they differ | A file's ids would depend on what it was sent with, so sending it again alone would count it twice. |
| **Compare the files, and only give further numbers to the equal rows** | Chosen. A file alone always gives a subset of the same ids. |

Files are compared by their different texts and not by their rows, because a flood can be most of a small room's rows. The threshold of a
fifth is a judgement. Two rooms that hold little but the same flood are taken for one, and the note on standard error says how to tell them apart.

## Spaces around names

CSV trimmed names and JSON did not. Trimming neither would split `ann` from `ann ` in spreadsheets that were typed by hand. Trimming in the
parser would change who is who on the wire. So the file readers trim, and Shoal's own lines, which pass through unread, have to be searched.

| Search of 8,000 lines | Microseconds a line |
|---|---|
| The parse itself, for comparison | 0.21 |
| A regular expression | 0.31 |
| Three searches for a space beside a quote | 0.30 |
| numpy | 0.26 |

Each would have more than doubled the parse. The parser has a flag instead, with which it hands such a line back as it does a foreign date.
