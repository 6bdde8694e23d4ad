# A backlog must not cost more memory than the chat that it holds

## The problem

After an outage every relay sends what it has kept, and each message comes about twenty times. Three things then grew without a bound.

- The owner's filter of copies held whole records, and emptied itself at 128 MiB. From then on every copy was written. A million
  messages sent eight times left 1,200 MiB unsealed, where the distinct records take 150 MiB.
- Sealing read a whole window into memory, sent it in one call, and sorted it at once. The crew died in turn, and again at each restart.
- A late record belonged to the window that took it. That window was loaded and cached whole for any range that it touched. An hour's
  backlog took 0.7 GB when its copies came in 2 windows, and 3.2 GB in 20. Its text also stayed on disk for up to twice `--retain`.

Quotas bounded one name, so twenty names could do what one could not.

## What we chose

Everything now goes by the slot of a record's own time: the filter, the quota, the sealed object, the cached table and expiry.

| Choice | Other options | Why |
|---|---|---|
| Sort late records by slot while sealing, through a scratch file | Tag each batch with its slot when it is saved. Bound what a window may take. | Tagging turns a shuffled day into a row for every few records, and changes the format of the batches. A bound alone stalls a replay, whose windows close only when told. |
| One object for each late slot, listed in the seal | An index object. A ledger entry for each part. | Repair and backup need an entry's objects without fetching anything, and etcd takes only 128 writes in a transaction. Small slots of a period share a part, so a trickle over a day makes 97 parts and not 576. |
| A filter of 127-bit keyed hashes | Whole records. A Bloom filter. | Hashes take 21 to 43 bytes, where a record takes about 130, so a day at 125 messages a second fits in a sixth of 2 GiB. A Bloom filter's false positive would lose a message. |
| A full filter drops its oldest slot | Drop the least recently used. | Relay after relay sends the same stretch in order. On such a scan, least-recently-used never hits. |
| A new owner reads the slot's sealed objects into its filter | Keep one owner for a lane. Keep the filter on disk. | Owners rotate with every slot and die in outages. Without this, copies would be stored once for each window, and charged to the quota twenty times, so a backlog would be refused for being one. |
| Past half of a lane's quota, only quiet names are taken | One limit for the lane. | With one limit, a sender of many names would shut everyone else out of the lane. |
| Backlog waits with its body unread | Read it, and answer 503. | A refused megabyte is sent again every second, which adds load. TCP slows a sender for nothing. |
| A period's last window takes a bounded backlog | Publish from a partial draft, and seal the rest later. | A result may be published only from a seal, so it would have waited anyway. |

Reading a sealed slot costs about as much as sealing it, and stragglers come after every close, just when a refresh starts. So an
owner reads only once the late records number a sixteenth of the sealed ones, or if those are under 20,000.

Charging a batch to its names takes about 40 µs however few records it has, which was most of the cost of a small batch. So while no
limit is in reach, records are charged 16 KiB at a time. The owner's cost for a new record fell from 9.6 µs to between 1.2 and 2.3 in
batches of 30, and from 34 µs to 3.8 in batches that are scattered over a day.

## Figures

One run each, on five shared cores of one machine. Memory is the largest node process's peak, without its analysis processes.
The changes were made together, so these do not say what each gains alone.

| Input | Before | After |
|---|---|---|
| A million messages, eight times, in one window: unsealed bytes | 1,200 MiB | 152 MiB |
| The same: memory | Killed at 1.8 GiB | 220 MiB |
| An hour's backlog in each of 20 windows: memory | 3.2 GB | 342 MiB |
| 800 MB of pastes under twenty names: memory | Killed at 1.8 GiB | 677 MiB |

Twenty relays each sent 23 hours of one node's documented load, 10,350,000 messages, to nodes whose memory limit was set to 2 GiB. That
took 238 s, and every message was counted 161 s after the next result. No node passed 795 MiB, its analysis processes included.

Three nodes, each with the load of one of 24 at Lanternet, took 15 minutes of backlog from 400 relays at once, with a result due every 60 s.
The relays had caught up within three minutes. Lags were 6.5, 10.4, 8.0, 5.9 and 5.6 s, and no node passed 927 MiB. Under a backlog that never ended, a
live sender's requests were all acknowledged, in 0.1 to 0.3 s at the median and 2.3 s at worst.

## Sealing ahead

The bound on a last window was set on a fast core. On one-core machines, 300 MB of backlog took 6 to 13 s to gather and 16 to 26 s
to store, and first results came after 35 to 70 s where the steady lag was 6. A lower bound would have slowed the backlog as much as it
helped the lag. Stopping the backlog at a fixed time before the close would have wasted that time on fast cores, and missed on slow ones.

So the owner now seals as the window fills, and the window puts backlog off only when what is unstored could not be stored by the
close. Three nodes with a period of 30 s, and senders of distinct old records, gave these figures over three periods of one run each.

| | Lag, with 2 s of grace | Sealing and reading | Records saved |
|---|---|---|---|
| Sealing at the close | 5.0 to 5.6 s | 2.9 to 3.4 s | 5.1 million |
| Sealing ahead | 2.2 s | 0.02 s or less | 4.5 million |

We blamed the sealer's buffers and the allocator for the memory that crept up in the same drill, and made both follow the node's
limit. The peak stayed at 611 MiB. Tracing showed request bodies instead: a refused save's task, its exception and the handler's frame formed a
cycle, so each body stayed until a full collection. With the cycle broken, the peak was 222 MiB.

## What went wrong, and what is left

- We first gave every sealed window a main object, even one with only late records. It held nothing, but outlived them, and looked like kept text.
- `zstandard.compress` returns bytes that keep the room of the worst case, so a list of small objects held as much as their input. The memory test found it.
- While a large window is still being sealed, the next owner cannot read it, and saves one more copy of what arrives. Memory is unaffected.
- Sealing ran at about 50 MB a second. Under a replay clock nothing bounds the last window, and 550 MiB of backlog there delayed a result by 12 s.
- Aliases are still read for their whole life, so they have a quota of their own.

## Short outages

An outage was noticed only when a slot closed over 10 s late, so one that ended before its slot was due was never listed. A heartbeat in the ledger
now finds any gap of over 10 s, for one write every 3 s. Each node noting its own last moment on disk would need no writes, but cannot tell its own
outage from everyone's.

The simulator used to check `down` against the system's own calendar. It now notes each second in which the machines and the network were sound, and
checks outages against that. Seed 2095 then showed a node noting an outage from an old page of the calendar, over a slot that had already been published
as sealed. The outage's start is now taken from the page that it is written to.
