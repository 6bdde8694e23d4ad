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
