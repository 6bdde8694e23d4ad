# Copies: send every one, or offer a hash first

About 20 relays sight each message, so 19 of every 20 records that reach an owner are thrown away. Offering ids first
and sending only what the owner lacks looks like an easy saving.

An id is not enough. Copies of one id may differ in name, time, room or text, and which one counts must not depend on
which came first. So the offer has to be a hash of the whole canonical record.

## What was built

Offers are at 3becc4a, and the code that they were measured against at 0717b1a. The entering node sends 128-bit hashes
over the grid, in convoys of their own, and the owner says which it has not saved.

A plain "have it or not" would save little, since a message's copies arrive within about half a second of each other,
mostly before the first is saved. So the owner asks for each record once, and tells later offerers that it is promised.
They offer it again, and send it after all if it is still not saved. The owner cannot simply hold their answer until the
record is saved: one answer carries both the wanted and the promised, so two nodes could each wait for the other's record.

`python -m benchmarks.ingest --nodes 25 --rate R`, on a quiet 32-core AMD EPYC machine, three runs of each side in
turn, 7 s each. Bytes and messages are those that the median node received from its peers.

| Sightings/s a node | Way | Sightings a core-second | kB/s | Messages/s | Acknowledged: half, 99% |
|---|---|---|---|---|---|
| 2,500 | **every copy** | 18,100 to 22,900 | 408 to 433 | 155 | 0.28 to 0.31 s, 0.39 to 0.40 s |
| | offers | 18,300 to 19,200 | 169 to 209 | 273 | 0.56 to 0.71 s, 0.74 to 0.86 s |
| 30,000 | **every copy** | 105,500 to 109,600 | 4,971 to 5,025 | 155 | 0.31 to 0.32 s, 0.41 to 0.42 s |
| | offers | 87,800 to 93,500 | 2,070 to 2,235 | 280 | 0.73 s, 0.92 to 0.99 s |

## The choice

Send every copy. Offers cut the bytes by 55%, not by 95%: a chat record is only about 100 bytes, and its hash travels
out, often back, and often out again. They add three quarters to the messages, and messages are what a node pays for
(see [routing](routing.md)). The median run cost about a fifth more CPU at either rate, though at 2,500 a second the
ranges overlap. Acknowledgements took twice as long, which in a large cluster, with its longer convoys, would use up the
2 s of grace.

The bytes saved are worth little: at Lanternet's rate a node receives under 4 Mbit/s from its peers. Offers would also
make promise 1 rest on a hash. xxh3 is not built to resist chosen collisions and users choose the text, so a shipped
version would need a slower hash than the one measured.

Offers were not run above 25 nodes. They would be worth another look for long texts, or for links that charge by the byte.
