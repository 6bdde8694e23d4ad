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

## Why analyze was slow on nodes

A node saves on one core, and there were always three, while `--central` reads on up to 16. On 6 cores and 2.3 million
messages, in turn, while the machine's other load fell:

| Nodes | Seconds | Seconds for a tenth of the input |
|---|---|---|
| 1 | 58.1 | 8.3 |
| 3 | 29.2, 19.0 | 6.9, 4.6 |
| 6 | 24.2, 16.9 | 6.5, 4.5 |

So the default now follows the input and the cores, up to the 12 lanes that there are anyway. `--merge once` stays at
three, because its groups depend on the number of nodes.

The first pass, which only finds the files' times, parses every line: 7.2 s for 11 million lines on 6 cores. We left it.
A pass that read only `ts` would need its own copy of the rules for a bad line, or a rejected line could move the range.
[Commands](../docs/commands.md#speed) has today's figures.
