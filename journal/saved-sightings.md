# Saving every relay with its message

Release 0.4.0 merged equal copies at intake and kept one relay's mark. Counting then had to guess who had reported what from a
sample of stamps, and each new mix of faults needed another guess. It also paid for a whole record whenever a relay gave its own
time, which is what most real servers do. The generator gave all copies the same time, so no benchmark showed that.

From level 5, a message is one record in each slot, with the set of its sightings. [The formats' page](../docs/internals/formats.md) has the bytes.

## The choices

Sizes are bytes for each message, with 20 sightings that have their own times, from `benchmarks.sightings` and variants of it.

**How far to unite.** Uniting only within a whole second would have left every cut by time as it was, since ranges end on whole seconds.
But copies straddle seconds, and every wrong clock adds a row.

| Copies united | Rows | In memory | Sealed |
|---|---|---|---|
| Only if their times are equal, as in 0.4.0 | 19.5 | 1,960 | 239 |
| Within a second | 1.6 | 271 | 120 |
| **Within a slot** | 1.0 | 218 | 105 |

The bytes differ little. The rows decided it, because every row after a message's first goes through the slow path of counting. The price is that a
row's `ts` is only its earliest sighting. Open windows are now read by whole slots, and erasure judges each sighting alone.

**Relays by mark.** A table of relays in each object would have taken 1 or 2 bytes a sighting where a mark takes 4. But records are cut out of
one blob and joined into another at every hop, shard and erasure, so they have to stand alone. A record has all its marks first, in order, because
a user's messages have the same relays and zstd then finds the whole run. With equal times the 20 marks cost 13 sealed bytes.

Two of 400 relays share a 32-bit mark in one network of 54,000. The names are saved in each lane and slot, so a reader can see that and name
neither. Wider marks would have cost every network 20 bytes a message for each further byte, and level 4's marks would no longer have matched.

**Exact times.** An offset counts steps between doubles, which rounds nothing and takes 3 bytes for up to 4 s. Counting milliseconds, when all the times
are whole ones, takes the sealed message from 136 bytes to 105.

**Notes.** A message's sightings reach its owner over several batches. After the first, the owner saves a note with a 64-bit hash in place of the message.

| Batches every | Without notes | With notes | Release 0.4.0 |
|---|---|---|---|
| 250 ms | 502 | 247 | 1,960 |
| 20 ms, as in a small cluster | 1,619 | 370 | 1,960 |

A note depends on another batch, and that needed three rules. It may refer only to a message that two of the crew have confirmed in the same window.
None is written for a slot that an erasure reaches. And late records that were packed while the window was open are kept until it seals, since a note on them may
still come. Notes do not go into sealed objects. So a backlog whose relays deliver it in six different windows is stored six times, where 0.4.0 stored equal
copies once. Notes across objects would have made each reader, and expiry, depend on objects of other windows.

**What the owner remembers.** It could have kept only messages, and saved a note for every repeat. But then a file that is sent twice would be charged twice, and a
backlog that is sent again would cause a reissue. So it keeps 63 keyed bits for each sighting, which comes to about 250 bytes a message where equal times took 28.

**Uniting ahead of the close.** The first version left all notes to the last step of sealing, which then took 107 ns a sighting where 0.4.0 took 30, with equal times.
Uniting each 4 MiB as it is taken brought that to 66 against 57, in a later and noisier run.

## What it costs

These are real nodes with TLS, 30 s windows and no refresh. The 100 relays were played by the same generator for both releases, in turn. Other work kept the
machine over twice as busy as it has cores, so the times are about double a quiet machine's, and only their ratios mean anything. The new release wrote no stamps, and took watermarks.

| For each sighting | Times | CPU in 0.4.0, us | Now | Bytes from peers in 0.4.0 | Now | Bytes to disk in 0.4.0 | Now |
|---|---|---|---|---|---|---|---|
| 4 nodes, 20,000 a second each | Equal | 8.7, 9.3, 8.7 | 8.8, 9.9, 10.5 | 86 | 58 | 136 to 242 | 176 to 295 |
| | Own | 13.3, 14.3, 15.0 | 10.3, 11.3, 10.6 | 272 | 70 | 1,009 to 1,551 | 277 to 321 |
| 20 nodes, 1,300 a second each | Equal | 55, 50 | 50, 49 | 191 | 157 | 428, 473 | 482, 581 |
| | Own | 62, 57 | 59, 53 | 446 | 179 | 1,490, 1,540 | 714, 550 |

Fewer bytes come from peers even with equal times, because every hop now unites, where only the last hub dropped copies. Each node here took several relays, which
helps that. With one relay for each node, the first hop has nothing to unite, and carries 2 bytes more for each sighting. That was not run.

With equal times, a sealed message grows from 55 bytes to 68, and in memory from 101 to 179. A lane's quota is charged for that, so a slot holds about a third fewer messages.

The owner's own work went from about 150 ns a sighting to 430 with equal times, and from 1,250 to 560 with own times. One hash probe a sighting would take about 20.
It makes four passes, which each hash the message again, and could be one. They are a twentieth of a node's ingest, so they were left.

## The main job, with every change of the release

`benchmarks.refresh --nodes 16 --window 20 --horizon 300 --refreshes 3 --seed 8117 --feeders 8` ran alternately with 0.4.0 on 32 idle cores. All copies of a message had
one time, each result had about 610,000 messages, and every answer was right. This does not say what each change costs by itself, nor what happens at Lanternet's size.

| | 0.4.0 | Now |
|---|---|---|
| Worst lag of each run, s | 2.90, 2.74, 2.79 | 2.88, 2.79, 2.75 |
| Sightings a core-second | 14,273, 13,034, 15,921 | 14,227, 15,791, 15,620 |
