# A saturated cluster fell to a crawl

## The problem

The first full-load rehearsal on real machines had ten one-core nodes, each with 40 relays sending 15 minutes of
backlog as fast as it would go. It should have taken a minute. After three, one machine's relays had got 1.3M sightings
through, batches were waiting 180 s, and even `/v1/status` got no answer. No node had died, and the logs were nearly empty.

It had never shown on 32 cores, where a node does not share its core with its own relays and its TLS.

## The cause

A paused node accepts connections and never answers, so the client asks `/healthz` when a request is slow, and moves
on after a second of silence. A node with 64 MiB of bodies waiting parsed a 1 MiB slice of every one in each turn of its
loop. A probe on a new TLS connection needs several turns. So live nodes failed the probe, clients dropped batches that
were half done and sent them to the next node, and that node fell behind in turn. Each request started again at one
second of patience, so nothing was learned.

We had put `sleep(0)` between slices for exactly this reason. It bounds one request's share of a turn, not the turn.

## The fix

- A node parses one slice in each turn of its loop, over all requests.
- A client keeps one probe for each node, and lets it finish after the request has moved on. Its patience is four times
  the slowest recent answer from any node, and decays back to a second. It counts its own naps, since it may be the
  starved one.

The same load then ran at 40,000 to 50,000 sightings a second a machine, with no request abandoned in the two clients
that we looked at. The longest wait was 33 s, all of it queueing behind the backlog. We made both changes at once, so we
do not know whether either would do alone.

## Queries against the refresh

The fault runs found a second overload. On two cores, with a query a second, the refresh fell 70 s behind and kept
falling, since it had the same share of the core as each query. Refusing queries during a refresh would not stop those
already running. So a query's seats stand still, at their next sum, while a period's first result is being made. With a
whole test cluster on one core, the longest refresh went from 12.8 s to 3.4 s.

## etcd after a restart of every node

We stopped all 319 nodes for four minutes, with their relays still sending, and started them together. Ninety seconds
later nothing had been sealed. Two etcd members that we looked at had no idle CPU and about 4,500 connections each.

A ledger read asked another member every half second, opened a connection for each try, and closed it at the 3 s
time-out. So once etcd was slow, nearly every call cost it a TLS handshake, which kept it slow. A burst on loopback had
taken 0.19 s at 400 nodes and told us nothing, because it never reached the time-out.

Now a node has at most three calls out to each member, and asks each member once for a read. A call that has been sent
keeps its connection for 15 s after its caller gives up. Nodes that lose a race for the calendar also back off. With that
build, all 319 were killed at once under a larger backlog, and 40 s later they were all up and saving.

## Patience learned from a pause

A paused node answers the waiting probe when it wakes, and the client took that for a slow cluster. An independent check
paused one node after another among 52, every 16 s. The paused node's own relay waited 3.8 s the first time, and then 5.4
to 7.1 s in nine of ten, against a target of 5 s. We had suspected the hubs, but with patience fixed at a second the same
pauses cost 2.7 to 3.9 s. With the second largest of the nodes' patiences they cost 3.3 to 4.55 s. The client now takes that,
or the node's own if it is larger, so that a busy relay still learns to wait for its one busy node.
