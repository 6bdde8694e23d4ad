# Renames within a second

## The problem

Twelve bots that renamed twice within one whole-second stamp before each turn were 96 people, and were missed. So were bots that went
there, back and there again 0.3 s apart. [Two earlier choices](freed-names.md) caused it, and each had a reason that still holds.

## A repeat within a second

Relays stamp one rename with their own clocks, so a repeated alias was ignored. That also ignored the third of three quick renames.

Our first idea was to keep a repeat whenever another alias of the name lay between. That breaks a name that changes hands, as two
relays see it: the second relay's "b is now a" comes after the first relay's freeing of a, and so leads to a's next holder. A repeat
is therefore kept, but resolved at the time of its first occurrence. Both readings then give the same person.

Clocks that differ by more than the gap between four renames can still split a person. We found one such case among 105 tried.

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
