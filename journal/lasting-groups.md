# A lasting group must cost no more in its thirtieth range than in its second

## The problem

A botnet of 20,000 accounts, each renamed once, posted in every quarter hour. After about three hours no result came. A group remembers its last 32
appearances, and each member with an alias was looked up once for each appearance, three times a refresh. That ran on the lead's event loop, so the lead
fell silent, and its stand-in began the same work.

## Options

| Option | Outcome |
|---|---|
| Only move the work to a thread | Not enough. The lead would stay alive, but lag would still grow 32 times. |
| Keep fewer appearances | Rejected. Reissues and returning members need them. |
| Look a member up once for each stretch of appearances that must give the same answer | Chosen. |
| Replace the copied memory with one record for each group | The lasting cure, but a change of format that the analysts' queue should share. It was [built later](group-records.md). |

A look-up compares the range's end with only a few times: when the name was taken, and when it was freed. So the appearances fall into stretches between those
times, and an ordinary member has one. Counts of who stayed and who is new are now taken over the distinct patterns of attendance, and not over members. A property
test compares the outcome with looking up each appearance alone.

What remains is linear in the group's size, so it also moved to a thread, with the encoding of the result. The two changes were not timed apart.

## Figures

On three nodes and a shared machine, all 32 periods of that botnet got a result. One took 3.6 s at first and 4.1 s at the end, as medians of three. That is one run.
