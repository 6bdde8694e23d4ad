# What was kept from the release that failed its checks

A release with new features and speed work failed its own suite, on the scenario `short-of-cpu`, and was never published. This
release starts again from 0.3.0, and takes only the bug fixes from that work.

| Bug that it found or fixed | Now |
|---|---|
| Nodes of different releases, or with different weights, shared an analysis | [Redone](bugs/releases-shared-an-analysis.md) |
| Waiting requests and listings had no bound | Redone, as bounds on each kind of request |
| Senders of backlog got unequal shares | Carried over |
| A node that was busy with a backlog set itself aside | Carried over |
| A refresh waited behind outdated tables | Carried over |
| A node's peak memory was its parent's | Carried over |
| Feeds sent their oldest records first after an outage | [Carried over](bugs/feed-replayed-oldest-first.md) |
| An erased name stayed in etcd's log | Carried over |
| `verify` failed when an erasure tipped a group | Redone, without weakening what it proves |
| `shoal backup` did not say that a cluster was too new | Carried over |
| Quick renames split a person when clocks differed | [Carried over](quick-renames.md) |
| The fast SVD did not converge | [Carried over](bugs/svd-did-not-converge.md) |
| The check `no_outage_is_invented` tripped on a slot that an outage began in | The check was wrong, and is rewritten |
| `short-of-cpu` | [Better, and still open](bugs/no-result-on-a-shared-core.md) |
| A node that is stopped cuts a refresh short | Left out. The attempt starts again, and no promise is broken. |
| A node's memory under overload: smaller TLS connections, tables on disk, slowing of refused addresses | Left out, as speed work |
