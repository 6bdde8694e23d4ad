# The commands on large inputs

## The problem

`python -m benchmarks.commands` at 10,000 and 100,000 users showed no command whose time grew much faster than its
input. Two gaps stood out instead. `verify` of a result for 2 million users took about 30 GB, too much to run beside the
cluster that it checks. And `analyze` on nodes took 40 s where `--central` took 16 s.

## Where verify's memory went

We sampled the process's memory every 4 ms, with the function that it was in. The input was 9.0 million generated
messages in 400 lanes, and as many again in the look-back. One run of each, on 6 cores of a busy machine; both gave the
same counts, number of groups and fit. "Own" leaves out mapped files, which the system can drop.

| Peak MiB | Before, own | Before, with files | After, own | After, with files |
|---|---|---|---|---|
| Reading | 924 | 950 | 103 | 129 |
| Counting | 2,436 | 3,838 | 1,632 | 3,009 |
| Analysis | 4,770 | 6,174 | 2,808 | 3,876 |
| Seconds in all | 47.6 | | 46.8 | |

We had believed that the lanes' tables were mapped files already. Only their arrays were: pickle keeps `bytes` in its
own stream, so every saved record came through the pipe and stayed in memory, though few are ever read again. And the
lanes' tables and the look-back outlived the counting, beside the counted copy of every column.

Now a parcel maps long bytes too, which also serves `analyze --central`. `verify` drops the lanes' columns once it has
counted, and moves the counted columns to a file. The price is about 95 more bytes a message in the temporary folder.

What is left is the detector's index, about 1,050 MiB here, and the screen, which adds 900 MiB while it pairs repeated
words. We did not try splitting the run among several seats: it would no longer be the central run that a result is held
to.

## More nodes for analyze

A node saves on one core, and there were always three, while `--central` reads on up to 16. On 6 cores and 2.3 million
messages, in turn, while the machine's other load fell:

| Nodes | Seconds | Seconds for a tenth of the input |
|---|---|---|
| 1 | 58.1 | 8.3 |
| 3 | 29.2, 19.0 | 6.9, 4.6 |
| 6 | 24.2, 16.9 | 6.5, 4.5 |

So the default now follows the input and the cores, up to the 12 lanes that there are anyway. `--merge once` stays at
three, because its groups depend on the number of nodes.

The first pass, which only finds the files' times, parses every line: 7.2 s for 11 million lines on 6 cores. We left it
then, fearing that a pass that read only `ts` would need its own copy of the rules for a bad line.

## Against 0.1.0

Release 0.1.0 and d180b57 took turns on an idle 32-core AMD EPYC machine, at 100,000 users with seeds 86501 to 86503.
Other changes lie between the two as well.

| | 0.1.0 | d180b57 |
|---|---|---|
| `verify`, MiB | 1,602, 1,598, 1,609 | 1,007, 1,031, 1,054 |
| `verify`, s | 11.6, 10.5, 10.8 | 9.1, 10.4, 9.1 |
| `analyze --central`, MiB | 1,680, 1,727, 1,721 | 1,387, 1,406, 1,405 |
| `analyze --central`, s | 15.9, 12.7, 13.2 | 10.9, 13.0, 12.5 |
| `analyze`, s | 33.8, 31.3, 33.9 | 31.8, 31.6, 31.3 |
| `analyze`, core-s | 112, 104, 115 | 134, 128, 129 |
| `analyze`, MiB of the largest process | 963, 972, 967 | 296, 294, 294 |

Our guess about `analyze` was wrong, or not the whole cause. Twelve nodes were no faster than three beyond the spread of
the runs, and used about a sixth more CPU. The gap to `--central` stood at about 2.5 times.
[Analyze on nodes](analyze-on-nodes.md) has the cause, and [Commands](figures-0.1.0.md#each-command) today's figures.
