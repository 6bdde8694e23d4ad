# Renames within a second

## The problem

Twelve bots that renamed twice within one whole-second stamp before each turn were 96 people, and were missed. So were bots that went
there, back and there again 0.3 s apart. [Two earlier choices](freed-names.md) caused it, and each had a reason that still holds.

## A repeat within a second

Relays stamp one rename with their own clocks, so a repeated alias was ignored. That also ignored the third of three quick renames.

Our first idea was to keep a repeat whenever another alias of the name lay between. That breaks a name that changes hands, as two
relays see it: the second relay's "b is now a" comes after the first relay's freeing of a, and so leads to a's next holder. A repeat
is therefore kept, but resolved at the time of its first occurrence. Both readings then give the same person.

## A freeing that is not a repeat

That still split a person when clocks differed by more than the gap between renames. Take a to b, back to a, and on to c, 0.3 s
apart, with a second clock 0.4 s behind. The second clock's first freeing of a lands after the person has come back. The real
freeing, for the rename to c, then looks like its repeat, so c was given a's next holder.

I had thought this one odd case. Trying every path of up to six renames among four names, at six gaps and on five sets of
clocks, showed that it was a kind, and that three renames were enough. The same dropped freeing also joined strangers: of six
people who each connected as `guest` and renamed, 0.1 s apart, only two were told apart, even on one clock.

| Option | Outcome |
|---|---|
| Count a name's givings against its freeings | It cannot work for the example, where the person's first hold on a had no giving. By reasoning. |
| Keep every freeing | A message that two relays stamp on either side of a late freeing counts twice. By reasoning. |
| Read a dropped freeing's rename at the first freeing | It joins all six strangers. By reasoning. |
| **Let that rename take whoever was given the name within a second, or else a newcomer** | Built. |

| Trial | Before | After |
|---|---|---|
| One person is split, of 5,550 paths | 400 | 0 |
| Six newcomers, fewest told apart | 2 | 6 |
| Two people trade names 0.05 to 0.5 s apart: split, of 12,000 | 192 | 0 |
| The same: taken for the other | 102 | 109 |
| Two people trade names over 0.5 s apart: either fault, of 24,000 | 0 | 0 |

In 98 of those 109, the same rename was made twice within the burst, which is exactly what two relays report of one rename.
Stored aliases do not say which relay stamped them, so no rule can tell the two apart. I did not look into the other 11.

## One instant

Renames of a to b and b to c at one instant are the same four records as b leaving for c while a takes b.

| Option, by reasoning | Outcome |
|---|---|
| Always two people | The earlier rule. Any bot can shed its history for free. |
| Always one person | Joins two people whenever a network's services hand a name back to its owner. |
| Go by the order of the lines | A window is a set. Order is lost across requests, relays and retries. |
| Go by other aliases only | A holder needs no alias, so most leave no trace. |
| **Go by whether b shows a holder, in aliases or in messages** | Built. |

All of b's messages and aliases are on b's seat, so this costs no hop. A message after the instant counts as a holder too: an idle
user who is renamed by force says nothing before, while the new owner speaks at once.

The price is that who is who now depends on what a range reads. Renames older than the look-back keep the earlier reading, because
naming a person by a name that they held only for an instant is harmless, and naming them as somebody else is not. Their messages stay
together either way. A recount for evidence has to fetch a contested name's messages in every room. A look-up by name reads no
messages, and keeps the earlier reading.
