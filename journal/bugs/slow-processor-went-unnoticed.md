# A node with a slow processor was never noticed

This was an admitted gap. A node measured only its share of a core, and a slow processor gives a whole one. So every refresh waited for that node's seat.

## The fix

After its test of the core, a node now times a fixed sum fifty times, and keeps the least. That takes about a millisecond. It sets itself aside if two such
readings in a row are over three times the median of its peers'. A peer of an earlier release refuses the question, and is left out of the median.

| Choice | Why |
|---|---|
| The least of many short tries | Load lengthens some tries, but not all of them. |
| Right after the spin | An idle processor may have lowered its clock. |
| A sum, and not the hashes that the spin counts | Some processors have instructions for hashing, and the analysis gains nothing from those. |
| Three times | An older model or a busy sibling thread can take twice as long. |

## The test

`test_a_slow_node_and_no_other_is_set_aside_until_it_recovers` has the case `paces`, and another test holds that an older processor keeps its turns.
Both give the nodes their readings, on a simulated clock. I had no slow processor to try it on.
