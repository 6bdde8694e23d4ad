# Texts that are nearly the same, under one id

## The problem

[Copies were matched by their keywords](same-message.md), through the hash that the detector uses to find users who post the same
text. That hash is blind on purpose: it drops dots, spaces and repeated letters, and folds look-alikes. So `paypal.com` edited into
`paypall.com`, or `100` into `1000`, was acknowledged and then counted nowhere. Seven of seven such pairs were lost.

## Options

| Two texts under one id are copies if they have | Outcome, by reasoning |
|---|---|
| The same bytes | A relay that strips colour or markup doubles its messages. |
| The same keywords as spelt | Still loses `$50` edited to `€50`, a changed link parameter, and anything after the 256th keyword. |
| **The same text, less colour, spacing and case; or the same keywords at the same time** | Built. |

A relay's restyled copy bears the message's time, and an edit bears a later one, so time separates what the texts cannot. Cut texts
were already told from edits in this way. What is left is a restyling relay whose clock is also wrong and not outvoted: its
messages count twice. We prefer that to losing a text.

## Cost

Each record whose person and id repeat is now decoded, to hash its text. Keywords are read only where one id has several texts.
On a seat of 83,000 users with the generator's usual netsplits that adds 24 ms to about 2,300, under a line profiler.

Two different messages can now share an id, a room, a time and the detector's hash. The sample of a loud sender was ordered by just
those, so the record's own hash now breaks the last ties.
