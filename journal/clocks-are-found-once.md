# Findings on clocks are stored once

## The problem

The rules for copies and clocks had grown one guess at a time. Each range voted on the stamps that it happened to read, and applied
every error that it found to everybody's records. Most miscounts came from one of those two things.

## The rules now

1. A range's vote only adds **findings**: a relay, its least and most error, and the times for which that holds. The lead stores them in the
   head, in the write that publishes the result. That write also queues every published range that the addition touches.
2. Which copy counts follows from the message's own copies, their own stamps and the stored findings (`identity/same_message.py`). Every
   range that holds one of the copies has all three, so all pick the same copy. Queries and listings vote only [until the lead has](bugs/queries-missed-a-new-wrong-clock.md). For times
   after the last refresh, they take a clock that was then wrong to be wrong still.
3. A stamp's key now covers the whole text, so a stamp says which relay sent a given saved record. A copy with a right relay's stamp is never moved.

A result lists the findings that it used, so `verify` and evidence repeat it exactly. Findings only grow until they expire, so reissues end.

## Options

| Option | Outcome |
|---|---|
| Save each sighting's relay | Right in every case, but twenty records a message where there is one. Not built. |
| Decide by the stamps in the two copies' slots alone, and store nothing | All ranges agree, but a small relay is then outvoted only where it happens to be sampled. By reasoning. |
| Stamp every sighting of a relay once it is outvoted | One relay with occasional lag would be stamped in full, and so could all 400. By reasoning. |
| **Stamp light traffic in full, and a sample of heavy traffic** | Built. |

## What the drawn networks taught

`tests/identity/network.py` draws skews, lags, far clocks, silences, whole seconds, cuts, restyling, edits, renames and late records, and keeps its own
truth. My first version passed every listed example, and failed 17 of 24 seeds. It asked whether each gap matched an error, where a stamp from a slow
relay is reason enough. It gave a message to its name's holder at the whole copy's time, where renames go by the earliest clock. And a range that
counted nothing published nothing, so what it had found of a far clock was lost. `test_drawn_networks.py` runs the rules on 24 seeds, and
`test_every_message_once.py` compares versions, queries, listings, `verify` and a central run on a cluster.

I also let a majority of one message's own stamps decide, with no finding. All ranges agreed, but a recorded run showed copies moving while no relay was listed, so that went.

## Costs

A node at its planned load saves about 6,500 stamps a slot, where it saved 1,000. Rival copies are compared in Python. While any clock is wrong, an analysis has one
more exchange. A query reads the head from the ledger. After an upgrade, the lead counts each retained range once more, since no findings were stored.

## What cannot be told apart

| One input | The other | What a sender must do |
|---|---|---|
| A text said again under its id and room | A copy that a relay stamped late | Give each message its own id. |
| An edit within 2 s that adds words or changes only punctuation | A cut or restyled copy | Give the edit its own id. |
| With two relays: one is 30 s slow and cuts a text | That relay alone saw a message, and the other alone saw its edit | Correct the clock, or name a third relay. |
| Two relays' copies a day apart, with no third | An id that started again, on the same words | Correct the clock. |

## What is left

In heavy traffic most copies have no stamp. If one relay was slow and another fast by as much, such a pair took the later time. If a slow relay also cut texts,
an edit that added words just its error later was taken for its copy. [Marks](bugs/copies-named-no-relay.md) later settled both, and
[two relays](bugs/two-relays-cut-copies.md) now have a rule for many messages together.
