# Two releases could share one analysis

A developer, a model, found this by reading. Release 0.3.0 promised that the next one could be installed a node at a time. Its test
upgraded to a copy of itself, so both sides ran the same analysis. A real next release counts differently and has other payloads.
Seats of two releases would add up each other's payloads, and either fail the range or publish groups that neither release would
find. The same holds for a user who installs their own weights for the judge on one node after another.

| Option | Why not |
|---|---|
| Keep the old analysis in the new release until `upgrade --finish` | Every rule would be written twice. |
| Publish nothing while releases are mixed | An upgrade of 400 nodes takes hours. |
| The lead seats only its own release | The first upgraded node would analyse the whole cluster alone on its turn. |
| **The lead seats the release that most nodes run** | Chosen |

A plan names a release, which is the version and a digest of the judge's weights. A node refuses a seat in another's plan. The lead
asks every node for its release, and plans with the largest set that agree, whether or not it is one of them. The others count as absent.

A lead of 0.3.0 knows nothing of this, and its seats accept any plan. So the new call has a new name, which an old node cannot
understand. A new node drops out of an old plan and leaves itself out of the old roll call, so an old lead's third attempt has only old
nodes. Once those are the smaller part, a new node answers "busy" instead. An old lead then stands back from a refresh, and gives a query 503.

It costs a roll call before each attempt while releases are mixed, and up to two short attempts on an old lead's turn. Halfway through
an upgrade, half of the nodes do all the analysis, so each needs the memory for twice its share.

`tests/refresh/test_releases.py` shows it, with a made-up later release and with the real 0.3.0.
