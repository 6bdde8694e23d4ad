# A backfill of many relays, once every sighting is saved

`python -m benchmarks.refresh --nodes 4 --users 160000 --window 20 --horizon 300 --refreshes 3 --no-own-times` first has 400 relays send five minutes of backlog. With level 5
it fell from over 30,000 sightings a core-second to about 12,000. All figures are single runs on four cores of a busy machine, which the relays shared.

| Build | Backfill, s | Sightings a core-second afterwards | Worst lag, s | Peak memory, GiB |
|---|---|---|---|---|
| 0.4.0 | About 110 | 30,000 | 9.6 | 0.9 |
| Level 5, as first built | Not done after 300 | | | |
| With cheap refusals, native quotas and convoys | Not done after 240 | | | |
| With log files too | Not done after 270 | | | |
| With relays kept in step, and the smaller changes below | 118 | 51,000 | 6.4 | 1.4 |
| The same with work before the close, while the machine was three times as busy | 124 | 42,000 | 7.1 | 1.6 |

The fifth row's changes were measured only together, and that build also had other work on the analysis. Tables hold each message's sightings, so memory stays higher.

## The causes

**A refusal cost far more than a save.** When a period's last window put a backlog off, intake worked out each refused row's exemption before it answered 503. With
sightings that took several numpy calls a row, and every request merged a list of all its batch's accounts. Now the owner refuses the slot, and intake looks at no row.

**Relays drifted apart.** The queue gave each relay equal bytes, so quiet relays ran ahead of busy ones, and whole senders were up to two minutes apart. Release 0.4.0 dropped the later copies. At
level 5 each window stored the same messages again with other sightings. Each such part was indexed on three nodes, given twin keys, merged into its slot's table, and read by the
next window's owner. That made the refresh slow, backlog gives way to a refresh, and so the backfill took still more windows.

| Option | Against it |
|---|---|
| Oldest first | A loader of last month's logs would stop every relay from catching up. |
| Oldest first for three quarters of the bytes | The relays might still never catch up. |
| **A quarter to four shares, by the distance from the other senders' median** | A sender that always claims to be a minute behind gets four shares. It does nothing for a node with one relay. |

We first took the median of recent requests. That trails all the senders, so in a test with four of them everybody seemed ahead, and the fastest ran away.
The fifth row had that version, with a hundred relays a node.

**Smaller costs**, as shares of the event loop's samples before the change:

| Cost | Share | Change |
|---|---|---|
| The queue was scanned three times for each request. | 8% | It is scanned once for each grant. |
| Each request's late records were told to the watermarks' crew apart. | 5% | One batch's are told together. |
| Batches left every 18 ms, each with a dozen slots. | | They leave every 100 ms while requests wait. A sighting then took a third of the calls. |
| The twin search matched new objects against those of the same minutes. | In threads | It reads only objects that are a horizon away. |

## Wrong guesses

We suspected the reissues, the search through 42 hours of keys and the freeings duty. Release 0.4.0 made more reissues in the measured periods, the run has only minutes of keys, and the duty did not show in the
profile. Indexing on all three nodes was 6% to 30% of the children's CPU, and we left it.
