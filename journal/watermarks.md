# Watermarks: which relays had been delivered

After a power cut on 400 machines, a first result had 97% of its messages, and nothing said which relays still held the rest. Every relay was `heard`
in every slot. Only a sender knows what it has yet to send, so senders now say, and [coverage](../docs/api.md#watermarks) passes that on.

## Where a watermark is kept

Three places were considered. Only the last was built, so the objections to the others are reckoned, and not measured.

| Place | For | Against |
|---|---|---|
| In the windows, beside the relays heard | It is replicated, backed up and read for nothing. | It must be saved within the grace of 2 s, after the last record has been acknowledged. The generator's slowest copies alone take 1.65 s. So healthy relays would be behind in most first results, and each late watermark would cause a reissue. |
| On the node that is told, with the lead asking every node | There is nothing to pass on. | Each question reaches every node during the analysis, a silent node holds up its branch, and a dead one takes its relays' watermarks with it. |
| **On one crew, which the lead asks** | It counts until the analysis ends, and three small calls fetch it. | It is not synced, and is not part of what `verify` can check. |

The first version called the crew directly, which would have given each of those three nodes a link to every other. It now goes by the grid's corners.

## A watermark is not enough

A relay may deliver its backlog after the close and before the result is published. That is just what happens after a power cut. Its watermark then covers the
range, but the result has not read those records. So the node that takes late records notes which window they went to, and the relay is behind in any result
that did not read that window.

That alone would put nearly every relay behind, because 2% of the generator's copies are sent again 5 s later, and intake cannot tell a repeat from a new record.
So a late record from a time that has already been vouched for is taken for a repeat. That is why senders speak every second, to the node that takes their records.

## What each sender can know

- **A listener** cannot tell a quiet server from a dead link, so it does not go by its own clock. It pings as each slot ends, and the answer comes after all that was said before.
- **A followed log** vouches up to its latest line. Going by the clock would call a stalled writer complete.
- **A file** vouches up to each relay's latest record, so its last range is behind by that relay's last pause. Rounding up to the slot would hide that, but would call a file
  that was cut short complete. `--complete-to` says what the file cannot. A file vouches from the beginning of time, because otherwise the pause between any two files would be a gap for good.

## Late records and a death

At first a node acknowledged late records and told the crew of them in the background. If it died in between, the sender vouched for those records
through another node, and the relay looked complete. Now the acknowledgement waits for the crew, for up to a second. A member of the crew could also
restart, and then hear the watermark without the late records, so it asks its mates first. We considered having senders report the slots that took their
records, which would need no wait. That would put the burden on every sender that others write.

## Late records and a stall

Under load, one first result had 7% too few messages while three of nine nodes stalled. Records whose saves outlast the close are late, and a reissue counts them, so the question was whether
the result said so. It does only through watermarks: a relay without any is `unknown`, and one with late records is `behind`.

Scripted stalls showed two ways in which it was called `complete` instead. The wait for the crew ended after a second, whoever had heard, and three stalled nodes can block both ways over the grid to every member.
And a member that had missed the note took the watermark after a quarter of a second, whether or not a mate had answered. The lead also added watermarks that only it knew.

Both waits are now quorums. Lines are answered once two of the three members have their note, by a direct call if the grid is slow, and a member must hear one mate before it takes a watermark. Any two members include
one that has the note. We had turned this down before, because late records are then refused while two of that crew are away. But a request has lines for every lane, so it already waits in that case until the crew is replaced.

Reading the open windows for late records, as a query does, would need no notes at all. It would put a read from every crew on each refresh's critical path, and was not built.

## Linked servers that lag

A listener allowed a quarter of a second for lines from other servers. With a linked InspIRCd frozen, its watermark went on rising, so its
relay was called complete for a time whose lines had not arrived. A link keeps lines in order, so an answer from the far server proves that
all which was said there before has come. These were tried on two InspIRCd 3.15 servers, with and without `hideserver`:

| Question | What happened |
|---|---|
| `PING token server` | The listener's own server answers it, which proves nothing. |
| `VERSION server` | It can be answered from what the own server was told at the link. |
| `WHOIS nick nick` | It goes to the far server, but a hidden network does not say which users are there. |
| **`LINKS`, and then `TIME server`** | Chosen. Both work on a hidden network. Its answers do not name their server, so they are asked for one at a time. |

A server that has answered once is awaited until it leaves the list. One that has never answered is given up after 30 s, because a service that does
not know `TIME` gives the same silence, and would keep the relay behind for ever. A room that was opened on the far server shows only in a `LIST` that is asked for after the round, so the watermark waits for that too.

The same network showed why hidden servers made messages count twice: `WHOIS` gives the true server only about oneself, so every local speaker looked remote.
A name that equals the answer's own sender now counts as untold. Making all ids from the text on such a network was rejected, since a listener that is an operator would disagree with one that is not.

## syslog-ng and rotated logs

A second source for `relay.jsonl.1` would send each whole log again at every rotation, and the cluster would reissue a day of ranges each time.
The recipe instead sends, at its start and after it has been held up for three seconds, the rotated logs that are newer than a marker. The marker moves only while syslog-ng has the present log open.

## A new log with an old one's inode

The test of syslog-ng's recipe failed once on a busy machine, with a line never sent. Compressing a rotated log had freed its inode, and the new log happened to get it. syslog-ng knows a file by its
inode, so it went on from the old log's position. A start after a rotation now also sends the present log, whose copies count once. The test now gives the new log that inode on purpose.

## The crew collapsed on 400 machines

Beside a backlog, the crew's nodes used twice the CPU of the others on 100 machines. On 400, one was marked away, and the load then walked along the ring with the crew, with up to 2.3 GB a node
and 1,600 connections. Late lines wait for that crew, so intake stalled everywhere. A profile showed the members catching up without a break, and writing their file.

Being slow added work in three ways. A member asked both mates for every relay whenever one relay had news, and went on asking a slow mate while the other answered. Every node dialled a member
that had not answered in a second, even after the other two had. And nothing bounded the calls under way.

A member now asks only about the relays in question, which is all that the rule needs. Each node has one call at a time under way to a member, and merges what comes meanwhile, also what it forwards.
A direct call is made only while two members have yet to answer, and the file is written at most four times a second. These were made together.

## One crew was still too few

With a result every 30 s, those mends were not enough. In the three busiest minutes of that run, two of the crew's nodes had 0.5% and 1% of their time idle, where the median node had 40%. Their own processes took 39% to 43% of the core,
against 23%. Relays logged 276 times that the crew could not be reached.

Merging calls bounds how many are under way, and not how many are made. A member's 38 peers each sent the next call as soon as the last was answered, so the member was always busy. Each late request is news,
since it widens its relay's note, and so is each watermark that passes a slot's end. A backlog at six times the speed of chat passes one every 5 s, and each makes three members ask two mates.

| Option | Against it |
|---|---|
| Send on a beat | It adds a wait to every late request, and one core still joins every relay's news. |
| One note for each relay and window, which covers all that is not vouched for | A relay that sends yesterday's log would be behind in today's results. Watermarks would cost as much as before. |
| A crew for each relay, over all lanes | Every question of a refresh would reach every node. |
| **A crew for every seven lanes, and at most 24** | A job asks up to 72 nodes at first, and then 24 every half second. A cluster of 12 nodes or fewer keeps its one crew. |

We ran 400 boards in one process, each with a relay that sent three late requests and three watermarks, and counted the calls that each node made or took. The busiest node had 9,171 before and 652 after, and the median one 18 and 54.
That is a count, and not a time. It has not been measured on real machines.

More lanes only add crews, so the crew that a relay has left is still asked. That node must then tell its notes but not its watermarks, since it no longer hears of new notes. The same rule lets a member of one crew take another crew's relay from a sender.
