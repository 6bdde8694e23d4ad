# Rejected lines, one series for each relay, and a log shipper

## When rejected lines are a trouble

Status said that the cluster was healthy while all 2,000 of a relay's lines were rejected. None of the options below but the last was built.

| Rule | Why not, or why |
|---|---|
| Any ten rejected lines in five minutes | At a million lines a second, strays would keep status red for good. |
| A share of each token's lines | Relays often share a token, and one broken relay of 400 is a quarter of a percent. |
| A share of each relay's lines since it was first heard | A relay that has run for a day needs hours to reach any share. |
| A spell for each sender, which starts at a rejected line and ends when under a tenth of its lines since then were rejected | Chosen. It needs no clock buckets, costs one look-up for a good request, and clears by itself. |

A bad line may have no readable relay. It is then charged to a relay that the request's good lines name, or else to the token. Lines under a token are never
diluted by good ones, so a steady trickle of pure rubbish does reach the limit of 100 in the end. We kept that, since those lines are being lost.

## Who gives the cluster's metrics

Each node gave a series for every relay that it had heard. With relays that post to any node, that is 160,000 series at 400 nodes. Sharing the relays out
among the nodes would have every node gather from every other at each scrape. So the first node that is not away gathers once, by the survey that status uses,
and that also gives every trouble a metric. The price is a gap of a scrape or two when that node fails.

## syslog-ng

A batch with no good line gets 422, and syslog-ng's default for that stalls the relay. Answering 200 instead would break the documented interface, so the
configuration counts 422 as delivered, and keeps the batch at every status that can pass. The bad lines are then seen only through the trouble above, which is why
both came together. The test runs Debian's 3.38 through bad lines, a killed host, an outage and its own restart.
