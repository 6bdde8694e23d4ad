# What must outlive an alias, and what a late one may change

## Freeings

An erasure could take a name's earlier holder out of an old result. Freeings were noted only for the members of remembered groups, and a group
remembers 32 ranges while results last a week. They are now noted for every name in a retained version, a kept case or a verdict's member list.

Those can be millions of names, so the node that notes them no longer sends the names to their lanes. It keeps their hashes, reads each period's
aliases, and picks out the names that it knows. That costs 8 bytes for each member of each version, and one reading of every version when a node takes over the duty.
A reissue can name somebody whose name was freed periods ago, so names that are new from an old range are looked up in all retained aliases.

The entry is still bounded, since the lead reads it for each result. The allowlist's names now go last, and before them those of member lists.
A listed name whose freeing does not fit is taken off the list, because it would hide its next holder. An erasure that may depend on a dropped freeing asks for a time.
We considered a doubt for every name in an old result, which needs no entry at all. It would have made nearly every erasure ask.

## Aliases in a backup

A restore without messages forgot the aliases, so everybody who had been renamed became two people.

| Option | Against it |
|---|---|
| List the windows as alias gaps | People still split, and every result would have thousands of gaps for a day. |
| Send the aliases again after the restore | They are from published periods, so they are refused, or else cause reissues that have no messages. |
| Raise the floor past the backup, below which only aliases are kept anyway | The next range looks back past that floor, and could not be made. |
| **Keep each seal, with its aliases and a count of no records** | Chosen. Such a window reads as down, as it did. |

A backup without messages now reads every seal and copies an object for each window that has aliases. With two hours of 12 lanes, and aliases in nearly every
window, it took 2.6 s in place of 1.3 s. That grows with the number of windows, and was not measured on a large cluster. An update copies only the new objects.

## A late rename that frees an erased name

The name's next holder was refused for all the time up to the erasure. Narrowing the erasure is simple, but a crew member that has not seen the
change would drop a line that it then confirms.

| Option | Against it |
|---|---|
| Another erasure that replaces the first | Any relay's alias would set off the rewriting, two changes of lead and a defragmentation of etcd. |
| Wait until every node has seen the change | A node that is marked away is not waited for, and may still be sent a batch. |
| Accept the lines only into slots that open later | They would be refused for minutes, and for ever on a replay clock. |
| **A member reads the calendar before it drops a record** | Chosen. It costs a read only for a batch that has an erased person's record. |

The first plan narrowed the erasure as soon as the freeing came. A person who then took the name back would have had it written to disk again, and a
narrowing cannot be undone. It now waits for a message that it would otherwise refuse.

## What cannot be told apart

A line that overtakes an erased person's rename is, when it comes, a stranger's line, and is saved. Once the rename has come the aliases tell whose it is,
but deleting it then would let any relay destroy anybody's messages. So status asks an admin. The search reads whole lanes, so it runs when the late names change, and
then after 1, 3, 7 and more slots. A next holder's line that overtakes their own alias is the erased person's line, and is refused, since the sender is then
told and can send it again. A backup is the same whether or not somebody was erased after it, so a restore that cannot read the old ledger says what it cannot know.
