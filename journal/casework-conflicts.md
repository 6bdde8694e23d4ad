# Rulings, filters and look-ups that do not mislead

A trial as a trust-and-safety team found eleven ways in which the console misled. Most had their cause in the API.

## Two analysts on one group

The second ruling replaced the first unseen, and the first analyst's Undo then withdrew the second's.

| Option | Against it |
|---|---|
| Only an author may undo | Nobody could withdraw the ruling of a colleague who has left, and a shared token is one author. |
| A verdict for each author | Reports and exports have one verdict a group. |
| Name the ruling by its time | Two rulings can share a second. |
| **Name the ledger's revision that was read** | Optional, since released programs send none. The console always sends it. |

A group with several ids uses the sum of their revisions: the largest would not change when two ids are joined. A repeat
of the standing ruling succeeds before the revision is checked, so a call is still safe to send twice.

A ruling used to copy the whole past to each id. At 20 rulings of 1,000 escaped characters that is 120 kB an id, and 13 ids
pass the ledger's 1.5 MB. Now the first id gets the past, and the rest only the new ruling. The stored format is the same.

## A room's part of a group

Ids are matched by half of the members, or by keywords and half of the smaller group. So 11 members seen in one room took
the id, and the verdict, of all 120. Letting a verdict apply to the 11 would need a stored query behind each such id, so it
is refused: a room's group takes a published id only with equal members. Queries of whole ranges keep the loose match,
since following a group through time is their purpose. A verdict now [stores its query](cases-that-last.md), so the 11 can be
ruled on under an id of their own.

## Filtering by room

A result lists ten rooms for each group. Listing all would grow every stored result, and do nothing for those already
stored. The node instead recounts the members' messages, as it does for evidence, and says so when they have expired.
That put the filter on the node, where the console, the commands and the exports share it. Counting any message of a
member would put a large group whose members also chat in nearly every room, so only messages with its keywords count.

The first version fetched all the members' messages, and took 2.6 s with 100 groups among 100,000 users. Copies share a
room, so the holders can pick the room's messages before any are counted: 0.6 s, among 200,000 users.

## A newer name

A result knows the names used in its own range, so a later rename was "in no group". A look-up now reads the name's saved
aliases from its lane and walks the chain. An alias in a window that is still open is not seen until it closes.

## A hung node

The poll had no time limit, and no second one started while the first was out. Only the poll has one now. Giving every
call a limit would cut off long queries, and a page whose node wakes can simply finish loading.
