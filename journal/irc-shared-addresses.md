# People at a shared IRC address

IRC shows a client no id for a connection. Among connections with the same `ident@host`, only the nick tells one from another, so
"she came back" and "a stranger took her nick" give a listener the same lines. The listener took it for a return, which could put a
stranger's spam under a regular's name.

| Option | Outcome |
|---|---|
| The same nick is always the same person | It blames the regular. |
| Any connection that comes into sight beside others is new | It was not built. Every netsplit and every restart of any listener would split all such people, and the restarted listener's aliases would override those of listeners that had seen everything. |
| **New if the last wearer was seen to quit, and others are at the address** | Chosen. There the connection is surely another one, and a split is safer than blame. |

The price is that somebody who reconnects daily beside a housemate's lasting connection is a new person each day. A nick that changes
hands while no listener sees it may be taken for its last wearer until the old aliases lapse. The listener says once that people
at shared addresses are uncertain, and an account removes the doubt.

One such change leaves a sign. If the nick's wearer left and a housemate took the nick, the address has fewer connections than before.
So the listener keeps each person's company, and after a gap takes them for a new person if it has shrunk. More often it was the housemate
who left, and the split is then needless. Comparing the nicks themselves was not built, since a housemate's rename would split everybody at the address.
Two connections that swap nicks leave no sign at all, which the input contract says.

A bridge that uses `draft/relaymsg` puts all its speakers at one address, and they never join or quit. They were taken for one person
whenever five minutes passed between them. They now go by their whole mask, with no alias and without the bridge's account.
