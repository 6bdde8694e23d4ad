# Against the first version

## The question

Is Shoal faster and more often right than at the tag `first-end-to-end` (87dd5e8)? The benchmarks in `benchmarks/` import
today's modules, so they cannot run there. One script that uses only the `shoal` command and HTTP ran on both.

## Method

A 32-core AMD EPYC machine ran nothing else. The tag and commit aff27b0 took turns, three times. Each turn had a new seed
(7200 to 7202) of a second generator's room-shaped chat, the same for both: 125,000 users, 2.8 million messages in 8.4
million lines, and 28 planted groups. With `OPENBLAS_NUM_THREADS=1`, each measurement did this on a fresh cluster:

1. `shoal up --nodes 25 --clock START --merge M`.
2. Time `shoal send` of all 20 files.
3. In the runs with a fault, SIGKILL the node that is due to lead.
4. Time from `POST /v1/clock` to a whole answer from `GET /v1/results/latest` on another node, polled every 50 ms.
5. Compare the counts with the truth, and pair the groups one to one with the planted ones.

The tag stands for `--merge once`. It already had `rounds` as its default, so it ran both ways. All 18 results counted
every message and had no missing window and no false group.

## Results

Each cell lists the seeds in order. Groups and F1 are from the runs with no fault.

| | First version, `once` | First version, `rounds` | aff27b0 |
|---|---|---|---|
| Seconds to a result | 6.53, 5.87, 7.09 | 7.79, 4.29, 6.87 | 3.68, 3.95, 4.03 |
| The same, with the lead killed | 7.24, 6.87, 8.60 | 7.93, 5.19, 8.10 | 4.29, 4.94, 4.35 |
| Seconds to send, over six clusters | 9.9 to 10.6 | 9.4 to 10.9 | **20.2 to 20.9** |
| Groups reported, of 28 | 26, 27, 26 | 24, 24, 25 | 28, 28, 28 |
| Mean F1, plain groups | 0.943, 0.997, 0.943 | 0.869, 0.922, 0.851 | 0.999, 0.999, 0.999 |
| Mean F1, hard groups | 0.896, 0.899, 0.900 | 0.786, 0.699, 0.891 | 1.000, 0.999, 1.000 |

By the medians, a result comes 1.65 times as fast as with `once`, and 1.66 times with the lead killed. The worst new run
beats the best old one, but against `rounds` only narrowly.

| Median seconds, no fault | First version, `once` | aff27b0 |
|---|---|---|
| Sealing and reading | 1.20 | 1.13 |
| Screening | 0.69 | 0.76 |
| Scaling | 0.24 | 0.05 |
| Tucker3 | 1.93 | 0.54 |
| Confirming | 1.74 | 0.78 |
| Rhythm | none | 0.12 |

Screening is a little slower, and the rhythm step is new.

Two things in the first version were unexpected. `once` found more groups than `rounds` on every seed, so at 25 nodes the
gain in F1 is not from [merging in rounds](merging.md). And on seed 7200, `rounds` gave 25 groups with the lead killed
and 24 without, from the same data. At aff27b0 the scores were equal with and without the kill on every seed.

## Sending became twice as slow

`send` at aff27b0 keeps 16 batches of 1 MiB in flight, so its speed is set by how long an acknowledgement takes. At 25
nodes the [gap between convoys](routing.md) had grown from 48 ms to 128 ms, which saves the nodes' CPU under live traffic
and costs a bulk sender its speed. To test that reading, we let it keep two batches a node in flight, 50 in all
(`MOST_IN_FLIGHT = 64`). The two took turns on 8.7 million generated lines, and every run counted every message:

| Batches in flight | Seconds to send |
|---|---|
| 16 (06df58c) | 23.3, 22.1, 22.6 |
| 50 (1829b2c with that change) | 8.6, 9.6, 8.6 |

We kept that change.

## Again, after the work on scale

The tag and commit 26f7f63 took turns by the same method, on the same kind of machine, with seeds 86401 to 86403: 2.8
million messages in 8.3 to 8.4 million lines. All 18 results counted every message and had no missing window and no false
group. The scores were equal with and without the kill.

| | First version, `once` | First version, `rounds` | 26f7f63 |
|---|---|---|---|
| Seconds to a result | 7.63, 7.70, 6.41 | 6.49, 7.57, 6.11 | 3.77, 3.52, 3.44 |
| The same, with the lead killed | 7.17, 9.13, 7.25 | 7.09, 8.63, 8.02 | 4.59, 4.35, 4.64 |
| Seconds to send, over six clusters | 10.1 to 11.1 | 9.7 to 11.6 | 7.8 to 8.3 |
| Groups reported, of 28 | 26, 27, 25 | 26, 26, 26 | 28, 28, 28 |
| Mean F1, plain groups | 0.942, 0.998, 0.940 | 0.997, 0.926, 0.922 | 0.999, 1.000, 0.999 |
| Mean F1, hard groups | 0.890, 0.891, 0.800 | 0.786, 0.886, 0.896 | 0.995, 0.995, 1.000 |

By the medians, a result comes 2.2 times as fast as with `once` and 1.8 times as fast as with `rounds`. With the lead
killed, that is 1.6 and 1.7 times. The worst new run beats the best old one in every row of seconds. The host was busiest
during the tag's second turn, which has its worst times.

Screening took 0.42 to 0.47 s, against 0.67 to 1.19 s at the tag. Sealing and reading, about 1.1 s, gained little and is
the longest phase.
