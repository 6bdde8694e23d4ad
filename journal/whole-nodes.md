# Simulating the node that ships

## The problem

The simulator built only the parts that save, seal and publish, and its result was a count. It had no seats, verdicts, search or erasure.
Of 285 notes on bugs since release 0.5.0, 135 cited tests of casework, search, erasure, long results, access or the console, and six cited
the simulator. The refresh and the log of decisions had just been rewritten, and met faults together only on real processes, where no
history can be played again.

## What was built

`node/assembly.py` puts a node together from a wall clock, a network, a ledger, a disk and a pool for its tasks. The real process and the
simulator both call it, and both serve the same HTTP application. [The manual](../docs/internals/developing.md#whole-nodes) says what is checked.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How do clients reach a node? | Bytes into the real HTTP protocol, over a connection in memory | Calling the services, as the older seeds do. That passes by the token lease, the audit log, idempotency keys and the refusal to answer while an erasure is being caught up on. |
| How does a seat block? | It has a thread, which runs only while the loop waits for it. Each step takes a seeded virtual time. Work and answers are pickled, as for a real child. | Making the analysis asynchronous, which would rewrite the detector for a test's sake |
| What of the machine? | The seats' and the erasure's timers now read the loop's clock. The world stands in for `time`, `secrets`, free memory, cores and the order of a folder. | Passing a clock to every place that stamps an id or an event. One read that is added later would make the seeds differ from run to run, and nothing would say so. |
| How is a seed the same everywhere? | The command starts itself again with a fixed hash seed, and fixed limits on memory and open files. | Sorting every set. With two hash seeds, one history parted after 120 simulated seconds. Some queues are also sized by the memory limit at import. |
| Which seeds must catch a planted bug? | The first of 12 that reaches it | One named seed, which any change to a node would give another history |

A scene has 48 people and about 180 messages in a period of 40 s. The detector found both crews in all such scenes that were tried, in about
0.1 s. In periods of 900 s it took 0.5 s, and the idle duties would have run for 22 times as long.

## Planted bugs

| Part | The bug | Caught as | Seeds that caught it |
|---|---|---|---|
| Refresh | A mate that is called in lists a lane's last window, and leaves out its records. | A version differs from the central run on the windows that it lists. | 4 of 8 |
| Log of decisions | A node that reads a segment skips its last write. | The ban list differs from the model's. | 7 of 8 |
| Erasure | The log's older writes keep the person's name, though no answer shows it. | A disk or a ledger entry has the name. | The first that was tried |

A weaker form of the last, which spared only the writes that were still in the ledger, was caught by 2 of 8 seeds. The log folds so often
in these runs that the name had mostly moved to a segment.

## What it found

200 seeds simulated 44,060 s, with 3,875 faults, 1,588 versions, 1,366 mates called in, 136 refreshes taken over, 4,556 decisions,
2,971 searches with matches, 572 erasures and 67 restores. None found a fault in the refresh, in reads or in the log.

One found a fault between restoring and erasing. A restored cluster writes its ledger under a new key that only its first node has, and shares
the key once that node runs. The seed wiped that disk 0.3 s after the restore. The cluster gave the key up, could not repeat an erasure from
after the backup, and showed the person. This is open, with an expected failure. Until it is fixed, the workload holds its faults back until
the key is shared. Putting the key in every node's folder would fix it.

## Replay and cost

24 seeds ran twice on a machine with three times as much work as cores, on 12 processes and on 8, so after different earlier seeds. Their
stories were the same, and so was the total of 7,328,440 callbacks. Six of them told the same stories with numpy's and OpenBLAS's vector
instructions turned off. No second machine was tried. A seed took about 20 s of CPU on that busy machine, and the tests took 190 s in all.

That was not proof. After further changes to the source, one seed had four histories in six runs. A trace of every task's start showed them
parting where a search fetched its objects. It goes through a set of sources, which have a field that is `None`, and Python 3.11 hashes that by its
address. The world now gives sources and tasks hashes of their own, and waits for a seat's thread to end. Five traces of that seed were then
the same. Another such set may come with any change, so the test of replay runs only with `REPLAY=1`. The other tests hold for any history.

## Wrong guesses

- **An erased name was found in a rewritten object.** It was not there. The names were `bobbie11` and `bobbie13`, and the literals that
  compression had left spelt one from the pieces of the other. Names and ids now have nothing in common.
- **The ban list differed from the model after an undo.** The analyst had given the same verdict twice with the same reason, which is a repeat
  and changes nothing. Each reason now differs.
- **An erased person's word stayed in the audit log.** The investigator had searched for it, and the log keeps what she types but for names.
- **One seed never ended.** A reissue waited for the 1e-14 s that rounding had left of its patience, and virtual time could not move by so
  little. A real clock moves by itself, so each callback now takes 0.1 µs in these seeds.
