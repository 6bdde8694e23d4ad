# Renewing the aliases of those who speak

## The problem

An alias expired with its window. A person who was renamed a day ago became a stranger in the middle of a conversation: results gave them another label, an allowlist
entry stopped hiding them, and a long range counted them twice. A chain broke even sooner, when its oldest link expired.

## Options

They were weighed by reasoning, and only the last was built.

| Option | Against it |
|---|---|
| Keep aliases for ever | Every range would read more each day, and a stranger who takes an unfreed name years later would be blamed. |
| A table of people in the ledger, given to every range like the clocks | It has an entry for each renamed speaker, and results would have to list it to be verified. |
| Send the alias again at the present time | `same_as` is resolved at the alias's own time, and the first name has been freed since. It would also undo a freeing that is still on its way. |
| Send it again with the person's label as `same_as` | It loses the freeing that erasures and retaken names go by. |
| **Save the old alias again with its own times, and say how long it now lasts** | Chosen. |

A renewal takes effect at the time of the alias that it repeats, so any later alias of the name overrules it, whichever is saved first. It is an ordinary record of an
ordinary window. So `shoal verify`, backups, checkpoints and erasure reach it with no store of their own.

Links are copied exactly while a late alias could still change them. The first one that is older than the retention goes straight to the person's first name, so a
chain never holds more than a day of renames. A copied link ends at its name's next alias. Without that, a later holder would join an earlier one once the freeing
between them had expired.

## When

Each lane's first node reads the names in a period's windows, and looks only at those with aliases that are due. A record is renewed when it is a quarter of its
life old. That is about four more records a day for each link of a speaker, where renewing in every period would take 96. At first a name was looked at only when it spoke, so
a silence of three quarters of the retention could end its alias. A line is now remembered until the next look after it, which covers the whole retention.

Files have no windows to expire, and all their lines are at hand. There each line renews its name's alias directly, through the lines that ranges already gather for contested names.

## What failed

A model swaps twelve names among six people for ten lives of an alias, and compares every step with aliases that never expire. The first version failed on one seed of twelve.
It renewed only a name's last alias, and it put off its next look at a name even if that had just changed hands. With both corrected, 400 seeds passed, and 70 did with the longer silences.

## What is left

A name that has been silent for the whole retention is a new person's. A stranger and the old holder give the same input.

A range's first version can still split somebody who speaks just before their alias lapses and again just after. Its reissue does not.

## The edges

Renewals first went by a name's last line in each period, and were dated when they were made. That left three faults, which had one cause: no renewal was there at the time when a range needed it.

| Fault | What we chose | What lost, and why |
|---|---|---|
| The alias lapses between two lines of one period | Go by the first line too, and date the renewal before the lapse. It is then a late alias, which queries and reissues already handle. | Letting every reader extend aliases by the lines that it sees would make first versions right too. But long results, long queries, searches and evidence each see different lines, and all would have to agree. A longer life only moves the edge. |
| A replay's clock jumps over several lives | The node that moves the clock stops it at each half life that has records, and renews every lane itself. | Waiting for each lane's own renewer needs a new call, and a dead node would hold the clock. Renewing afterwards races with the expiry of the lines. |
| A restore without messages | Every name counts as having spoken when the backup ended. | Saving the pending renewals in the backup is exact. It needs a new stored form that erasure must reach, and a replay's open window never closes. |

The third was wider than we had listed. A line waits in memory for up to a quarter of a life before its last renewal, so such a restore lost more than the last period's.
The mend saves each living alias once more, which can double a lane's aliases for a day. We have not tried that on a lane that is near its quota.
A node that takes a lane over now reads the last half life of opened windows rather than of time, so a long outage hides no line from it.

## An earlier check that no longer set its scene

One check had a bystander excepted from a verdict, which was then withdrawn. The bystander took a new name, spoke for two days, and had to be spared by a later verdict. On the way
it asserted that they had become a stranger, which is just what renewals prevent. A tester who did not write the renewals judged that assertion outdated, and the demand still right.
The nearest test had a standing verdict, so it was less strict. `test_an_exception_follows_a_rename_after_its_verdict_is_withdrawn` now plays the same scene twice: with the
person speaking, and with them silent until the alias has lapsed. Both times the ban tool gets the crew and nobody else.

## A renewal that is too old to save

After a long jump of a replay's clock, a renewal could be dated earlier than a record may be saved. The save was refused each time, so the person became a stranger and the lane's other renewals waited.

Our first fix only dated it at the oldest time that can be saved. That passed its own test, but the seeded model of the log then failed in six runs of six: nine days after a restore, a group could not be made of a former holder
of a name whom its preview had offered. We suspected made groups, and took the fix back.

Logging each renewal showed the cause. A name's first and last line since the last look were nine days apart. The first kept its alias until eight days ago, and a renewal was made to say so. The refusal had been
hiding that useless record. Once it was saved, it brought the alias back among the retained ones, so the preview rightly listed the former holder, and rightly said that they had no message when they were chosen.

| Rule | By itself |
|---|---|
| A renewal is dated no earlier than the oldest slot that the first open window takes | The person stays who they are. The model fails with both seeds. |
| No renewal is made that would end before the oldest time at which an alias can still arrive | It drops the useless records. We did not run it alone, and it cannot help a renewal that is needed. |

With both, the test of the jump and the model pass. The first rule changes only dates that were refused before.
