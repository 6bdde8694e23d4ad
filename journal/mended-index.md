# Mending the index and the counts

We wanted the index, the screen and the scaling to take a third of their time after the close. **They take 0.39 of the CPU on a large seat, and
0.44 of the modelled path on a small one.** Less than half of the gain comes from working ahead, and a search from nothing is quicker too.

## The problem

Those three steps were 2.0 s of a large seat's 3.9 s of CPU. On 64 small seats they were 349 ms of a path of 872, and 22 of its 56 hops.
Nearly all of a range is known before it closes. But late records, renames and copies change its earlier part in every window, and the
result must not depend on what was done ahead, or where.

Below, the *large* seat has 83,000 users, 1.8 million messages and 18 million tokens, and is one of 4. The *small* seat has 5,000 users, and is one of 100.
The traffic is generated. CPU is one seat's, replayed alone, as the least of several turns. A path uses the network model of
[sums.md](sums.md). The machine was busy, which moved figures by up to a fifth.

## The designs

| Design | Why we did or did not choose it |
|---|---|
| Judge the early part once, and keep its marks | A late record changes the totals that those marks came from. To mend them exactly, owners must judge every word again, so the cut saves nothing. Not built. |
| Redo the users or words that changed | By estimate, the users who speak in the last 10 s have a third of all tokens, and the words of a few late records have nine tenths. Not built. |
| Have the caller list what changed | One change left off the list would give a wrong result for as long as the state lasted. Not built. |
| **Apply every rule to everything, but sort and send only differences** | It is exact by construction, and one piece of code serves a growing range, a sliding one, a reissue and a search from nothing. It still passes over every token. |

A search hashes each message's keywords, and pairs its messages with the last search's. That costs 17 ms. It renumbers the old tokens in place,
and merges in the new ones. Each token remembers the cell that it was last counted for. Every cell is worked out afresh, and only those that differ are sent.
The owners keep their totals, and judge all their words again.

The totals serve only if every seat finished the same search. Seats assume so, and send its id with their first sums. If the ids differ, all forget their
counts, which costs one more round. The sorted tokens serve in any team.

`tests/detector/test_ahead.py` draws histories of late records, renames, edits, slides, new teams, swapped seats and abandoned attempts. After each step it holds every
message, token and entry against a central run from nothing. Sixty histories of 16 steps agreed.

## Results

| The search | Large: CPU, ms | Path, ms | MB received | Small: CPU, ms | Path, ms | MB received |
|---|---|---|---|---|---|---|
| Release 0.4.0 | 1,870 | 3,050 | 11.4 | 167 | 398 | 2.5 |
| From nothing | 1,150 | 2,260 | 14.3 | 146 | 256 | 3.2 |
| With the sorted tokens alone, as after a seat is lost | 1,030 | 1,700 | 14.3 | 110 | 232 | 3.2 |
| With the counts too, from 150 s before the end | 840 | 1,460 | 7.1 | 81 | 188 | 1.8 |
| The same, from 10 s before the end | 820 | 1,240 | 4.0 | 64 | 174 | 1.2 |

Deeper prefetching came after this table. It took the last row from 820 ms to 700, against 1,800 for 0.4.0 in the same minute.

The price is memory and total work. The large seat keeps 400 MB between searches, and the small one 30 MB. From nothing, the large seat peaks at about 600 MB beside its
table, where it took 420. Each pass before the close repeats the index and the cells. A search from nothing receives a quarter more bytes.

## What each change gains by itself

| Change | Before | After |
|---|---|---|
| Keep the sorted tokens | Large: 1,150 ms | 1,030 |
| Keep the owners' counts | Large: 1,030 ms. Small: 110 | 820 and 64 |
| Find cells in steps that the compiler makes into vector loops, on 2,048 tokens at a time | Large: 300 ms | 160 |
| Fetch messages 192 tokens ahead, not 64, and fetch the tokens to list in a loop of their own | Large: 130 ms, and 60 to mark | 95 and 42 |
| Owners add up in C, and judge only the counts that could be bursts | Large: 245 ms | 80 |
| Pair and weigh tokens in fewer passes, and scale by user and word | Large: 490 ms | 250 |
| Pack each array in one native call, with no zstd and no ranking of rooms | Small: path of 269 ms | 225 |
| Six fewer hops, with exact notices (not timed apart) | Small: path of 312 ms | 269 |
| Four more hops fewer | Small: path of 225 ms | 219 |

The last gains little in the model, whose seats never stall. On real machines each hop waits for the slowest.

## Telling seats their marks

An owner used to answer for each key that it was sent. Now it is sent few keys, so it publishes *notices*: this word bursts in this bin, or is this room's talk.

We first had each seat send its words and its rooms, and passed on the notices that matched both. A small seat then got 123,000 notices of talk, which with the lists took
a third of its bytes, and that grows with the network. Now each hop adds up its askers' counts by word and room as they pass, and so knows
exactly who needs each notice. That costs a large seat 32 MB and 10 to 35 ms.

## The rules that changed

Each of the screen's three rounds needed the one before. Three changes of rule made them one, and a fourth lets a message's facts fit in 8 bytes.

- **A regular's entries weighed less when a word's entries were mostly in their room.** That took a sum of its own. Now they weigh less if the word is the room's talk, or
  if its owner sees that most who have the habit are there.
- **A message made of bursting words counted only if most of the burst was like it.** Now it counts by itself, but half of its words must burst, not two fifths.
- **Pairs left out a room's talk before they were counted.** Now that happens afterwards, which makes 70% more repeats to pair. In a large range, a repeat must therefore
  be in a sixteenth of its user's messages. At a twelfth, 4 of 36 groups of five to eight people in ordinary words were lost. At a sixteenth, 1 was.
- **A frequent word's small rooms are pooled by their power of two,** and not by their exact size.

| Mean member F1, with the judge not refitted | Runs | Before | After | With the rule for large ranges forced on, at a twelfth |
|---|---|---|---|---|
| Presets | 15 | 1.000 | 1.000 | 1.000 |
| Training scenes, with real chat | 200 | 0.911 | 0.911 | 0.911 |
| Another generator, over the #ubuntu logs | 12 | 0.997 | 0.997 | 0.997 |
| The detection floor | 24 | 0.765 | 0.760 | 0.755 |
| The floor, wholly in the last minute | 12 | 0.598 | 0.603 | 0.598 |

Innocent groups went from 0.18 a scene to 0.17. Tucker3 gives 4% to 11% more seeds, which confirming pays for.

Dropping the weight for regulars altogether changed no F1 in the scenes. Without it for a room's talk, one test reported five people who addressed one nickname.
Applying it to local habits in a burst too weakened groups of six who happened to share a room.

## Wrong guesses

- **We expected exact mending to give three times by itself. It gave 1.45.** Sorting and sending were only a third of the work. The rest was a hundred numpy passes over two million tokens.
- **A sixth of the range is not a sixth of the keys.** It is 35%, because rooms cross a power of two and habits come and go. Ten seconds change few keys, and most bytes are
  then notices, uses of words, pairs and lines, which still travel whole.
- **Our first native loop for cells took 12 ns a token, not 5.** It waited for two tables that did not fit the cache.
- **Ranking rooms in each payload saves a fifth of the cells' bytes,** but cost 16 ns a key, and its lists outweigh the saving for a small change. We removed it.

## How far from the roofline

This is the large seat from 10 s before the end, in rounded figures from a profile. The roofline is an estimate for this design, from 11 GB/s,
2 ns for a fetch that misses the cache, and 8 ns to sort a key.

| Step | ms | Roofline, ms | What bounds it |
|---|---|---|---|
| Hash, order and pair the messages | 75 | 25 | Reading 155 MB of keywords |
| Mend the tokens | 55 | 35 | A fetch for each token |
| Texts, columns and the first sums | 60 | 25 | A sort of the texts |
| Cells | 120 | 40 | A fetch for each token |
| The owners' totals and notices | 115 | 20 | Three passes over 5 million keys |
| Marking tokens | 45 | 12 | Reading the cells |
| Phrases | 85 | 30 | Two sorts |
| Lines and visitors | 45 | 15 | Four short sorts |
| Weights and scaling | 100 | 25 | A few fetches for each entry |
| **All** | 700 | 230 | |

It is about three times its roofline, and the profile is flat again. To get much lower, a step would have to leave unchanged users alone, and
so the rules could no longer depend on exact totals.
