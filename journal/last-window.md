# The last window, in instalments

## The problem

After the close, a refresh waited while the owner united, sorted, compressed and stored its last window. It then waited while the
reader fetched that object, unpacked it and made its table. With relays' own times this took up to 1.9 s at 40,000 users a node.
It gained nothing from more cores, and it included the slowest sync of every crew.

All figures here are from a shared machine, where other load moved times by up to a half.

## The options

| Option | For | Against | Fate |
|---|---|---|---|
| The same steps on several cores | No new protocol | Nothing for one core, and the store stays on the path | Only for the columns |
| Store the window as several objects, most of them early | Little is left to store | It changes the seal for erasure, backup, repair, segments and search | Not built |
| The reader unites its own batches | Nothing travels | Uniting is the dearest step, and would be done twice. The reader's batches may not be the sealed ones. | Not built |
| The reader always owns the last window | Nothing travels | Owners would no longer rotate where every window ends a period | Not built |
| The owner sends instalments, and stores beside the analysis | No stored format changes | About 220 bytes a message travel, and the table is made again later | **Chosen** |

## Why it is exact

A message's sightings arrive over seconds, or minutes after a netsplit. So an instalment takes back every earlier message that has
the key of one of its records or notes, unites them all, and lists those keys. Two messages with one key are both taken back, so a
collision only costs a copy. The reader drops the listed rows as it joins the tables, and applies each name's rate again.

A result's signature has no digests. So the true ones reach the root with the word that the drafts were sealed, which it awaited already.

## What each change gains

| Measure | Before | After |
|---|---|---|
| "Seal and read", 3 live nodes of 20,000 users, 12 lanes, 15 s windows, s | 0.50 to 0.59 | 0.24 to 0.30 |
| The same with 40,000 users, 3 lanes and 60 s windows, s | Over 0.33, which sealing alone still took | 0.06 |

In the second run, fencing took 6 ms, late parts 15, the last instalment 5, and the late records' table up to 23. None of that grows
with the window. Before the close, a window of 152,000 messages costs its owner 1,630 ns a message, of which uniting is 940.

What still runs beside the analysis is making the object. The result needs its seal, so on a large machine this can become the longer path.

| Making the object, the better of two runs | ns a message |
|---|---|
| From the instalments, as from any batches | 855 |
| Without uniting them again | 802 |
| With the sightings' columns on a second core | 708 |
| With the texts on a third | 624 |

The roofline for one core is about 330. Going further needs an object of several blocks, which is a new format.

## What I got wrong

- **A preview named only by its sealing was too brittle.** If the owner failed while storing, the healthy reader would have been dropped
  from the attempt. It now compares its tables with the mate's object. In 40 simulated runs, 544 of 546 previews were confirmed, 4 of them so.
- **A reader asked for a lane that its owner's slot did not have,** while a cluster grew. The simulator found it. An owner now previews only what is on its disk.
- **Every process was sent every shard's list of names,** pickled on the event loop. A mapped value now keeps its outline in its file.
