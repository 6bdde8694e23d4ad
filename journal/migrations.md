# Migrate once, and delete the gates

## The problem

Release 0.6.0 served at three format levels, and ran beside two earlier releases. That took 36 gates, and 128 functions with 1,403 lines mentioned a release or
a gate. Each gate had a second branch that only the tests of old releases reached: a writer of stamps and of a log of sightings, a narrower list of encrypted keys, a
merging of outages, calls that only 0.5.0 made, and fallbacks for each call that it refused.

Two gates were written as `level < NEWEST_LEVEL`. Raising that constant would have turned their fallbacks for 0.5.0 back on, with no test to say so.

## What to do with a cluster below level 6

| Option | Why, or why not |
|---|---|
| Keep serving at levels 4 to 7 | It keeps every gate, and adds a level's worth with each release. |
| Refuse it, and ask the operator to install 0.6.0 first | It is the least code, but an old backup would need two releases to open. |
| Raise it to 6 after a stop, and leave the finish to the operator | The way back would lead to a release that the cluster never ran, and verdicts would wait for a command that protects nothing. |
| **Raise it to 7 after a stop** | Chosen. A serving node then sees only levels 6 and 7, so every earlier gate is always open. |

The cost is that an operator of 0.4.0 or 0.5.0 has to stop the cluster, and that their only way back is a backup. So does one who never finished the upgrade to 0.6.0, unless they
finish it first. A new node that finds an old one running writes nothing, so a rolling upgrade that was begun by mistake can be undone.

`is_upgrading` compares with the previous level and not with the newest, so raising the newest cannot turn it on again.

## Where a step's progress is kept

Some steps need a cluster that serves, since they read objects from several nodes, or values that only the nodes can decrypt.

| Option | Why, or why not |
|---|---|
| Repair wherever old data is read, as before | The parting of 0.5.0's ids ran after every filing, for ever. |
| Run the steps inside `POST /v1/upgrade` | If that node dies, nobody goes on. An old folder that is opened has no such call. |
| One ledger entry for each finished step | A new cluster must write them all or run them all. A reader needs a ledger read to learn whether a step is done, and the level can be seen before the entries. |
| **A list of the unfinished steps in the calendar** | Chosen. The write that raises the level also fills the list. Every node follows the calendar already, so asking costs nothing. A new cluster's list is empty, and a backup carries it. |

The first node of lane 0's crew runs the steps. There is no lock, so two nodes can run one for a moment when the view changes, and each step must allow that.
A backup is taken again if the list changed while it was being read, as it is when an erasure takes a step.

## What was not moved

Results cite the digests of sealed objects, so old records are never rewritten, and the code that counts them stays. It calls them old records, and only the decoder says which level that means.

Three repairs stay in the lead's review: late records that 0.1.0 passed over, the table of clocks that 0.3.0 lacked, and the deep search for twins that 0.5.0 never made. Each is a cursor
in the head that says what is still owed. A node of 0.6.0 reads those fields, so they must go on being written, and a step that changed the head would unseat the lead for eight lines saved.
The first group records are still made from what the versions passed on, since a new cluster starts in the same way. Optional fields of stored entries keep their defaults. Their comments now say what an
old entry lacks, and [the formats](../docs/internals/formats.md) say who wrote it.

Configuration files of 0.1.0 are migrated in `deploy/migrations.py`, since commands write those and nodes do not.

## Calls

A call's tag is its class's name, and most calls are arrays, so a rename or a field in the middle breaks a rolling upgrade without a sound. Writing a tag on each class would pin the names but not the fields.
A test instead builds 0.6.0, asks it for the shape of each call and reply, and checks that each release can decode the other's. It takes 3 s.

## Under load

Six hosts in three zones took about 200 messages a second. Whole zones were moved to this release, all back to 0.6.0, and forward again, with erasures, rules, watches and backups in between. The node that ran the steps was killed
while the last was under way, and another finished it. None of 74,280 acknowledged messages was lost or doubled, and the longest wait to save was 2.1 s, on three busy cores.

## What went wrong

- Five tests of the store failed once its gate was gone. They had never told the store a level, so they had been testing large windows in the database, where no cluster since level 5 puts them. They now say so.
- A step that kept waiting, as for an object that no node has, was retried in silence. Status now names it after 30 s.
- With the client's fallbacks gone, two tests could no longer use today's client to fill an old cluster. They use plain requests.
- The message for a cluster without `/v1/upgrade` was deleted with the fallbacks, and had to come back: those are the operators who most need to be told to stop.

## The tests' cost

Each test of an old release unpacked and compiled its own copy, with no optimisation and no bytecode. One build takes 11 s of CPU for 0.6.0. Each release is now built once, under a lock, and kept between runs.

Checking in stored folders with their answers would have saved the old release's start too. It was not done: the folders hold absolute paths, ports and etcd's files, and would hide a change in what the tests send.
