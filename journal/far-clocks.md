# A clock that is wrong by hours

## The problem

[The vote on clocks](same-message.md) compares the stamps that one range reads, which reach a horizon to each side. A relay that
writes local time with no zone is hours off. With one of three relays five hours slow, 5,096 messages counted twice, its groups were
reported twice, and nothing named the relay.

## Options, by reasoning

| Option | Why not |
|---|---|
| Compare a line's time with its arrival | A backlog looks the same. |
| Refuse or correct the relay's lines once it is outvoted | What came before the vote stays doubled. A corrected line is a different record when it is sent again. |
| Drop a late record whose twin is in the window being sealed | The twin may be in another window, and an acknowledged record would be lost. |
| Have every refresh read all retained stamps | A new stored object for each window, and 200,000 more stamps for each seat on the critical path. |
| **Find the error in the lead's review, and tell ranges where else to look** | Built. |

A clock's error belongs to the relay, so a few lanes are enough to find it. Each of twelve, those with very late records first, keeps the 256 lowest stamps of every retained
object in memory, about 3.5 MB for a day. They are asked [in every review](bugs/far-clock-was-not-looked-for.md).

What they find is only a hint, which the head keeps. A range that the error touches also reads the windows that it points to, lists them,
and takes its own vote over all that it read. Status names a relay only once [such a vote is stored](clocks-are-found-once.md).
 So a result still depends only on saved records and on what it lists, and `verify` repeats
it. A wrong hint can cost reading, but cannot outvote a relay.

## What it costs, and what is left

While the relay stays wrong, each period also reissues the range that its copies fall in, and checks the two beside it.

- A node that has just started reads for only 2 s in each review, newest first. It compares the same slots again in each review, until it has read all.
- A fast clock's copies count in their range's first version, until the review. Only a replay accepts them at all.
