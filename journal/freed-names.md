# Freed names, and what to call their former holders

In release 0.1.0 a person was a name. Freeing a name at the instant of a rename cut the renamed bot's chain, so twelve
bots that renamed before each turn were never seen as a group. Without the freeing, the name's next holder shared the
bot's row.

A person is now a name and the freeing that ends their hold on it. The end serves better than the start, which expires
with its alias. An alias reads its `same_as` as it stood before a freeing of the same instant.

| Calling the former holder by | Outcome, by reasoning |
|---|---|
| The first name | Accuses its next holder, and hides a bot that began under an allowlisted name. |
| The latest name | Changes at each rename, so groups lose their ids, and a bot can pick an allowlisted one. |
| The first name, marked only if two holders spoke | Still hides the bot while the real holder is quiet. A recount of one group cannot tell who else spoke. |
| **The first name and the time of its freeing** | Built. It depends on aliases alone, and changes once. |

The time has a capital T and Z, which no folded name has, so nobody can speak under such a name. The price is that an
allowlisted user's sessions before a freeing are no longer hidden. A feed with stable keys should send `nick` instead.

Relays that stamp one rename with their own clocks would each free the name, and the later alias would then lead to the
new holder. So an alias that repeats within a second is one event.

Two renames at one instant, a to b and b to c, give the same records as b leaving for c while a takes b. They are read as
the second, since splitting one person is less harmful than joining two. [A later rule](quick-renames.md) tells most apart.

## Folding

Python 3.13 folds characters that 3.11 leaves alone, so one name went to two lanes. A library with its own tables would
not pin `str.casefold`, and any newer version would part stored names from new ones. Unicode never changes an assigned
character's folding, so it is enough to leave alone whatever 14.0 had not assigned. That takes a list of ranges, and gives
what 3.11 gave for every character, also on 3.13.
