# A verdict covers the people who were shown

A verdict was a label on a group's id, and an id outlives its members. An analyst ruled 16 scammers `coordinated`. A two-hour query
then joined them with 40 regulars, the joined group got the id, and its export gave all 56 the verdict. Mending that join does not mend
the kind: any group that grows hands its verdict to people whom nobody has looked at.

## Where the people are kept

| Option | Against it |
|---|---|
| Give a group a new id whenever it gains a member | A campaign that adds one account would shed its verdict and its history. |
| Their names in the ruling | Names in the ledger are why an erasure must clear etcd's own log. Twenty rulings of a large group do not fit in one write. |
| Their hashes in the ledger | A hash confirms a guess, and these would stay for ever. Every report scans all verdicts, so it would read every list. Old verdicts would still need another way. |
| The entry `ruled/ID`, which has a ruled group's members | It is a sample of a large group, and it follows the group as it drifts, which is just what a verdict must not do. |
| Only the case that a verdict keeps | The case is stored after the verdict. If the node dies between the two, the names to leave out are lost, and a query that is run again may have more members. |
| **A small object that is stored before the verdict, and the case where there is none** | Chosen. |

The list has a pointer like a case's, so repair, backup, restore and the rewriting of an erasure needed one branch between them. The
ruling refers to it by a hash of its whole content, so a repeated call is known for one. Verdicts of 0.3.0 and 0.4.0 already have cases, so they
need no migration, and nothing new is written below level 5. Only leaving members out must wait for that level, since a node of 0.4.0 would export them.

If the list cannot be read, nobody counts as ruled on and the report says "unknown". Refusing the report would have let one lost object stop all reading.
If it cannot be stored, a verdict that leaves nobody out still stands, as it did before, and goes by its case.

The audit log keeps each call's body, and passes through the ledger. It gets the number of names in place of the names.

## Only the standing verdict counts

We considered adding up the lists of all equal verdicts, so that ruling again on a drifting campaign keeps its earlier members covered. But an
analyst who had ruled on too many people could then not narrow the verdict by ruling again on fewer. To be wrong in the other direction only asks her to look again.

## Renames

A member is matched as group ids match them, by the name that they began under and by when it was theirs. That was not enough. A member who
renames after the verdict is shown under the new name once the alias has expired, and the list had never heard of it. So after each version one node
compares the lists with what the version remembers of their groups, and stores a list again if a member has a new name. Updating the object in place
was rejected: an erasure that finds its pointer changed passes over it. Each new list leaves a dead pointer of about 100 bytes in the ledger.

A wrong guess: we first tried all of a person's labels against each result. A stranger who took the first name then matched, if the freeing had been
forgotten. Now only the newest label of each name counts, and that one says that the name was given up.

## The weakest members

The samples were each member's most telling message, the most telling first, so in a group of over 20 they were all from the plainest spammers. Five of the
twenty now come from the members with the least evidence. Members were ranked by how many of their messages had a keyword, which puts somebody
who says "at" nine times above a bot that posts its whole text once. They are now ranked first by how many different keywords they used.

## What it costs

These are medians from one run of each release, on three nodes that shared three cores of a busy machine. The result had 20 groups of 15, each with a verdict.

| | 0.4.0 | Now |
|---|---|---|
| Giving a verdict | 82 ms | 95 ms |
| Reading the report | 2.9 ms | 8.5 ms |

A report with any verdict now also scans the cases' pointers, and matches each ruled group with its list. Matching takes 3 ms for 1,000 members and 0.18 s
for 50,000, in a thread. The refresh does none of this.
