# Collecting a backlog

## The problem

On 400 machines, 15 minutes of backlog took 4 to 11 minutes. With 30 s windows the results fell behind by over two minutes, and release 0.6.0 stored each late message about 8.5 times.
`python -m benchmarks.backlog` shows the second part on one machine. It has three nodes, 30,000 users and 10 s windows, and 400 relays that each send 300 s of old chat, starting over a minute.

We first took the number of stored copies for the whole trouble. A run with the relays in step showed what they cost. These are single runs on four cores of a busy machine.

| Build and senders | Records a message | Worst lag, s | The nodes' CPU, cores | On the disks, MiB |
|---|---|---|---|---|
| Before, out of step | 9.9 | 41.7 | 2.6 | 438 |
| Before, in step | 1.4 | 5.1 | 2.4 | 257 |
| Collecting, out of step | 2.9 | 5.9 | 2.5 | 358 |

The runs lasted 133, 127 and 149 s. Records a message include the live ones, which are stored once.

A smaller backlog (`--horizon 150 --spread 20`) ran three times on each side of the change, in turn, on the same cores. The worst lags were 8.8, 5.2 and 7.4 s before, and 5.3, 3.9 and 4.7 s after.
Records a message fell from 5.6, 5.6 and 5.8 to 2.0, 1.9 and 1.9. The backlog took 34 s either way, as its senders set the pace. The result that was sure to have all of it came after 41 to 47 s before, and 80 to 87 s after.

So copies cost little CPU in all, but they cost it at the close. Each window had a part for each of 30 old slots, and often several, since its owner stored ahead more often as the close neared. The refresh waited for those to be packed and synced, and then
merged each slot's parts again and made its table again. "Seal and read" took up to 18 s of the lag.

## The options

| Option | Against it |
|---|---|
| Notes that refer to messages in earlier windows | It alone would store a message once whenever its copies come. But each window would still have a part for every old slot, and each refresh would still make all those tables again. Objects would stop standing alone: search, the row index, twins, erasure, salvage and `verify` each read them one by one. An erasure finds objects by name, and would miss the notes. We did not build it. |
| Merge a slot's parts later, and replace them | A version lists its windows' digests, and only an erasure may change a seal. |
| Hold back the relays that are ahead | It needs a frontier that all nodes agree on, and does nothing for a relay that returns a minute after the others. |
| Send each old slot to another of the next four windows | It spreads the work evenly. But results would have stripes of time filled in, which look like waves. |
| **Send all of it to one window in four, until that window begins** | A backlog reaches the results up to 150 s later. A recovery must doubt one more slot. |

The last needs no new format. Late records could already be saved in any open slot, within a window the further copies are notes, and queries, backups and coverage already go by the slot that took them.
Three refreshes in four have no new backlog at all. The fourth finds it stored, since the window takes none in its last 30 s. Its owner no longer stores ahead just because it holds much, as the scratch file bounds memory.

Our first version collected any large backlog. But release 0.6.0 promises that a version has the late records that were saved before its `read_through`, and a program may rely on that. So the sender allows it with a header. Feeds and the generator do,
since they go by watermarks, and `shoal send` does not. Relays that others have written gain nothing until they send it.

Only a node that has lately taken 4 MiB of such records collects, so a small backlog is in the next result as before. Lines of the last two minutes never wait, so a short netsplit delays no alert, and a clock that is 95 s slow does not count as a backlog.

We also ran it once with real windows: `--nodes 4 --users 16000 --window 30 --horizon 900 --spread 45 --speed 8`, with a node killed after 70 s and started 30 s later. The backlog was in after 156 s, and the next result had all of it.
The worst lag was 5.2 s, there were 1.57 records a message, and the last version equalled a central run. The refresh that read the collected window spent 1.0 s on sealing and reading, so we did not go on to make those tables before the close.

**A message is therefore not stored just once.** It is stored once for each collecting window that its copies reach, which is one for every two minutes of catching up. Relays that return ten minutes apart still store it again, and a replay collects nothing.

## Why the last relay took eleven minutes

We expected the machines to have been busy. In the run with 150 s windows most were 25% to 55% idle, and every relay sent 10,000 to 12,000 sightings a second, whatever it had to send. Each had 8 MiB under way, and each request waited about 5 s for the slowest of 400 lanes.
The median relay had 2.4 million sightings and took 236 s. The busiest had over 10 million by the end, and took 647 s. That is also why relays drifted apart.

So a sender now has 20 s of its own chat under way, between 8 and 24 MiB. All wait equally long for each answer, so they advance at the same speed, and need not hear of each other. The median relay sends as it did. **This has not been measured on many machines**, and one machine has no such tail.

The generator also sent its live lines behind its backlog, as no real feed does. It now has a stream for each, and vouches for both.

## A throttle that would have stayed on

A node takes only 3 MiB of backlog at once while a window is full. That lasted until the window's close, which for a collecting window is up to 30 s after the next one has taken over. It now ends when backlog moves on.
