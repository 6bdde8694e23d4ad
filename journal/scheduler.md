# One scheduler, in which no job ends another

## The problem

Three loops led the work: refreshes with their reissues, early passes, and long results. Each decided, slept and wrote in the same
lines. The first had four predicates for one question, which was whether a reissue may be cut short, and each had been added for a bug:
[starved reissues](bugs/reissue-cut-short.md), [overload](overload.md), failed ranges and held expiry. None could be tested without a cluster.

They all came from one rule. Every refresh had a lead of its own, whose claim ended the last lead's work.

## The options

| Option | Outcome |
|---|---|
| Keep cutting short, and move the predicates into a pure function | Not built. It would have kept all four, and the work that is thrown away. |
| A lead for refreshes and another for upkeep, each writing the head | Not built. A reissue that is published during a refresh takes its version number, so the refresh must name its groups and store its result again. And 0.6.0 knows one lead. |
| **One lead, which stays while it is busy. Jobs compute side by side, and write in turn** | Chosen |

A reissue could already be overtaken by refreshes. The new part is that a review can be too. Refreshes only add to the queues, so their
additions are put on top of what the review found, and the ranges that they published are checked against its new links. A refresh is never overtaken:
nothing writes while it runs. We looked at lifting that, so that a refresh could begin while a reissue is being stored. It would have had to merge
two tables of clocks in the opposite order to the one that is tested, to gain a fraction of a second that the grace already hides.

`lead/scheduler.py` is the decisions, as one function from state, observation and event to actions. `lead/driver.py` does the waiting.
The stored head is unchanged, so leads of both releases take over from each other during an upgrade.

## A lost lead

A stand-in used to wait until the link to the lead was given up, after 2 s of silence. The next lead now joins the analysis that is under way,
so a wrong takeover costs one write, and 0.75 s of silence is enough. Only the first takeover of a refresh is that hasty, and none is while CPU is short.
Otherwise leads that were all slow would keep ousting each other just before they published.

Our first design had the stand-in start the analysis without a claim, and race the lead. We dropped it before building it. An erasure takes a change of term to mean that no
earlier analysis can be published, and an unclaimed one would have outlived that.

`tests/simulation/test_lost_leads.py` strikes the lead at each of about 50 steps. These are the most seconds that were added to the lag, on the simulator's clock.

| The lead is | Before | Now |
|---|---|---|
| Killed | 0.6 | 0.45 |
| Paused or cut off, once the last windows are sealed | 2.65 | 1.05 |
| The same as it is about to seal one of them | 2.1 | 2.0 |

Every stand-in used to ask twice a second once its turn had come, which is 800 calls a second to a lead of 400 nodes that is busy for long. The pause now grows with the
turn, which makes about 15. That is by counting, and was not measured.

## What the tests found

- The scripted test of the 0.75 s failed at once. The step that sent the question did not ask to be woken, so the rule applied only if something else happened. The simulator
  had passed, 1.5 s later.
- Pausing the lead at each step found an older fault. A node that had read the heartbeat, and was then paused for over 10 s, compared it with the time at which it woke, and listed
  an outage that had never been. After such a pause, the gap now counts only up to when the ledger was asked.
- A stand-in worked out its turn once. One that was set aside as slow afterwards kept its early turn.
