# One log of decisions about people

## The problem

An analyst decides about people, but up to 0.6.0 the decision was stored as a member list under a group's id. Groups split, pool, merge and expire, so each new verdict had to work out from
other groups' lists what had been decided about its members. Seven scenes on real clusters, none with a fault, sent the wrong people to a ban tool:

- Somebody was cleared, and was told so, while a pool's verdict still held them.
- An exception was lost if the person was quiet in the next range, if they were renamed while no verdict stood, or if an earlier inclusion outranked it.
- An inclusion was forgotten, or was undone by a copy of the exception that it had overruled.
- Ids with capitals arrived folded.

They had one cause. A named exception, a carried one and a copied one were the same flag, rulings on different groups had no common order, and nothing held the ban list. Each earlier fix had added an inference,
and the model in the old test shared the design, so it could not see them. The old design is at commit 436af069.

## The design

An entry says who was shown, left out and included, by number. `Standing` folds the entries into covers, and knows nothing else. `Book` adds the table of people, and every view reads that.
A preview, a save and an event all come from the same function, `steps_of`, so they cannot disagree.

Gone are the stores `verdict/`, `basis/` and `unfiled/`, a member list for each verdict, and the copies of rulings in unsent events. So are the duties that joined and parted verdicts, restated them after an erasure,
found their bases afterwards, and copied and dropped lists. Three things stay, and none decides who is covered. `restored/` and `ruled/` keep groups' ids. A group's record notes how it has changed since its verdict, because the record
drops older ranges. One duty follows renames.

The source did not shrink. The old reader had to move into the migration, and the previews, the ban list and releases are new.

## Where it is stored

| Option | Against it |
|---|---|
| All in the ledger | It is the most available. But 100,000 decisions on 760,000 people are 133 MB of JSON, and every backup and erasure would go through all of it. |
| Names in an object for each verdict, as before | A node that starts would fetch 100,000 objects, and any three nodes that are down would hold some. |
| A checkpoint of the folded state | Events that are sent late need covers as they were, and so does an undo. The state would become a second stored format. |
| **A tail in the ledger, and segments as objects** | Chosen. The writer that would overfill the tail moves it out in the same compare-and-swap, so there is no duty, and a large verdict never enters the ledger. |

The price is that a node which has not read a segment answers 503 while its three holders are down. The old design answered "unknown" for one group instead. That cannot be done here, since the unread part may spare anybody.
A segment that a restore has lost for good is passed over, and status names it. Each write carries the count of numbers given so far, or a later person could inherit a lost one's covers.

Covers are immutable sets of runs. People who are first named together have consecutive numbers, so a flood is one run, and every step can keep its cover for later events. A dictionary of positions for each cover, or an
array for each step, would have cost megabytes for each change of a flood's verdict. Who joined or left the ban list is worked out only when an event or an answer needs it, so reading the log costs nothing for that.

`python -m benchmarks.decisions` ran once, at idle priority on a machine with over twice as many busy processes as cores. So the times are upper bounds:

| With 100,000 decisions and 733,183 banned people | |
|---|---|
| One more decision | 5.6 ms at the median, and 275 ms for the slowest of the last 2,000 |
| The ledger | 419 kB, and 127 segments beside it |
| A node's first read | 33 s and 691 MiB |
| One member list | 4 ms |
| The whole ban list | 16 s, which holds up no other reader |
| A verdict on 100,000 more people | 5.9 s. The same again with one exception took 3.9 s, a release from it 18 ms, and its event 4.8 s. |
| The ledger after those | 1.9 kB |

The first read is the weak point, and it is repeated after each erasure. It is mostly the table of people, so that is where a stored index should go if clusters reach this size.

## Names and ids

We first gave each person one name and one set of ids. A person who was first named in a harmless crowd would then be banned a year later under the name of that day, which may be a stranger's by then. And a `watch` could add
an id to somebody who was banned, so that their release had an id which no ban had given. So the name and ids of one showing have a number of their own, and a verdict lists those too. That also lets an imported list keep its labels and order.

`released` is a difference of names, not of people. If two holders of one name are banned and one is released, a tool that goes by the name must go on holding it.

Renames are followed from the aliases, whether or not the person is in a group, and from each version. A wrong guess: we took the retained aliases to be enough to say who was renamed. They forget that a name was freed, so after nine quiet days its first holder learnt the second
holder's new name, and was then taken for them. The seeded model found that. The freeings that the ledger keeps are now added, as a result adds them.

A second wrong guess was that whoever holds one of a person's other names at the end of a range is that person. Somebody who was renamed twice left the middle name to a stranger, who then got their number, and so their ban or their sparing.
We tried matching each name at the end of the first range that showed it. That still fails where a name is taken and freed within one range, as after a netsplit. So a label now notes the freeing that came before each name that was taken, and a holder
since any later freeing is a stranger. A name with no such note is matched only to its first holder, which errs towards leaving somebody unruled.

## What an undo and a join may do

An undo brings back the earlier cover less the spared, and takes back no naming. Undoing the exception too would be what "undo" suggests, but a slip would then ban somebody who had been cleared. The form shows them as left out, with a tick to include them.

When two ids turned out to be one group's, the newer verdict used to replace the older. The model showed that this let ids decide: a query's pool was joined onto one of its parts, whose verdict then changed with no act of an analyst.
A pool is no longer joined so. And a different verdict now replaces the older only if it was given on all of that one's people and is two thirds the same people. Otherwise both stand. Never replacing one would leave a crew banned whom an analyst had
since ruled benign, only because the records were away that day.

## Events

Receivers that go by `released` need order. One line for all verdict events would let one refused call stop every ban. A line for each group, as before, lets a release overtake a ban of the same person. So groups that have ever shared
somebody share a line.

A restore cannot know what it has lost, and that may include an appeal. So it drops the backup's unsent bans, and appends one entry that says from where the list is in doubt. The erasures that a restore brings along would have sent each
group's remaining members again, appeal or not, so they are unannounced. The event has a verdict event's fields, because a receiver for 0.6.0 may read `group` without looking at the kind.

## The migration

One function turns the old rulings and lists into writes. While the upgrade is unfinished, nodes apply those in memory and answer from the result, so there is no second reading path. Finishing stores them as one segment, by one compare-and-swap.

Replaying the rulings by time would have changed member lists, since a copied exception looks like a named one. So each list is imported as it was, and everybody whom a last verdict left out is spared without leaving any cover. Being both spared and banned
is then what "undecided" means, and it needs no state of its own.

## The model

`tests/casework/test_decisions_model.py` compares every view with a model that reads the whole history once for each person. Release 0.6.0 lacks its previews and its ban list, so we also ran it there with only verdicts, withdrawals and member lists.
With seed 3 that failed at the tenth decision: somebody who was left out of a crew's `coordinated` verdict stayed banned by the verdict on its pool. The model does not know of joined ids, which `test_decision_log.py` covers.

The test failed in a full run because a long result expired between its report and its export. The product was right: long results are dropped by the node that makes them, and only when no pass is due or under way.
After the test's gap of nine days one is due, so they outlasted the periods' results by over 3 s in both runs that we timed, while the test waited only for the latter. It now waits for both.

That wait then ran out once in seven runs, with the floor of the messages at the very start of one of the test's queries. Expiry spares what a long query is reading, and goes on only after the next result. The keeper of cases repeats
a ruled query on a timer of its own, and the test's clock stood still. To resume expiry when a query ends would take a new kind of job for the lead, and a running cluster gains one period by it. So the test lets periods of mere chatter pass until all has expired. It also passed when we held the floor there for nine periods by force.

Reading it for more of the kind gave four races that we have not seen, and closed anyway.

| Race | The test now |
|---|---|
| An erasure has the long result made again, at any moment of the next decisions | Checks every view before that version and after it, and rules only then |
| That version comes between the two calls that read the queue | Reads both again |
| A reader waits only 3 s for a rule to be applied to a version, and then shows the crowd | Waits until the version's report names the rule |
| The ban tool agrees with the model, and is read again just as it passes through a state between two decisions | Goes by the reading that agreed |

A second reader found two more, again by reading. Before they were closed, seed 5 passed once with threads stalled at random and once with processes frozen, both on an overloaded machine. Neither run showed a wrong ban.

| Race | The test now |
|---|---|
| The wait for the rule left out reissues, of a period or of a long result. The queue shows the crowd if one is not judged within 3 s. | Waits for the newest version of each series before it reads the queue |
| A decision takes effect and then gets 503. Its repeat had no key, so its answer named nobody as released. | Sends each call with a key, as the client does |

The case with quick results is still out. With a result every 450 s and `steps=2`, seed 3 passed its one whole run. A second, with stalls and freezes together, had got past the restore without a failure when we had to stop it.
Its predecessor failed three runs of ten, so that is too little to call it reliable.

## Tests whose scene has gone

A verdict no longer stores an object of its own, so nothing can be learnt by killing the holders of its member list. `test_covers.py` and `test_decision_log.py` take a segment away instead, and require 503 from the report, the ban list and the member lists.
A first verdict on a group whose versions cannot be read used to be taken, with its people found afterwards. It now gets 503, since an entry must name them.

The scene of the renamed bystander had them speak under the new name until the alias expired. An alias now lasts while its name speaks, so that no longer happens. With the bystander silent for two days instead, release 0.6.0 bans them and this
release does not. `test_appeals.py` has that scene.
